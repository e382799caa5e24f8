package daemon

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

var damages = flag.Int("damages", 2, "how many places in each file the sweep damages, in each way")

func TestMain(m *testing.M) {
	disktest.Install()
	os.Exit(m.Run())
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A specimen is a stopped node's folder with every kind of file, and a node that knows the right answers.
type specimen struct {
	*chaintest.Network
	options replica.Options
	dir     string
	truth   *chaintest.Node
	ids     []chain.ID
}

func newSpecimen(t *testing.T, options replica.Options) *specimen {
	t.Helper()
	options.CheckpointEvery = 4
	s := &specimen{Network: chaintest.NewNetwork(1, 2, 1000), options: options, dir: t.TempDir()}
	s.truth = s.NewNode(replica.Options{})
	for range 3 { // Each start writes a table.
		for range 6 {
			s.Slot += 23 // so that the purchases expire
			paid := []chain.Purchase{s.Purchase(0, 1, 1), s.Purchase(1, 0, 1), s.Purchase(0, 1, 2)}
			s.ids = append(s.ids, s.ID(paid[0]), s.ID(s.Purchase(0, 1, 3)))
			s.truth.LockAt(s.truth.Seal(true, nil, s.Signed(paid...)...).Seq)
		}
		node := s.NewNodeIn(s.dir, options)
		if options.KeepBodies {
			node.FollowSealed(s.truth)
		} else {
			node.Follow(s.truth)
		}
		for seq := uint64(1); options.WantBodies && seq <= node.Head().Header.Seq; seq++ {
			node.Store.Delete(store.Bodiless, seq)
		}
		node.Store.Commit()
		check(t, errors.Join(node.Store.Sync(), node.Store.Close()))
	}
	return s
}

// files returns the contents of a folder's files by their relative paths.
func files(t *testing.T, dir string) map[string][]byte {
	t.Helper()
	contents, err := disktest.Files(dir)
	check(t, err)
	return contents
}

// try starts a node on a copy in which one file has other contents, or is gone if they are nil.
func (s *specimen) try(t *testing.T, file string, contents []byte) {
	t.Helper()
	dir := t.TempDir()
	check(t, errors.Join(os.CopyFS(dir, os.DirFS(s.dir)), os.Remove(filepath.Join(dir, file))))
	if contents != nil {
		check(t, os.WriteFile(filepath.Join(dir, file), contents, 0o644))
	}
	before := files(t, dir)
	summary, unverified := verify.Folder(t.Context(), s.Genesis, dir, verify.Range{SkipBodies: !s.options.KeepBodies})
	if unverified != nil && !errors.Is(unverified, store.ErrCorrupt) {
		t.Errorf("verify does not call it damage: %v", unverified)
	}
	var log bytes.Buffer
	d, err := Open(Settings{Genesis: s.Genesis, Data: dir, Log: slog.New(slog.NewTextHandler(&log, nil))}, s.options, nil)
	check(t, err)
	if final := d.Replica.Tips().Final.Block; final < s.truth.Final().Header.Block && log.Len() == 0 {
		t.Errorf("the node has only %d blocks, and does not say why", final)
	}
	defer d.Close()
	if aside, _ := filepath.Glob(filepath.Join(dir, "damaged-*")); len(aside) > 0 {
		if unverified == nil {
			t.Error("verify passes a folder that a node sets aside")
		}
		s.expectKept(t, before, aside[0])
	} else if refusal := s.compare(t, d.Replica.Reader); unverified == nil && (refusal != nil || summary.Last.Block != s.truth.Final().Header.Block) {
		t.Errorf("verify passes %d blocks, but the node has %d and refuses with %v", summary.Last.Block, d.Replica.Tips().Final.Block, refusal)
	}
}

// tryUnreadable starts a node on a copy in which one byte of a file cannot be read, and again once it can.
func (s *specimen) tryUnreadable(t *testing.T, file string, at int) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(s.dir)))
	mend := disktest.FailReads(filepath.Join(dir, file), at)
	_, unverified := verify.Folder(t.Context(), s.Genesis, dir, verify.Range{SkipBodies: !s.options.KeepBodies})
	if errors.Is(unverified, store.ErrCorrupt) {
		t.Errorf("verify calls it damage: %v", unverified)
	}
	run := func() error {
		d, err := Open(Settings{Genesis: s.Genesis, Data: dir, Log: slog.New(slog.DiscardHandler)}, s.options, nil)
		if err != nil {
			return err
		}
		if store.HasSetAside(dir) || d.Replica.Tips().Final.Block != s.truth.Final().Header.Block {
			t.Errorf("it has only %d blocks left", d.Replica.Tips().Final.Block)
		}
		return errors.Join(s.compare(t, d.Replica.Reader), d.Close())
	}
	if refusal := run(); refusal != nil && unverified == nil {
		t.Errorf("verify passes, but the node refuses with %v", refusal)
	}
	mend()
	check(t, run())
}

// expectKept allows the database to have moved its rows to other files, if it was sound and the damage lay elsewhere.
func (s *specimen) expectKept(t *testing.T, before map[string][]byte, aside string) {
	t.Helper()
	after := files(t, aside)
	for path, contents := range before {
		if kept, ok := after[path]; ok && bytes.Equal(kept, contents) {
			continue
		}
		if !strings.HasPrefix(path, "rows/") || filepath.Ext(path) == ".sst" {
			t.Errorf("%s was not set aside as it was", path)
		} else if moved, err := store.OpenReadOnly(aside, s.Genesis.Network.ID); err != nil {
			t.Errorf("%s was changed in a folder that is not sound: %v", path, err)
		} else {
			_ = moved.Close()
		}
	}
}

// compare fails the test for a wrong answer, and returns a refusal if there was one. The end of the chain may be lost, as after a power cut.
func (s *specimen) compare(t *testing.T, r *replica.Reader) (refusal error) {
	t.Helper()
	final := r.Tips().Final.Block
	for i, id := range s.ids {
		want, _ := s.truth.Payments.Payment(id, 0, false)
		got, err := r.Payments.Payment(id, 0, false)
		if refusal = errors.Join(refusal, err); err != nil || got.State == api.StatePending && final < s.truth.Final().Header.Block {
			continue
		}
		if !reflect.DeepEqual(got.Receipt, want.Receipt) || got.Receipt == nil && got.State != want.State {
			t.Errorf("purchase %d: got %+v, want %+v", i, got, want)
		}
	}
	for number := uint64(1); number <= final; number++ {
		params := api.BlockParams{Number: number, Receipts: true, SubBlocks: s.options.KeepBodies}
		want, _ := s.truth.Block(params)
		got, err := r.Block(params)
		if refusal = errors.Join(refusal, err); err == nil && !reflect.DeepEqual(got.Partials, want.Partials) {
			t.Errorf("block %d: got %+v, want %+v", number, got, want)
		}
	}
	return refusal
}

func TestADamagedFolderGivesNoWrongAnswer(t *testing.T) {
	for role, options := range map[string]replica.Options{
		"validator": {KeepBodies: true, KeepLedgers: true},
		"read node": {LazyRoots: true},
		"archive":   {KeepBodies: true, KeepLedgers: true, WantBodies: true, LazyRoots: true},
	} {
		s := newSpecimen(t, options)
		for file, sound := range files(t, s.dir) {
			run := func(name string, contents []byte) {
				t.Run(fmt.Sprintf("%s, %s, %s", role, filepath.Base(file), name), func(t *testing.T) {
					t.Parallel()
					s.try(t, file, contents)
				})
			}
			run("removed", nil)
			random := rand.New(rand.NewPCG(1, uint64(len(sound))))
			for range min(*damages, len(sound)) {
				at := random.IntN(len(sound))
				t.Run(fmt.Sprintf("%s, %s, a failed read at %d", role, filepath.Base(file), at), func(t *testing.T) {
					t.Parallel()
					s.tryUnreadable(t, file, at)
				})
				for name, harm := range disktest.Harms {
					run(fmt.Sprintf("%s at %d", name, at), harm(bytes.Clone(sound), at))
				}
			}
		}
	}
}

func TestANodeThatIsNotCurrentNeverSaysThatNothingIsMissing(t *testing.T) {
	empty := chaintest.NewNetwork(1, 1, 0).NewNode(replica.Options{}).Reader
	for _, health := range []rpc.Health{{}, {CaughtUp: true, Stale: true}, {CaughtUp: true}} {
		if got := missing(empty, health, true); (got == 0) != (health.CaughtUp && !health.Stale) {
			t.Errorf("with %+v, %d are missing", health, got)
		}
		if missing(empty, health, false) == 0 {
			t.Errorf("with %+v, it says so of history that it has not checked", health)
		}
	}
}

func TestVerifyReadsTheIndexOfPurchases(t *testing.T) {
	s := newSpecimen(t, replica.Options{KeepBodies: true})
	for file, data := range files(t, s.dir) {
		if at := bytes.Index(data, s.ids[0][4:12]); at >= 0 && strings.HasPrefix(file, "volumes/receipts") {
			data[at] ^= 1
			s.try(t, file, data)
			return
		}
	}
	t.Fatal("no volume holds the index")
}

func TestAnEndedChainsNodeLacksNothingOnceItHasItsSuccessorsBase(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000)
	node := network.NewNode(replica.Options{})
	base := node.Finalize(network.Purchase(0, 1, 1)).Header
	check(t, node.EndChain())
	if missing(node.Reader, rpc.Health{Stale: true}, true) == 0 {
		t.Error("it cannot know yet where the chain has ended")
	}
	check(t, node.Succeed(network.SuccessorAt(base)))
	if got := missing(node.Reader, rpc.Health{Stale: true}, true); got != 0 {
		t.Errorf("%d are missing", got)
	}
}

func TestAValidatorThatLosesItsArchivesSettingDoesNotPruneByAgeAlone(t *testing.T) {
	s, settings := outlived(t, 7, time.Hour)
	for _, run := range []struct {
		archives  bool
		confirmed time.Duration
		want      error
	}{{archives: true}, {want: replica.ErrPurpose}, {confirmed: time.Hour}, {}} {
		s.options.AwaitArchives, settings.ConfirmRetain = run.archives, run.confirmed
		d, err := Open(settings, s.options, nil)
		if err == nil {
			check(t, d.Close())
		}
		if !errors.Is(err, run.want) {
			t.Errorf("%+v gave %v", run, err)
		}
	}
}

// Release 0.3.0 runs a validator without archives as if AwaitArchives were false, and checks the folder alike.
func TestOnlyAFolderThatHasHadArchivesAsksForThem(t *testing.T) {
	s, settings := outlived(t, 7, time.Hour)
	for i, run := range []struct {
		awaits, none bool
		want         error
	}{{awaits: true, none: true}, {none: true}, {awaits: true}, {awaits: true, none: true}, {none: true, want: replica.ErrPurpose}} {
		s.options.AwaitArchives, s.options.NoArchives = run.awaits, run.none
		d, err := Open(settings, s.options, nil)
		if err == nil {
			check(t, d.Close())
		}
		if !errors.Is(err, run.want) {
			t.Errorf("start %d gave %v", i, err)
		}
	}
}
