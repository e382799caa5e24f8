package anchor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/signstate"
)

var (
	key     = chain.PublicKey{1}
	chainID = chain.Hash{2}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func create(t *testing.T) (dir string) {
	dir = t.TempDir()
	must(0, Create(dir, key, true))
	return dir
}

// lock has a process of its own note a lock, and returns the file as it then is.
func lock(dir string, id chain.Hash, seq uint64) []byte {
	a := must(Open(dir, id, key))
	defer a.Close()
	must(0, a.Update(func(s *signstate.State) { s.Stage, s.Locked = signstate.Anchored, seq }))
	return must(os.ReadFile(filepath.Join(dir, FileName)))
}

func stateIn(dir string, file []byte, id chain.Hash) signstate.State {
	must(0, os.WriteFile(filepath.Join(dir, FileName), file, 0o600))
	record := must(Read(dir))
	return record.state(id)
}

func TestATornWriteLeavesTheStateBeforeOrAfterIt(t *testing.T) {
	dir := create(t)
	for seq := uint64(1); seq <= 3; seq++ {
		before, after := lock(dir, chainID, 2*seq), lock(dir, chainID, 2*seq+1)
		lock(dir, chainID, 100) // so that the next round tears the other slot
		for at := 0; at < len(after); at += 512 {
			for _, torn := range [][]byte{slices.Concat(after[:at], before[at:]), slices.Concat(before[:at], after[at:])} {
				if got := stateIn(dir, torn, chainID).Locked; got != 2*seq && got != 2*seq+1 {
					t.Fatalf("a write that was torn at %d leaves the lock %d", at, got)
				}
			}
		}
	}
}

func TestADamagedPageDoesNotSetTheAnchorBack(t *testing.T) {
	dir := create(t)
	lock(dir, chainID, 1)
	file := lock(dir, chainID, 2)
	for at := 0; at < len(file); at += 61 {
		damaged := slices.Clone(file)
		if damaged[at] ^= 1; stateIn(dir, damaged, chainID).Locked != 2 {
			t.Fatalf("a bit at %d sets it back", at)
		}
	}
}

func TestOnlyTheKeysOwnAnchorOpensAndOnlyOnce(t *testing.T) {
	dir, next := create(t), chain.PublicKey{3}
	if _, err := Open(t.TempDir(), chainID, key); !errors.Is(err, ErrMissing) {
		t.Errorf("an empty folder gives %v", err)
	}
	if _, err := Open(dir, chainID, next); !errors.Is(err, ErrOtherKey) {
		t.Errorf("another key gives %v", err)
	}
	if err := Create(dir, key, true); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second anchor gives %v", err)
	}
	a := must(Open(dir, chainID, key))
	if _, err := Open(dir, chainID, key); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("a second process gives %v", err)
	}
	must(0, a.AddKey(next))
	a.Close()
	must(Open(dir, chainID, next)).Close()
	must(0, os.Truncate(filepath.Join(dir, FileName), pageSize-1))
	if _, err := Open(dir, chainID, key); !errors.Is(err, ErrDamaged) {
		t.Errorf("a cut file gives %v", err)
	}
}

func TestAFailedWriteFailsAllLaterOnes(t *testing.T) {
	a := must(Open(create(t), chainID, key))
	defer a.Close()
	writable := a.file
	a.file = must(os.Open(writable.Name()))
	note := func(s *signstate.State) { s.Locked = 1 }
	first := a.Update(note)
	must(0, a.file.Close())
	if a.file = writable; first == nil || a.Update(note) == nil || a.AddKey(key) == nil {
		t.Error("a write that failed passes for durable")
	}
}

func TestAChainThatMakesRoomDoesNotLookFresh(t *testing.T) {
	dir := create(t)
	file := lock(dir, chainID, 7)
	if got := stateIn(dir, file, chain.Hash{9}); got != (signstate.State{Stage: signstate.Fresh, Born: key}) {
		t.Errorf("a successor has %+v", got)
	}
	for i := range byte(maxChains) {
		file = lock(dir, chain.Hash{9, i}, 1)
	}
	if got := stateIn(dir, file, chainID); got != (signstate.State{Stage: signstate.Adopting}) || len(file) != 2*copies*pageSize {
		t.Errorf("it has %+v, in %d bytes", got, len(file))
	}
}

// The page's checksum pins its layout, which anchors in the field have.
func TestTheFormatIsAsReleased(t *testing.T) {
	state := signstate.State{Stage: signstate.Anchored, Born: key, Locked: 5}
	state.Synced.Boot, state.Synced.Ticket, state.Kept.Boot, state.Kept.Ticket = 1, 2, 3, 4
	n := &state.Note
	n.Seq, n.Hash, n.Epoch, n.Act, n.Gathered, n.Abstains, n.Partial, n.Seats[0], n.End = 6, chain.Hash{7}, 8, chain.Hash{9}, 10, 11, true, 12, chain.Hash{13}
	r := Record{Writes: 14, Born: true, Keys: []chain.PublicKey{key}, Chains: []Chain{{chainID, state}}}
	if got := chain.Hash(r.encode()[pageSize-len(chain.Hash{}):]).String(); got != "0x12378648236f3b89fdf78129201dbfd830eb1cca745537ae09c05a84887448f7" {
		t.Errorf("the page ends in %s", got)
	}
}

func TestAnAnchorMustBeApartFromTheDataEvenBeforeEitherExists(t *testing.T) {
	dir := t.TempDir()
	if err := CheckApart(filepath.Join(dir, "a", "b"), filepath.Join(dir, "data")); err == nil {
		t.Error("one file system passes for two")
	}
}

func FuzzDecode(f *testing.F) {
	r := Record{Keys: []chain.PublicKey{key}, Chains: []Chain{{ID: chainID}}}
	f.Add(r.encode()[:pageSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, whole := decode(data); whole && (len(r.Keys) == 0 || len(data) != pageSize) {
			t.Errorf("%d bytes give %+v", len(data), r)
		}
	})
}
