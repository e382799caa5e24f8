package client

import (
	"slices"
	"sync"

	"kestrel/chain"
)

// recentDeclines are the client's latest attempts at requests that were declined, and are worth another try.
type recentDeclines struct {
	mu   sync.Mutex
	ids  [256]chain.ID
	next uint8
}

func (d *recentDeclines) note(r *Receipt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.Salt.MarksRequest() && r.Reason != chain.AlreadyPaid {
		d.ids[d.next] = r.ID
		d.next++
	}
}

func (d *recentDeclines) has(id chain.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.ids[:], id)
}
