// Package verdict says what a client may conclude about a payment: paid, no, or undecided.
//
// It reads no clock and asks no node. Evidence holds only what the client has checked against the validators' keys,
// apart from a denial and a claim of an expiry, which decide nothing. The SDK's verdict.ts is the same function, and both play cases.txt.
package verdict

import "kestrel/chain"

// Evidence is what a client knows of one purchase, or of a request.
type Evidence struct {
	// Wanted is the level that the caller waits for.
	Wanted chain.Level

	// Outcome and Level are those of a proven receipt. Level is zero if there is none.
	Outcome chain.Outcome
	Level   chain.Level
	// Rival says that the receipt is of another payment, which has taken this one's place.
	Rival bool
	// LooseID says that the receipt is known only by an id that leaves some terms open, so its payer could still give it others.
	LooseID bool

	// Absent is the level of the proof that it never executed and never will, or zero.
	Absent chain.Level
	// SaidExpired says that one node calls it expired, and that nothing can confirm that.
	SaidExpired bool
	// Denied says that nodes refuse its key. Any of them may have passed the payment on, or may do so later.
	Denied bool
	// OthersOpen says that another attempt at the same request or hold may still execute.
	OthersOpen bool
}

// An Answer says whether the money has moved.
type Answer string

// Only after No may another payment take this one's place.
const (
	Undecided Answer = "undecided"
	Paid      Answer = "paid"
	No        Answer = "no"
)

// A Why says what ended an attempt without paying.
type Why string

// The ways in which an attempt fails.
const (
	Declined Why = "declined"
	Expired  Why = "expired"
	Rival    Why = "rival"
	Denied   Why = "denied"
)

// A Verdict is what follows from some evidence.
type Verdict struct {
	Answer Answer
	// Why is set once the attempt has failed. With Undecided, that does not rule the payment out.
	Why Why
	// Await is the level that would decide, while there is neither an answer nor a Why.
	Await chain.Level
}

// Decide weighs the evidence. A receipt outweighs all else.
func Decide(e Evidence) Verdict {
	switch {
	case e.Level == 0 && e.Absent != 0:
		return e.fail(Expired, e.Absent, chain.Final)
	case e.Level == 0 && e.SaidExpired:
		return Verdict{Answer: Undecided, Why: Expired}
	case e.Level == 0 && e.Denied:
		return Verdict{Answer: Undecided, Why: Denied}
	case e.Level == 0:
		return Verdict{Answer: Undecided, Await: e.Wanted}
	case e.Rival: // Until it is locked, a revocation could let ours through. After that no other attempt can pay either.
		e.OthersOpen = false
		return e.fail(Rival, e.Level, chain.Locked)
	case e.Outcome != chain.Paid: // Until it is final, a revocation could turn it into a payment.
		return e.fail(Declined, e.Level, chain.Final)
	}
	needed := e.Wanted
	if e.LooseID {
		needed = max(needed, chain.Locked)
	}
	if e.Level < needed {
		return Verdict{Answer: Undecided, Await: needed}
	}
	return Verdict{Answer: Paid}
}

// fail judges a failure that is proven at one level, and could be taken back below another.
func (e Evidence) fail(why Why, proven, lasting chain.Level) Verdict {
	switch needed := max(e.Wanted, lasting); {
	case proven < needed:
		return Verdict{Answer: Undecided, Await: needed}
	case e.OthersOpen:
		return Verdict{Answer: Undecided, Why: why}
	}
	return Verdict{Answer: No, Why: why}
}
