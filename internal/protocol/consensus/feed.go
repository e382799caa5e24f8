package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

const (
	// A peer that is more than snapshotGap partial blocks behind our snapshot is sent that instead.
	snapshotGap = 600
	// One answer holds at most maxHistoryRun partial blocks, and stops soon after chunkSize bytes.
	maxHistoryRun = 64
	chunkSize     = 1 << 20
	// A feed runs at most so many bytes, and so many answers, ahead of its receiver's word. It starts with leastWindow.
	leastWindow, windowBytes, windowAnswers = 64 << 10, 8 << 20, 16
	// An answer that takes slowAnswer longer than the round trip to be acknowledged has waited in a queue.
	slowAnswer = 200 * time.Millisecond
	// A validator feeds fanOut peers at once. It turns others away, but none for longer than answerPatience.
	fanOut = 3
)

// A feed is the history that we are sending to one peer.
//
// It does not wait to be asked for each answer, and passes on what we lock the moment that we do.
// So when many validators need the same history from few, it flows down a tree.
type feed struct {
	// wants is a request that has had no answer yet.
	wants *wantHistory
	// next is the first seq that has not been sent, or 0 if no feed is open.
	next    uint64
	unheard []sentAnswer
	askedAt time.Duration
	// window is how many bytes may be unheard. It doubles with each answer that arrives promptly, and halves while
	// either link has a queue. So history takes only what the links can spare, and never crowds out the running chain.
	window int
	// turnedAwayAt is when we first had no room to send the peer the history up to denied.
	turnedAwayAt time.Duration
	denied       uint64
}

type sentAnswer struct {
	last uint64
	size int
	at   time.Duration
}

func (f *feed) hear(now time.Duration, want *wantHistory, distance time.Duration, congested bool) {
	switch {
	case !want.onward || !f.open(now):
		f.window = leastWindow
	case congested || len(f.unheard) > 0 && now-f.unheard[0].at > distance+slowAnswer:
		f.window = max(f.window/2, leastWindow)
	default:
		f.window = min(f.window*2, windowBytes)
	}
	switch f.askedAt = now; {
	case want.seq == 0:
		f.wants, f.next = nil, 0
	case want.onward && f.next != 0:
		f.unheard = slices.DeleteFunc(f.unheard, func(a sentAnswer) bool { return a.last < want.seq })
	default:
		f.wants, f.next, f.unheard = want, 0, nil
	}
}

func (f *feed) open(now time.Duration) bool { return f.next != 0 && now-f.askedAt < answerPatience }

func (f *feed) hasRoom() bool {
	bytes := 0
	for _, answer := range f.unheard {
		bytes += answer.size
	}
	return bytes == 0 || bytes < f.window/2 && len(f.unheard) < windowAnswers
}

// serveHistory sends each peer its next answer, once it has paid for those before. It returns when to call again.
func (c *Core) serveHistory() (wake time.Duration) {
	wake = never
	for v, p := range c.roster.others() {
		due := p.feed.open(c.now.Steady) && p.feed.hasRoom() && p.feed.next <= c.locked().Seq
		if p.feed.wants == nil && !due {
			continue
		}
		if p.paidUpAt <= c.now.Steady {
			c.serve(v, p)
		}
		wake = min(wake, max(p.paidUpAt, c.now.Steady))
	}
	return wake
}

func (c *Core) serve(v chain.Validator, p *peer) {
	want := p.feed.wants
	p.feed.wants = nil
	switch {
	case want == nil:
		if answer := c.nextAnswer(&p.feed, p.feed.next); answer != nil {
			c.Host.Send(v, Bulk, p.charge(c.now.Steady, answer))
		}
	case want.offset == 0 && c.turnsAway(&p.feed, want.seq):
		c.Host.Send(v, Reliable, p.charge(c.now.Steady, encodeHistory(nil, nil)))
	default:
		c.Host.Send(v, Bulk, p.charge(c.now.Steady, c.firstAnswer(&p.feed, want)))
	}
}

// turnsAway reports whether a peer had better ask someone else. Many who share one
// source all advance in step, so that none ever has anything to give another.
func (c *Core) turnsAway(asker *feed, from uint64) bool {
	open := 0
	for _, p := range c.roster.living() {
		if p.feed.open(c.now.Steady) {
			open++
		}
	}
	if open < fanOut {
		return false
	}
	if from > asker.denied {
		asker.turnedAwayAt, asker.denied = c.now.Steady, c.locked().Seq
	}
	return c.now.Steady-asker.turnedAwayAt < answerPatience
}

// firstAnswer opens a feed, or returns part of a snapshot if that is much nearer or all we have.
// A snapshot comes without a proof only if we have no history for the asker either. The asker then logs that.
func (c *Core) firstAnswer(f *feed, want *wantHistory) []byte {
	seq, size, ok := c.Replica.Snapshot()
	chunk := snapshotChunk{seq: seq, size: uint64(size), offset: want.offset}
	if want.offset > 0 && want.seq != seq {
		chunk.seq, chunk.size = want.seq, maxSnapshotSize // the one before; the asker knows its size
	}
	if want.locked > 0 {
		chunk.proof, _ = c.Replica.Ancestry().Prove(want.locked, chunk.seq)
	}
	unproven := want.locked > 0 && chunk.proof == nil
	if want.offset == 0 && (!ok || seq < want.seq || seq-want.seq < snapshotGap || unproven) {
		if answer := c.nextAnswer(f, want.seq); answer != nil {
			return answer
		}
	}
	if ok && seq >= want.seq && want.offset < maxSnapshotSize {
		limit := chunkSize
		if unproven {
			limit = 1 // the asker will not use it
		}
		chunk.data = c.Replica.SnapshotChunk(chunk.seq, int(want.offset), limit)
	}
	if len(chunk.data) == 0 {
		return encodeHistory(nil, nil)
	}
	return chunk.encode()
}

// nextAnswer moves a feed on from a seq. If we lack that, it closes the feed and returns nil.
func (c *Core) nextAnswer(f *feed, from uint64) []byte {
	wholes, certificate := c.readHistory(from, min(f.window, chunkSize))
	if f.next = 0; len(wholes) == 0 {
		return nil
	}
	answer := encodeHistory(wholes, certificate)
	f.next = from + uint64(len(wholes))
	f.unheard = append(f.unheard, sentAnswer{f.next - 1, len(answer), c.now.Steady})
	return answer
}

// readHistory returns a run of locked partial blocks of about so many bytes, ending at a certificate if it can.
func (c *Core) readHistory(from uint64, limit int) (wholes [][]byte, certificate *chain.Certificate) {
	certified := 0
	for seq, size := from, 0; seq <= c.locked().Seq && len(wholes) < maxHistoryRun && size < limit; seq++ {
		whole, err := c.Store.Get(store.Wholes, seq)
		if whole == nil || err != nil {
			break
		}
		wholes, size = append(wholes, whole), size+len(whole)
		if found := c.Replica.Certificate(seq); found != nil && found.Seq == seq {
			certificate, certified = found, len(wholes)
		}
	}
	if certificate != nil {
		wholes = wholes[:certified]
	}
	return wholes, certificate
}
