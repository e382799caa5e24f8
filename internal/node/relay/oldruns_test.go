package relay

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestOldHistoryIsTakenBackOnlyIfItLeadsToTheLastEpochs(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	honest, forger := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	for range 3 {
		honest.Finalize(network.Purchase(0, 1, 1))
		forger.Finalize(network.Purchase(0, 1, 2))
	}
	forger.Finalize()
	for v := range chain.Validator(2) {
		honest.ChangeValidators(network.Rekey(v))
		honest.Finalize()
	}
	// offer plays a follower that sends one partial block at a time, from source until a seq, and then from the honest chain.
	offer := func(source *chaintest.Node, until uint64) (taken uint64) {
		var old oldRuns
		for seq, asked := uint64(1), 0; taken < honest.Tips().Locked.Seq && asked < 100; asked++ {
			header, _ := honest.Header(seq)
			if seq <= until {
				header, _ = source.Header(seq)
			}
			ok, next, err := old.take(honest.Network(), []chain.Whole{{Partial: chain.Partial{Header: *header}}})
			if err != nil {
				break
			} else if ok && seq <= until {
				t.Errorf("with %d false partial blocks first, %d is taken", until, seq)
			} else if ok && seq == taken+1 {
				taken++
			}
			seq = max(next, taken+1)
		}
		return taken
	}
	if taken := offer(honest, 0); taken != honest.Tips().Locked.Seq {
		t.Errorf("of the true history, only %d partial blocks are taken", taken)
	}
	for until := uint64(1); until <= forger.Tips().Locked.Seq; until++ {
		offer(forger, until)
	}
}
