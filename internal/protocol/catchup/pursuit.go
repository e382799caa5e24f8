package catchup

import "time"

const (
	// A validator that is far behind compares its distance from the chain every pursuitPeriod.
	pursuitPeriod = time.Second
	// After losing ground in hopelessAfter periods in a row, it fetches nothing for pursuitRest, and then tries for one more period.
	hopelessAfter, pursuitRest = 2, time.Second
)

// A pursuit notices when catching up is hopeless, because the chain moves faster than history reaches us.
// History would then fill our link for good. Our wallets' requests would queue behind it, when they should be told at once to go elsewhere.
type pursuit struct {
	// gap is how many partial blocks we were behind at checkedAt, or 0 if we were not far behind.
	// locked is where we were then.
	gap, locked uint64
	checkedAt   time.Duration
	losses      int
	restUntil   time.Duration
}

func (p *pursuit) farBehind() bool { return p.gap != 0 }

// rests reports whether to fetch nothing just now. locked is our seq, and furthest that of the peer who is furthest ahead.
func (p *pursuit) rests(now time.Duration, locked, furthest uint64, loadingSnapshot bool) bool {
	gap := furthest - min(locked, furthest)
	switch {
	case gap <= RaftReach || loadingSnapshot:
		*p = pursuit{}
	case p.gap == 0 || now < p.restUntil:
		// If the chain halts meanwhile, it may be waiting for us.
		if gap > p.gap {
			p.gap, p.locked, p.checkedAt = gap, locked, now
		} else if now-p.checkedAt > pursuitPeriod/2 {
			*p = pursuit{}
		}
	case now-p.checkedAt >= pursuitPeriod:
		// If nothing came at all, the source has failed us and not our link, and the next one must be tried.
		if p.losses++; gap <= p.gap || locked == p.locked {
			p.losses = 0
		} else if p.losses >= hopelessAfter {
			p.restUntil = now + pursuitRest
		}
		p.gap, p.locked, p.checkedAt = gap, locked, now
	}
	return now < p.restUntil
}
