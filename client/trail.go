package client

import (
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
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
	// dissenters are the nodes whose events have not fitted the head. Two outweigh the one that gave it.
	dissenters []string
}

func (t *trail) extend(event *api.Event, node string) error {
	seq := event.Position.Seq
	if !t.allows(event.Type, seq, t.head.Seq+event.Skipped) {
		t.dissenters = with(t.dissenters, node)
		t.known = t.known && len(t.dissenters) < 2
		return fmt.Errorf("the node broke the sequence: %s %d after partial block %d", event.Type, seq, t.head.Seq)
	}
	t.dissenters = nil
	if event.Skipped > 0 && t.known {
		t.head = chain.Position{Seq: t.head.Seq + event.Skipped}
	}
	switch event.Type {
	case api.EventPartial:
		if !t.known {
			t.since = seq - 1 - event.Skipped
		}
		t.head, t.known, t.unlocked = event.Position, true, append(t.unlocked, event.Receipts...)
	case api.EventLocked, api.EventFinal:
		t.locked = max(t.locked, seq)
		t.unlocked = slices.Delete(t.unlocked, 0, t.firstAfter(seq))
	case api.EventRevoked:
		t.revoke(event)
	case api.EventReset:
		event.Receipts, event.Incomplete = t.unlocked, !t.known || t.locked < t.since
		*t = trail{head: event.Position, known: true, since: seq, locked: seq}
	default:
	}
	return nil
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
