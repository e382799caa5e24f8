package catchup

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// A loading stage has a fetcher with an empty replica, whose peers all serve one long snapshot.
type loading struct {
	*fetching
	node   *chaintest.Node
	server *Server
	// served counts the snapshot's bytes that arrived from each peer.
	served map[chain.Validator]int
}

func newLoading(t *testing.T) (l *loading, size int) {
	network := chaintest.NewNetwork(6, 2, 3_600_000_000)
	source := network.NewNode(replica.Options{CheckpointEvery: 8, Retain: 1})
	for range 8 {
		source.Finalize(network.Openings(0, 10_000)...)
	}
	for range 4 {
		source.Finalize()
	}
	l = &loading{fetching: newFetching(t, 2000), node: network.NewNode(replica.Options{}), served: map[chain.Validator]int{}}
	l.locked, l.download = 0, l.node.Download()
	l.server = NewServer(source.Writer, source.Store, l.monitor, l.stage.send, 0)
	_, whole, _ := source.Snapshots.Snapshot()
	return l, int(whole)
}

// exchange lets the fetcher ask, and delivers the answer as edit leaves it. An empty one is lost.
func (l *loading) exchange(edit func(from chain.Validator, chunk *SnapshotChunk)) (lie error) {
	to, want := l.after(50 * time.Millisecond)
	if want.Seq == 0 {
		return nil
	}
	l.server.Hear(l.now, to, &want, true)
	l.server.Step(l.now)
	chunk := l.sent[0].message.(*SnapshotChunk)
	l.sent = nil
	if edit(to, chunk); len(chunk.Data) == 0 {
		return nil
	}
	l.served[to] += len(chunk.Data)
	return l.HearChunk(l.now, to, chunk)
}

func TestASnapshotGoesOnFromAnotherSource(t *testing.T) {
	l, size := newLoading(t)
	for i := 0; i < 200 && !l.download.Complete(); i++ {
		lie := l.exchange(func(from chain.Validator, chunk *SnapshotChunk) {
			if from == 1 && l.served[1] >= 2*ChunkSize {
				chunk.Data = nil
			}
		})
		if lie != nil {
			t.Fatal(lie)
		}
	}
	if err := l.node.Restore(nil); err != nil || l.served[1] != 2*ChunkSize || l.served[2] > size-ChunkSize {
		t.Errorf("of %d bytes the sources sent %v, and restoring gave %v", size, l.served, err)
	}
}

func TestALiarIsFoundOutAtItsFirstFalsePiece(t *testing.T) {
	l, _ := newLoading(t)
	if lie := l.exchange(func(_ chain.Validator, chunk *SnapshotChunk) { chunk.Data[100_000]++ }); lie == nil {
		t.Error("the first chunk was taken")
	}
}

// roundTrips counts how many of 80 ms the download takes. carry may change a message, and reports whether it arrives.
func (l *loading) roundTrips(carry func(Message) bool) (trips int) {
	for l.Step(l.now); !l.download.Complete() && trips < 100; trips++ {
		requests := l.sent
		l.sent = nil
		for _, s := range requests {
			if carry(s.message) {
				l.server.Hear(l.now, s.to, s.message.(*Request), false)
			}
		}
		for range 8 {
			l.server.Step(l.now)
			l.pass(10 * time.Millisecond)
		}
		chunks := l.sent
		l.sent = nil
		for _, s := range chunks {
			chunk := s.message.(*SnapshotChunk)
			if l.served[s.to] += len(chunk.Data); carry(chunk) && l.HearChunk(l.now, s.to, chunk) != nil {
				l.t.Fatal("the source was taken for a liar")
			}
		}
		l.Step(l.now)
	}
	return trips
}

func TestChunksAreSentAheadOnlyToAPeerThatAllowsIt(t *testing.T) {
	for _, allows := range []bool{true, false} {
		l, size := newLoading(t)
		chunks, trips := size/ChunkSize+1, l.roundTrips(func(m Message) bool {
			if want, ok := m.(*Request); ok && !allows {
				want.Onward = false
			}
			return true
		})
		if allows && trips >= chunks-1 || !allows && trips != chunks || l.served[1] != size {
			t.Errorf("allows is %v: %d chunks of %d bytes took %d round trips and %v bytes", allows, chunks, size, trips, l.served)
		}
	}
}

func TestASourceIsToldToGoBackToAChunkThatWasLost(t *testing.T) {
	l, size := newLoading(t)
	sent := 0
	trips := l.roundTrips(func(m Message) bool {
		_, isChunk := m.(*SnapshotChunk)
		if isChunk {
			sent++
		}
		return !isChunk || sent != 3
	})
	if trips > size/ChunkSize+1 || len(l.served) != 1 {
		t.Errorf("it took %d round trips, and the sources sent %v", trips, l.served)
	}
}

func TestASnapshotIsSentForManyPaymentsInFewPartialBlocks(t *testing.T) {
	network := chaintest.NewNetwork(6, 2, 3_600_000_000)
	sealer, source := network.NewNode(replica.Options{}), network.NewNode(replica.Options{CheckpointEvery: 8})
	for range 12 {
		sealer.LockAt(sealer.Seal(true, nil, network.Signed(network.Openings(0, 100)...)...).Seq)
		source.FollowSealed(sealer)
	}
	for from, wanted := range map[uint64]bool{400: true, 1000: false} {
		s := newStage(t)
		server := NewServer(source.Writer, source.Store, s.monitor, s.send, 0)
		server.snapshotFrom = from
		server.Hear(s.now, 1, &Request{Seq: 1}, true)
		server.Step(s.now)
		if chunk, sent := s.sent[0].message.(*SnapshotChunk); (sent && len(chunk.Data) > 1) != wanted {
			t.Errorf("with 800 payments to save, of at least %d, it sent a %T", from, s.sent[0].message)
		}
	}
}
