package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/wait"
)

// sealWatchers is how many read nodes are timed. On the built-in map that is one in each region.
const sealWatchers = 5

// SealLag is the time from a block's being final at a read node to its being sealed there.
type SealLag struct {
	P50 load.Millis `json:"p50_ms"`
	P99 load.Millis `json:"p99_ms"`
	Max load.Millis `json:"max_ms"`
	// Samples counts each block once for each node, and Unsealed those that had waited over a second when the load ended.
	Samples  int `json:"samples"`
	Unsealed int `json:"unsealed"`
}

func (l *SealLag) String() string {
	return fmt.Sprintf("sealed after final: p50 %v, p99 %v, max %v, of %d samples; %d stayed unsealed", l.P50, l.P99, l.Max, l.Samples, l.Unsealed)
}

// timeSeals returns nil if it has seen no block sealed in that span of time.
func timeSeals(ctx context.Context, readers []*devnet.Node, start time.Time, duration time.Duration) *SealLag {
	wait.Until(ctx, start)
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration))
	defer cancel()
	timers := make([]sealTimer, min(len(readers), sealWatchers))
	var all sync.WaitGroup
	for i := range timers {
		all.Go(func() { timers[i].watch(ctx, readers[i]) })
	}
	all.Wait()
	var lags []time.Duration
	unsealed := 0
	for i := range timers {
		lags = append(lags, timers[i].lags...)
		for _, final := range timers[i].waiting {
			if time.Since(final.at) > time.Second {
				unsealed++
			}
		}
	}
	if len(lags) == 0 {
		return nil
	}
	slices.Sort(lags)
	at := func(percent int) load.Millis { return load.InMillis(lags[(len(lags)*percent+99)/100-1]) }
	return &SealLag{P50: at(50), P99: at(99), Max: at(100), Samples: len(lags), Unsealed: unsealed}
}

// A sealTimer times one node, until that fails.
type sealTimer struct {
	mu      sync.Mutex
	sealed  uint64
	waiting []finalBlock
	lags    []time.Duration
}

type finalBlock struct {
	seq uint64
	at  time.Time
}

func (t *sealTimer) watch(ctx context.Context, node *devnet.Node) {
	conn, err := client.DialWithToken(ctx, node.URL, node.TLS, node.Token)
	if err != nil {
		return
	}
	defer func() { conn.Close(); <-conn.Done() }()
	_, err = conn.Subscribe(ctx, api.SubscribeParams{NoReceipts: true}, func(e api.Event) {
		if e.Type == api.EventFinal {
			t.note(0, finalBlock{e.Position.Seq, time.Now()})
		}
	})
	for params := (api.SealParams{Slot: 1}); err == nil; {
		var answer api.Seal
		if err = conn.Call(ctx, api.MethodSeal, params, &answer); params.CoveredBy(answer.Seal) {
			params.Slot, params.After = answer.Seal.Header.Slot+1, answer.Seal.Epoch()
			t.note(answer.Seal.Seq())
		}
	}
}

func (t *sealTimer) note(sealed uint64, finals ...finalBlock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sealed, t.waiting = max(t.sealed, sealed), append(t.waiting, finals...)
	for ; len(t.waiting) > 0 && t.waiting[0].seq <= t.sealed; t.waiting = t.waiting[1:] {
		t.lags = append(t.lags, time.Since(t.waiting[0].at))
	}
}
