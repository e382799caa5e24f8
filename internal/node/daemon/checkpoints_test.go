package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// outlived returns a validator's folder of so many blocks, which are far enough apart for their purchases to expire.
func outlived(t *testing.T, blocks int, retain time.Duration) (*specimen, Settings) {
	t.Helper()
	s := &specimen{Network: chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000), dir: t.TempDir()}
	s.options = replica.Options{CheckpointEvery: 4, KeepBodies: true, KeepLedgers: true, Retain: blocksIn(retain)}
	s.truth = s.NewNode(replica.Options{})
	node := s.NewNodeIn(s.dir, s.options)
	for n := range blocks {
		s.Slot += 200
		paid := make([]chain.Purchase, []int{300, 300, 1, 1}[n%4]) // Many receipts between small checkpoints have some ledgers kept.
		for i := range paid {
			paid[i] = s.Purchase(0, 1, 1)
		}
		s.ids = append(s.ids, s.ID(paid[0]))
		s.truth.LockAt(s.truth.Seal(true, nil, s.Signed(paid...)...).Seq)
		node.FollowSealed(s.truth)
	}
	check(t, errors.Join(node.Store.Sync(), node.Store.Close()))
	return s, Settings{Genesis: s.Genesis, Data: s.dir, Retain: retain, Log: slog.New(slog.DiscardHandler)}
}

func (s *specimen) checkpoints(t *testing.T) []string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(s.dir, "checkpoints", "0*"))
	if len(paths) == 0 {
		t.Fatal("there is no checkpoint")
	}
	return paths
}

// expectAllFrom starts a node, which must have kept its folder, and must know the purchases of a block and all later ones.
func (s *specimen) expectAllFrom(t *testing.T, settings Settings, block int) {
	t.Helper()
	d, err := Open(settings, s.options, nil)
	check(t, err)
	defer func() { check(t, d.Close()) }()
	if store.HasSetAside(s.dir) {
		t.Fatal("the history was set aside")
	}
	_ = s.compare(t, d.Replica.Reader) // It refuses what it has pruned.
	for _, id := range s.ids[block-1:] {
		_, err := d.Replica.Payments.Payment(id, 0, true)
		check(t, err)
	}
	final := s.truth.Final().Header.Block
	want, _ := s.truth.StateRoot(final)
	if got, ok := d.Replica.StateRoot(final); !ok || got != want {
		t.Error("its ledger is another")
	}
}

func TestANodeWithoutASoundCheckpointRebuildsItsLedger(t *testing.T) {
	for start, c := range map[string]struct{ blocks, retained int }{"the genesis": {7, 7}, "a kept ledger": {70, 50}} {
		for name, harm := range map[string]func(string) error{"cut": func(path string) error { return os.Truncate(path, 100) }, "removed": os.Remove} {
			t.Run(name+", from "+start, func(t *testing.T) {
				s, settings := outlived(t, c.blocks, time.Duration(c.retained)*chain.SlotDuration)
				for _, path := range s.checkpoints(t) {
					check(t, harm(path))
				}
				for range 2 { // The first run saves no checkpoint.
					s.expectAllFrom(t, settings, c.blocks-c.retained+1)
				}
			})
		}
	}
}

func TestABadSectorInACheckpointStopsNoStart(t *testing.T) {
	s, settings := outlived(t, 15, 0)
	paths := s.checkpoints(t)
	defer disktest.FailReads(paths[len(paths)-1], 0)()
	s.expectAllFrom(t, settings, 1)
}
