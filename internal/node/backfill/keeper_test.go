package backfill

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestArchivesKnowABucketByWhatItHoldsAndNotByItsURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, shared := chaintest.NewNetwork(1, 2, 0), new(buckettest.Fake)
		var running sync.WaitGroup
		start := func(in *buckettest.Fake, url string) *Backfill {
			node := network.NewNodeIn(t.TempDir(), replica.Options{})
			t.Cleanup(func() { running.Wait(); _ = node.Store.Close() })
			node.Store.UseBucket(in, network.Network.ID)
			b := New(Config{Store: node.Store, Replica: node.Reader, BucketURL: url, Log: slog.New(slog.DiscardHandler)})
			running.Go(func() { b.followBucketName(t.Context()) })
			return b
		}
		shared.Delay(100 * time.Millisecond) // Both find it without a name.
		first, second, other := start(shared, "http://127.0.0.1/one"), start(shared, "http://localhost/one"), start(new(buckettest.Fake), "https://store/history")
		response := httptest.NewRecorder()
		if first.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader([]byte{kindWantCopies}))); response.Code != http.StatusServiceUnavailable {
			t.Errorf("before it knows its bucket, an archive answers with %d", response.Code)
		}
		time.Sleep(time.Minute)
		late := start(shared, "http://store.example.com/one")
		for range 2 {
			time.Sleep(3 * time.Minute)
			if name := first.name.Load(); name == 0 || second.name.Load() != name || late.name.Load() != name || other.name.Load() == name {
				t.Errorf("the names are %x, %x and %x, and in another bucket %x", name, second.name.Load(), late.name.Load(), other.name.Load())
			}
			shared.Lose(shared.Names("")...)
		}
		if name := other.name.Load(); name != 0x8b8718532a9191f { // One that is upgraded must not count beside one of 0.4.0 in the same bucket.
			t.Errorf("the bucket is called %x", name)
		}
	})
}
