package relay

import (
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

func TestTheProofsOfAllEpochsFitTheirMessagesAndTheQueue(t *testing.T) {
	network := chaintest.NewNetwork(40, 1, 3_600_000_000)
	node := network.NewNode(replica.Options{})
	act := node.ValidatorsAct(network.Rekey(0))
	node.FinalizeActs(act)
	proof := *node.Network().Proof
	for i := range byte(27) { // as 40 operators need
		act.Approve(chain.NewKey([32]byte{'o', i}))
	}
	proof.Act = act
	count, total := 0, 0
	for _, batch := range inBatches(slices.Repeat(chain.EpochProofs{&proof}, int(chain.MaxEpoch)), maxBatch) {
		size := len((&epochs{batch, proof.Certificate}).encode())
		if count, total = count+len(batch), total+size; size > maxBatch || total > serverLimits.Queue {
			t.Errorf("a message takes %d bytes, and all so far %d", size, total)
		}
	}
	if count != int(chain.MaxEpoch) {
		t.Errorf("they hold %d proofs", count)
	}
}

func TestAReadNodeCanTakeEachBatchOfProofsByItself(t *testing.T) {
	network := chaintest.NewNetwork(3, 1, 1000)
	node, follower := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	for range 3 {
		node.ChangeValidators(network.Rekey(0))
		node.ChangeValidators(network.Rekey(1))
		node.Finalize()
		if err := node.Epochs.Learn(network.RestartProof(node.LatestLock(), node.Network().Epoch+8)); err != nil {
			t.Fatal(err)
		}
		node.EnterEpoch()
		node.Finalize()
	}
	known := node.Network()
	batches := inBatches(known.ProofsAfter(0), 0)
	for _, batch := range batches {
		if err := follower.Epochs.Learn(batch...); err != nil {
			t.Fatal(err)
		}
	}
	if len(batches) < 4 || follower.Network().Epoch != node.Network().Epoch {
		t.Errorf("%d batches lead to epoch %d", len(batches), follower.Network().Epoch)
	}
}

func TestANewReadNodeFollowsAChainWhoseProofsOutgrowAMessage(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		moves := slices.Repeat([]chain.Edit{{Kind: chain.MoveValidator, Address: strings.Repeat("a", 90) + ":7500"}}, 2*chain.MaxValidators)
		for size := 0; size < maxBatch*11/10; size += len(r.source.Network().Proof.Append(nil)) {
			r.source.ChangeValidators(moves...)
		}
		r.source.Finalize()
		follower := r.reader(r.validator().url)
		r.await("the latest epoch", false, func() bool { return follower.node.Network().Epoch == r.source.Network().Epoch })
	})
}
