package load

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

const (
	// A shop leaves a bad node only for one that has been good for a while. Otherwise
	// every shop would move to whichever node first broke a silence of the whole chain.
	leaveAfter  = 200 * time.Millisecond
	returnAfter = time.Second
	// mostArrivals is about three minutes of a shop's events.
	mostArrivals = 4096
)

// A shop waits for the receipts of one share of all payees, at its home node while that is well.
type shop struct {
	load       *Load
	home       *node
	sources    [][]*node // where else it can go, the nearest first
	share      api.Share
	sliced     bool // its home is a sliced node, and it follows accounts in place of a share
	subscriber *subscriber
	// arrivals holds the events that it has yet to handle. They are timed as they come, so that no wait includes the load's own bookkeeping.
	arrivals chan arrival
	// latestShown is the last partial block to have arrived.
	latestShown atomic.Pointer[arrival]

	// passed is the seq up to which it has handled everything as final, and passedBlock that seq's block.
	passed, passedBlock atomic.Uint64
	// handling is the latest of the arrivals that it has taken.
	handling arrival
	// tail holds what it has been shown since, in order.
	tail   []sighting
	locked int // how many of the tail
}

type arrival struct {
	event *api.Event
	at    time.Time
	delivery
}

// A sighting is a receipt that a shop was shown. Each region has a shop for every
// payee, so the purchase may be another shop's: then only its revocation counts.
type sighting struct {
	purchase *purchase
	seq      uint64
	outcome  chain.Outcome
}

func (l *Load) newShop(home *node, sources [][]*node, share api.Share) *shop {
	s := &shop{load: l, home: home, sources: sources, share: share, arrivals: make(chan arrival, mostArrivals)}
	s.subscriber = l.newSubscriber(s.receipts(0), s.receive)
	return s
}

// receipts asks for the shop's share from a seq on. It leaves the fee account out where nodes can, or one shop would get nearly the whole chain.
func (s *shop) receipts(from uint64) api.SubscribeParams {
	params := api.SubscribeParams{Share: &s.share, FromSeq: from}
	if s.load.survey.fees && s.load.network.Committee.Version().Rules().Slices {
		params.Spread = []chain.Address{FeeAccount}
	}
	return params
}

func (s *shop) receive(event *api.Event, arrived time.Time) {
	next := arrival{event, arrived, s.subscriber.delivery}
	if event.Type == api.EventPartial {
		s.latestShown.Store(&next)
	}
	select {
	case s.arrivals <- next:
	case <-s.load.talkers.ctx.Done():
	}
}

func (s *shop) handleArrivals(ctx context.Context) {
	for {
		select {
		case next := <-s.arrivals:
			s.handling = next
			s.handle(next.event, next.at)
		case <-ctx.Done():
			return
		}
	}
}

func (s *shop) run(ctx context.Context) {
	for source := s.home; ctx.Err() == nil; {
		following, leave := context.WithCancel(ctx)
		left := make(chan struct{})
		go func() {
			defer close(left)
			defer leave()
			s.subscriber.follow(following, source)
		}()
		var next *node
		for next == nil && wait.For(following, sweepInterval) {
			next = s.betterThan(source)
		}
		leave()
		<-left
		if next == nil {
			next = s.after(ctx, source)
		}
		source = next
	}
}

// betterThan returns a node that is worth leaving the present one for, or nil.
func (s *shop) betterThan(source *node) *node {
	if source != s.home && s.home.streamingFor(returnAfter) {
		return s.home
	}
	if source.streaming() || s.load.now() < 0 {
		return nil
	}
	return choose(s.sources, func(n *node) bool { return n.streamingFor(leaveAfter) })
}

// after returns where to go when a node has ended the subscription or would not open it.
func (s *shop) after(ctx context.Context, lost *node) *node {
	// The pause keeps a shop that every node turns away from spinning.
	wait.For(ctx, retryInterval/10)
	if next := choose(s.sources, func(n *node) bool { return n != lost && n.streaming() }); next != nil && s.load.now() >= 0 {
		return next
	}
	wait.For(ctx, retryInterval)
	return s.home
}

func (s *shop) handle(event *api.Event, arrived time.Time) {
	now, seq := s.load.since(arrived), event.Position.Seq
	upTo := len(s.tail)
	if i := slices.IndexFunc(s.tail, func(seen sighting) bool { return seen.seq > seq }); i >= 0 {
		upTo = i
	}
	switch event.Type {
	case api.EventPartial:
		s.show(event.Receipts, now)
	case api.EventLocked:
		s.raise(s.tail[min(s.locked, upTo):upTo], chain.Locked, now)
		s.locked = max(s.locked, upTo)
	case api.EventFinal:
		s.raise(s.tail[:upTo], chain.Final, now)
		s.tail, s.locked = slices.Delete(s.tail, 0, upTo), max(s.locked-upTo, 0)
		s.pass(event.Position)
	case api.EventRevoked:
		s.revoke(s.tail[upTo:], now)
		s.tail, s.locked = slices.Delete(s.tail, upTo, len(s.tail)), min(s.locked, upTo)
	case api.EventReset:
		// What was not locked may or may not have been kept: the purchases' verdicts will say.
		s.forget(s.tail[s.locked:])
		s.tail, s.locked = nil, 0
		s.pass(event.Position)
	}
}

func (s *shop) pass(final chain.Position) {
	s.passed.Store(final.Seq)
	s.passedBlock.Store(final.Block)
}

// behind reports whether other clients have heard of two final blocks that the shop has not. While the whole chain stands still, it is not.
func (s *shop) behind() bool { return s.passedBlock.Load()+1 < s.load.tally.latestFinal.Load() }

// goroutines returns how many handle an event. More than one would hold up the wallets, so they are only for a backlog.
func (s *shop) goroutines() int {
	if len(s.arrivals) > 2 || s.behind() {
		return max(runtime.GOMAXPROCS(0)/4, 1)
	}
	return 1
}

func (s *shop) show(receipts []api.Receipt, now time.Duration) {
	seen := make([]sighting, len(receipts))
	s.load.book.lockEach(len(receipts), s.goroutines(), func(i int) chain.ID { return receipts[i].ID }, func(shard *shard, i int) func() {
		receipt := &receipts[i]
		if p := shard.purchases[receipt.ID]; p != nil && receipt.Outcome.Settles() {
			seen[i] = sighting{purchase: p, seq: receipt.Seq, outcome: receipt.Outcome}
			p.shownPaid = p.shownPaid || receipt.Outcome == chain.Paid
			if p.shop == s {
				if p.reached == 0 {
					p.own.reading = s.handling.unread
					p.trail.show(receipt, &s.handling, now)
				}
				p.reach(chain.Provisional, now)
				if p.pursuit != nil {
					p.pursuit.Executed(now-p.pursuit.sentAt, now)
				}
			}
		}
		return nil
	})
	s.tail = append(s.tail, slices.DeleteFunc(seen, func(seen sighting) bool { return seen.purchase == nil })...)
}

func (s *shop) raise(sightings []sighting, level chain.Level, now time.Duration) {
	l := s.load
	l.book.lockEach(len(sightings), s.goroutines(), func(i int) chain.ID { return sightings[i].purchase.id }, func(shard *shard, i int) func() {
		seen, p := sightings[i], sightings[i].purchase
		if p.shop != s {
			return nil
		}
		if p.reach(level, now); level != chain.Final {
			return nil // A lock makes nothing due.
		}
		p.settle(seen.outcome, seen.seq, now, &l.tally)
		return l.advance(shard, p, l.now())
	})
}

func (s *shop) revoke(sightings []sighting, now time.Duration) {
	for _, seen := range sightings {
		p := seen.purchase
		shard := s.load.book.lock(p.id)
		if seen.outcome == chain.Paid && !p.revoked {
			p.revoked = true
			s.load.tally.revoked(p.Amount, now)
		}
		shard.Unlock()
	}
	s.forget(sightings)
}

// forget restarts the shop's wait for purchases whose showing no longer counts.
func (s *shop) forget(sightings []sighting) {
	for _, seen := range sightings {
		if p := seen.purchase; p.shop == s {
			s.load.change(p, func(time.Duration) { p.reached = 0 })
		}
	}
}
