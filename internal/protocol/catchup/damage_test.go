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
