package catchup

import (
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// HearChunk takes the next part of a snapshot, and loads the whole once it has come. It fails if the peer has lied.
func (f *Fetcher) HearChunk(now time.Duration, from chain.Validator, chunk *SnapshotChunk) (lie error) {
	if !f.heeds(now, from) {
		return nil
	}
	// A source may begin only once, or it could stay our source for ever.
	switch download := f.chain.Download(); {
	case f.loading && chunk.At == download.Cursor():
	case !f.loading && (chunk.At.Offset == 0 || chunk.At == download.Resume()):
	case chunk.At.Offset == 0 && chunk.At.ID != download.Cursor().ID:
		f.giveUpSource(now) // it no longer has the one that it began
		return nil
	case f.loading && chunk.At.Offset > download.Cursor().Offset:
		f.askAgain(&Request{Seq: f.next, Locked: f.chain.Locked(), Snapshot: f.part}) // One before it was lost.
		return nil
	default:
		return nil // a repeat
	}
	f.loading = true
	err := f.takeChunk(now, chunk)
	if errors.Is(err, replica.ErrFalseSnapshot) { // an old one is no lie: we may have moved on
		lie = err
		f.chain.Download().Discard() // Its head may state false sizes.
	}
	if (errors.Is(err, replica.ErrUnprovenSnapshot) || errors.Is(err, replica.ErrFork)) && now >= f.complainAt {
		f.complainAt = now + complaintInterval
		f.log.Warn("not loading a snapshot", "error", err, "peer", from, "locked", f.chain.Locked())
	}
	if err != nil {
		f.giveUpSource(now)
	}
	return lie
}

func (f *Fetcher) takeChunk(now time.Duration, chunk *SnapshotChunk) error {
	download, next := f.chain.Download(), chunk.At
	next.Offset += uint64(len(chunk.Data))
	// Checking a chunk takes about as long as fetching one, so the two overlap. Not for the first, which may show that we need no more.
	early := chunk.At.Offset > 0 && len(chunk.Data) == ChunkSize
	if early {
		f.ask(now, Request{Seq: f.chain.Locked() + 1, Snapshot: next, Onward: true})
	}
	if err := download.Add(chunk.At, chunk.Data); err != nil {
		return err
	}
	switch at, ok := download.Position(); {
	case ok && f.chain.Holds(at.Seq, at.Hash):
		// Loading it would drop the rest of our tail, which our votes may have helped to commit.
		// We need only the history after it, and a source never prunes that.
		download.Discard()
		f.loading, f.uncertified = false, nil
		f.ask(now, Request{Seq: at.Seq + 1, Snapshot: download.Resume()})
	case chunk.Proof == nil && f.chain.Locked() > 0:
		return replica.ErrUnprovenSnapshot
	case download.Complete():
		if err := f.chain.Restore(chunk.Proof); err != nil {
			return err
		}
		f.endRequest()
	case len(chunk.Data) < ChunkSize:
		return fmt.Errorf("%w: it comes in crumbs", replica.ErrFalseSnapshot)
	case !early:
		f.ask(now, Request{Seq: f.chain.Locked() + 1, Snapshot: next, Onward: true})
	}
	return nil
}

// snapshotWindow lets twelve chunks be on their way, which is all that a peer may be sent in a round trip of 90 ms.
const snapshotWindow = 24 << 20

// A snapshotFeed is the rest of a snapshot that we are sending to one peer.
type snapshotFeed struct {
	replica.SnapshotOffer
	// proof is for a peer whose latest lock is locked.
	locked uint64
	proof  *chain.Ancestor
	// ahead says that the peer takes chunks that it has not asked for.
	ahead bool
}

// hasPassed reports whether we have sent all before the chunk that a request names.
func (f *snapshotFeed) hasPassed(want *Request) bool {
	return f != nil && want.Locked == f.locked && want.Snapshot.LeadsTo(f.From)
}

func (f *snapshotFeed) hasMore() bool { return f != nil && f.ahead && f.Left > 0 }

// sendNextChunk moves a peer's snapshot on, and returns what to charge for that.
func (s *Server) sendNextChunk(now time.Duration, to chain.Validator) int {
	f := &s.feeds[to]
	rest := f.snapshot
	charge, size := s.serveSnapshot(to, rest.SnapshotOffer, rest.proof, ChunkSize), min(rest.Left, ChunkSize)
	rest.From.Offset, rest.Left = rest.From.Offset+size, rest.Left-size
	f.unheard = append(f.unheard, sentAnswer{rest.From.Offset - 1, int(size), now})
	return charge
}

// leastChunkCharge is what even the shortest chunk counts as. Finding it takes a walk through the manifest, and a read.
const leastChunkCharge = 64 << 10

// serveSnapshot sends a chunk of a snapshot, and returns what to charge for it. It reads the disk beside the caller.
func (s *Server) serveSnapshot(to chain.Validator, offer replica.SnapshotOffer, proof *chain.Ancestor, limit int) int {
	s.Beside(func() {
		if data := s.replica.Snapshots.ReadSnapshot(offer.From, limit); data != nil {
			s.send(to, &SnapshotChunk{At: offer.From, Proof: proof, Data: data})
		} else {
			s.send(to, new(StoredHistory))
		}
	})
	return max(int(min(offer.Left, uint64(limit))), leastChunkCharge)
}
