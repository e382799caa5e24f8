package database

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/wait"
)

// The tables are in the log until a checkpoint, which must work while a transaction is being written.
func TestACheckpointCopiesTheLogBesideAWriter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "index.db")
	db, err := Open(Config{Source: path})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Migrate(t.Context()); err != nil {
		t.Fatal(err)
	}
	before, errBefore := os.Stat(path)
	err = db.update(t.Context(), func(transaction) error { return db.Checkpoint(t.Context()) })
	after, errAfter := os.Stat(path)
	if err := cmp.Or(errBefore, err, errAfter); err != nil {
		t.Fatal(err)
	}
	if after.Size() <= before.Size() {
		t.Errorf("the file had %d bytes, and now has %d", before.Size(), after.Size())
	}
}

func TestWhatIsMeantForPostgreSQLNeverNamesAnSQLiteFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for source, want := range map[string]string{
		"index.db": "sqlite", "./a=b c.db": "sqlite",
		"postgresql://db/kestrel": "postgres", "host=db password=hunter2 dbname=kestrel": "postgres", " dbname = kestrel": "postgres",
		"mysql://kestrel:hunter2@db/kestrel": "refused", "POSTGRES://kestrel:hunter2@db": "refused", "host=db port=x password=hunter2": "refused",
		"host=db port=x password = 'hunter2 hunter2'": "refused",
	} {
		got := "refused"
		if db, err := Open(Config{Source: source}); err == nil {
			got = strings.TrimPrefix(fmt.Sprintf("%T", db.dialect), "database.")
			_ = db.Close()
		} else if strings.Contains(err.Error(), "hunter2") {
			t.Errorf("an error shows the password: %v", err)
		}
		if got != want {
			t.Errorf("%q: %s, not %s", source, got, want)
		}
	}
}

func TestOverlappingQueriesCannotKeepTheLogGrowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "index.db")
		db, err := Open(Config{Source: path})
		check(t, err)
		defer db.Close()
		check(t, db.Migrate(t.Context()))
		db.log.limit = 50

		ctx, stop := context.WithCancel(t.Context())
		var askers sync.WaitGroup
		for range 2 {
			askers.Go(func() {
				for ctx.Err() == nil {
					_ = db.View(ctx, func(context.Context, *View) error { time.Sleep(100 * time.Millisecond); return nil })
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		for range 400 {
			time.Sleep(10 * time.Millisecond)
			_, err := db.writes.Exec("UPDATE progress SET version = version + 1")
			check(t, cmp.Or(err, db.Checkpoint(t.Context())))
		}
		log, err := os.Stat(path + "-wal")
		stop()
		askers.Wait()
		if check(t, err); log.Size() > 60*4200 {
			t.Errorf("the log has %d bytes", log.Size())
		}
	})
}

func TestBriefQueriesPassWhileTheLogWaitsForSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "index.db")
		db, err := Open(Config{Source: path})
		check(t, err)
		defer db.Close()
		check(t, db.Migrate(t.Context()))
		db.log.limit = 0

		var work sync.WaitGroup
		defer work.Wait()
		ask := func(takes time.Duration) {
			if err := db.View(t.Context(), func(ctx context.Context, _ *View) error { wait.For(ctx, takes); return ctx.Err() }); err != nil {
				t.Error(err)
			}
		}
		work.Go(func() { ask(8 * time.Second) })
		time.Sleep(time.Millisecond)
		work.Go(func() {
			start := time.Now()
			err := db.Checkpoint(t.Context())
			if log, errLog := os.Stat(path + "-wal"); cmp.Or(err, errLog) != nil || log.Size() > 0 || time.Since(start) > 8*time.Second+briefQuery {
				t.Errorf("the log did not start again, or only after %v: %v", time.Since(start), cmp.Or(err, errLog))
			}
		})
		for i := range 100 {
			if time.Sleep(100 * time.Millisecond); i == 10 || i == 75 {
				work.Go(func() { ask(8 * time.Second) })
			}
			start := time.Now()
			if ask(time.Millisecond); time.Since(start) > 2*briefQuery {
				t.Errorf("a brief query took %v", time.Since(start))
			}
		}
	})
}
