package reference

import (
	"encoding/binary"
	"fmt"

	"kestrel/chain"
)

// A Context is what the caller knows of a payment's place in the chain.
type Context struct {
	Seq  uint64
	Slot chain.Slot
	// Protocol is the version that the chain runs. A payment of a kind that it lacks is void.
	Protocol chain.Protocol
	// Settled says that an earlier payment with the same id was paid or declined.
	Settled bool
	// Enact decides an authorized act that does not concern money, such as a change of the
	// validators. It gets the state before, and as it would be with the version used. It returns the state after, or nil to decline.
	Enact func(act *chain.Act, before, after *chain.Governance) *chain.Governance
}

// Decide returns what a payment must do. It changes nothing, and checks no signature but those of an act.
func (l *Ledger) Decide(p *chain.Payment, at Context) Effect {
	e := Effect{first: Leg{p.Amount, l.number(p.Payer), l.number(p.Payee)}, Outcome: chain.Void}
	left := p.Expiry.Time().Sub(at.Slot.Start())
	switch {
	case !l.read(p, &e):
	case !e.ByNonce && (left <= 0 || left > chain.MaxLifetime+chain.SlotDuration):
	case at.Settled:
		e.Outcome = chain.Duplicate
	case p.Act != nil:
		l.decideAct(p.Act, at, &e)
	case !l.fits(p, at, &e):
	default:
		e.conclude(l.obstacle(&e, at.Seq))
	}
	l.checkStorage(p, at, &e)
	return e
}

func (e *Effect) conclude(obstacle chain.Reason) {
	if e.Outcome, e.Reason = chain.Paid, obstacle; obstacle != 0 {
		e.Outcome = chain.Declined
	}
}

// read has a case for each kind of payment. It completes the legs, and reports whether the payment keeps its kind's own rules.
func (l *Ledger) read(p *chain.Payment, e *Effect) bool {
	var nobody chain.Address
	switch {
	case p.Act != nil:
		e.first, e.rest = l.legOf(p.Act), new(rest)
		return true
	case p.Transfer != nil:
		e.ByNonce = true
		return (p.Amount == 0 || p.Payee != nobody) && l.Exists(e.first.From) && p.Nonce == l.nonces[e.first.From]
	case p.Details.IsZero(): // a purchase or a refund
		return p.Amount > 0 && p.Payee != nobody
	}
	switch name, details := p.Details.Kind().Name, []byte(p.Details.Data()); name {
	case "tipped": // Only tests have it: see package kindtest.
		waiter, tip := chain.Address(details), chain.Amount(binary.BigEndian.Uint64(details[20:]))
		e.first.Amount, e.rest = p.Amount-tip, &rest{legs: []Leg{{tip, e.first.From, l.number(waiter)}}}
		return 0 < tip && tip < p.Amount && p.Payee != nobody && waiter != nobody
	case "locker": // likewise
		return p.Amount > 0 && p.Payee != nobody
	default:
		panic(fmt.Sprintf("reference: no case for a payment of the kind %q", name))
	}
}

// fits has a case for each kind of payment that depends on records. It completes the effect, and reports false if the payment is void.
func (l *Ledger) fits(p *chain.Payment, at Context, e *Effect) bool {
	if !p.Details.IsZero() && p.Details.Kind().Name == "locker" {
		return l.useLocker(p, at.Slot, e)
	}
	return true
}
