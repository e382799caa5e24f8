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
