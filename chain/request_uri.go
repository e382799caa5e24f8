package chain

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// The versions of the URI that brought the options, and the nonce.
const optionsVersion, nonceVersion = "2", "3"

// String returns the request's URI. The last field has a fixed length, so a URI that was cut short is never taken
// for another request. It names the first version that has all its fields, unless wallets of any age can pay it.
func (r Request) String() string {
	uri := fmt.Appendf(nil, "kestrel:%#x?", r.Payee[:])
	add := func(present bool, format string, values ...any) {
		if present {
			uri = fmt.Appendf(uri, format, values...)
		}
	}
	add(r.HasNonce(), "v=%s&", nonceVersion)
	add(!r.HasNonce() && !r.IsPlain(), "v=%s&", optionsVersion)
	add(true, "amount=%d", uint64(r.Amount))
	add(r.Open, "&open=1")
	for _, part := range r.Parts.List() {
		add(true, "&part=%#x:%d", part.Payee[:], uint64(part.Amount))
	}
	add(r.HoldSeconds != 0, "&hold=%d", r.HoldSeconds)
	add(true, "&reference=%s", percentEncode(r.Reference))
	add(r.IsLasting(), "&since=%d", r.Since)
	add(true, "&expiry=%d&salt=%v", r.Expiry, r.Salt)
	add(r.HasNonce(), "&nonce=%v", r.Nonce)
	add(true, "&chain=%v", r.ChainID)
	return string(uri)
}

var (
	requestURI = regexp.MustCompile(`^kestrel:(\w+)\?(?:v=[23]&)?amount=(\d+)(&open=1)?((?:&part=\w+:\d+){0,8})(?:&hold=(\d+))?` +
		`&reference=([^&]*)(?:&since=(\d+))?&expiry=(\d+)&salt=(\w+)(?:&nonce=(\w+))?&chain=(\w+)$`)
	versionedURI = regexp.MustCompile(`^kestrel:[^?]*\?v=(\d{1,9})&`)
)

// ParseRequest reads a request's URI. It accepts only the spelling that [Request.String] gives.
func ParseRequest(uri string) (Request, error) {
	if version := versionedURI.FindStringSubmatch(uri); version != nil && version[1] != optionsVersion && version[1] != nonceVersion {
		return Request{}, fmt.Errorf("%w: this is a payment request of version %s, which takes a newer wallet", ErrMalformed, version[1])
	}
	fields := requestURI.FindStringSubmatch(uri)
	if fields == nil {
		return Request{}, errNoRequest
	}
	// A field that does not parse is spelled differently when it is written back, which one comparison finds.
	number := func(text string) uint64 { n, _ := strconv.ParseUint(text, 10, 64); return n }
	r := Request{
		Amount: Amount(number(fields[2])), Open: fields[3] != "", HoldSeconds: uint32(number(fields[5])),
		Reference: percentDecode(fields[6]), Since: Expiry(number(fields[7])), Expiry: Expiry(number(fields[8])),
	}
	var parts []Part
	for _, field := range strings.Split(fields[4], "&part=")[1:] {
		payee, amount, _ := strings.Cut(field, ":")
		part := Part{Amount: Amount(number(amount))}
		_ = parseHex(part.Payee[:], []byte(payee))
		parts = append(parts, part)
	}
	r.Parts = ListParts(parts...)
	_ = parseHex(r.Payee[:], []byte(fields[1]))
	_ = parseHex(r.Salt[:], []byte(fields[9]))
	_ = parseHex(r.Nonce[:], []byte(fields[10]))
	_ = parseHex(r.ChainID[:], []byte(fields[11]))
	if r.String() != uri {
		return Request{}, errNoRequest
	}
	if err := r.Check(); err != nil {
		return Request{}, fmt.Errorf("%w: %w", errNoRequest, err)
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
