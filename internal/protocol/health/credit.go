package health

import "time"

const (
	// A peer may ask for ServedPerSecond bytes, and run up ServedBurst's worth at once.
	// Every answer counts as leastCharge bytes more, for the work of finding it.
	ServedPerSecond = 128 << 20
	ServedBurst     = 60 * time.Millisecond
	leastCharge     = 1024
)

// Credit limits the work that one peer can cause by its requests.
type Credit struct {
	// PaidUpAt is when time will have paid for all that we have served it.
	PaidUpAt time.Duration
}

// Overdrawn reports whether the peer's requests should go unanswered for now.
func (c *Credit) Overdrawn(now time.Duration) bool { return c.PaidUpAt >= now+ServedBurst }

// Charge counts an answer against the peer that asked for it, and returns it.
func (c *Credit) Charge(now time.Duration, answer []byte) []byte {
	c.ChargeFor(now, len(answer))
	return answer
}

// ChargeFor is Charge for an answer of which only the size is known yet.
func (c *Credit) ChargeFor(now time.Duration, size int) {
	c.PaidUpAt = max(c.PaidUpAt, now) + time.Duration(size+leastCharge)*time.Second/ServedPerSecond
}
