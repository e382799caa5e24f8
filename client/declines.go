package client

import (
	"slices"
	"sync"
	"time"

	"kestrel/chain"
)

// recentDeclines are the client's latest attempts at requests that were declined, and are worth another try.
type recentDeclines struct {
	mu   sync.Mutex
	ids  [256]chain.ID
	next uint8
	// codeFences are those that its declines have put up at printed codes. A private network shows them only to the payer's keys.
	codeFences []codeFence
}

type codeFence struct {
	key   chain.RecordKey
	fence chain.Fence
	until time.Time
}

func isWorthAnotherTry(declined *Receipt) bool {
	return declined.Salt.MarksRequest() && declined.Reason != chain.AlreadyPaid
}

func (d *recentDeclines) note(r *Receipt) {
	if isWorthAnotherTry(r) {
		d.add(r.ID)
	}
	if key, _ := r.FenceKey(); r.PutsUpFence() && key.Table() == chain.CodeFencesTable {
		d.mu.Lock()
		defer d.mu.Unlock()
		at := r.Time.Time().Truncate(time.Second)
		d.codeFences = slices.DeleteFunc(d.codeFences, func(old codeFence) bool { return old.key == key || old.until.Before(at) })
		d.codeFences = append(d.codeFences, codeFence{key, chain.FenceOf(r.ID), at.Add(chain.FenceLifetime)})
	}
}

func (d *recentDeclines) codeFence(key chain.RecordKey, now time.Time) chain.Fence {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.IndexFunc(d.codeFences, func(f codeFence) bool { return f.key == key && now.Before(f.until) }); i >= 0 {
		return d.codeFences[i].fence
	}
	return chain.NoFence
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
