package chain

import (
	"fmt"
	"iter"
	"slices"
)

// A Posting is one movement of money.
type Posting struct {
	From   Address     `json:"from"`
	To     Address     `json:"to"`
	Amount Amount      `json:"amount"`
	Type   PostingType `json:"type"`
}

// A PostingType says which of a posting's two accounts have their balance changed.
type PostingType uint8

// The types of posting.
const (
	// Moved money leaves one account and enters the other.
	Moved PostingType = iota
	// Issued money is new. From is zero, and stands for no account.
	Issued
	// Redeemed money is destroyed. To is zero, and stands for no account.
	Redeemed
	// Noted is the type of a leg that only names the accounts concerned. It never becomes a posting.
	Noted
	// Held money stays in the account From, where only To can capture it. Nobody has received it.
	Held
	// Captured money leaves what was held in the account From, and enters the other.
	Captured
)

var postingTypeNames = []string{Moved: "moved", Issued: "issued", Redeemed: "redeemed", Noted: "noted", Held: "held", Captured: "captured"}

func (t PostingType) String() string {
	if int(t) >= len(postingTypeNames) {
		return fmt.Sprintf("type %d", t)
	}
	return postingTypeNames[t]
}

// MarshalText implements encoding.TextMarshaler.
func (t PostingType) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *PostingType) UnmarshalText(text []byte) error {
	if i := slices.Index(postingTypeNames, string(text)); i >= 0 {
		*t = PostingType(i)
		return nil
	}
	return fmt.Errorf("%w: no type of posting is called %q", ErrMalformed, text)
}

// Debits reports whether the amount leaves the account From.
func (p *Posting) Debits() bool { return p.Type == Moved || p.Type == Redeemed || p.Type == Captured }

// Credits reports whether the amount enters the account To.
func (p *Posting) Credits() bool { return p.Type == Moved || p.Type == Issued || p.Type == Captured }

// IsPlain reports whether the payment's one leg is sure to be its amount, from its payer to its payee.
// A loop that spends nanoseconds on each receipt asks this before it asks for the legs.
func (r *Receipt) IsPlain() bool { return r.Details.IsZero() && r.Act == nil }

// Legs yields the movements that the payment asked for, whatever its outcome. They name every account that it concerns.
func (r *Receipt) Legs() iter.Seq[Posting] {
	return func(yield func(Posting) bool) { r.yieldLegs(true, yield) }
}

// LegsToShow is Legs for histories and screens. Anybody can name any account as the payer of a hold
// that does not exist, so the legs of a capture or a release that found no hold are from its signer.
func (r *Receipt) LegsToShow() iter.Seq[Posting] {
	return func(yield func(Posting) bool) {
		r.yieldLegs(true, func(leg Posting) bool {
			if r.Reason == HoldClosed {
				leg.From = r.Payer
			}
			return yield(leg)
		})
	}
}

// Postings yields the money that the payment moved, in order. There is none unless the outcome is Paid.
func (r *Receipt) Postings() iter.Seq[Posting] {
	return func(yield func(Posting) bool) {
		if r.Outcome == Paid {
			r.yieldLegs(false, yield)
		}
	}
}

func (r *Receipt) yieldLegs(noted bool, yield func(Posting) bool) {
	next := r.Kind().Leg
	if next == nil {
		yield(Posting{From: r.Payer, To: r.Payee, Amount: r.Amount})
		return
	}
	for i := 0; ; i++ {
		if leg, ok := next(r, i); !ok || (noted || leg.Type != Noted) && !yield(leg) {
			return
		}
	}
}

// Flows returns how much the payment added to an account, and how much it took from it.
func (r *Receipt) Flows(account Address) (in, out Amount) {
	for p := range r.Postings() {
		if p.Credits() && p.To == account {
			in += p.Amount
		}
		if p.Debits() && p.From == account {
			out += p.Amount
		}
	}
	return in, out
}

// PartFor returns how much the payment asks to move from its [Purchase.Source] to a payee, and whether it has such a leg.
func (r *Receipt) PartFor(payee Address) (part Amount, found bool) {
	for leg := range r.Legs() {
		if leg.Debits() && leg.Credits() && leg.From == r.Source() && leg.To == payee {
			part, found = part+leg.Amount, true
		}
	}
	return part, found
}

// HasLeg reports whether one of the payment's legs passes a test.
func (r *Receipt) HasLeg(passes func(Posting) bool) (found bool) {
	r.yieldLegs(true, func(leg Posting) bool {
		found = passes(leg)
		return !found
	})
	return found
}
