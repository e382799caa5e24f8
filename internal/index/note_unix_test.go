//go:build unix

package index_test

import (
	"os"
	"syscall"
	"testing"

	"kestrel/api"
)

func TestAConflictReachesTheDatabaseWhileItsFileHangs(t *testing.T) {
	onTheRealClock(t, "sqlite", func(t *testing.T, f *fixture) {
		draft := f.conflictFile + ".new"
		if err := syscall.Mkfifo(draft, 0o600); err != nil { // Opening it hangs, until its other end is opened.
			t.Fatal(err)
		}
		f.node.Finalize()
		chosen := f.otherSide()
		f.node.Finalize(f.Purchase(0, 1, 100))
		s, db := f.start(following(f.node, chosen)).catchUp(), f.sql()
		defer func() {
			otherEnd := must(os.OpenFile(draft, os.O_RDWR, 0))
			defer otherEnd.Close()
			_ = s.stop()
		}()
		if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		chosen.Finalize()
		s.awaitStatus("the database has the conflict", func(api.IndexStatus) (saved bool) {
			return db.QueryRow("SELECT conflict FROM progress").Scan(&saved) == nil && saved
		})
	})
}
