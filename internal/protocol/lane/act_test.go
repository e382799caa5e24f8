package lane_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/lane"
)

func TestALaneHoldsOneActForEachSubject(t *testing.T) {
	n := chaintest.NewNetwork(1, 1, 100)
	l, state := lane.New(n.Network.ID, 0, n.ValidatorKeys[0], 1), n.Network.OpeningGovernance()
	act := n.Act(0, &chain.SetReserve{Reserve: 1})
	first := n.Wrap(act)
	for i, step := range []struct {
		payment *chain.Payment
		slot    chain.Slot
		refusal api.Code
		waiting int
	}{
		{n.Wrap(n.Act(0, act.Change, n.OperatorKeys[0])), 100, api.CodeActUnauthorized, 0},
		{n.Wrap(n.Act(1, act.Change)), 100, api.CodeActTooEarly, 0},
		{first, 100, 0, 1},
		{first, 101, api.CodeUnsettled, 1},
		{act.Payment(0, first.Expiry+1), 101, api.CodeUnsettled, 1},
		{n.Wrap(n.Act(0, &chain.SetCap{})), 101, 0, 2},
		{act.Payment(0, first.Expiry+1), 102, 0, 3}, // The first send was dropped.
	} {
		_, refusal := l.AdmitAct(step.payment, step.slot, state, 0, nil)
		if (refusal == nil) != (step.refusal == 0) || refusal != nil && refusal.Code != step.refusal || l.Waiting() != step.waiting {
			t.Fatalf("step %d: %v, with %d waiting", i, refusal, l.Waiting())
		}
	}
}

func TestALyingLaneCannotFillAPartialBlockWithActs(t *testing.T) {
	n := chaintest.NewNetwork(1, 1, 100)
	pool, payment := lane.NewPool(1), n.Wrap(n.Act(0, &chain.SetReserve{}))
	for number := range uint64(200) {
		sub := &chain.SubBlock{Chain: n.Network.ID, Mark: chain.Mark{Epoch: 1, Number: number + 1}, LastSlot: 101, Payments: []chain.Payment{*payment}}
		sub.Sign(n.ValidatorKeys[0])
		pool.Add(lane.Recalled(sub), 0)
	}
	chosen := pool.Select(make([]chain.Mark, 1), lane.Selection{Slot: 100, Enough: chain.ProposedPayments}, 0)
	if want := chain.MaxLaneActBytes / payment.Act.Size(); len(chosen) != want {
		t.Errorf("%d acts were chosen, want %d", len(chosen), want)
	}
}
