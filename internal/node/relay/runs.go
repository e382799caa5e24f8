package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/replica"
)

// A node sends the first runs of a partial block as it executes them, before there is a header. The header then comes with only the rest.
const kindRuns, kindRest byte = 33, 34

// maxEarlyRun bounds the bytes of a run that nobody has signed. A larger one waits for its header.
const maxEarlyRun = 64 << 10

// A beginning is all that a link has carried of a child of parent. Both ends keep one.
type beginning struct {
	parent chain.Hash
	slot   chain.Slot
	runs   [][]byte
}

func (b *beginning) isOn(parent chain.Hash) bool { return len(b.runs) > 0 && b.parent == parent }

// isContinuedBy reports whether these runs begin with the very ones that the link has carried.
func (b *beginning) isContinuedBy(runs []receiptblock.Run) bool {
	same := func(carried []byte, run receiptblock.Run) bool { return bytes.Equal(carried, run.Bytes) }
	return len(runs) >= len(b.runs) && slices.EqualFunc(b.runs, runs[:len(b.runs)], same)
}

// appendNew appends the runs that the link has yet to carry, and notes them.
func (b *beginning) appendNew(message []byte, runs []receiptblock.Run) []byte {
	runs, size := runs[len(b.runs):], 0
	for _, run := range runs {
		size += 4 + len(run.Bytes)
	}
	message = chain.AppendCount(slices.Grow(message, 4+size), len(runs))
	for _, run := range runs {
		message, b.runs = append(chain.AppendCount(message, len(run.Bytes)), run.Bytes...), append(b.runs, run.Bytes)
	}
	return message
}

// readNew reads what appendNew wrote, up to so many runs in all, of so many bytes each.
func (b *beginning) readNew(d *chain.Decoder, most, size int) {
	for range d.Count(max(most-len(b.runs), 0), 4) {
		b.runs = append(b.runs, d.Take(d.Count(size, 1)))
	}
}

// encodeRuns returns the message with what the link lacks of a node's work ahead, or nil. It never starts again
// for one parent, so a link carries at most one beginning in vain for each partial block.
func (b *beginning) encodeRuns(ahead *replica.Beginning) []byte {
	runs := ahead.Runs
	if large := slices.IndexFunc(runs, func(run receiptblock.Run) bool { return len(run.Bytes) > maxEarlyRun }); large >= 0 {
		runs = runs[:large]
	}
	if !b.isOn(ahead.Parent) && len(runs) > 0 {
		*b = beginning{parent: ahead.Parent, slot: ahead.Slot}
	}
	if len(runs) <= len(b.runs) || b.slot != ahead.Slot || !b.isContinuedBy(runs) {
		return nil
	}
	return b.appendNew(binary.AppendUvarint(append([]byte{kindRuns}, b.parent[:]...), uint64(b.slot)), runs)
}

func (b *beginning) readRuns(d *chain.Decoder) {
	var parent chain.Hash
	if d.Fill(parent[:]); parent != b.parent {
		*b = beginning{parent: parent}
	}
	b.slot = chain.Slot(d.Uvarint())
	b.readNew(d, replica.MostRuns, maxEarlyRun)
}

// encodeRest returns the message that completes a partial block, or nil if it must be sent whole.
func (b *beginning) encodeRest(header *chain.Header, runs func() []receiptblock.Run) []byte {
	if !b.isOn(header.Parent) {
		return nil
	}
	all := runs()
	if !b.isContinuedBy(all) {
		return nil
	}
	defer func() { *b = beginning{} }()
	return b.appendNew(header.Append([]byte{kindRest}), all)
}

// readRest returns all the runs of the partial block whose header has just been read.
func (b *beginning) readRest(d *chain.Decoder, header *chain.Header) [][]byte {
	defer func() { *b = beginning{} }()
	d.Require(b.isOn(header.Parent), "the rest of a partial block that has not begun")
	b.readNew(d, replica.MostRuns, maxDownward)
	return b.runs
}

// sendRuns sends what this node has executed ahead, if the follower has all before it.
func (p *pump) sendRuns() error {
	ahead := p.server.config.Replica.Ahead.Latest()
	if !p.protocol.Rules().KnowsPlans || !p.cursor.Precedes(&chain.Header{Seq: ahead.Seq, Parent: ahead.Parent}) {
		return nil
	}
	message := p.begun.encodeRuns(ahead)
	if message == nil {
		return nil
	}
	p.sendUrgent(message)
	return p.sent("partial", message)
}

// sendLive sends a recent partial block, or what the follower lacks of it. All that need the whole share one encoding.
func (p *pump) sendLive(header *chain.Header, runs func() []receiptblock.Run, encode func() []byte) error {
	message := p.begun.encodeRest(header, runs)
	if message == nil {
		message = p.server.frames.message(header, encode)
	}
	p.sendFrame(header, message)
	return p.sent("partial", message)
}

// takeRuns keeps them even after an unfollow, since the parent counts on that if we follow again.
func (d *downstream) takeRuns(ctx context.Context, data []byte) error {
	if !d.askedToFollow.Load() {
		return nil
	}
	decoder := chain.NewDecoder(data[1:])
	d.begun.readRuns(decoder)
	if err := decoder.Finish(); err != nil {
		return rejected{err}
	}
	if d.followed.Load() {
		d.inbox.put(ctx, d.begun, len(data))
	}
	return nil
}
