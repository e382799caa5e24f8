package validator

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
)

// screen offers the lane those of the signed payments that its operator carries. Every payment of this lane comes this way, whichever node it was sent to.
func (d *door) screen(signed []admission.Caller) {
	if d.gate == nil {
		d.offer(signed)
		return
	}
	payments := make([]*chain.Payment, len(signed))
	for i := range signed {
		payments[i] = signed[i].Payment
	}
	d.gate.Judge(payments, func(refusals []*api.Error) {
		passed := signed[:0]
		for i, c := range signed {
			if refusals[i] == nil {
				passed = append(passed, c)
			} else {
				d.Answer(c, admission.Answer{Refusal: refusals[i]})
			}
		}
		d.offer(passed)
	})
}
