package load

import (
	"slices"
	"sync"
	"time"

	"kestrel/chain"
)

// A book holds the purchases that have not ended, so that memory follows the
// rate and not the length of a run.
type book [256]shard

type shard struct {
	sync.Mutex
	purchases map[chain.ID]*purchase
	alarms    []alarm
	// rung belongs to the one goroutine that rings them.
	rung []alarm
}

// An alarm is when a purchase next needs a look. It is void unless the purchase still has that time.
type alarm struct {
	at       time.Duration
	purchase *purchase
}

// setAlarm makes sure that a purchase gets a look by this time.
func (s *shard) setAlarm(p *purchase, at time.Duration) {
	if !p.hasAlarm || at < p.alarmAt {
		p.hasAlarm, p.alarmAt = true, at
		s.alarms = append(s.alarms, alarm{at, p})
	}
}

// ring calls the function for every purchase whose alarm is due, with the shard locked. That may set the next.
// It lets go of the lock after each: in a backlog, the shops would otherwise wait for it so long that they never caught up.
func (s *shard) ring(now time.Duration, visit func(*purchase)) {
	s.Lock()
	s.alarms = slices.DeleteFunc(s.alarms, func(a alarm) bool {
		if a.at <= now {
			s.rung = append(s.rung, a)
		}
		return a.at <= now
	})
	s.Unlock()
	for _, a := range s.rung {
		s.Lock()
		if p := a.purchase; p.hasAlarm && p.alarmAt == a.at {
			p.hasAlarm = false
			visit(p)
		}
		s.Unlock()
	}
	s.rung = slices.Delete(s.rung, 0, len(s.rung))
}

func newBook() *book {
	b := new(book)
	for i := range b {
		b[i].purchases = make(map[chain.ID]*purchase)
	}
	return b
}

// lock locks and returns the shard of a purchase.
func (b *book) lock(id chain.ID) *shard {
	s := &b[shardOf(id)]
	s.Lock()
	return s
}

// shardOf returns the first byte after the id's expiry.
func shardOf(id chain.ID) byte { return id[4] }

// lockEach calls visit for so many ids, each with its shard locked, on so many goroutines. It runs what visit returns once the shard is unlocked.
// It locks each shard once. Beside a busy sweep that can take a millisecond, so a shop that locked for each receipt would be slower than the chain.
func (b *book) lockEach(count, goroutines int, id func(i int) chain.ID, visit func(s *shard, i int) (then func())) {
	var byShard [len(b)][]int32
	for i := range count {
		at := shardOf(id(i))
		byShard[at] = append(byShard[at], int32(i))
	}
	work := func(first int) {
		var due []func()
		for at := first; at < len(b); at += goroutines {
			if len(byShard[at]) == 0 {
				continue
			}
			b[at].Lock()
			for _, i := range byShard[at] {
				if then := visit(&b[at], int(i)); then != nil {
					due = append(due, then)
				}
			}
			b[at].Unlock()
		}
		inParallel(due)
	}
	var others sync.WaitGroup
	for first := 1; first < goroutines; first++ {
		others.Go(func() { work(first) })
	}
	work(0)
	others.Wait()
}

// visit calls the function for every purchase, with its shard locked.
func (b *book) visit(visit func(*shard, *purchase)) {
	for i := range b {
		s := &b[i]
		s.Lock()
		for _, p := range s.purchases {
			visit(s, p)
		}
		s.Unlock()
	}
}
