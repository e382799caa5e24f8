package cli

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An archive is a stopped validator's data folder, with its genesis beside it.
type archive struct {
	*chaintest.Network
	genesis, data string
}

// newArchive returns an archive of eight blocks, with a checkpoint and every kind of file that the store has.
func newArchive(t *testing.T, options replica.Options) archive {
	dir := t.TempDir()
	a := archive{chaintest.NewNetwork(1, 2, 1000), filepath.Join(dir, "genesis"), filepath.Join(dir, "data")}
	options.CheckpointEvery, options.KeepBodies = 2, true
	node := a.NewNodeIn(a.data, options)
	for range 8 {
		var purchases []chain.Purchase
		for range 20 {
			purchases = append(purchases, a.Purchase(0, 1, 1))
		}
		node.LockAt(node.Seal(true, nil, a.Signed(purchases...)...).Seq)
	}
	succeed(t, errors.Join(node.Store.Close(), a.Save(a.genesis)))
	a.edit(t, func(*store.Store) {}) // Opening the store moves its rows from the log into tables.
	return a
}

func (a archive) edit(t *testing.T, change func(*store.Store)) {
	s, err := store.Open(a.data, a.Genesis.Network.ID)
	succeed(t, err)
	change(s)
	s.Commit()
	succeed(t, errors.Join(s.Sync(), s.Close()))
}

func (a archive) expectExit(t *testing.T, want int) {
	t.Helper()
	got, err := 0, run(t.Context(), []string{"verify", "--genesis", a.genesis, "--data", a.data}, io.Discard)
	if exit, ok := errors.AsType[exitError](err); ok {
		got = exit.code
	} else if err != nil {
		got = exitFailure
	}
	if got != want {
		t.Errorf("verify exits with %d, want %d: %v", got, want, err)
	}
}

// files returns a checksum of each file, by path.
func (a archive) files(t *testing.T) map[string]uint32 {
	sums := map[string]uint32{}
	paths, _ := filepath.Glob(filepath.Join(a.data, "*", "*"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		succeed(t, err)
		sums[path] = crc32.ChecksumIEEE(data)
	}
	return sums
}

func TestVerifyCallsADamagedFileDamage(t *testing.T) {
	rewrite := func(change func([]byte) []byte) func(string) error {
		return func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, change(data), 0o600))
		}
	}
	damages := map[string]func(path string) error{
		"removed":       os.Remove,
		"emptied":       rewrite(func([]byte) []byte { return nil }),
		"cut in half":   rewrite(func(b []byte) []byte { return b[:len(b)/2] }),
		"zeroed":        rewrite(func(b []byte) []byte { return bytes.Repeat([]byte{0}, len(b)) }),
		"flipped early": rewrite(func(b []byte) []byte { b[20] ^= 1; return b }),
		"flipped later": rewrite(func(b []byte) []byte { b[len(b)/4] ^= 1; return b }),
		"flipped last":  rewrite(func(b []byte) []byte { b[len(b)-1] ^= 1; return b }),
	}
	for _, pattern := range []string{"rows/*.sst", "volumes/bodies-*", "volumes/receipts-*", "rows/MANIFEST-*", "rows/marker.manifest.*", "checkpoints/0*"} {
		for name, damage := range damages {
			if pattern == "rows/marker.manifest.*" && name != "removed" {
				continue // The file is empty.
			}
			if pattern == "checkpoints/0*" && name == "removed" {
				continue // The chain is whole without it.
			}
			t.Run(pattern+" "+name, func(t *testing.T) {
				t.Parallel()
				a := newArchive(t, replica.Options{})
				paths, _ := filepath.Glob(filepath.Join(a.data, pattern))
				if len(paths) == 0 {
					t.Fatal("there is no such file")
				}
				for _, path := range paths {
					succeed(t, damage(path))
				}
				before := a.files(t)
				a.expectExit(t, exitFalseChain)
				if after := a.files(t); !maps.Equal(before, after) {
					t.Errorf("verify changed the files from %v to %v", before, after)
				}
			})
		}
	}
}

func TestVerifyCannotReadAReadNodesFolder(t *testing.T) {
	dir := t.TempDir()
	a := archive{chaintest.NewNetwork(1, 2, 1000), filepath.Join(dir, "genesis"), filepath.Join(dir, "data")}
	node := a.NewNodeIn(a.data, replica.Options{})
	node.Finalize(a.Purchase(0, 1, 1))
	succeed(t, errors.Join(node.Store.Close(), a.Save(a.genesis)))
	a.expectExit(t, exitFailure)
}

func TestVerifyTellsALostRowFromPrunedHistory(t *testing.T) {
	newArchive(t, replica.Options{}).expectExit(t, 0)
	newArchive(t, replica.Options{Retain: 1}).expectExit(t, exitFailure)
	for _, table := range []store.Table{store.Headers, store.Wholes, store.Blocks} {
		a := newArchive(t, replica.Options{})
		a.edit(t, func(s *store.Store) { s.Delete(table, 2) })
		a.expectExit(t, exitFalseChain)
	}
}

// withoutBodies lists the sub-blocks of some partial blocks as yet to be fetched.
func withoutBodies(seqs ...uint64) func(*store.Store) {
	return func(s *store.Store) {
		for _, seq := range seqs {
			header, _ := s.Get(store.Headers, seq)
			s.Put(store.Bodiless, seq, header)
			s.Delete(store.Wholes, seq)
		}
	}
}

func TestVerifyLeavesOutOnlyAnArchivesLastMomentsAndSaysSo(t *testing.T) {
	a := newArchive(t, replica.Options{})
	a.edit(t, withoutBodies(5))
	a.edit(t, func(s *store.Store) { s.Put(store.Raft, 0, []byte("a validator's")) })
	a.expectExit(t, exitFailure)

	a = newArchive(t, replica.Options{})
	a.edit(t, withoutBodies(7, 8))
	var out bytes.Buffer
	succeed(t, run(t.Context(), []string{"verify", "--genesis", a.genesis, "--data", a.data}, &out))
	if !bytes.Contains(out.Bytes(), []byte("the 2 final blocks after it were not checked")) {
		t.Errorf("it says %s", &out)
	}
}

func TestVerifyDoesNotCallSubBlocksDamagedThatWereDroppedOnPurpose(t *testing.T) {
	a := newArchive(t, replica.Options{RetainBodies: 100})
	a.edit(t, func(s *store.Store) { s.Delete(store.Wholes, 5) })
	succeed(t, a.NewNodeIn(a.data, replica.Options{KeepBodies: true}).Store.Close())
	a.expectExit(t, exitFailure)
}

func TestVerifyFailsAFolderWithoutBlocks(t *testing.T) {
	a := newArchive(t, replica.Options{})
	a.data = t.TempDir()
	succeed(t, a.NewNodeIn(a.data, replica.Options{KeepBodies: true}).Store.Close())
	a.expectExit(t, exitFailure)
}

func TestVerifyFailsAFolderThatIsShortOfItsSuccessorsBase(t *testing.T) {
	for lacking, exit := range []int{0, exitFailure} {
		a := archive{chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000), filepath.Join(t.TempDir(), "genesis"), t.TempDir()}
		source, node := a.NewNode(replica.Options{}), a.NewNodeIn(a.data, replica.Options{KeepBodies: true})
		source.LockAt(source.Seal(true, nil).Seq)
		node.FollowSealed(source)
		for range lacking {
			source.LockAt(source.Seal(true, nil).Seq)
		}
		succeed(t, node.Succeed(a.SuccessorAt(source.Final().Header)))
		node.Store.Commit()
		succeed(t, errors.Join(node.Store.Close(), a.Save(a.genesis)))
		a.expectExit(t, exit)
	}
}

func TestVerifyOutlastsAShortHaltAndGivesUpInALongOne(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node := w.Nodes[0]
		node.Finalize()
		succeed(t, w.Save(w.key+".genesis"))
		node.SetHealth(true, true)
		w.expect("verify --genesis KEY.genesis", exitFailure, "^$")
		time.AfterFunc(10*time.Second, func() { node.SetHealth(true, false) })
		w.expect("verify --genesis KEY.genesis --skip-bodies --skip-execution", 0, "1 block")
	})
}
