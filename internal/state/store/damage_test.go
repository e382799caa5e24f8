package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyWrongBytesAndBadSectorsAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(new(Memory))
		check(t, s.Tolerate(func(error) {}))
		expect := func(failure error, gone bool) {
			t.Helper()
			if _ = s.noteRead(Key{Table: Ledgers}, failure); s.IsGone(Ledgers, 0) != gone {
				t.Errorf("after %v, gone is not %v", failure, gone)
			}
		}
		for failure, lasts := range map[error]bool{syscall.EMFILE: false, syscall.EIO: true} {
			expect(ErrCorrupt, true)
			expect(nil, false)
			expect(failure, false)
			time.Sleep(badSectorAfter / 2)
			expect(failure, false)
			time.Sleep(badSectorAfter / 2)
			expect(failure, lasts)
		}
	})
}

func TestSubBlocksThatStayLostDoNotKeepOtherDamageFromBeingFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := mustOpen(t, dir, vfs.Default)
		for n := range uint64(maxListed + 10) {
			s.Put(Wholes, n, []byte("sub-blocks"))
		}
		s.Put(Purchases, 1, []byte("index"))
		s.Commit()
		check(t, s.Close())
		s = mustOpen(t, dir, vfs.Default)
		defer s.Close()
		check(t, s.Tolerate(func(error) {}))
		check(t, os.RemoveAll(filepath.Join(dir, volumesName)))
		scrub, began := s.Scrub(), time.Now()
		for more := true; more && time.Since(began) < time.Hour; time.Sleep(time.Second) {
			_, more = scrub.Step()
		}
		if !s.IsDamaged(Purchases, 1) || !s.IsDamaged(Wholes, maxListed+9) {
			t.Errorf("%d rows are listed, but not the last ones", len(s.Damaged()))
		}
	})
}
