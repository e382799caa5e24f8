package catchup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestHistoryIsServedPastADamagedRowInWhicheverFormIsSound(t *testing.T) {
	for table, series := range map[store.Table]string{store.Wholes: "bodies-*", store.Receipts: "receipts-*"} {
		network, dir, options := chaintest.NewNetwork(1, 2, 1000), t.TempDir(), replica.Options{CheckpointEvery: 2}
		node := network.NewNodeIn(dir, options)
		for range 10 {
			node.LockAt(node.Seal(true, nil, network.Signed(network.Purchase(0, 1, 1))...).Seq)
		}
		first, _, _ := node.Store.Bounds(table)
		row, _ := node.Store.Get(table, first)
		err := node.Store.Close()
		volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", series))
		data, _ := os.ReadFile(volumes[0])
		data[bytes.Index(data, row)] ^= 1
		err = errors.Join(err, os.WriteFile(volumes[0], data, 0o644))
		node = network.NewNodeIn(dir, options)
		if err := errors.Join(err, node.Store.Tolerate(func(error) {})); err != nil {
			t.Fatal(err)
		}
		for _, brief := range []bool{false, true} {
			if run := Certified(node.Reader, node.Store).next(1, ChunkSize, brief); len(run.Wholes) == 0 || len(node.Store.Damaged()) == 0 && brief {
				t.Errorf("with table %d damaged, and brief %v, it serves %d partial blocks", table, brief, len(run.Wholes))
			}
		}
		_ = node.Store.Close()
	}
}

func TestOnlyTheSoundBeginningOfALargeWholeIsReadForABriefRun(t *testing.T) {
	network := chaintest.NewNetwork(1, 2, 1000)
	node := network.NewNode(replica.Options{})
	whole := node.Seal(true, nil, network.Signed(network.Openings(0, leastBrowsed)...)...)
	node.LockAt(whole.Seq)
	source, row, partial := Certified(node.Reader, node.Store), whole.Append(nil), whole.Partial.Append(nil)
	if got := source.browsePartial(whole.Seq); len(row) <= browsedBytes || got == nil || !bytes.Equal(got.Append(nil), partial) {
		t.Fatalf("of %d bytes it read %v", len(row), got)
	}
	for i := range partial {
		spoilt := bytes.Clone(row)
		spoilt[i] ^= 1
		if node.Store.Put(store.Wholes, whole.Seq, spoilt); source.browsePartial(whole.Seq) != nil {
			t.Errorf("it did not notice a fault in byte %d", i)
		}
	}
}
