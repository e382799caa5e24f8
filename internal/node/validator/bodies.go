package validator

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/lane"
)

const (
	// bodyLinger is how long sub-blocks gather while nothing waits for them.
	bodyLinger = 25 * time.Millisecond
	// maxUnverified bounds the signatures that wait. A sub-block beyond it is
	// dropped, and fetched again if a partial block names it.
	maxUnverified = 1 << 17
)

// bodies checks the signatures in other lanes' sub-blocks on their way to the core.
type bodies struct {
	*batcher[body]
	node    *node
	awaited atomic.Pointer[chain.Partial]

	mu     sync.Mutex
	queued map[laneMark]int
}

// A body is a sub-block and its sender, who may not be its owner.
type body struct {
	*chain.SubBlock
	from chain.Validator
}

type laneMark struct {
	lane chain.Validator
	mark chain.Mark
}

func newBodies(n *node) *bodies {
	b := &bodies{node: n, queued: map[laneMark]int{}}
	b.batcher = newBatcher(maxUnverified, bodyLinger, b.verify)
	b.urgent = b.isAwaited
	return b
}

// isAwaited lets a sub-block pass the queue if the next partial block needs it. A proposer's own
// sub-blocks wait in no queue of its own, so otherwise each partial block would wait for our whole backlog.
// A core in a hurry that awaits no partial block is about to propose one, and needs them all.
func (b *bodies) isAwaited(sub body) bool {
	partial := b.awaited.Load()
	return partial == nil || sub.Mark.Compare(partial.Marks[sub.Lane]) <= 0
}

func (b *bodies) add(from chain.Validator, sub *chain.SubBlock) {
	if sub.LastSlot < b.node.currentView().Lapsed {
		return // it would count towards the pace without being checked
	}
	b.count(sub, 1)
	if !b.batcher.add(body{sub, from}, 1+len(sub.Payments)) {
		b.count(sub, -1)
	}
}

func (b *bodies) count(sub *chain.SubBlock, change int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := laneMark{sub.Lane, sub.Mark}
	if b.queued[key] += change; b.queued[key] == 0 {
		delete(b.queued, key)
	}
}

// holds reports whether a sub-block with this mark has arrived, and not yet reached the core.
func (b *bodies) holds(lane chain.Validator, mark chain.Mark) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queued[laneMark{lane, mark}] > 0
}

// follow learns what the core waits for. Meanwhile it gives up large batches for quick answers.
func (b *bodies) follow(view *consensus.View) {
	if b.awaited.Swap(view.Awaited) != view.Awaited {
		nudge(b.wake)
	}
	if view.Hurry {
		b.setLinger(0)
	} else {
		b.setLinger(bodyLinger)
	}
}

func (b *bodies) verify(batch *chain.Batch, arrived []body) {
	// A healed link delivers seconds of sub-blocks that the chain has long since passed.
	lapsed := b.node.currentView().Lapsed
	arrived = slices.DeleteFunc(arrived, func(sub body) bool {
		if sub.LastSlot < lapsed {
			b.count(sub.SubBlock, -1)
		}
		return sub.LastSlot < lapsed
	})
	subs := make([]*chain.SubBlock, len(arrived))
	for i := range arrived {
		subs[i] = arrived[i].SubBlock
	}
	good, bad := lane.VerifySubBlocks(b.node.Genesis.Network, batch, subs)
	b.node.post(func() {
		for _, sub := range good {
			b.node.core.AddSubBlock(sub)
		}
		for _, sub := range bad {
			b.node.core.Reject(arrived[slices.Index(subs, sub)].from, fmt.Errorf("%w in a sub-block of lane %d", chain.ErrSignature, sub.Lane))
		}
		for _, sub := range subs {
			b.count(sub, -1)
		}
	})
}
