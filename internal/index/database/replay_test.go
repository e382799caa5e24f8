package database

import (
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
)

// The pool serves its waiters at random, so each replay that waits there is one more that the chain's Writer must beat.
func TestOnlyOneReplayCompetesWithTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := Open(Config{Source: filepath.Join(t.TempDir(), "index.db")})
		check(t, err)
		defer db.Close()
		check(t, db.Migrate(t.Context()))
		_, err = db.writes.Exec(`INSERT INTO messages (endpoint, sequence, id, type, payment, seq, time_ms, body, priority) VALUES ('ep', 1, 'msg', '', '', 1, 0, '', 1)`)
		check(t, err)
		var replays sync.WaitGroup
		defer replays.Wait()
		check(t, db.update(t.Context(), func(transaction) error {
			for range 6 {
				replays.Go(func() {
					if count, err := db.Replay(t.Context(), "ep", api.WebhookReplay{From: new(api.Timestamp)}, time.Now()); count != 1 || err != nil {
						t.Errorf("%d messages were replayed: %v", count, err)
					}
				})
			}
			if synctest.Wait(); db.writes.Stats().WaitCount != 1 {
				t.Errorf("%d replays wait for the connection", db.writes.Stats().WaitCount)
			}
			return nil
		}))
	})
}
