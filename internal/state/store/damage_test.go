package store

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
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
