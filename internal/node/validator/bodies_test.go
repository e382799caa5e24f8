package validator

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/replica"
)

func TestTheSubBlocksThatTheCoreWaitsForPassABacklog(t *testing.T) {
	b := newBodies(new(node))
	awaited := chain.Mark{Epoch: 1, Number: 2}
	full := make([]chain.Payment, fullBatch)
	b.add(body{from: 0, SubBlock: &chain.SubBlock{ID: chain.Hash{1}, Lane: 0, Mark: awaited, Payments: full}})
	b.add(body{from: 1, SubBlock: &chain.SubBlock{ID: chain.Hash{2}, Lane: 1, Mark: chain.Mark{Epoch: 1, Number: 3}, Payments: full}})
	b.add(body{from: 1, SubBlock: &chain.SubBlock{Lane: 1, Mark: awaited}})
	b.follow(&consensus.View{Hurry: true, Awaited: &chain.Partial{Refs: []chain.Ref{{Lane: 1, Mark: awaited}}}})

	next, _, _ := b.take(1, false)
	if first := next.items[0]; len(next.items) != 1 || first.Lane != 1 || first.Mark != awaited {
		t.Errorf("the first batch has %d sub-blocks, from lane %d's %v on", len(next.items), first.Lane, first.Mark)
	}
}

// The node has no core, so a sub-block that got as far as a check would end the test, whether good or bad.
func TestALapsedSubBlockIsForgottenUnchecked(t *testing.T) {
	n := &node{mailbox: mailbox{events: make(chan func(), 1)}}
	n.replica = chaintest.NewNetworkIn(chain.LatestProtocol, 2, 2, 0).NewNode(replica.Options{}).Reader
	b, sub := newBodies(n), &chain.SubBlock{Lane: 1, LastSlot: 9}
	if b.add(body{SubBlock: sub, from: 1}); !b.holds(sub.Lane, sub.Mark) {
		t.Fatal("it was not queued, although it had not lapsed")
	}
	n.latest.Store(&publication{view: consensus.View{Lapsed: 10}})
	b.verify(new(chain.Batch), []body{{SubBlock: sub, from: 1}})()
	(<-n.events)()
	if b.holds(sub.Lane, sub.Mark) {
		t.Error("it still counts as being checked, so nobody would ask for its mark again")
	}
}

func TestASubBlockThatArrivesLapsedIsNotQueued(t *testing.T) {
	n := new(node)
	n.latest.Store(&publication{view: consensus.View{Lapsed: 10}})
	b, sub := newBodies(n), &chain.SubBlock{Lane: 1, LastSlot: 9}
	if b.add(body{SubBlock: sub, from: 1}); b.holds(sub.Lane, sub.Mark) || len(b.queue) > 0 {
		t.Error("it waits for a check")
	}
}

func TestASecondCopyIsCheckedOnlyIfTheFirstWasNotPooled(t *testing.T) {
	for _, pooled := range []bool{true, false} {
		b, sub := newBodies(new(node)), &chain.SubBlock{Lane: 1}
		b.add(body{SubBlock: sub, from: 1})
		if b.add(body{SubBlock: sub, from: 2}); len(b.queue) != 1 {
			t.Fatalf("%d copies wait", len(b.queue))
		}
		b.dequeue(sub, pooled)
		if b.add(body{SubBlock: sub, from: 2}); b.holds(sub.Lane, sub.Mark) == pooled {
			t.Errorf("with pooled = %v, another copy waits is %v", pooled, pooled)
		}
	}
}

func TestTheQueueOfSubBlocksIsBounded(t *testing.T) {
	b, payments := newBodies(new(node)), make([]chain.Payment, chain.MaxSubBlockPayments)
	for i := range 2 * maxUnverified / len(payments) {
		b.add(body{SubBlock: &chain.SubBlock{ID: chain.Hash{byte(i)}, Payments: payments}})
	}
	if waiting := len(b.queue) * len(payments); waiting > maxUnverified || waiting < maxUnverified-len(payments) {
		t.Errorf("%d payments wait", waiting)
	}
}
