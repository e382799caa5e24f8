package dashboard

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/load"
)

const (
	// resendAfter is how long a purchase may fail to show before it goes through another lane.
	resendAfter = 600 * time.Millisecond
	sweepEvery  = 100 * time.Millisecond
	// giveUpAfter leaves time after the expiry for a purchase that just made it to become final.
	giveUpAfter = chain.DefaultLifetime + 3*time.Second
	secondsKept = 60
)

// A purchase is one of the traffic's.
type purchase struct {
	chain.Purchase
	id  chain.ID
	key chain.PrivateKey

	first, last time.Time // sends
	// shown is when it appeared at the shop, in the partial block seq, which is 0 if it does not stand there.
	shown time.Time
	seq   uint64
}

// A stopwatch times purchases from their first send to the shop. It counts a wait
// only once the purchase is final, so a 'paid' that was revoked never counts.
type stopwatch struct {
	open  map[chain.ID]*purchase
	swept time.Time
	// tallies is by the second of the first send.
	tallies map[int64]*tally
}

type tally struct{ paid, final load.Waits }

// A second sums up the purchases that were first sent in it.
type second struct {
	At    int64            `json:"at"`
	Paid  load.Percentiles `json:"paid_ms"`
	Final load.Percentiles `json:"final_ms"`
}

func (w *stopwatch) start(p *purchase, now time.Time) *purchase {
	if w.open == nil {
		w.open = make(map[chain.ID]*purchase)
	}
	p.first, p.last, w.open[p.id] = now, now, p
	return p
}

func (w *stopwatch) hear(event *api.Event, now time.Time) {
	switch event.Type {
	case api.EventPartial:
		for i := range event.Receipts {
			if p := w.open[event.Receipts[i].ID]; p != nil && event.Receipts[i].Outcome.Settles() {
				p.shown, p.seq = now, event.Position.Seq
			}
		}
	case api.EventRevoked:
		for _, p := range w.open {
			if p.seq > event.Position.Seq {
				p.seq = 0
			}
		}
	case api.EventFinal:
		for _, p := range w.open {
			if p.seq != 0 && p.seq <= event.Position.Seq {
				w.end(p, load.InMillis(p.shown.Sub(p.first)), load.InMillis(now.Sub(p.first)))
			}
		}
	}
}

// overdue returns the purchases to send again, and gives up those that can no longer happen.
func (w *stopwatch) overdue(now time.Time) (due []*purchase) {
	if now.Sub(w.swept) < sweepEvery {
		return nil
	}
	w.swept = now
	for _, p := range w.open {
		if now.Sub(p.first) > giveUpAfter {
			w.end(p, load.Forever, load.Forever)
		} else if p.seq == 0 && now.Sub(p.last) > min(resendAfter+p.last.Sub(p.first), 2*time.Second) {
			// Ever more slowly, so that retries do not feed an overload.
			p.last, due = now, append(due, p)
		}
	}
	for at := range w.tallies {
		if at < now.Unix()-secondsKept {
			delete(w.tallies, at)
		}
	}
	return due
}

func (w *stopwatch) end(p *purchase, paid, final load.Millis) {
	delete(w.open, p.id)
	at := p.first.Unix()
	if w.tallies == nil {
		w.tallies = make(map[int64]*tally)
	}
	if w.tallies[at] == nil {
		w.tallies[at] = new(tally)
	}
	w.tallies[at].paid.Add(paid)
	w.tallies[at].final.Add(final)
}

// seconds returns, in order, the seconds whose purchases have all ended. An unfinished one would look too good.
func (w *stopwatch) seconds(now time.Time) []second {
	unfinished := map[int64]bool{now.Unix(): true}
	for _, p := range w.open {
		unfinished[p.first.Unix()] = true
	}
	list := []second{}
	for at, t := range w.tallies {
		if !unfinished[at] {
			list = append(list, second{At: at, Paid: t.paid.Percentiles(), Final: t.final.Percentiles()})
		}
	}
	slices.SortFunc(list, func(a, b second) int { return int(a.At - b.At) })
	return list
}
