package admission

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// longestPause is the most that a wallet is told to wait.
const longestPause = 4500 * time.Millisecond

// excess estimates the crowd that a lane has turned away. Both counts fade: refused
// over longestPause, and admitted over a second, which makes that one a rate.
type excess struct{ refused, admitted float64 }

func (e *excess) age(elapsed time.Duration) {
	e.refused, e.admitted = health.Approach(e.refused, 0, elapsed, longestPause), health.Approach(e.admitted, 0, elapsed, time.Second)
}

// pause returns how long a refused wallet should wait: about until the lane can have served that crowd, in
// which each purchase has tried two lanes. An earlier send would gain nothing, and cost the validator time.
// But a purchase of this age keeps half of the time that it has left.
func (e *excess) pause(age time.Duration) time.Duration {
	seconds := e.refused / 2 / (e.admitted + leastBurst)
	return min(time.Duration(seconds*float64(time.Second)), longestPause, (chain.DefaultLifetime-age)/2)
}
