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

func isWorthAnotherTry(declined *Receipt) bool {
	return declined.Salt.MarksRequest() && declined.Reason != chain.AlreadyPaid
}

func (d *recentDeclines) note(r *Receipt) {
	if isWorthAnotherTry(r) {
		d.add(r.ID)
	}
}

func (d *recentDeclines) add(id chain.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(d.ids[:], id) {
		d.ids[d.next] = id
		d.next++
	}
}

func (d *recentDeclines) has(id chain.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.ids[:], id)
}
