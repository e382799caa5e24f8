package client

import (
	"maps"
	"sync"
	"time"

	"kestrel/chain"
)

// drawnAttempts has the latest attempt to which this client has given a random retry, for each payer at each request.
// Nobody can have made that one before, so its decline is news without any clock. It is safe for concurrent use.
type drawnAttempts struct {
	mu sync.Mutex
	// latest is by the fence's key. Those that are over are removed when it has grown to sweepAt.
	latest  map[chain.RecordKey]drawnAttempt
	sweepAt int
}

type drawnAttempt struct {
	Purchase
	// until is an uptime by which it has expired.
	until time.Duration
	// taken says that a call has begun to pay it, or a later attempt.
	taken bool
}

func (d *drawnAttempts) add(key chain.RecordKey, attempt Purchase) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := uptime()
	if d.latest == nil {
		d.latest = map[chain.RecordKey]drawnAttempt{}
	} else if len(d.latest) >= d.sweepAt {
		maps.DeleteFunc(d.latest, func(_ chain.RecordKey, old drawnAttempt) bool { return old.until <= now })
		d.sweepAt = 2*len(d.latest) + 1
	}
	d.latest[key] = drawnAttempt{Purchase: attempt, until: now + chain.FenceLifetime}
}

func (d *drawnAttempts) find(key chain.RecordKey) (_ Purchase, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	drawn, found := d.latest[key]
	return drawn.Purchase, found
}

// outdate notes an attempt that a call has drawn for itself, and that may thus follow the latest one's decline.
func (d *drawnAttempts) outdate(later *Purchase) {
	if key, fenced := later.FenceKey(); fenced {
		d.mu.Lock()
		defer d.mu.Unlock()
		if drawn, found := d.latest[key]; found {
			drawn.taken = true
			d.latest[key] = drawn
		}
	}
}

// take reports whether the purchase was drawn here, and no call has paid it before.
func (d *drawnAttempts) take(purchase *Purchase) bool {
	key, fenced := purchase.FenceKey()
	if !fenced {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	drawn := d.latest[key]
	if drawn.taken || drawn.Purchase.Purchase != purchase.Purchase {
		return false
	}
	drawn.taken = true
	d.latest[key] = drawn
	return true
}
