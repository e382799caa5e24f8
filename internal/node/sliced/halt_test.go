package sliced

import (
	"encoding/json"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func TestAHaltedNodeShowsNothingNewAndHaltsItsOtherParent(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		f.BetweenSteps(func() {
			ours, theirs := f.NewNode(replica.Options{}), f.NewNode(replica.Options{})
			seq := ours.Finalize().Header.Seq
			theirs.Finalize(f.Purchase(shopper, shop, 1))
			first, _ := ours.Forks().Prove(seq)
			second, _ := theirs.Forks().Prove(seq)
			if err := f.Nodes[0].Forks().Record(&chain.Fork{First: *first, Second: *second}); err != nil {
				f.Fatal(err)
			}
		})
		f.eventually("the node has halted", func() bool { return n.status().Fork != 0 })
		halted := n.status()
		f.sellFor(2 * time.Second)
		if now := n.status(); now.AsOf.Position != halted.AsOf.Position || now.Locked != halted.Locked {
			f.Errorf("the node halted at %v, and has gone on to %v", halted.AsOf.Position, now.AsOf.Position)
		}
		if f.Nodes[1].Forks().Open() == nil {
			f.Error("the other parent has not heard of the fork")
		}
	})
}

func TestWhatTheNodeKnowsOfTheEndOverrulesAParentThatDoesNot(t *testing.T) {
	test(t, func(f *fixture) {
		n, full := f.start(nil, keeper).current(), f.client(f.URLs()...)
		kept := must(full.Await(f.Context(), f.sell(), chain.Final))
		var base chain.Header
		f.BetweenSteps(func() { base = f.Proposer.Head().Header })
		request := must(full.NewRequest(f.Context(), sale(f, shop, 0)))
		lost := must(full.Await(f.Context(), f.execute(request.Purchase(f.Address(shopper)))[0], chain.Final))
		time.Sleep(time.Second)
		told := f.Nodes[0]
		told.SetHealth(true, true)
		f.BetweenSteps(func() {
			if err := told.Ending().Take(api.EndParams{Genesis: must(json.Marshal(f.SuccessorAt(base).Genesis))}); err != nil {
				f.Fatal(err)
			}
		})
		f.eventually("the node knows the successor", func() bool { return n.status().Successor != chain.Hash{} })
		time.Sleep(time.Second)

		f.wantCode(n.call(api.MethodPayment, api.PaymentParams{ID: lost.ID}, nil), api.CodeEnded)
		f.wantCode(n.call(api.MethodRequest, api.RequestParams{Request: request}, nil), api.CodeEnded)
		f.wantCode(n.call(api.MethodAbsence, api.AbsenceParams{Request: &request}, nil), api.CodeEnded)
		var answer api.Payment
		if err := n.call(api.MethodPayment, api.PaymentParams{ID: kept.ID, AfterEnd: true}, &answer); err != nil || answer.State != api.StateFinal {
			f.Errorf("a payment that was kept: %+v, %v", answer, err)
		}
		for method, params := range map[string]any{
			api.MethodPayment: api.PaymentParams{ID: lost.ID, AfterEnd: true}, api.MethodRequest: api.RequestParams{Request: request, AfterEnd: true},
		} {
			var answer api.Payment
			if err := n.call(method, params, &answer); err == nil && answer.State != api.StateExpired {
				f.Errorf("%s calls a lost payment %s", method, answer.State)
			}
		}
	})
}
