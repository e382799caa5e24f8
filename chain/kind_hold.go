package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxHold is the longest that a hold can last beyond its purchase's expiry.
const MaxHold = 31 * 24 * time.Hour

const holdCode = 2

// A hold reserves a sale's price in the payer's account, for the payee to capture. Its own amount is zero.
var holdKind = Kind{
	Name: "hold", Code: holdCode, MaxDetails: maxSaleSize,
	WellFormed: func(details string) bool {
		terms, ok := readSale(details)
		return ok && terms.holdUntil != 0
	},
	Allowed: func(r Rules) bool { return r.Holds },
	Check:   checkHold,
	CheckIn: func(p *Purchase, rules Rules) error {
		if rules.FencedHoldsOutlast && p.endsTooSoon() {
			return ErrHoldEndsTooSoon
		}
		return checkSaleIn(p, rules)
	},
	Execute: executeHold,
	Reads:   func(keys []RecordKey, r *Receipt) []RecordKey { return appendHoldReads(keys, r.ID, r.Payer) },
	Spending: func(_ View, r *Receipt) []Part {
		terms := r.saleTerms()
		return append(terms.parts.list(), Part{r.Payee, terms.held - terms.parts.sum()})
	},
	Leg: func(r *Receipt, i int) (Posting, bool) {
		return Posting{From: r.Payer, To: r.Payee, Amount: r.saleTerms().held, Type: Held}, i == 0
	},
	Describe: func(r *Receipt) string {
		return "held until " + r.saleTerms().holdUntil.Time().UTC().Format(time.RFC3339)
	},
}

// IsHold reports whether the purchase only reserves money. If its outcome is Paid, the hold is in place, and nobody has received anything.
func (p *Purchase) IsHold() bool { return p.Details.code() == holdCode }

func appendHoldReads(keys []RecordKey, hold ID, payer Address) []RecordKey {
	return append(keys, HoldKey(hold), StandingTable.Key(payer[:]))
}

func checkHold(p *Purchase) error {
	switch terms := p.saleTerms(); {
	case terms.held == 0:
		return ErrZeroAmount
	case p.Amount != 0:
		return errors.New("a hold pays nothing until it is captured, so its own amount must be zero")
	case terms.parts.sum() >= terms.held:
		return errors.New("the parts leave the payee nothing of the hold")
	case terms.holdUntil.Time().Sub(p.Expiry.Time()) > MaxHold:
		return fmt.Errorf("a hold can last at most %d days", MaxHold/(24*time.Hour))
	default:
		return cmp.Or(CheckPayee(p.Payee, terms.held), terms.parts.check(p.Payee), checkAttempt(p, &terms))
	}
}

// ErrHoldEndsTooSoon is for a hold that could be declined for its deadline, which puts up no fence.
var ErrHoldEndsTooSoon = errors.New("a hold that names a fence must outlast its purchase")

func (p *Purchase) endsTooSoon() bool {
	if !p.IsHold() {
		return false
	}
	terms := p.saleTerms()
	return terms.fence != 0 && terms.holdUntil <= p.Expiry
}

func executeHold(l Ledger, r *Receipt) (Outcome, Reason) {
	terms := r.saleTerms()
	if terms.holdUntil <= l.Place().Slot.Second() {
		return Declined, HoldClosed
	}
	hold := Hold{
		ID: r.ID, Payer: r.Payer, Payee: r.Payee, Reference: r.Reference,
		Until: terms.holdUntil, Amount: terms.held, Held: terms.held, Parts: terms.parts.list(), Unit: l.Governance().Unit,
	}
	if slices.ContainsFunc(hold.Parts, hold.isOdd) {
		if l.Place().Committee.Version().Rules().FencesDeclines { // A decline that fences must show that the request is unpaid.
			return Declined, cmp.Or(passAttempt(l, r), OddAmount)
		}
		return Declined, OddAmount
	}
	l.Put(hold.record(l.Buffer()))
	outcome, reason := payOnce(l, r)
	if outcome == Paid && l.Place().Committee.Version().Rules().HoldsAreCapturable {
		if reason = barToCapture(l, &hold, terms.held-terms.parts.sum()); reason != 0 {
			outcome = Declined
		}
	}
	return outcome, reason
}

// barToCapture returns why all of a new hold could not be captured at once, or zero. Its payee would get the rest.
func barToCapture(l Ledger, hold *Hold, rest Amount) Reason {
	if len(hold.Parts) > 0 && l.Flags(hold.Payee)&FrozenPaying != 0 { // A frozen payee can capture only for itself.
		return PayeeFrozen
	}
	return l.CheckPayees(append([]Part{{hold.Payee, rest}}, hold.Parts...))
}
