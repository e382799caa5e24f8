package sim

import (
	"slices"

	"kestrel/chain"
)

// withForgers makes fewer than a third of a storm's validators dishonest.
func (p plan) withForgers(d dice) plan {
	p.size = pick(d, 4, 5, 6, 7, 7, 7, 8, 9, 10, 10, 13)
	most := (p.size - 1) / 3
	p.forgers, p.wrongClocks = pick(d, 1, most, most, most), min(p.wrongClocks, (p.size-1)/2)
	return p
}

// startForgers has some validators accept payments that nobody signed, and call every signature good. They run the
// shipped core, so they propose, vouch and vote for each other's forgeries. When the storm ends they restart as honest ones.
func (w *world) startForgers() {
	forgers := w.group(pick(w.dice, w.validators...), w.forgers)
	w.say("FAULT: %v forge payments", forgers)
	for _, v := range forgers {
		v.forges = true
	}
	w.every(0, pick(w.dice, 100*ms, 400*ms, 2000*ms), func() {
		if w.now < w.healAt {
			payment := w.wallets.sign(w.wallets.newPurchase(), pick(w.dice, forgers...).index)
			payment.Signature = operatorKey.Sign(payment.Digest())
			w.forgeries[payment.Signature] = true
			w.wallets.submit(payment)
		}
	})
	w.after(w.healAt-ms, func() {
		for _, v := range forgers {
			v.stop(0, true)
			v.forges = false
		}
	})
}

func (w *world) holdsForgery(sub *chain.SubBlock) bool {
	return len(w.forgeries) > 0 && slices.ContainsFunc(sub.Payments, func(p chain.Payment) bool { return w.forgeries[p.Signature] })
}

// checkShowsNoForgery holds an honest validator to what it promises while only one validator lies.
func (p *process) checkShowsNoForgery() {
	if p.shown.forged && !p.forges && p.w.forgers == 1 {
		p.w.fail("%s shows %v, whose chain has a payment that one validator alone has forged", p.name, p.shown)
	}
}
