package backfill

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/state/replica"
)

func TestAValidatorPrunesOnlyWhatHasEnoughCopies(t *testing.T) {
	for _, c := range []struct {
		archives string
		copies   int
		oldest   uint64 // the first block that stays, or 0 for that of the retention
	}{
		{"", 2, 1},
		{"whole", 2, 1},
		{"whole whole", 2, 1},
		{"whole down", 2, 1},
		{"whole second", 2, 0},
		{"whole second", 3, 1},
		{"bucket", 2, 1},
		{"bucket bucket-too", 2, 1},
		{"bucket bucket-too whole", 2, 0},
		{"whole behind", 2, 11},
		{"holed whole", 2, 4},
		{"whole", 1, 0},
		{"holed behind", 1, 0},
		{"holed behind whole", 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			seeds := map[string]*Backfill{}
			for _, names := range [][]string{{"behind"}, {"whole", "second", "holed", "bucket", "bucket-too"}} {
				w.grow(10)
				for _, name := range names {
					archive := w.NewNode(replica.Options{KeepBodies: true})
					archive.FollowSealed(w.source)
					if archive.Store.Commit(); name == "holed" {
						lose(t, archive, 7)
					}
					seed := checkedSeed(archive)
					if seeds[name] = seed; strings.HasPrefix(name, "bucket") {
						seed.name.Store(7)
					}
					running.Go(func() { seed.serve(t.Context()) })
				}
			}
			w.follow()
			w.skipper.Store.Commit()
			var urls []string
			for name := range strings.FieldsSeq(c.archives) {
				urls = append(urls, "http://"+name)
			}
			b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Seeds: urls, Copies: c.copies, Log: slog.New(slog.DiscardHandler)})
			b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
				response := httptest.NewRecorder()
				if seed := seeds[r.Host]; seed != nil {
					seed.ServeHTTP(response, r)
				}
				return response.Result(), nil
			})
			running.Go(func() { b.watchArchives(t.Context(), b.guests.archives) })
			time.Sleep(3 * archivedInterval / 2)
			w.grow(2)
			w.follow()
			w.skipper.Store.Commit()
			oldest := uint64(1)
			for !w.holdsBlock(oldest) {
				oldest++
			}
			if c.oldest == 0 && oldest <= 15 || c.oldest != 0 && oldest != c.oldest {
				t.Errorf("with the archives %q and %d copies, it keeps the blocks from %d on", c.archives, c.copies, oldest)
			}
		})
	}
}
