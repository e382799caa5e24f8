package replica_test

import (
	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A subscriber hops between a world's members, and holds the feed to its promises.
type subscriber struct {
	cursor        replica.Cursor
	head          *chain.Header
	locked, final uint64
	// revokedBy holds, for each partial block taken back, a term whose proposer lacked it.
	revokedBy map[chain.Hash]chain.Term
}

func (s *subscriber) read(t *rapid.T, w *world, m *member, events int) {
	for range events {
		cursor, err := replica.ParseCursor(s.cursor.String())
		if err != nil || cursor != s.cursor {
			t.Fatalf("the cursor %v came back as %v, %v", s.cursor, cursor, err)
		}
		step, ok := m.Feed.Next(cursor)
		if !ok {
			return
		}
		t.Logf("%s %d", step.Type, step.Position.Seq)
		switch step.Type {
		case api.EventPartial:
			s.partial(t, w, m, &step)
		case api.EventRevoked:
			s.revoked(t, w, m, &step)
		case api.EventLocked:
			s.lock(t, w, &step)
		case api.EventFinal:
			s.finalize(t, w, &step)
		default:
			s.reset(t, w, m, &step)
		}
		s.cursor = step.Cursor
	}
}

func (s *subscriber) partial(t *rapid.T, w *world, m *member, step *replica.Step) {
	h := &step.Frame.Header
	if h.Parent != s.head.Hash || chain.ReceiptsRoot(step.Frame.Receipts) != h.Receipts {
		t.Fatalf("partial block %d does not follow %d, or lacks its receipts", h.Seq, s.head.Seq)
	}
	if m.known < s.revokedBy[h.Hash] && !w.contains(w.archive.Locked().Header.Hash, h) {
		t.Fatalf("revoked partial block %d came back from a node that is merely behind", h.Seq)
	}
	s.head = h
}

func (s *subscriber) revoked(t *rapid.T, w *world, m *member, step *replica.Step) {
	to := step.Header
	if to.Seq < s.locked || to.Seq >= s.head.Seq || !w.contains(s.head.Hash, to) {
		t.Fatalf("a revocation to %d, with %d locked and %d told", to.Seq, s.locked, s.head.Seq)
	}
	first := &w.ancestor(s.head.Hash, to.Seq+1).Header
	var by chain.Term
	for term, base := range w.bases {
		if term > first.Term && term <= m.known && !w.contains(base, first) && (by == 0 || term < by) {
			by = term
		}
	}
	if by == 0 && first.Seq > m.Tips().Locked.Seq || w.contains(m.Tips().Shown.Hash, first) {
		t.Fatalf("partial block %d was revoked by a node that knows of nothing to replace it", first.Seq)
	}
	if complete := len(step.Revoked) == int(s.head.Seq-to.Seq); complete == step.Incomplete {
		t.Fatalf("%d of %d listed, with Incomplete %v", len(step.Revoked), s.head.Seq-to.Seq, step.Incomplete)
	}
	for _, frame := range step.Revoked {
		if frame.Header.Seq <= to.Seq || !w.contains(s.head.Hash, &frame.Header) {
			t.Fatalf("the revocation lists a partial block %d that was not taken back", frame.Header.Seq)
		}
	}
	s.head, s.revokedBy[first.Hash] = to, by
}

func (s *subscriber) lock(t *rapid.T, w *world, step *replica.Step) {
	h := step.Header
	if h.Seq <= s.locked || !w.contains(s.head.Hash, h) || !w.contains(w.archive.Locked().Header.Hash, h) || step.Certificate.Hash != h.Hash {
		t.Fatalf("a false or repeated lock of %d", h.Seq)
	}
	s.locked = h.Seq
}

func (s *subscriber) finalize(t *rapid.T, w *world, step *replica.Step) {
	h := step.Header
	if !h.Closes || h.Seq > s.locked || !w.contains(s.head.Hash, h) || h.Block != w.ancestor(h.Hash, s.final).Header.Block+1 {
		t.Fatalf("final at %d, after final at %d and a lock at %d", h.Seq, s.final, s.locked)
	}
	s.final = h.Seq
}

func (s *subscriber) reset(t *rapid.T, w *world, m *member, step *replica.Step) {
	h := step.Header
	if step.Type != api.EventReset || m.Tips().Oldest <= s.final+1 {
		t.Fatalf("%s from a node that holds all after %d", step.Type, s.final)
	}
	if !h.Closes || h.Seq <= s.locked || !w.contains(w.archive.Final().Header.Hash, h) {
		t.Fatalf("a reset to %d, which is not a final block after the lock at %d", h.Seq, s.locked)
	}
	s.head, s.locked, s.final = h, h.Seq, h.Seq
	clear(s.revokedBy)
}
