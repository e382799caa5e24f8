package check

import (
	"maps"
	"sync"
	"time"

	"kestrel/chain"
)

// notes are what a check has found. Each of the clients' histories has its own, and those are added up in the histories' order.
type notes struct {
	findings
	known, tolerated findings
	figures          Figures
	lastSend         time.Time
	verdicts         verdicts
	unkept           map[chain.ID]chain.Amount
	upsets           upsets
}

func newNotes() notes {
	return notes{
		unkept:   map[chain.ID]chain.Amount{},
		verdicts: verdicts{noes: map[chain.ID][]no{}},
		upsets:   upsets{bySecond: map[upsetKey]*upset{}, chainStalls: seconds{}, slowReplies: seconds{}},
	}
}

// absorb adds the notes on a history of clients.
func (n *notes) absorb(later *notes) {
	n.merge(&later.findings)
	n.known.merge(&later.known)
	n.tolerated.merge(&later.tolerated)
	n.figures.addClients(&later.figures)
	if later.lastSend.After(n.lastSend) {
		n.lastSend = later.lastSend
	}
	n.verdicts.awaited = append(n.verdicts.awaited, later.verdicts.awaited...)
	for id, noes := range later.verdicts.noes {
		n.verdicts.noes[id] = append(n.verdicts.noes[id], noes...)
	}
	for id, amount := range later.unkept {
		if _, noted := n.unkept[id]; !noted {
			n.unkept[id] = amount
		}
	}
	for key, u := range later.upsets.bySecond {
		if earlier := n.upsets.bySecond[key]; earlier == nil {
			n.upsets.bySecond[key] = u
		} else {
			earlier.count, earlier.onWeakLinks = earlier.count+u.count, earlier.onWeakLinks || u.onWeakLinks
		}
	}
	maps.Copy(n.upsets.slowReplies, later.upsets.slowReplies)
}

// A cache computes each value once, for any number of goroutines.
type cache[K comparable, V any] struct{ values sync.Map }

func (c *cache[K, V]) get(key K, compute func() V) V {
	value, found := c.values.Load(key)
	if !found {
		value, _ = c.values.LoadOrStore(key, sync.OnceValue(compute))
	}
	return value.(func() V)()
}
