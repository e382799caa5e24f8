package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// disputePatience is how long one node may contradict the trail, while no other carries it on.
const disputePatience = 10 * time.Second

var (
	// errNoNews is for an event to pass over.
	errNoNews = errors.New("the event tells nothing new")
	// errOutweighed is for an event that has been turned into a reset. The trail begins anew at its cursor.
	errOutweighed = errors.New("the nodes contradict the events that led to the cursor")
)

// A trail is what a follower has yielded. It checks each event against that.
type trail struct {
	// head is the latest partial block that stands, once known is set.
	// The trail has seen all that follow the seq since.
	head  chain.Position
	known bool
	since uint64
	// locked is the seq up to which nothing may be revoked, and unlocked the receipts after it.
	locked   uint64
	unlocked []api.Receipt
	// toldLocked and toldFinal are the seqs of the latest such events, which come again after a return to the checkpoint.
	toldLocked, toldFinal uint64
	// checkpoint is the latest event that stated the head. A lock does not, so its cursor may hide that an event was left out before it.
	checkpoint checkpoint
	// dispute is nil unless a node has broken the sequence since the checkpoint last moved.
	dispute *dispute
}

type checkpoint struct {
	head   chain.Position
	cursor api.Cursor
}

type dispute struct {
	since time.Duration
	// dissenters have broken the sequence from the checkpoint too.
	dissenters []string
}

// extend checks an event, and adds what only the trail knows. After a break, the follower must go on from the checkpoint, if there is one.
func (t *trail) extend(event *api.Event, node string) error {
	seq, isLock := event.Position.Seq, event.Type == api.EventLocked || event.Type == api.EventFinal
	fits := t.allows(event.Type, seq, t.head.Seq+event.Skipped)
	if !fits && (event.Type == api.EventEnded || !t.isOutweighedBy(node)) {
		err := fmt.Errorf("the node broke the sequence: %s %d after partial block %d", event.Type, seq, t.head.Seq)
		t.head = t.checkpoint.head
		return err
	}
	if !fits && !isLock { // A lock does not say where the gap ends, but a later event will.
		*event = api.Event{
			Type: api.EventReset, Position: event.Position, Cursor: t.checkpoint.cursor, Stale: event.Stale,
			Receipts: t.unlocked, Incomplete: !t.known || t.locked < t.since || seq <= t.locked,
		}
		*t = trail{}
		return errOutweighed
	}
	if event.Skipped > 0 && t.known {
		t.head = chain.Position{Seq: t.head.Seq + event.Skipped}
	}
	switch {
	case !fits:
		return errNoNews
	case event.Type == api.EventLocked:
		return t.lock(seq, &t.toldLocked)
	case event.Type == api.EventFinal:
		return t.lock(seq, &t.toldFinal)
	default:
		t.move(event)
		return nil
	}
}

// isOutweighedBy notes a break. The first may be the fault of a lock's cursor. After that it takes two nodes, or one and patience.
func (t *trail) isOutweighedBy(node string) bool {
	if t.dispute == nil {
		t.dispute = &dispute{since: uptime()}
		return false
	}
	t.dispute.dissenters = with(t.dispute.dissenters, node)
	return len(t.dispute.dissenters) > 1 || uptime()-t.dispute.since >= disputePatience
}

func (t *trail) lock(seq uint64, told *uint64) error {
	if seq <= *told {
		return errNoNews
	}
	*told, t.locked = seq, max(t.locked, seq)
	t.unlocked = slices.Delete(t.unlocked, 0, t.firstAfter(seq))
	return nil
}

// move takes an event that states the head.
func (t *trail) move(event *api.Event) {
	switch seq := event.Position.Seq; event.Type {
	case api.EventPartial:
		if !t.known {
			t.since = seq - 1 - event.Skipped
		}
		t.head, t.known, t.unlocked = event.Position, true, append(t.unlocked, event.Receipts...)
		t.toldLocked, t.toldFinal = min(t.toldLocked, seq-1), min(t.toldFinal, seq-1)
	case api.EventRevoked:
		t.revoke(event)
	case api.EventReset:
		event.Receipts, event.Incomplete = t.unlocked, !t.known || t.locked < t.since
		*t = trail{head: event.Position, known: true, since: seq, locked: seq}
	case api.EventHeartbeat:
	default:
		return
	}
	if t.head.Seq != t.checkpoint.head.Seq {
		t.dispute = nil
	}
	t.checkpoint = checkpoint{t.head, event.Cursor}
}

func (t *trail) allows(event api.EventType, seq, head uint64) bool {
	switch event {
	case api.EventPartial:
		return !t.known || seq == head+1
	case api.EventHeartbeat:
		return !t.known || seq == head
	case api.EventLocked, api.EventFinal:
		return !t.known || seq <= head
	case api.EventRevoked, api.EventReset:
		return seq >= t.locked
	default:
		return event != api.EventEnded
	}
}

func (t *trail) revoke(event *api.Event) {
	seq := event.Position.Seq
	kept, seenAll := t.firstAfter(seq), t.known && seq >= t.since
	if event.Incomplete {
		event.Receipts = slices.DeleteFunc(event.Receipts, func(r api.Receipt) bool { return t.known && r.Seq > t.since })
		event.Receipts, event.Incomplete = append(event.Receipts, t.unlocked[kept:]...), !seenAll
	}
	if !seenAll {
		t.since = seq
	}
	t.head, t.known, t.unlocked = event.Position, true, t.unlocked[:kept]
}

func (t *trail) firstAfter(seq uint64) int {
	if i := slices.IndexFunc(t.unlocked, func(r api.Receipt) bool { return r.Seq > seq }); i >= 0 {
		return i
	}
	return len(t.unlocked)
}
