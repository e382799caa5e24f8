package validator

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
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/verify"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

var damages = flag.Int("damages", 1, "how many places in each file the sweep damages, in each way")

func TestMain(m *testing.M) {
	disktest.Install()
	os.Exit(m.Run())
}

// A specimen is all that a validator has left on its host: the folders data, runtime and record. It is also that host's clock, which stands still.
type specimen struct {
	config Config
	dir    string
	at     time.Time
	// sealed says that the validator stopped cleanly.
	sealed bool
	// sound is the start on undamaged folders, and voted how far the validator had voted when it was last at rest.
	sound start
	voted vote
}

func (s *specimen) Elapsed() time.Duration   { return s.Uptime() }
func (s *specimen) Uptime() time.Duration    { return time.Duration(s.at.UnixNano()) }
func (s *specimen) Suspended() time.Duration { return 0 }

func inFolders(config *Config, dir string) {
	config.Data, config.RuntimeDir, config.RecordPrefix = filepath.Join(dir, "0"), filepath.Join(dir, "runtime"), filepath.Join(dir, "record", "key")
}

// newSpecimens runs a validator through two epochs, the first of which lies in a table and the second in the log, and then kills it or stops it.
func newSpecimens(t *testing.T) (killed, stopped *specimen) {
	t.Helper()
	killed, stopped = &specimen{dir: t.TempDir()}, &specimen{dir: t.TempDir(), sealed: true}
	memnet.Test(t, func(t *testing.T) {
		n := newNetworkIn(t, stopped.dir, 1, func(_ int, config *Config) {
			inFolders(config, stopped.dir)
			killed.config, stopped.config = *config, *config
		})
		n.pay(0, 0)
		n.move(1)
		time.Sleep(2 * time.Second)
		n.stop(0)
		n.leaveConsent(0, chain.Header{Seq: 1}) // which its locks have voided
		n.start(0)
		n.pay(0, 0)
		n.move(2)
		n.pay(0, 0)
		synctest.Wait()
		if err := os.CopyFS(killed.dir, os.DirFS(stopped.dir)); err != nil {
			t.Fatal(err)
		}
		n.stop(0)
		killed.at, stopped.at = time.Now(), time.Now()
	})
	return killed, stopped
}

// A vote is what a Raft row promises, and how far it is trusted.
type vote struct {
	term, lastIndex uint64
	trust           chainlog.Trust
}

func voteIn(row []byte) (v vote) {
	d := chain.NewDecoder(row)
	d.Take(16) // the marker
	v.term, v.lastIndex, v.trust = d.Uint64(), d.Uint64(), chainlog.Trust(d.Uint8())
	d.Bool()
	v.lastIndex += uint64(d.Uint32())
	return v
}

// A start is what a validator makes of its folders, before it has heard from anybody.
type start struct {
	// vote and promises, which are the rows of epochs and consents, are as it found them.
	vote     vote
	promises map[store.Key][]byte
	epoch    chain.Epoch
	// seated says that it would link to its peers, and proven that it would vouch for having forgotten nothing.
	seated, proven bool
	refusal        error
}

func (s *specimen) start(dir string) (got start) {
	config := s.config
	inFolders(&config, dir)
	config.Clock, config.WallClock, config.Log = s, func() time.Time { return s.at }, slog.New(slog.DiscardHandler)
	n := newNode(config)
	d, err := daemon.Open(config.Settings, replica.Options{KeepBodies: true}, func(d *daemon.Daemon) error {
		row, _ := d.Store.Get(store.Raft, 0)
		got.vote, got.promises = voteIn(row), map[store.Key][]byte{}
		for _, table := range []store.Table{store.Epochs, store.Consent} {
			for n, last, ok := d.Store.Bounds(table); ok && n <= last; n++ {
				got.promises[store.Key{Table: table, N: n}], _ = d.Store.Get(table, n)
			}
		}
		return n.load(d)
	})
	n.marker.close()
	if err != nil {
		return start{refusal: err}
	}
	row, _ := d.Store.Get(store.Raft, 0)
	got.epoch, got.seated = d.Replica.Network().Epoch, n.core != nil
	got.proven, got.refusal = got.seated && voteIn(row).trust >= chainlog.DiskProven, d.Close()
	return got
}

func (s *specimen) copy(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	if err := errors.Join(os.CopyFS(dir, os.DirFS(s.dir)), os.Chmod(filepath.Join(dir, "runtime"), 0o700)); err != nil {
		t.Fatal(err)
	}
	return dir
}

// try starts a validator on a copy in which harm has been done to one file. If that returns a cure, the fault is the machine's.
func (s *specimen) try(t *testing.T, file string, harm func(path string) (cure func(), err error)) {
	t.Helper()
	dir, sound := s.copy(t), s.sound
	data, cure := filepath.Join(dir, "0"), must(harm(filepath.Join(dir, file)))
	_, unverified := verify.Folder(t.Context(), s.config.Genesis, data, verify.Range{})
	got := s.start(dir)
	broken := got.vote.term < s.voted.term || got.vote.lastIndex < s.voted.lastIndex || !reflect.DeepEqual(got.promises, sound.promises)
	forgot := got.refusal == nil && (broken || got.vote != sound.vote)
	if broken && got.proven {
		t.Error("it has lost a vote, an epoch or a consent, and vouches for its disk")
	}
	if got.proven && got.epoch < sound.epoch {
		t.Errorf("it vouches for its disk in epoch %d", got.epoch)
	}
	// After a kill, a log that has lost its end cannot be told from an older one.
	if strings.HasPrefix(file, "0/") && unverified == nil && (got.refusal != nil || store.HasSetAside(data) || forgot && s.sealed) {
		t.Errorf("verify passes, but the validator has forgotten something, or refuses with %v", got.refusal)
	}
	if cure == nil {
		return
	}
	if cure(); errors.Is(unverified, store.ErrCorrupt) || store.HasSetAside(data) || forgot {
		t.Errorf("a failed read is taken for damage, and verify says %v", unverified)
	}
	if again := s.start(dir); again.refusal != nil || !again.proven || again.epoch != sound.epoch {
		t.Errorf("once it can be read, the start gives epoch %d, proven %v and %v", again.epoch, again.proven, again.refusal)
	}
}

// The sweep in package daemon checks the answers about history. This one checks what only a validator has.
func TestADamagedValidatorNeverVouchesForWhatItHasForgotten(t *testing.T) {
	killed, stopped := newSpecimens(t)
	killed.sound, stopped.sound = killed.start(killed.copy(t)), stopped.start(stopped.copy(t))
	for name, s := range map[string]*specimen{"killed": killed, "stopped": stopped} {
		if s.voted = killed.sound.vote; !s.sound.proven || s.sound.epoch != 2 || len(s.sound.promises) < 3 || s.voted.lastIndex == 0 {
			t.Fatalf("the sound folder of the %s validator gives %+v", name, s.sound)
		}
		for file, contents := range must(disktest.Files(s.dir)) {
			run := func(how string, harm func(path string) (func(), error)) {
				t.Run(fmt.Sprintf("%s, %s, %s", name, filepath.Base(file), how), func(t *testing.T) {
					t.Parallel()
					s.try(t, file, harm)
				})
			}
			run("removed", func(path string) (func(), error) { return nil, os.Remove(path) })
			random := rand.New(rand.NewPCG(1, uint64(len(contents))))
			for range min(*damages, len(contents)) {
				at := random.IntN(len(contents))
				run(fmt.Sprint("a failed read at ", at), func(path string) (func(), error) { return disktest.FailReads(path, at), nil })
				for how, harm := range disktest.Harms {
					run(fmt.Sprint(how, " at ", at), func(path string) (func(), error) {
						return nil, os.WriteFile(path, harm(bytes.Clone(contents), at), 0o600)
					})
				}
			}
		}
	}
}
