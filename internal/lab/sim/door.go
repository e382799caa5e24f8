package sim

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
)

// observeInterval is how often the real driver tells its limiter of the load.
const observeInterval = 20 * ms

// A door admits payments to a process's lane as the real driver does. It asks
// the shipped limiter, then has the signature checked, and then asks the core.
type door struct {
	p          *process
	limiter    admission.Limiter
	observedAt time.Duration
	// stopping says that the validator has been asked to stop.
	stopping bool
}

// enter calls reply with the answer, unless the process dies first.
func (d *door) enter(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	p := d.p
	if p.dead {
		return
	}
	if pause := p.pausedUntil - p.w.now; pause > 0 {
		p.w.after(pause, func() { d.enter(payment, reply) })
		return
	}
	request := admission.Request{Payer: payment.Payer, LaneOpen: d.laneOpen(), Patient: true, Stopping: d.stopping, CheckWait: p.checker.paymentWait()}
	proceed := func(refusal *api.Error) {
		if refusal != nil {
			reply(api.Acceptance{}, refusal)
		} else {
			p.checker.checkPayment(func() { p.post(func() { reply(d.admit(payment)) }) })
		}
	}
	if refusal, hold := d.limiter.Decide(p.steady(), request); hold {
		d.limiter.Hold(p.steady(), payment.Payer, proceed)
	} else {
		proceed(refusal)
	}
}

func (d *door) laneOpen() bool { return d.p.steady() < d.p.view.AcceptUntil }

func (d *door) admit(payment *chain.Payment) (api.Acceptance, *api.Error) {
	core := d.p.core
	before := core.Waiting()
	acceptance, refusal := core.Admit(payment)
	d.limiter.Settle(payment.Payer, core.Waiting() > before)
	if refusal != nil && refusal.Code == api.CodeCutOff { // the lane has closed meanwhile
		refusal, _ = d.limiter.Decide(d.p.steady(), admission.Request{Stopping: d.stopping})
	}
	return acceptance, refusal
}

// observe gives the limiter the core's measure of the load, when that is due.
func (d *door) observe() {
	p, w := d.p, d.p.w
	if p.steady()-d.observedAt < observeInterval {
		return
	}
	d.observedAt = p.steady()
	for _, resume := range d.limiter.Observe(d.observedAt, p.core.MeasureLoad(p.checker.backlog(), &p.pace, &d.limiter), d.laneOpen()) {
		resume()
	}
	if t := w.network.transport; t != nil {
		t.scarce[p.index] = d.limiter.LinksBind()
	}
	if limit := d.limiter.Limit(); limit != 0 && w.weather == fair && w.now > warmUp {
		w.fail("%s limits its lane to %.0f payments a second without a fault", p.name, limit)
	}
}
