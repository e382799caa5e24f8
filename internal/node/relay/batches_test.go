package relay

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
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
	for _, batch := range inBatches(slices.Repeat(chain.EpochProofs{&proof}, int(chain.MaxEpoch)), maxDownward) {
		size := len((&epochs{batch, proof.Certificate}).encode())
		if count, total = count+len(batch), total+size; size > maxDownward || total > serverLimits.Queue {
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
		if err := node.Learn(network.RestartProof(node.LatestLock(), node.Network().Epoch+8)); err != nil {
			t.Fatal(err)
		}
		node.EnterEpoch()
		node.Finalize()
	}
	known, beginning := node.ForReaders()
	batches := inBatches(known.ProofsAfter(0), 0)
	for i, batch := range batches {
		if err := follower.LearnBegun(batch, map[bool]*chain.Certificate{true: beginning}[i == len(batches)-1]); err != nil {
			t.Fatalf("batch %d: %v", i, err)
		}
	}
	if len(batches) < 4 || follower.Network().Epoch != node.Network().Epoch {
		t.Errorf("%d batches lead to epoch %d", len(batches), follower.Network().Epoch)
	}
}
