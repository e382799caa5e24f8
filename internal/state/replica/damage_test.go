package replica_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel/api"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestADamagedRowCostsASubscriberOneBlockAtMost(t *testing.T) {
	for _, keepsBodies := range []bool{false, true} {
		network, dir, options := chaintest.NewNetwork(1, 2, 1000), t.TempDir(), replica.Options{CheckpointEvery: 2, KeepBodies: keepsBodies}
		node := network.NewNodeIn(dir, options)
		grow := func(blocks int) {
			for range blocks {
				node.Finalize(network.Purchase(0, 1, 1))
			}
		}
		grow(40)
		header, _ := node.Store.Get(store.Headers, 5)
		err := node.Store.Close()
		volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "receipts-*"))
		data, _ := os.ReadFile(volumes[0])
		data[bytes.Index(data, header)] ^= 1
		err = errors.Join(err, os.WriteFile(volumes[0], data, 0o644))
		node = network.NewNodeIn(dir, options)
		if err := errors.Join(err, node.Store.Tolerate(func(error) {})); err != nil {
			t.Fatal(err)
		}
		cursor, _ := node.Feed.CursorAt(1)
		partials, resets := 0, 0
		follow := func() {
			for step, ok := node.Feed.Next(cursor); ok; step, ok = node.Feed.Next(cursor) {
				if cursor = step.Cursor; step.Type == api.EventPartial {
					partials++
				} else if step.Type == api.EventReset {
					resets++
				}
			}
		}
		if follow(); resets > 0 || partials != 3 {
			t.Errorf("it did not wait for the row to be mended: %d partial blocks and %d resets", partials, resets)
		}
		grow(70)
		if follow(); resets != 1 || partials != int(node.Head().Header.Seq)-3 { // It began after the first, and skips the fifth and sixth.
			t.Errorf("keeping sub-blocks %v: %d partial blocks of %d, and %d resets", keepsBodies, partials, node.Head().Header.Seq, resets)
		}
		_ = node.Store.Close()
	}
}

func TestSubscribersWaitForEachDamagedRow(t *testing.T) {
	network, dir, options := chaintest.NewNetwork(1, 2, 1000), t.TempDir(), replica.Options{CheckpointEvery: 2, KeepBodies: true}
	node := network.NewNodeIn(dir, options)
	grow := func(blocks int) {
		for range blocks {
			node.Finalize(network.Purchase(0, 1, 1))
		}
	}
	grow(40)
	spoilt, headers := []uint64{5, 15}, map[uint64][]byte{}
	for _, seq := range spoilt {
		headers[seq], _ = node.Store.Get(store.Headers, seq)
	}
	err := node.Store.Close()
	volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "receipts-*"))
	data, _ := os.ReadFile(volumes[0])
	for _, header := range headers {
		data[bytes.Index(data, header)] ^= 1
	}
	err = errors.Join(err, os.WriteFile(volumes[0], data, 0o644))
	node = network.NewNodeIn(dir, options)
	defer func() { _ = node.Store.Close() }()
	if err := errors.Join(err, node.Store.Tolerate(func(error) {})); err != nil {
		t.Fatal(err)
	}
	cursor, _ := node.Feed.CursorAt(1)
	for _, seq := range spoilt {
		for step, ok := node.Feed.Next(cursor); ok; step, ok = node.Feed.Next(cursor) {
			if cursor = step.Cursor; step.Type == api.EventReset {
				t.Fatalf("it did not wait for partial block %d", seq)
			}
		}
		if !node.Store.IsDamaged(store.Headers, seq) {
			t.Fatalf("it did not stop at partial block %d", seq)
		}
		if err := node.Store.Write([]store.Change{{Key: store.Key{Table: store.Headers, N: seq}, Value: headers[seq]}}); err != nil {
			t.Fatal(err)
		}
		grow(70)
	}
}

// The span before the jump then begins after a partial block that the node never had.
func TestPruningUpToASnapshotsOwnBlockIsNoDamage(t *testing.T) {
	network := chaintest.NewNetwork(1, 2, 1000)
	source, node := network.NewNode(replica.Options{CheckpointEvery: 4}), network.NewNode(replica.Options{CheckpointEvery: 100, Retain: 2})
	for range 7 {
		source.Finalize()
	}
	if err := node.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	node.Follow(source)
	if _, err := replica.Open(network.Genesis, node.Store, node.Options); err != nil {
		t.Error(err)
	}
}
