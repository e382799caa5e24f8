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
	s := &b[id[4]] // the first byte after the expiry
	s.Lock()
	return s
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
