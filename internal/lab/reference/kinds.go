package reference

import (
	"cmp"
	"fmt"

	"kestrel/chain"
)

// A Context is what the caller knows of a payment's place in the chain.
type Context struct {
	Seq  uint64
	Slot chain.Slot
	// Protocol is the version that the chain runs. A payment of a kind that it lacks is void.
	Protocol chain.Protocol
	// GuardedFrom is the slot since which every paid request has left a record.
	GuardedFrom chain.Slot
	// CountedFrom is the slot since which the tallies have every refund.
	CountedFrom chain.Slot
	// Settled says that an earlier payment with the same id was paid or declined.
	Settled bool
	// HasSettled says the same of any other id.
	HasSettled func(chain.ID) bool
	// InPast says whether a hash is a peak of the partial block's ancestors, or belongs to the base of an ended chain.
	InPast func(chain.Hash) bool
	// Enact decides an authorized act that does not concern money, such as a change of the
	// validators. It gets the state before, and as it would be with the version used. It returns the state after, or nil to decline.
	Enact func(act *chain.Act, before, after *chain.Governance) *chain.Governance
}

// Decide returns what a payment must do. It changes nothing, and checks no signature but those of an act.
func (l *Ledger) Decide(p *chain.Payment, at Context) Effect {
	e := Effect{first: Leg{p.Amount, l.number(p.Payer), l.number(p.Payee)}, Outcome: chain.Void}
	left := p.Expiry.Time().Sub(at.Slot.Start())
	switch {
	case !l.read(p, at.Protocol, &e):
	case !e.ByNonce && (left <= 0 || left > chain.MaxLifetime+chain.SlotDuration):
	case at.Settled:
		e.Outcome = chain.Duplicate
	case p.Act != nil:
		l.decideAct(p, at, &e)
	case !l.fits(p, at, &e):
	default:
		if e.conclude(l.obstacle(&e, at.Seq)); e.Outcome == chain.Paid && e.Holds() && p.Details.Kind().Name == "hold" && at.Protocol.Rules().HoldsAreCapturable {
			e.conclude(l.obstacleToCapture(p, at.Seq))
		}
	}
	l.checkAuthority(p, at, &e)
	l.checkStorage(p, at, &e)
	return e
}

func (e *Effect) conclude(obstacle chain.Reason) {
	if e.Outcome, e.Reason = chain.Paid, obstacle; obstacle != 0 {
		e.Outcome = chain.Declined
	}
}

// read has a case for each kind of payment. It completes the legs, and reports whether the payment keeps its kind's own rules.
func (l *Ledger) read(p *chain.Payment, version chain.Protocol, e *Effect) bool {
	var nobody chain.Address
	switch {
	case p.Act != nil:
		e.first, e.rest = l.legOf(p.Act), new(rest)
		return true
	case p.Transfer != nil:
		e.ByNonce = true
		return (p.Amount == 0 || p.Payee != nobody) && l.Exists(e.first.From) && p.Nonce == l.nonces[e.first.From]
	case p.Details.IsZero(): // a purchase, or a refund of the kind that only earlier versions have
		return p.Amount > 0 && p.Payee != nobody && (p.Refunds == chain.ID{} || !version.Rules().CapsRefunds)
	}
	switch name := p.Details.Kind().Name; name {
	case "sale":
		return l.addParts(p, saleOf(p).parts, e) && mayAttempt(p) && version.Rules().Sales && mayHaveTerms(saleOf(p), version)
	case "hold":
		outlasts := saleOf(p).fence == 0 || saleOf(p).until > p.Expiry || !version.Rules().FencedHoldsOutlast
		return readHold(p, e) && outlasts && mayAttempt(p) && version.Rules().Holds && mayHaveTerms(saleOf(p), version)
	case "capture", "release":
		return l.readCapture(p, name == "release", e) && version.Rules().Holds && mayName(captureOf(p).fence, version)
	case "cancel_request":
		return mayCancel(p) && version.Rules().FencesDeclines
	case "set_home", "admit_to_home", "remove_from_home":
		return p.Amount == 0 && p.Reference == "" && !marked(p) && (p.Payee != nobody || name == "set_home") && version.Rules().Slices
	case "keep_only_keys":
		return possibleKeyChange(p) && version.Rules().KeepsOnlyKeys
	case "authorize_key", "revoke_key", "set_guardian", "cancel_recovery", "stop_account", "resume_account", "recover_account":
		return possibleKeyChange(p) && version.Rules().AccountKeys && !readKeyChange(p).granted.lacksBound(version.Rules())
	case "refund":
		return p.Amount > 0 && p.Payee != nobody && mayBeRefunded(p) && version.Rules().CapsRefunds
	case "payout":
		return p.Amount > 0 && p.Payee != nobody && version.Rules().Payouts && (len(p.Details.Data()) == 32 || version.Rules().DatedPayouts)
	case "locker": // Only tests have it: see package kindtest.
		return p.Amount > 0 && p.Payee != nobody
	default:
		panic(fmt.Sprintf("reference: no case for a payment of the kind %q", name))
	}
}

// fits has a case for each kind of payment that depends on records. It completes the effect, and reports false if the payment is void or declined.
func (l *Ledger) fits(p *chain.Payment, at Context, e *Effect) bool {
	if p.Details.IsZero() {
		return p.Transfer != nil || e.unless(l.closeRequest(p, at, e))
	}
	switch name := p.Details.Kind().Name; name {
	case "set_home", "admit_to_home", "remove_from_home":
		return e.unless(l.changeHome(p, name, at.Slot, e))
	case "sale":
		return e.unless(l.closeRequest(p, at, e))
	case "refund":
		return l.refund(p, at, e)
	case "payout":
		return l.payRow(p, at, e)
	case "hold":
		reason := l.placeHold(p, at, e)
		if reason == 0 || reason == chain.OddAmount && at.Protocol.Rules().FencesDeclines {
			reason = cmp.Or(l.closeRequest(p, at, e), reason)
		}
		return e.unless(reason)
	case "cancel_request":
		return e.unless(l.cancelRequest(p, at, e))
	case "capture", "release":
		return !l.overtakes(p, at) && e.unless(l.useHold(p, at, e))
	case "locker":
		return l.useLocker(p, at.Slot, e)
	}
	return true
}

// unless declines the payment if there is an obstacle, and reports whether there is none.
func (e *Effect) unless(obstacle chain.Reason) bool {
	if obstacle != 0 {
		e.conclude(obstacle)
	}
	return obstacle == 0
}
