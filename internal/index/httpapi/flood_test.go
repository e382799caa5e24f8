package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// Each address stays within its limit, with queries that would scan for a minute.
func TestAFewAddressesWithSlowQueriesSilenceNoTill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := database.Open(database.Config{Source: filepath.Join(t.TempDir(), "index.db")})
		if err != nil || db.Migrate(t.Context()) != nil {
			t.Fatal("no database: ", err)
		}
		defer db.Close()
		c := &Config{DB: db, shares: new(shares)}
		ask := func(address string, length, patience time.Duration) (answered bool) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			serveFrom(ctx, c, address, httptest.NewRecorder(), func(r *http.Request) (any, error) {
				answered = c.view(r.Context(), func(ctx context.Context, _ *database.View) error { wait.For(ctx, length); return ctx.Err() }) == nil
				return nil, nil
			})
			return answered
		}
		var flood sync.WaitGroup
		var over atomic.Bool
		for i := range 5 * queriesOfOne {
			flood.Go(func() {
				for !over.Load() {
					ask(fmt.Sprint("192.0.2.", 10+i%5), time.Minute, requestTimeout)
				}
			})
		}
		answers := 0
		for range 20 {
			if time.Sleep(1700 * time.Millisecond); ask("192.0.2.1", time.Millisecond, 3*time.Second) {
				answers++
			}
		}
		over.Store(true)
		if flood.Wait(); answers != 20 {
			t.Errorf("the till got %d of 20 answers", answers)
		}
		for range queriesOfOne {
			flood.Go(func() {
				if !ask("192.0.2.1", 2*time.Second, requestTimeout) {
					t.Error("a slow query got no answer from an idle index")
				}
			})
		}
		flood.Wait()
	})
}

// It measures the heap, so it is not parallel.
func TestAFloodFromManyAddressesLeavesNothingBehind(t *testing.T) {
	c, large := &Config{shares: new(shares)}, strings.Repeat("x", smallAnswer)
	heapAfter := func(first, last int) int64 {
		for i := first; i < last; i++ {
			serveFrom(t.Context(), c, fmt.Sprintf("[2001:db8:%x::1]", i), httptest.NewRecorder(), func(r *http.Request) (any, error) {
				ctx := r.Context()
				return large, c.shares.managing(ctx, func() error { return c.shares.inTurn(ctx, func() error { return nil }) })
			})
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first leaves what is pooled.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapObjects)
	}
	if before, after := heapAfter(0, 100), heapAfter(100, 5100); after-before > 1000 {
		t.Errorf("5,000 addresses have left %d objects", after-before)
	}
	runtime.KeepAlive(c)
}
