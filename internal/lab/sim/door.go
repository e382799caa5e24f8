package sim

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/health"
)

// openDoor has the shipped admission.Door use the process's clock, processors and core.
func (p *process) openDoor() {
	p.door.Now = p.steady
	p.door.Check = func(c admission.Caller) bool {
		p.checker.checkPayment(func() { p.post(func() { p.door.Answer(c, admission.Offer(p.core, c.Payment)) }) })
		return true
	}
}

// submit calls reply with the answer to a payment, unless the process dies first.
func (p *process) submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if p.dead {
		return
	}
	if pause := p.pausedUntil - p.w.now; pause > 0 {
		p.w.after(pause, func() { p.submit(payment, reply) })
		return
	}
	p.door.Enter(admission.Caller{Payment: payment, Reply: reply}, p.view.AcceptUntil, p.checker.paymentWait())
}

// observeLoad gives the door the core's measure of the load, when that is due.
func (p *process) observeLoad() {
	w := p.w
	resumes := p.door.Observe(p.view.AcceptUntil, func(limiter *admission.Limiter) health.Load {
		return p.core.MeasureLoad(p.checker.backlog(), health.Slower(&p.pace, &p.speculation.pace), limiter)
	})
	for _, resume := range resumes {
		resume()
	}
	if w.weather == fair && w.now > warmUp && p.door.Limit() != 0 {
		w.miss(NeedlessRefusal, "%s limits its lane to %.0f payments a second without a fault", p.name, p.door.Limit())
	}
}
