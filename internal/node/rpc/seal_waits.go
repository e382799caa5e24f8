package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
)

// A sealWait is a call that waits for a seal. It has a seat in the waiting room, and no goroutine.
type sealWait struct {
	*call
	params   *api.SealParams
	deadline time.Time
}

// sealWaits answers such calls, one of each source in turn.
type sealWaits struct {
	mu       sync.Mutex
	arrivals []sealWait
	arrived  chan struct{}

	// Only run touches these.
	waiting []sealWait
	due     limit.FairQueue[*source, sealWait]
}

func (ws *sealWaits) add(w sealWait) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.arrivals = append(ws.arrivals, w)
	select {
	case ws.arrived <- struct{}{}:
	default:
	}
}

// run ends with the context, once it has answered those that still wait.
func (ws *sealWaits) run(ctx context.Context, s *server) {
	clock := time.NewTicker(healthPoll)
	defer clock.Stop()
	for seals := s.Replica.Seals(); ; {
		changed, now, stopping := seals.Changed(), time.Now(), ctx.Err() != nil
		latest := seals.Latest()
		ws.wake(func(w sealWait) bool {
			return stopping || w.params.CoveredBy(latest) || !now.Before(w.deadline) || w.present.Err() != nil
		})
		for began := time.Now(); !ws.due.Empty() && time.Since(began) < healthPoll; {
			ws.due.Pop().conclude()
		}
		if !ws.due.Empty() {
			continue
		} else if stopping {
			return
		}
		tick, arrived := clock.C, ws.arrived
		if len(ws.waiting) == 0 {
			tick = nil // a ticker that nobody waits for wakes nothing
		} else {
			arrived = nil // The next tick is soon enough.
		}
		select {
		case <-changed:
		case <-tick:
		case <-arrived:
		case <-ctx.Done():
		}
	}
}

func (ws *sealWaits) wake(isDue func(sealWait) bool) {
	ws.mu.Lock()
	ws.waiting, ws.arrivals = append(ws.waiting, ws.arrivals...), nil
	ws.mu.Unlock()
	ws.waiting = slices.DeleteFunc(ws.waiting, func(w sealWait) bool {
		due := isDue(w)
		if due {
			ws.due.Push(w.caller.source, w)
		}
		return due
	})
}

func (w sealWait) conclude() {
	w.server.room.release()
	w.look()
	if refusal := w.replySeal(w.params); refusal != nil {
		w.fail(refusal)
	}
}
