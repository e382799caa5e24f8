package retry

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// lead is how many partial blocks another node must be ahead by. When the whole chain
	// has been silent, some node is always one ahead for an instant, and every shop would rush there.
	lead = 2
	// firstLook is the silence after which a node that is well would have that lead.
	firstLook = lead*chain.PartialInterval + chain.PartialInterval/5
	// mostCandidates is how many other nodes are asked at each look.
	mostCandidates = 3
	// homeInterval is how often a subscriber that has moved asks whether its nearest node is well again.
	homeInterval = 5 * time.Second
)

// A Lookout watches one subscription at one node. When that falls silent, the subscriber asks other
// nodes for their status, and moves if one is ahead. So it stays put while the whole chain is silent.
type Lookout struct {
	node, nodes int
	// head is the latest partial block that the node is known to have, and heardAt when it last showed one.
	head                    uint64
	heardAt, lookAt, homeAt time.Duration
}

// NewLookout starts to watch a subscription that has just been opened, at a node that had reached the seq head.
func NewLookout(node, nodes int, head uint64, now time.Duration) *Lookout {
	return &Lookout{node: node, nodes: nodes, head: head, heardAt: now, lookAt: now + firstLook, homeAt: now + homeInterval}
}

// Heard takes note of an event.
func (l *Lookout) Heard(event *api.Event, now time.Duration) {
	switch event.Type {
	case api.EventPartial:
		l.head = max(l.head, event.Position.Seq)
	case api.EventRevoked, api.EventReset:
		l.head = event.Position.Seq
	default:
		return
	}
	l.heardAt, l.lookAt = now, now+firstLook
}

// NextLook returns when Look will next have nodes to ask, unless an event comes first.
func (l *Lookout) NextLook() time.Duration {
	if l.node == 0 {
		return l.lookAt
	}
	return min(l.lookAt, l.homeAt)
}

// Look returns the nodes to ask for their status now. It asks ever less often as a silence lasts.
func (l *Lookout) Look(now time.Duration) (nodes []int) {
	switch {
	case now >= l.lookAt:
		l.lookAt = now + (now-l.heardAt)*2/5
		for node := 0; node < l.nodes && len(nodes) < mostCandidates; node++ {
			if node != l.node {
				nodes = append(nodes, node)
			}
		}
	case l.node != 0 && now >= l.homeAt:
		l.homeAt, nodes = now+homeInterval, []int{0}
	}
	return nodes
}

// Prefers reports whether to move to a node that has answered as of a position.
func (l *Lookout) Prefers(node int, asOf api.AsOf, now time.Duration) bool {
	switch {
	case asOf.Stale:
		return false
	case now-l.heardAt >= firstLook:
		return asOf.Seq >= l.head+lead
	default:
		return node == 0 && asOf.Seq >= l.head
	}
}
