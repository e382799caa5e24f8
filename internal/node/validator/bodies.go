package validator

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/lane"
)

const (
	// bodyLinger is how long sub-blocks gather while nothing waits for them.
	bodyLinger = 25 * time.Millisecond
	// maxUnverified bounds the payments that wait. A sub-block beyond it is
	// dropped, and fetched again if a partial block names it.
	maxUnverified = chain.MaxPartialPayments
)

// bodies checks other lanes' sub-blocks on their way to the core.
type bodies struct {
	*batcher[body]
	node *node
	// awaitedMarks are the latest that the awaited partial block names in each lane. Only the loop touches awaited.
	awaited      *chain.Partial
	awaitedMarks atomic.Pointer[[chain.MaxValidators]chain.Mark]

	mu     sync.Mutex
	queued map[laneMark]int
	// seen holds the last slots of the sub-blocks that are queued or pooled, so that a second copy costs no check.
	seen   map[signedID]chain.Slot
	lapsed chain.Slot
}

// A signedID includes the signature, or a copy with a false one could keep the true copy out.
type signedID struct {
	id        chain.Hash
	signature chain.Signature
}

// A body is a sub-block and its sender, who may not be its owner.
type body struct {
	*chain.SubBlock
	from chain.Validator
	// stamp, if there is one, tells the core how late the sub-block was.
	stamp   consensus.Message
	arrived time.Duration
}

type laneMark struct {
	lane chain.Validator
	mark chain.Mark
}

func newBodies(n *node) *bodies {
	b := &bodies{node: n, queued: map[laneMark]int{}, seen: map[signedID]chain.Slot{}}
	b.batcher = newBatcher(maxUnverified, bodyLinger, b.verify)
	b.urgent = b.isAwaited
	return b
}

// isAwaited lets a sub-block pass the queue if the next partial block needs it. A proposer's own
// sub-blocks wait in no queue of its own, so otherwise each partial block would wait for our whole backlog.
// A core in a hurry that awaits no partial block is about to propose one, and needs them all.
func (b *bodies) isAwaited(sub body) bool {
	marks := b.awaitedMarks.Load()
	return marks == nil || sub.Mark.Compare(marks[sub.Lane]) <= 0
}

func (b *bodies) add(sub body) {
	if !b.node.currentView().Needs(sub.SubBlock) {
		return // it would count towards the pace without being checked
	}
	if b.enqueue(sub.SubBlock) && !b.batcher.add(sub, sub.Signatures()) {
		b.dequeue(sub.SubBlock, false)
	}
}

// enqueue notes that a sub-block waits for its check, unless it is a second copy.
func (b *bodies) enqueue(sub *chain.SubBlock) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := signedID{sub.ID, sub.Signature}
	if _, seen := b.seen[key]; seen {
		return false
	}
	b.seen[key] = sub.LastSlot
	b.queued[laneMark{sub.Lane, sub.Mark}]++
	return true
}

// dequeue notes that a sub-block no longer waits. Unless it was pooled, another copy is welcome.
func (b *bodies) dequeue(sub *chain.SubBlock, pooled bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !pooled {
		delete(b.seen, signedID{sub.ID, sub.Signature})
	}
	key := laneMark{sub.Lane, sub.Mark}
	if b.queued[key]--; b.queued[key] == 0 {
		delete(b.queued, key)
	}
}

// holds reports whether a sub-block with this mark has arrived, and not yet reached the core.
func (b *bodies) holds(lane chain.Validator, mark chain.Mark) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queued[laneMark{lane, mark}] > 0
}

// Forged implements consensus.Host.
func (*node) Forged(sub *chain.SubBlock) bool { return lane.HoldsForgery(sub) }

// follow learns what the core waits for. Meanwhile it gives up large batches for quick answers.
func (b *bodies) follow(view *consensus.View) {
	if b.awaited != view.Awaited {
		b.awaited = view.Awaited
		b.awaitedMarks.Store(latestMarks(view.Awaited))
		nudge(b.wake)
	}
	if b.lapsed != view.Lapsed {
		b.lapsed = view.Lapsed
		b.mu.Lock()
		maps.DeleteFunc(b.seen, func(_ signedID, lastSlot chain.Slot) bool { return lastSlot < view.Lapsed })
		b.mu.Unlock()
	}
	if view.Hurry {
		b.setLinger(0)
	} else {
		b.setLinger(bodyLinger)
	}
}

func latestMarks(partial *chain.Partial) *[chain.MaxValidators]chain.Mark {
	if partial == nil {
		return nil
	}
	marks := new([chain.MaxValidators]chain.Mark)
	for _, ref := range partial.Refs {
		marks[ref.Lane] = ref.Mark
	}
	return marks
}

// verify changes nothing until its result is called, since another worker may be checking the same sub-blocks.
func (b *bodies) verify(batch *chain.Batch, arrived []body) (deliver func()) {
	// A healed link delivers seconds of sub-blocks that the chain has long since passed.
	view := b.node.currentView()
	fresh := slices.DeleteFunc(slices.Clone(arrived), func(sub body) bool { return !view.Needs(sub.SubBlock) })
	subs := make([]*chain.SubBlock, len(fresh))
	for i := range fresh {
		subs[i] = fresh[i].SubBlock
	}
	network := b.node.replica.Network()
	good, bad := lane.VerifySubBlocks(network, batch, subs)
	for i := range good {
		good[i] = good[i].Prepare(b.node.replica)
	}
	forged, unsigned := lane.VerifyOwners(network, bad)
	return func() {
		for _, sub := range arrived {
			if !view.Needs(sub.SubBlock) {
				b.dequeue(sub.SubBlock, false)
			} else if trace := b.node.Trace; trace != nil {
				trace(monitor.Checked, sub.Lane, sub.Mark.Number, b.node.steady()-sub.arrived)
			}
		}
		b.node.post(func() {
			for _, sub := range unsigned {
				b.node.core.Reject(fresh[slices.Index(subs, sub)].from, fmt.Errorf("%w in a sub-block of lane %d", chain.ErrSignature, sub.Lane))
				b.dequeue(sub, false)
			}
			for _, sub := range fresh {
				if sub.stamp != nil && !slices.Contains(bad, sub.SubBlock) {
					b.node.core.Receive(sub.from, sub.stamp, sub.arrived)
				}
			}
			for _, sub := range forged {
				b.dequeue(sub.SubBlock(), b.node.core.AddForged(sub))
			}
			for _, sub := range good {
				b.dequeue(sub.SubBlock(), b.node.core.AddSubBlock(sub))
			}
		})
	}
}
