package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
)

const (
	// answersPerRound is how many waiters are served before the room looks at arrivals, the feed and the clock again.
	answersPerRound = 256
	sweepInterval   = time.Second
)

// A waiter is a call that waits for a payment.
type waiter struct {
	*call
	question
	deadline uint64 // in ticks
	// agenda and milestone say what, besides its id in the feed, could next change the answer.
	agenda    agenda
	milestone uint64
	// watchFrom is its key among the room's watchers.
	watchFrom uint64
	// woken says that it is in the room's queue, and under no key but its id.
	woken bool
	// last is from its latest answer, if it has had one.
	last    lastAnswer
	filings [filings]filing
}

// A lastAnswer is what the room needs of one that did not end a wait.
type lastAnswer struct {
	// executedAt is as in a finding.
	executedAt uint64
	// until is closed once the replica has changed since then. It is only set on arrival.
	until <-chan struct{}
}

// The waitingRoom holds the calls that wait for a payment. It never works out an
// answer itself: the feed only tells it whom to wake, and it asks the replica
// again for those. So its work follows the payments that are waited for.
type waitingRoom struct {
	server *server
	seated atomic.Int64

	mu       sync.Mutex
	arrivals []*waiter
	arrived  chan struct{}
	// departed says that a client has gone, and may have left waiters.
	departed atomic.Bool

	// Only run touches these.
	opened              time.Time
	cursor              replica.Cursor
	byID                *index[chain.ID]
	locked, final, slot agenda
	// These two are by deadline. The waiters in patient stay when the node goes stale.
	time, patient agenda
	// stale says that the node was so at the last look, and may have kept a receipt from those waiters.
	stale bool
	// watchers hold a receipt that may yet be revoked, perhaps on a branch that the feed never shows. They are woken
	// at every change once the node has reached the lock that their cursor starts from, which is their key.
	watchers agenda
	woken    limit.FairQueue[*caller, *waiter]
	// swept is when the room last looked for waiters whose clients have gone.
	swept time.Time
}

func newWaitingRoom(s *server) *waitingRoom {
	return &waitingRoom{
		server: s, arrived: make(chan struct{}, 1), opened: time.Now(), cursor: s.Replica.Feed.Start(), byID: newIndex[chain.ID](byItsID),
		locked: newIndex[uint64](byMilestone), final: newIndex[uint64](byMilestone), slot: newIndex[uint64](byMilestone),
		time: newIndex[uint64](byDeadline), patient: newIndex[uint64](byDeadline), watchers: newIndex[uint64](byCursor),
	}
}

// reserve takes a seat. The caller then either enters or releases it.
func (r *waitingRoom) reserve(c *call) *api.Error {
	if limit := c.quota(r.server.Limits.Waits); r.seated.Add(1) > int64(limit) {
		r.release()
		return api.Errorf(api.CodeRateLimited, "%d calls are already waiting for payments at this node", limit).After(retryHint)
	}
	return nil
}

func (r *waitingRoom) release() { r.seated.Add(-1) }

func (r *waitingRoom) enter(c *call, q *question, last lastAnswer) {
	w := &waiter{call: c, question: *q, last: last, deadline: r.ticks(q.timeout() + healthPoll)}
	r.mu.Lock()
	r.arrivals = append(r.arrivals, w)
	r.mu.Unlock()
	select {
	case r.arrived <- struct{}{}:
	default:
	}
}

// noteDeparture has the room give up the waiters of clients that have gone, within a sweepInterval.
func (r *waitingRoom) noteDeparture() { r.departed.Store(true) }

// ticks returns the time so long from now, coarsely, so that deadlines share keys.
func (r *waitingRoom) ticks(later time.Duration) uint64 {
	return uint64((time.Since(r.opened) + later) / healthPoll)
}

func (r *waitingRoom) run(ctx context.Context) {
	clock := time.NewTicker(healthPoll)
	defer clock.Stop()
	var changed <-chan struct{}
	for {
		if next := r.server.Replica.Changed(); next != changed {
			changed = next
			r.wakeUpTo(r.watchers, r.server.Replica.Tips().Shown.Seq)
		}
		r.wakeAffected()
		r.wakeDeserted()
		for waiting := true; waiting; {
			r.answerWoken()
			tick, more := clock.C, (<-chan struct{})(nil)
			if len(r.byID.latest) == 0 {
				tick = nil // a ticker that nobody waits for wakes nothing
			} else if !r.woken.Empty() {
				more = closed
			}
			select {
			case <-ctx.Done():
				return
			case <-r.arrived:
				r.seatArrivals()
			case <-more:
			case <-changed:
				waiting = false
			case <-tick:
				waiting = false
			}
		}
	}
}

// closed is a channel that is always ready.
var closed = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

func (r *waitingRoom) seatArrivals() {
	r.mu.Lock()
	arrivals := r.arrivals
	r.arrivals = nil
	r.mu.Unlock()
	tips, changed := r.server.Replica.Tips(), r.server.Replica.Changed()
	for _, w := range arrivals {
		if r.byID.add(w.id, w); w.last.until == changed && w.present.Err() == nil {
			r.file(w, &tips) // Asking again would give the same answer.
		} else {
			r.wakeOne(w)
		}
	}
}

func (r *waitingRoom) deadlines(w *waiter) agenda {
	if w.whileStale {
		return r.patient
	}
	return r.time
}

func (r *waitingRoom) wakeAffected() {
	everyone := false
	for step, ok := r.server.Replica.Feed.Next(r.cursor); ok; step, ok = r.server.Replica.Feed.Next(r.cursor) {
		r.cursor = step.Cursor
		everyone = everyone || step.Type == api.EventReset || step.Incomplete
		if step.Type == api.EventPartial {
			r.wakeMatches(step.Frame)
		}
		for _, frame := range step.Revoked {
			r.wakeMatches(frame)
		}
	}
	tips, now := r.server.Replica.Tips(), r.ticks(0)
	health := r.server.Node.Health()
	if everyone || r.stale && health.current() {
		now = ^uint64(0)
	}
	r.wakeUpTo(r.patient, now)
	if r.stale = !health.current(); r.stale {
		now = ^uint64(0)
	}
	r.wakeUpTo(r.time, now)
	r.wakeUpTo(r.locked, tips.Locked.Seq)
	r.wakeUpTo(r.final, tips.Final.Seq)
	r.wakeUpTo(r.slot, uint64(tips.Final.Slot))
}

func (r *waitingRoom) wakeMatches(frame *chain.Frame) {
	for i := 0; i < len(frame.Receipts) && len(r.byID.latest) > 0; i++ {
		r.byID.each(frame.Receipts[i].ID, r.wakeOne)
	}
}

func (r *waitingRoom) wakeUpTo(a agenda, reached uint64) {
	for milestone := range a.latest {
		if milestone <= reached {
			a.each(milestone, r.wakeOne)
		}
	}
}

func (r *waitingRoom) wakeDeserted() {
	if time.Since(r.swept) < sweepInterval || !r.departed.Swap(false) {
		return
	}
	r.swept = time.Now()
	for id := range r.byID.latest {
		r.byID.each(id, func(w *waiter) {
			if w.present.Err() != nil {
				r.wakeOne(w)
			}
		})
	}
}

func (r *waitingRoom) wakeOne(w *waiter) {
	if !w.woken {
		w.woken = true
		w.agenda.remove(w.milestone, w)
		r.watchers.remove(w.watchFrom, w)
		r.deadlines(w).remove(w.deadline, w)
		r.woken.Push(w.caller, w)
	}
}

// answerWoken serves one round of the queue.
func (r *waitingRoom) answerWoken() {
	if r.woken.Empty() {
		return
	}
	// The tips are read before the answers, so that no lock can slip in between unnoticed.
	// One look at the node's health does for the round, since it comes after all its calls, and before all that they read.
	tips, health, now := r.server.Replica.Tips(), r.server.Node.Health(), r.ticks(0)
	r.stale = r.stale || !health.current()
	for served := 0; served < answersPerRound && !r.woken.Empty(); served++ {
		w := r.woken.Pop()
		if w.woken = false; w.present.Err() != nil {
			r.dismiss(w)
			w.fail(api.Errorf(api.CodeCutOff, "the wait was given up, because its connection is closing"))
			continue
		}
		w.health, w.waited = health, false
		w.looksSettled = w.last.executedAt != 0 && w.last.executedAt <= tips.At(w.level).Seq
		switch found, settled, err := w.answer(&w.question, now >= w.deadline); {
		case err != nil:
			r.dismiss(w)
			w.fail(err)
		case settled && found.executedAt == 0 && !found.Revoked && !found.AsOf.Stale && w.upward != nil && now < w.deadline:
			r.dismiss(w)
			w.passUp(time.Duration(w.deadline-now) * healthPoll)
		case settled:
			r.dismiss(w)
			w.tell(&found.Payment)
		default:
			w.last = lastAnswer{executedAt: found.executedAt}
			r.file(w, &tips)
		}
	}
}

// file puts a waiter under all that could change its last answer. The tips must not be later than that.
func (r *waitingRoom) file(w *waiter, tips *replica.Tips) {
	r.stale = r.stale || !w.health.current()
	r.deadlines(w).add(w.deadline, w)
	r.schedule(w, w.last.executedAt)
	r.watch(w, w.last.executedAt, tips)
}

func (r *waitingRoom) dismiss(w *waiter) {
	r.byID.remove(w.id, w)
	r.release()
}

// schedule files a waiter under what comes next. A provisional receipt that a stale node withholds is next told when it is locked.
func (r *waitingRoom) schedule(w *waiter, executedAt uint64) {
	switch {
	case executedAt == 0:
		last := w.id.Expiry().LastSlot()
		if w.lastSlot != 0 {
			last = min(last, w.lastSlot)
		}
		// Nobody waits beyond the horizon, and made-up slots must not swell the agenda.
		horizon := r.server.Replica.Tip(chain.Provisional).Slot + chain.Slot(2*longestWait/chain.SlotDuration)
		w.agenda, w.milestone = r.slot, uint64(min(last, horizon))
	case w.level == chain.Final:
		w.agenda, w.milestone = r.final, executedAt
	default:
		w.agenda, w.milestone = r.locked, executedAt
	}
	w.agenda.add(w.milestone, w)
}

// watch files a waiter among the watchers, unless the node has locked its receipt's place: then that receipt stands for good.
func (r *waitingRoom) watch(w *waiter, executedAt uint64, tips *replica.Tips) {
	switch {
	case executedAt > r.cursor.Head():
		// The replica is ahead of the feed, which will say nothing of this partial block if it is revoked first.
		w.watchFrom = r.cursor.Locked()
	case w.shown.Head() > tips.Locked.Seq:
		// As with slots, made-up cursors must not swell the agenda.
		w.watchFrom = min(w.shown.Locked(), tips.Shown.Seq+uint64(2*longestWait/chain.PartialInterval))
	default:
		return
	}
	r.watchers.add(w.watchFrom, w)
}
