package admission

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// longestPause is the most that a wallet is told to wait.
const longestPause = 4500 * time.Millisecond

// excess estimates the crowd that a lane has turned away.
type excess struct {
	// refused counts new purchases, and fades over longestPause.
	refused float64
	// admitted counts all payments, and returning the sends of older purchases. They fade over a second, which makes them rates.
	admitted, returning float64
	// shoppers is the rate of new purchases' sends, without those of bulk payers. It follows a rush within health.Smoothing.
	shoppers float64
}

func (e *excess) age(elapsed time.Duration) {
	kept := health.Approach(1, 0, elapsed, time.Second)
	e.refused, e.admitted, e.returning = health.Approach(e.refused, 0, elapsed, longestPause), e.admitted*kept, e.returning*kept
	e.shoppers = health.Approach(e.shoppers, 0, elapsed, health.Smoothing)
}

func (e *excess) countSend(age time.Duration, bulk bool) {
	if age > 0 {
		e.returning++
	} else if !bulk {
		e.shoppers += 1 / health.Smoothing.Seconds()
	}
}

// serviceTime returns how long the lane needs for the crowd, in which each purchase has tried two lanes.
// A lane that has just opened has admitted nothing, but can take its least window.
func (e *excess) serviceTime() time.Duration {
	return time.Duration(e.refused / 2 / max(e.admitted, leastWindow) * float64(time.Second))
}

// turnAway returns how long the wallet of a refused purchase should wait. A send before the crowd has been
// served would gain nothing, and cost the validator time. But the purchase keeps half of the time that it has left.
func (e *excess) turnAway(age time.Duration) (pause time.Duration) {
	if age == 0 { // an older one has been counted before, or has only waited out a halt
		e.refused++
	}
	return min(e.serviceTime(), longestPause, (chain.DefaultLifetime-age)/2)
}

// isReturning reports whether a large crowd has been turned away, and is coming back.
func (e *excess) isReturning() bool {
	return e.isLarge() && e.returning > e.admitted/2
}

func (e *excess) isLarge() bool { return e.serviceTime() > chain.SlotDuration }

// shoppersFit reports whether the lane would have ample room, but for a returning crowd or bulk payers.
func (e *excess) shoppersFit() bool { return e.shoppers < e.admitted*3/4 }
