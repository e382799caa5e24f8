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
	rung      []*purchase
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
func (s *shard) ring(now time.Duration, visit func(*purchase)) {
	s.Lock()
	defer s.Unlock()
	s.alarms = slices.DeleteFunc(s.alarms, func(a alarm) bool {
		if p := a.purchase; a.at <= now && p.hasAlarm && p.alarmAt == a.at {
			p.hasAlarm, s.rung = false, append(s.rung, p)
		}
		return a.at <= now
	})
	for _, p := range s.rung {
		visit(p)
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
