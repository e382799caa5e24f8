package relay

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// An inbox holds so many messages or bytes. Beyond that, the link is not read.
const (
	inboxLength = 256
	inboxBytes  = maxDownward
)

// An inbox holds what a parent has streamed, in order, until the node has time for it. Meanwhile the link is read on, so
// its statuses and answers are prompt, and the node can tell its own backlog from a parent that is late.
type inbox struct {
	parcels chan parcel
	room    *semaphore.Weighted
	// receipts counts the parcels that have any.
	receipts *atomic.Int32
}

// A parcel is an event's message, or an undecoded partial block.
type parcel struct {
	message any
	size    int
}

// An undecoded is a partial block of which only the header has been read and verified.
type undecoded struct {
	header  chain.Header
	encoded []byte
	// runs is nil if it came whole.
	runs    [][]byte
	arrived time.Time
}

func newInbox() inbox {
	return inbox{parcels: make(chan parcel, inboxLength), room: semaphore.NewWeighted(inboxBytes), receipts: new(atomic.Int32)}
}

func (in inbox) put(ctx context.Context, message any, size int) {
	if in.room.Acquire(ctx, int64(size)) != nil {
		return
	}
	if hasReceipts(message) {
		in.receipts.Add(1)
	}
	select {
	case in.parcels <- parcel{message, size}:
	case <-ctx.Done():
	}
}

func hasReceipts(message any) bool {
	switch message.(type) {
	case beginning, *undecoded:
		return true
	}
	return false
}

// take returns a parcel's message, or nil for runs that a later parcel repeats. So a node that is behind executes each partial block in one go.
func (in inbox) take(next parcel) any {
	_, early := next.message.(beginning)
	if hasReceipts(next.message) && in.receipts.Add(-1) > 0 && early {
		return nil
	}
	return next.message
}

// unpack passes the inbox on to the Follower's goroutine, until the link's end.
func (d *downstream) unpack(ctx context.Context) {
	for ended := false; !ended; {
		select {
		case next := <-d.inbox.parcels:
			message := d.open(d.inbox.take(next))
			if message != nil {
				d.queue(ctx, d.follower.stream, message)
			}
			d.inbox.room.Release(int64(next.size))
			_, ended = message.(closed)
		case <-ctx.Done():
			return
		}
	}
}

// open returns nil for a partial block that is no longer wanted, as when the other parent's copy has been shown.
func (d *downstream) open(message any) any {
	next, ok := message.(*undecoded)
	if !ok {
		return message
	}
	r := d.follower.config.Replica.Reader
	if !d.followed.Load() || next.header.Seq <= r.Tips().Locked.Seq {
		return nil
	}
	if shown, err := r.Header(next.header.Seq); err == nil && shown.Hash == next.header.Hash {
		return nil
	}
	decoded, err := d.follower.decodings.decode(next, r)
	if err != nil {
		return closed{rejected{err}}
	}
	return decoded
}

// decodings hold the partial blocks that are on their way to the Follower's goroutine, so that a second copy costs no decoding.
// The copy is never just dropped, since the first may prove false, or its link end before its turn.
type decodings [streamQueue + 3]struct {
	sync.Mutex
	frame frame
}

func (c *decodings) decode(next *undecoded, r frameDecoder) (frame, error) {
	slot := &c[next.header.Seq%uint64(len(c))]
	slot.Lock()
	defer slot.Unlock()
	if slot.frame.Frame != nil && slot.frame.Header == next.header {
		return slot.frame, nil
	}
	if next.runs != nil { // Most of those have been read already, and the replica knows which.
		inRuns, err := replica.InRuns(&next.header, next.runs)
		return frame{Decoded: inRuns, arrived: next.arrived}, err
	}
	decoded, err := decodeFrame(next.encoded, r)
	if decoded.arrived = next.arrived; err == nil && !decoded.Postponed() { // Otherwise nothing shows yet that the receipts are the header's.
		slot.frame = decoded
	}
	return decoded, err
}

func decodeFrame(encoded []byte, r frameDecoder) (frame, error) {
	decoded, err := r.DecodeFrame(encoded[1:])
	if err != nil {
		return frame{}, fmt.Errorf("a partial block: %w", err)
	}
	return frame{Decoded: decoded, encoded: encoded}, nil
}

type frameDecoder interface {
	DecodeFrame(data []byte) (replica.Decoded, error)
}
