package load

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

// A tally gathers Results while the load runs.
type tally struct {
	mu      sync.Mutex
	results *Results
	// spares take what comes while the lock is held. Every purchase needs it several times, so a holder whose core was stolen would stop the whole load.
	spares [3]struct {
		mu      sync.Mutex
		results *Results
	}
	// latestFinal is the latest block in the Finals.
	latestFinal atomic.Uint64
}

// update changes any one part of the results.
func (t *tally) update(change func(*Results)) {
	if !t.mu.TryLock() {
		for i := range t.spares {
			if spare := &t.spares[i]; spare.mu.TryLock() {
				defer spare.mu.Unlock()
				if spare.results == nil {
					spare.results = NewResults()
				}
				change(spare.results)
				return
			}
		}
		t.mu.Lock()
	}
	defer t.mu.Unlock()
	change(t.results)
}

// each visits all the parts, as of one moment.
func (t *tally) each(visit func(*Results)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	visit(t.results)
	for i := range t.spares {
		spare := &t.spares[i]
		spare.mu.Lock()
		defer spare.mu.Unlock()
		if spare.results != nil {
			visit(spare.results)
		}
	}
}

func (t *tally) sent(row *Row, now time.Duration) {
	t.update(func(r *Results) {
		r.Lag.Add(InMillis(now - row.At))
		if !row.Again {
			r.Offered++
			r.second(row.First).Offered++
		}
	})
}

func (t *tally) retried(lags []time.Duration) {
	t.update(func(r *Results) {
		for _, lag := range lags {
			r.RetryLag.Add(InMillis(lag))
		}
	})
}

// verdict counts the wait for the verdict on a send, in the second of its acceptance.
func (t *tally) verdict(p *purchase, s *send, wait Millis) {
	t.update(func(r *Results) {
		r.Verdict.Add(wait)
		second := r.second(s.since)
		second.SlowestVerdict = max(second.SlowestVerdict, wait)
		if s.state == sendDropped {
			if second.DroppedSends++; p.mayOvertake() {
				second.DroppedCaptures++
			}
		}
	})
}

func (t *tally) revoked(amount chain.Amount, now time.Duration) {
	t.update(func(r *Results) {
		second := r.second(now)
		r.Revoked, r.RevokedValue = r.Revoked+1, r.RevokedValue+amount
		second.Revoked, second.RevokedValue = second.Revoked+1, second.RevokedValue+amount
	})
}

func (t *tally) final(block uint64, now time.Duration) {
	if block != 0 && block <= t.latestFinal.Load() {
		return
	}
	t.update(func(r *Results) { r.Finals.add(Final{Block: block, At: now}) })
	for latest := t.latestFinal.Load(); latest < block && !t.latestFinal.CompareAndSwap(latest, block); {
		latest = t.latestFinal.Load()
	}
}

// ended counts a purchase's ending, and its waits if it was funded.
func (t *tally) ended(p *purchase, how ending, site int) {
	t.update(func(r *Results) {
		switch how {
		case endedPaid:
			r.Paid++
		case endedDeclined:
			r.Declined++
		case endedRefused:
			r.Refused++
			r.second(p.First).Refused++
		case endedDropped:
			r.Dropped++
			r.second(p.First).Dropped++
		case endedUnanswered:
			r.Unanswered++
			r.second(p.First).Unanswered++
		}
		if p.shownPaid && how != endedPaid {
			r.NeverFinal, r.NeverFinalValue = r.NeverFinal+1, r.NeverFinalValue+p.Amount
			if p.funded {
				r.NeverFinalFunded += p.Amount
			}
		}
		if p.sentTwice {
			r.SentTwice++
			r.second(p.First).SentTwice++
		}
		if p.outcome.Settles() {
			if r.LastFinal == 0 || p.settledAt < r.FirstFinal {
				r.FirstFinal = p.settledAt
			}
			r.LastFinal = max(r.LastFinal, p.settledAt)
			r.second(p.settledAt).Finalized++
		}
		if p.funded {
			provisional, second := p.wait(chain.Provisional), r.second(p.First)
			element(&second.ByLane, int(p.Entry)).Add(provisional)
			second.Provisional.Add(provisional)
			element(&r.BySite, site).Add(provisional)
			r.Own.add(p.own, provisional, site)
			if p.AtBusyShop && p.Payee == busyShop {
				r.BusyShop.Add(provisional)
			}
			if p.shop != nil && p.shop.sliced {
				element(&r.AtSliced, int(max(p.First, 0)/time.Second)).Add(provisional)
			}
			if sample, sampled := p.sample(site); sampled {
				r.Samples = append(r.Samples, sample)
			}
			r.Locked.Add(p.wait(chain.Locked))
			second.Final.Add(p.wait(chain.Final))
		}
	})
}
