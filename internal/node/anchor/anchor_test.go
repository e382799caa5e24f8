package anchor

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/seal"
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
				if got := stateIn(dir, torn, chainID); got.Stage != signstate.Anchored || got.Locked != 2*seq && got.Locked != 2*seq+1 {
					t.Fatalf("a write that was torn at %d leaves %+v", at, got)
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

func TestADamagedSlotPutsTheAnchorOutOfForce(t *testing.T) {
	for slot := range slots {
		for name, damage := range map[string]func([]byte){
			"zeros":              func(b []byte) { clear(b) },
			"a bit in each copy": func(b []byte) { b[1100] ^= 1; b[pageSize+1100] ^= 1 },
		} {
			dir := create(t)
			lock(dir, chainID, 1)
			file := lock(dir, chainID, 2)
			damage(file[slot*copies*pageSize:][:copies*pageSize])
			want := signstate.State{Stage: signstate.Adopting, Locked: uint64(1 + slot), Note: seal.Note{Partial: true}}
			if got := stateIn(dir, file, chainID); got != want {
				t.Errorf("with %s in slot %d it shows %+v", name, slot, got)
			}
			for _, first := range []bool{true, false} {
				a := must(Open(dir, chainID, key))
				if a.Close(); a.State() != want || a.LostSlot != first || a.record.Born {
					t.Errorf("with %s in slot %d it opens with %+v, and reports the loss: %t", name, slot, a.record, a.LostSlot)
				}
			}
		}
	}
}

// A failingVolume has a bit for each page that it cannot read.
type failingVolume struct {
	io.ReaderAt
	bad int
}

func (v failingVolume) ReadAt(b []byte, at int64) (int, error) {
	if v.bad>>(at/pageSize)&1 == 1 {
		return 0, syscall.EIO
	}
	return v.ReaderAt.ReadAt(b, at)
}

func TestAFailedReadIsNeitherDamageNorAStepBack(t *testing.T) {
	dir := create(t)
	lock(dir, chainID, 1)
	file := bytes.NewReader(lock(dir, chainID, 2))
	for bad := range 1 << (slots * copies) {
		record, lostSlot, err := read(failingVolume{file, bad})
		if bad&0b0011 == 0b0011 || bad&0b1100 == 0b1100 {
			if !errors.Is(err, ErrUnreadable) || !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
				t.Errorf("the pages %04b fail, which gives %v", bad, err)
			}
		} else if state := record.state(chainID); err != nil || lostSlot || state.Locked != 2 || state.Stage != signstate.Anchored {
			t.Errorf("the pages %04b fail, which gives %+v, %v", bad, state, err)
		}
	}
}

// The same write makes a slot durable that a failed sync has left in the kernel's cache.
func TestOpeningWritesTheLatestSlotAgain(t *testing.T) {
	dir := create(t)
	lock(dir, chainID, 1)
	sound := lock(dir, chainID, 2)
	stateIn(dir, slices.Concat(make([]byte, pageSize), sound[pageSize:]), chainID)
	if !bytes.Equal(lock(dir, chainID, 2), sound) {
		t.Error("the slot has only one copy")
	}
}

func TestAnAnchorThatIsDeletedOrReplacedTakesNoWrite(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		dir := create(t)
		a := must(Open(dir, chainID, key))
		if must(0, os.Remove(filepath.Join(dir, FileName))); replaced {
			must(0, Create(dir, key, false))
		}
		err := a.Update(func(s *signstate.State) { s.Locked = 1 })
		if a.Close(); err == nil || !strings.Contains(err.Error(), "deleted or replaced") {
			t.Errorf("replaced: %t, and a write gives %v", replaced, err)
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
