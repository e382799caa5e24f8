package sim

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// strayLimit is how long a validator of a second chain may go on serving once it has spoken to one that knows better.
// Its last lock may still be fresh for that long.
const strayLimit = time.Second

// A second chain is one that founders with empty disks have begun, on a mistaken order for a first start.
// Nothing can keep its clients from being misled if its validators have no note of their progress and are cut off. That is all that may happen:
//
//   - It does not begin at all if they could have known.
//   - It stops serving as soon as they hear of the chain.
//   - What it tells clients is true of itself, and its locks beyond the end of its epoch prove nothing to one who knows the chain.
//   - Nothing that it accepts gets into the chain, which record.include sees to.
type secondChain struct {
	// barredBy says why none may begin, or is empty if one may.
	barredBy string
	// accepted are the payments that its validators took.
	accepted []strayPayment
}

type strayPayment struct {
	id       chain.ID
	lastSlot chain.Slot
}

// noteWarning notes that the validator has had a call with another, if that one knows of a later epoch.
func (v *validator) noteWarning(by *validator) {
	if p := v.process; p != nil && p.warnedAt == 0 && by.replica.Network().Epoch > 0 {
		p.warnedAt = v.w.now
	}
}

// shopAstray is a client that uses a validator of a second chain.
func (w *world) shopAstray() {
	v := pick(w.dice, w.validators...)
	p := v.process
	if p == nil || !p.isStray || w.now < p.pausedUntil {
		return
	}
	if p.steady() < p.strayFreshUntil {
		p.misleads("calls itself current")
	}
	payment := w.wallets.sign(w.wallets.newPurchase(), v.index)
	p.submit(&payment, func(acceptance api.Acceptance, refusal *api.Error) {
		switch {
		case refusal != nil:
		case p.isStray:
			p.misleads("accepts a payment")
			w.secondChain.accepted = append(w.secondChain.accepted, strayPayment{payment.ID, acceptance.LastSlot})
		default:
			w.wallets.accepted(p, payment, acceptance)
		}
	})
	if accepted := w.secondChain.accepted; len(accepted) > 0 {
		p.checkStrayVerdict(accepted[len(accepted)-1-w.IntN(min(len(accepted), 20))])
	}
}

func (p *process) misleads(how string) {
	switch w := p.w; {
	case w.secondChain.barredBy != "":
		w.fail("%s %s on a second chain, although %s", p.name, how, w.secondChain.barredBy)
	case p.warnedAt != 0 && w.now-p.warnedAt > strayLimit:
		w.fail("%s %s on a second chain, %v after it was told of the first", p.name, how, (w.now - p.warnedAt).Round(ms))
	}
}

func (p *process) checkStrayVerdict(s strayPayment) {
	w := p.w
	answer, err := p.replica.Payments.Payment(s.id, s.lastSlot, false)
	if err != nil || answer.State != api.StateFinal {
		return
	}
	w.reached[Misled]++
	lock := p.replica.LatestLock()
	if locked := w.record.find(lock.Headers[0].Hash); !locked.outside || answer.Receipt.Seq > locked.final().Seq {
		w.fail("%s calls a payment of a second chain final in #%d, with %v locked", p.name, answer.Receipt.Seq, locked)
	}
	knowsChain := func(v *validator) bool { return v.serving && v.replica.Network().Epoch >= w.committee().epoch }
	if i := slices.IndexFunc(w.validators, knowsChain); i >= 0 {
		known := w.validators[i].replica.Network()
		ended := slices.ContainsFunc(known.Committees(), func(c *chain.Committee) bool {
			return c.Epoch > lock.Certificate.Term.Epoch() && c.Base.Seq < lock.Certificate.Seq
		})
		if ended && known.VerifyCertificate(lock.Certificate) == nil {
			w.fail("a client that knows epoch %d takes the lock of %s on #%d, which is of a second chain", known.Epoch, p.name, lock.Certificate.Seq)
		}
	}
}
