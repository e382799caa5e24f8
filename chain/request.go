package chain

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A Request is a shop's request to be paid for one order. It fixes all of a purchase but the payer,
// so a payer who pays it again, at any time and from any device, only repeats the same purchase.
// Two different payers make two purchases, and both can be paid.
//
// The shop hands it over as the URI that [Request.String] returns. It holds no secret and is not signed.
type Request struct {
	ChainID   Hash    `json:"chain_id"`
	Payee     Address `json:"payee"`
	Amount    Amount  `json:"amount"`
	Reference string  `json:"reference"`
	Expiry    Expiry  `json:"expiry"`
	Salt      Salt    `json:"salt"`
}

// Purchase returns the one purchase by which a payer can pay the request.
func (r Request) Purchase(payer Address) Purchase {
	return Purchase{Payer: payer, Payee: r.Payee, Amount: r.Amount, Reference: r.Reference, Expiry: r.Expiry, Salt: r.Salt}
}

// PaidBy reports whether the receipt says that somebody paid this request. It checks no proof.
func (r Request) PaidBy(receipt *Receipt) bool {
	return receipt.Outcome == Paid && r.AttemptedBy(receipt)
}

// AttemptedBy reports whether the receipt is that of an attempt to pay this request, whatever its outcome.
func (r Request) AttemptedBy(receipt *Receipt) bool {
	purchase := r.Purchase(receipt.Payer)
	return receipt.Purchase == purchase && receipt.ID == purchase.ID(r.ChainID)
}

// String returns the request's URI. The last field has a fixed length, so a URI
// that was cut short is never taken for another request.
func (r Request) String() string {
	return fmt.Sprintf("kestrel:%#x?amount=%d&reference=%s&expiry=%d&salt=%v&chain=%v",
		r.Payee[:], uint64(r.Amount), percentEncode(r.Reference), r.Expiry, r.Salt, r.ChainID)
}

var requestURI = regexp.MustCompile(`^kestrel:(\w+)\?amount=(\d+)&reference=([^&]*)&expiry=(\d+)&salt=(\w+)&chain=(\w+)$`)

// ParseRequest reads a request's URI. It accepts only the spelling that [Request.String] gives.
func ParseRequest(uri string) (Request, error) {
	fields := requestURI.FindStringSubmatch(uri)
	if fields == nil {
		return Request{}, errNoRequest
	}
	// A field that does not parse is spelled differently when it is written back, which one comparison finds.
	r := Request{Reference: percentDecode(fields[3])}
	amount, _ := strconv.ParseUint(fields[2], 10, 64)
	expiry, _ := strconv.ParseUint(fields[4], 10, 32)
	r.Amount, r.Expiry = Amount(amount), Expiry(expiry)
	_ = parseHex(r.Payee[:], []byte(fields[1]))
	_ = parseHex(r.Salt[:], []byte(fields[5]))
	_ = parseHex(r.ChainID[:], []byte(fields[6]))
	if r.String() != uri || r.Amount == 0 || r.Salt.Reserved() {
		return Request{}, errNoRequest
	}
	if err := cmp.Or(CheckPayee(r.Payee, r.Amount), CheckReference(r.Reference)); err != nil {
		return Request{}, err
	}
	return r, nil
}

var errNoRequest = fmt.Errorf("%w: this is not a payment request, or it was changed or cut short", ErrMalformed)

// percentEncode escapes every byte but those that RFC 3986 calls unreserved.
func percentEncode(text string) string {
	var encoded []byte
	for _, b := range []byte(text) {
		if 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '0' <= b && b <= '9' || strings.IndexByte("-._~", b) >= 0 {
			encoded = append(encoded, b)
		} else {
			encoded = fmt.Appendf(encoded, "%%%02X", b)
		}
	}
	return string(encoded)
}

var percentEscape = regexp.MustCompile(`%[0-9A-F]{2}`)

func percentDecode(encoded string) string {
	return percentEscape.ReplaceAllStringFunc(encoded, func(escape string) string {
		b, _ := hex.DecodeString(escape[1:]) // The pattern allows nothing else.
		return string(b)
	})
}
