package tree

import (
	"slices"
	"time"

	"kestrel/chain"
)

// paceTolerance covers the spread of distances to the proposers.
const paceTolerance = 100 * time.Millisecond

// A pace dates each new head by the signed slot that it was made for, so that
// even if every neighbour lies, old partial blocks do not pass for news.
//
// It compares no clocks. It only expects the difference between ours and the
// proposers' to be what it lately was, and it accepts a new difference after
// a few seconds in which the node has looked for someone better and found nobody.
type pace struct {
	// offsets are arrival minus Progress.Made, for the latest heads. A burst counts as one.
	offsets [30]time.Duration
	count   int
	began   time.Duration // the latest burst
}

// date returns when a head that has just arrived should have, at the latest.
func (p *pace) date(now, made time.Duration) time.Duration {
	if p.count == 0 || now-p.began > chain.PartialInterval/2 {
		p.count, p.began = p.count+1, now
	}
	p.offsets[(p.count-1)%len(p.offsets)] = now - made
	usual := slices.Min(p.offsets[:min(p.count, len(p.offsets))])
	return min(now, made+usual+paceTolerance)
}
