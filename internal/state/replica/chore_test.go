package replica_test

import (
	"sync"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// followUnsettled takes over the source's next partial block and its lock, and leaves the chores undone.
func followUnsettled(t *testing.T, node, source *chaintest.Node) {
	t.Helper()
	seq := node.Head().Header.Seq + 1
	frame, _ := source.Frame(seq)
	executed, err := node.Verify(node.Head(), frame)
	if err != nil {
		t.Fatal(err)
	}
	node.Adopt(executed)
	if node.Show(seq); source.Certificate(seq) != nil {
		node.Lock(source.Certificate(seq))
	}
}

func TestAnswersAreTrueAfterEveryStepOfAChore(t *testing.T) {
	network, source := newNode(replica.Options{})
	var ids []chain.ID
	for part := range chain.PartialsPerBlock {
		purchase := network.Purchase(0, 1, 1)
		purchase.Expiry = chain.Expiry(firstSlot/2 + 1) // it is forgotten with the next block
		ids = append(ids, network.ID(purchase))
		if executed := source.Propose(purchase); part == chain.PartialsPerBlock-1 {
			source.LockAt(executed.Header.Seq)
		}
	}
	source.Propose()
	source.Finalize()
	node := network.NewNode(replica.Options{})
	for node.Head().Header.Seq < source.Head().Header.Seq {
		followUnsettled(t, node, source)
	}
	for chore := node.Chore(); chore != nil; chore = node.Chore() {
		chore.Step()
		if balance, _ := node.Balance(network.Address(1), chain.Final); balance != chaintest.Funds+chain.Amount(len(ids)) {
			t.Fatalf("the balance is %s", balance)
		}
		for i, id := range ids {
			if payment, err := node.Payments.Payment(id, 0, false); err != nil || payment.State != api.StateFinal {
				t.Fatalf("purchase %d is %s: %v", i, payment.State, err)
			}
		}
	}
	if want, _ := source.StateRoot(2); !node.RootReady(2) {
		t.Error("the chores left no root")
	} else if got, _ := node.StateRoot(2); got != want {
		t.Error("the root differs")
	}
}

// The race detector is the judge of half of this.
func TestChoresMayRunBesideTheWriter(t *testing.T) {
	network, source := newNode(replica.Options{})
	for i := range 60 {
		opening := network.Purchase(i%40, 0, 5)
		opening.Payee = chain.Address{byte(i), 1}
		source.Propose(opening, network.Purchase(i%40, (i+1)%40, 1))
		source.Finalize(opening)
	}
	node, payments := network.NewNode(replica.Options{CheckpointEvery: 3}), network.Signed(network.Purchase(0, 1, 1))
	var beside sync.WaitGroup
	defer beside.Wait()
	for node.Head().Header.Seq < source.Head().Header.Seq {
		if chore := node.Chore(); chore != nil {
			beside.Go(func() {
				for !chore.Step() {
					node.Prepare(payments)
				}
			})
		}
		followUnsettled(t, node, source)
	}
	want, _ := source.StateRoot(60)
	if got, ok := node.StateRoot(60); !ok || got != want {
		t.Error("the root differs")
	}
}

func TestPaymentsThatWerePreparedBeforeTheirAccountWasOpenedExecuteAsAnyOthers(t *testing.T) {
	network, node := newNode(replica.Options{})
	later := chain.NewKey([32]byte{1})
	network.AccountKeys = append(network.AccountKeys, later)
	spend := network.Signed(network.Purchase(40, 1, 3), network.Purchase(40, 1, 3), network.Purchase(2, 40, 1))
	early := node.Prepare(spend)
	node.Finalize(network.Purchase(0, 40, 5))

	whole := chain.Whole{SubBlocks: []*chain.SubBlock{{Payments: spend}}}
	for name, prepared := range map[string]replica.Prepared{"before": early, "after": node.Prepare(spend), "not at all": {}} {
		executed, _ := node.ExecuteSubBlocks(node.Head(), 0, firstSlot+1, whole.SubBlocks, []replica.Prepared{prepared})
		for i, want := range []chain.Outcome{chain.Paid, chain.Declined, chain.Paid} {
			if got := executed.Receipts[i].Outcome; got != want {
				t.Errorf("prepared %s: payment %d is %s", name, i, got)
			}
		}
		if executed.Header.Receipts != chain.ReceiptsRoot(executed.Receipts) {
			t.Errorf("prepared %s: the root is not that of the receipts", name)
		}
	}
}
