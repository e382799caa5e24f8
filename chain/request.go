package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// A Request is a shop's request to be paid for one order. If its salt [Salt.MarksRequest],
// the ledger lets it be paid once, whoever pays. Otherwise each payer can pay it once.
//
// The shop hands it over as the URI that [Request.String] returns. It is not signed, and whoever has it can learn who paid it.
type Request struct {
	ChainID Hash    `json:"chain_id"`
	Payee   Address `json:"payee"`
	// Amount is the whole price, with the parts.
	Amount    Amount `json:"amount"`
	Reference string `json:"reference"`
	Expiry    Expiry `json:"expiry"`
	Salt      Salt   `json:"salt"`
	// Nonce, unless it is zero, is drawn at random, so that nobody can guess the request. It needs version 5 of the protocol.
	Nonce Salt `json:"nonce,omitzero"`

	// Since is when the request was made, if it outlasts a purchase. Otherwise it is zero.
	Since Expiry `json:"since,omitzero"`
	// Open lets the payer add to the amount, which may then be zero. What is added goes to the payee.
	Open bool `json:"open,omitzero"`
	// Parts come out of the amount and go to other payees.
	Parts PartList `json:"parts,omitzero"`
	// HoldSeconds, unless it is zero, asks for a hold that lasts so long beyond its purchase's expiry.
	HoldSeconds uint32 `json:"hold_seconds,omitzero"`

	// SavedID lets a request that a library has saved with its id be passed on as it is.
	SavedID Skipped `json:"request_id,omitzero"`
}

// Skipped stands for a hash in JSON that is read, but not kept.
type Skipped struct{}

// UnmarshalText implements encoding.TextUnmarshaler.
func (*Skipped) UnmarshalText(text []byte) error { return new(Hash).UnmarshalText(text) }

const (
	// MaxRequestLifetime is the longest that a request can stay open.
	MaxRequestLifetime = 90 * 24 * time.Hour
	// RequestMemory is how long after a lasting request's expiry the ledger still knows who paid it.
	RequestMemory = 14 * 24 * time.Hour
)

// TagRequest begins the hash that is a request's id.
const TagRequest Tag = 48

// RequestMark begins the salt of a request that is paid once. Its last byte is the version of requests.
// Being in the salt, it also binds the wallets that know nothing of it.
const RequestMark = "kr\x02"

// MarksRequest reports whether the salt begins with [RequestMark].
func (s Salt) MarksRequest() bool { return string(s[:len(RequestMark)]) == RequestMark }

// IsLasting reports whether the request outlasts a purchase.
func (r Request) IsLasting() bool { return r.Since != 0 }

// IsReusable reports whether this is a code to print. It never expires, and each use of it is a purchase of its own.
func (r Request) IsReusable() bool { return r.Expiry == Never && r.Salt.MarksRequest() }

// ErrReusable is the error about asking whether a reusable request was paid.
var ErrReusable = errors.New("a reusable request is never paid or expired: follow the payee's payments, or list them by the reference")

// IsPlain reports whether the request has no options, so that [Request.Purchase] pays it.
func (r Request) IsPlain() bool {
	return !r.IsLasting() && !r.IsReusable() && !r.Open && r.Parts.IsZero() && r.HoldSeconds == 0
}

// FirstSlot returns the first slot in which the request can be paid.
func (r Request) FirstSlot() Slot { return cmp.Or(r.Since, r.Expiry).FirstSlot() }

// ID names the request by all its terms but the chain. A payment on any other terms pays another request.
func (r Request) ID() Hash {
	var room [RequestRoom]byte
	return TagRequest.Sum(r.AppendTerms(room[:0]))
}

// RequestRoom is enough bytes for the terms of nearly every request.
const RequestRoom = 192

// AppendTerms appends all that the id is made from.
func (r *Request) AppendTerms(b []byte) []byte {
	b = be.AppendUint64(append(b, r.Payee[:]...), uint64(r.Amount))
	b = append(be.AppendUint32(b, uint32(r.Expiry)), r.Salt[:]...)
	b = append(be.AppendUint32(be.AppendUint32(b, uint32(r.Since)), r.HoldSeconds), r.openByte())
	return appendNonce(append(appendReference(b, r.Reference), r.Parts.encoded...), r.Nonce)
}

func (r Request) openByte() byte {
	if r.Open {
		return 1
	}
	return 0
}

// Check refuses a request that nobody could pay.
func (r Request) Check() error {
	switch {
	case r.Amount == 0 && !r.Open:
		return errors.New("the amount must be above zero")
	case r.Salt.Reserved():
		return errors.New("a request's salt must not begin with four zero bytes")
	case !r.IsPlain() && !r.Salt.MarksRequest():
		return fmt.Errorf("the salt of a request with these terms must begin with %#x", RequestMark)
	case r.HasNonce() && (!r.Salt.MarksRequest() || r.IsReusable()):
		return errors.New("only a request that is paid once can have a nonce")
	case r.IsLasting() && r.IsReusable():
		return ErrRequestLifetime
	case time.Duration(r.HoldSeconds)*time.Second > MaxHold:
		return fmt.Errorf("a hold can last at most %d days", MaxHold/(24*time.Hour))
	}
	trial := Attempt{Expiry: cmp.Or(r.Since, 1)}
	if r.Amount == 0 {
		trial.Extra = addCapped(r.Parts.encoded.sum(), 1)
	}
	_, err := r.Attempt(trial)
	return cmp.Or(CheckReference(r.Reference), err)
}

// ErrRequestLifetime is the error about a request that lasts too long, or not at all.
var ErrRequestLifetime = fmt.Errorf("a request's lifetime must be above zero, and at most %d days", MaxRequestLifetime/(24*time.Hour))

// Purchase returns a payer's first attempt at a request that [Request.IsPlain]. For any other, use [Request.Attempt].
func (r Request) Purchase(payer Address) Purchase {
	purchase, _ := r.Attempt(Attempt{Payer: payer}) // No lane takes the zero purchase that comes with an error.
	return purchase
}

// PaidBy reports whether the receipt says that somebody paid this request. It checks no proof.
func (r Request) PaidBy(receipt *Receipt) bool {
	return receipt.Outcome == Paid && r.AttemptedBy(receipt)
}

// AttemptedBy reports whether the receipt is that of an attempt to pay this request, whatever its outcome.
func (r Request) AttemptedBy(receipt *Receipt) bool {
	attempted, _, ok := receipt.Purchase.Request()
	attempted.ChainID = r.ChainID
	return ok && attempted == r && receipt.ID == receipt.Purchase.ID(r.ChainID)
}

// A PartList is a list of parts that never changes, and can be compared with ==. JSON carries it as an array.
type PartList struct{ encoded encodedParts }

// ListParts returns the parts as a list.
func ListParts(parts ...Part) PartList { return PartList{encodedParts(appendParts(nil, parts)[1:])} }

// List undoes ListParts.
func (l PartList) List() []Part { return l.encoded.list() }

// Len returns the number of parts.
func (l PartList) Len() int { return l.encoded.len() }

// At returns one of them.
func (l PartList) At(i int) Part { return l.encoded.at(i) }

// IsZero reports whether the list is empty.
func (l PartList) IsZero() bool { return l.encoded == "" }

// MarshalJSON implements json.Marshaler.
func (l PartList) MarshalJSON() ([]byte, error) { return json.Marshal(l.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (l *PartList) UnmarshalJSON(text []byte) error {
	var first [MaxParts + 1]json.RawMessage // An array takes no more than it has room for.
	if err := json.Unmarshal(text, &first); err == nil && first[MaxParts] != nil {
		return fmt.Errorf("a payment can have at most %d parts beside its payee's", MaxParts)
	}
	var parts []Part
	err := json.Unmarshal(text, &parts)
	*l = ListParts(parts...)
	return err
}
