package sim

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

const subscriberCount = 3

// A subscriber follows the feed from node to node, with nothing but its cursor.
type subscriber struct {
	w      *world
	name   string
	source *node
	cursor replica.Cursor
	// It is sometimes away for long enough to miss a revocation, or to fall out of the history.
	awayUntil time.Duration
	// What it has been told.
	head, locked, final *partial
}

func (s *subscriber) act() {
	w := s.w
	if w.now < min(s.awayUntil, w.healAt) {
		return
	}
	if w.chance(0.01) {
		s.awayUntil = w.now + w.between(0, 6*time.Second)
	}
	if s.source == nil || !s.source.serving || w.chance(0.1) {
		if s.source = w.anyServer(); s.source == nil {
			return
		}
		s.resume()
	}
	// It often stops in the middle of a backlog, so cursors of every kind travel.
	for range pick(w.dice, 1, 3, 10, 100) {
		step, ok := s.source.replica.Feed.Next(s.cursor)
		if !ok {
			return
		}
		s.take(&step)
		s.cursor = step.Cursor
	}
}

func (s *subscriber) resume() {
	if s.head == nil {
		s.cursor = s.source.replica.Feed.Start()
		s.jumpTo(s.source.locked.final())
	}
	var err error
	if s.cursor, err = replica.ParseCursor(s.cursor.String()); err != nil {
		s.w.fail("%s cannot resume: %v", s.name, err)
	}
}

func (s *subscriber) jumpTo(final *partial) { s.head, s.locked, s.final = final, final, final }

func (s *subscriber) take(step *replica.Step) {
	w := s.w
	p := w.record.find(step.Position.Hash)
	expect := func(good bool) {
		if !good {
			w.fail("%s told %s %q at %v, after head %v, locked %v, final %v", s.source.name, s.name, step.Type, p, s.head, s.locked, s.final)
		}
	}
	switch step.Type {
	case api.EventPartial:
		expect(p.parent == s.head && chain.ReceiptsRoot(step.Frame.Receipts) == p.Receipts)
		s.head = p
	case api.EventLocked:
		expect(w.record.isLocked(p) && s.head.extends(p) && p.Seq > s.locked.Seq)
		s.locked = p
	case api.EventFinal:
		expect(p.Closes && s.locked.extends(p) && p.Block == s.final.Block+1)
		s.final = p
	case api.EventRevoked:
		w.say("%s tells %s that all after %v is revoked", s.source.name, s.name, p)
		if !w.mayRevoke() {
			w.miss(NeedlessRevocation, "%s told %s %q at %v, though nothing failed", s.source.name, s.name, step.Type, p)
		}
		expect(p != s.head && s.head.extends(p) && p.extends(s.locked))
		expect(step.Incomplete || s.lists(step.Revoked, p))
		s.head = p
		w.reached[Rollback]++
	case api.EventReset:
		across := !s.source.locked.extends(s.locked) && !s.locked.extends(s.source.locked)
		expect(p.Closes && w.record.isLocked(p) && (step.Conflict && across || p.Seq > s.locked.Seq && s.facesGap()))
		s.jumpTo(p)
		w.reached[Reset]++
	default:
		expect(false)
	}
}

// facesGap reports whether the source lacks history that the subscriber has not seen become final.
func (s *subscriber) facesGap() bool { return s.source.replica.Tips().Oldest > s.final.Seq+1 }

// lists reports whether the frames are just those that the subscriber was shown after the fork.
func (s *subscriber) lists(frames []*chain.Frame, fork *partial) bool {
	p := s.head
	for i := len(frames) - 1; i >= 0 && p != fork && frames[i].Header.Hash == p.Hash; i-- {
		p = p.parent
	}
	return p == fork && uint64(len(frames)) == s.head.Seq-fork.Seq
}
