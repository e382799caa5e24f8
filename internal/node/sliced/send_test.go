package sliced

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestASendThatAParentMayHaveTakenIsNeverCalledRefused(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		unknown, cutOff := api.Errorf(api.CodeOutcomeUnknown, "lost"), api.Refusef(api.CodeCutOff, "closed")
		// send has the parents give these answers, in whichever order they are asked.
		send := func(payment *chain.Payment, answers ...*api.Error) (refusal *api.Error, unasked int) {
			left := make(chan *api.Error, len(answers))
			for _, answer := range answers {
				left <- answer
			}
			for _, parent := range f.Nodes {
				parent.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { reply(api.Acceptance{}, new(*<-left)) })
			}
			refusal, _ = errors.AsType[*api.Error](n.call(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, new(api.Payment)))
			return refusal, len(left)
		}
		fresh := func() *chain.Payment { return &f.Signed(f.purchase(shopper, stranger))[0] }

		if refusal, unasked := send(fresh(), cutOff, cutOff); !refusal.Refused() || unasked > 0 {
			f.Errorf("after two refusals: %+v, with %d parents unasked", refusal, unasked)
		}
		payment := fresh()
		// The second parent's answer would be about another copy than the one that may execute.
		if refusal, unasked := send(payment, unknown, cutOff); refusal.Refused() || unasked != 1 {
			f.Errorf("after a lost answer: %+v, with %d parents unasked", refusal, unasked)
		}
	})
}

func TestARepeatIsNotCalledRefusedWhileTheFirstSendMayExecute(t *testing.T) {
	test(t, func(f *fixture) {
		n, payment := f.start(nil, keeper).current(), f.Signed(f.purchase(shopper, stranger))[0]
		send := func() error {
			return n.call(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, new(api.Payment))
		}
		took := make(chan int, len(f.Nodes))
		for i, parent := range f.Nodes {
			parent.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				if len(took) > 0 {
					reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "closed"))
					return
				}
				took <- i
				reply(api.Acceptance{LastSlot: payment.Expiry.LastSlot()}, nil)
			})
		}
		if err := send(); err != nil {
			f.Fatal(err)
		}
		// That parent starts again, and the other knows nothing of the send.
		first := <-took
		took <- first
		f.Nodes[first].SetHealth(false, true)
		if refusal, ok := errors.AsType[*api.Error](send()); !ok || refusal.Refused() {
			f.Errorf("the repeat gets %+v", refusal)
		}
	})
}
