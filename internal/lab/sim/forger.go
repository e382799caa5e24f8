package sim

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// withForgers makes fewer than a third of a storm's validators dishonest. In some storms up to a minority of the others die too.
func (p plan) withForgers(d dice) plan {
	p.size = pick(d, 4, 5, 6, 7, 7, 7, 8, 9, 10, 10, 13)
	most := (p.size - 1) / 3
	p.forgers, p.wrongClocks = pick(d, 1, most, most, most), min(p.wrongClocks, (p.size-1)/2)
	p.doomed = pick(d, 0, 0, 0, 1, (p.size-1)/2)
	return p
}

// fortyWithForgers is the case that promise 11 names. It has no faults but the lies and the deaths.
func fortyWithForgers(d dice) plan {
	return plan{
		weather: stormy, size: 40, healAt: warmUp + 2500*ms, latency: pick(d, 10*ms, 40*ms), syncTime: 2 * ms, sendGap: 40 * ms, checkpointEvery: 60,
		forgers: pick(d, 1, 13, 13, 13), doomed: pick(d, 0, 1, 8, 19, 19, 19),
	}
}

// startForgers has some validators accept payments that nobody signed, and call every signature good. They run the
// shipped core, so they propose and vote for each other's forgeries. When the storm ends they restart as honest ones.
func (w *world) startForgers() {
	chosen := w.group(pick(w.dice, w.validators...), w.forgers+w.doomed)
	forgers, doomed := chosen[:w.forgers], chosen[w.forgers:]
	w.say("FAULT: %v forge payments", forgers)
	for _, v := range forgers {
		v.forges, v.hasForged = true, true
	}
	deaths := w.between(warmUp, max(warmUp, w.healAt/2))
	w.after(deaths, func() {
		for _, v := range doomed {
			w.kill(v, time.Hour)
		}
	})
	// One who is caught is shunned. So patient forgers wait for the deaths, and for one of them to be proposing.
	patient, begin := len(w.faults) == 0 || w.chance(0.5), deaths+w.between(0, time.Second)
	gap := pick(w.dice, 100*ms, 400*ms, 2000*ms)
	if patient {
		gap = 100 * ms
	}
	w.every(0, gap, func() {
		if w.now < w.healAt && (!patient || w.now > begin && w.forgerProposes()) {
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

// forgerProposes reports whether a forger has most of its turn before it.
func (w *world) forgerProposes() bool {
	proposals := w.record.proposals
	if len(proposals) == 0 {
		return false
	}
	latest := proposals[len(proposals)-1]
	return latest.Part <= 2 && w.validators[latest.Proposer()].forges
}

func (w *world) holdsForgery(sub *chain.SubBlock) bool {
	return len(w.forgeries) > 0 && slices.ContainsFunc(sub.Payments, func(p chain.Payment) bool { return w.forgeries[p.Signature] })
}

func (p *process) checkShowsNoForgery() {
	if p.shown.forged && !p.forges {
		p.w.fail("%s shows %v, whose chain has a forged payment", p.name, p.shown)
	}
}

// checkBlame holds a validator to accusing and shunning only those who have lied, or whose keys have run twice.
func (p *process) checkBlame(view consensus.View) {
	twins := p.w.split.twins
	for _, evidence := range p.core.Evidence() {
		if !p.disk.heldSecondChain && twins[evidence.Validator] == nil {
			p.w.fail("%s holds evidence against honest v%d: %s", p.name, evidence.Validator, evidence.Kind)
		}
	}
	for _, v := range p.w.validators {
		if view.Banned[v.index] && !v.hasForged && twins[v.index] == nil {
			p.w.fail("%s shuns honest %s", p.name, v.name)
		}
	}
}
