package tree

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxCandidates = 64
	// unknownCost puts a stranger after the near neighbours that we know, and before the far ones.
	unknownCost  = 40 * time.Millisecond
	triedPenalty = 100 * time.Millisecond
	// A node that was referred this lately has outlived whatever has just happened.
	recentReferral = 300 * time.Millisecond
	firstRest      = 50 * time.Millisecond
	longestRest    = 800 * time.Millisecond
)

// A candidate is the address of a node that we might follow.
type candidate struct {
	url      string
	seed     bool
	linked   bool
	failures int           // dials in a row that led nowhere
	cost     time.Duration // as last measured
	referred time.Duration
	faulted  time.Duration // when it last failed us as the upstream
	tried    time.Duration
	resting  time.Duration // until
	shunned  time.Duration // until, because it has led to this very node
}

// A book holds the seeds for good, and a bounded number of addresses from gossip.
type book struct {
	candidates []*candidate
	random     *rand.Rand
	// needy says that the node has no upstream, or has long been stale.
	needy bool
}

// free reports whether a candidate may be dialled now. A seed that has led to this
// node may be a balancer or a name with several addresses, so in need it is tried again.
func (b *book) free(now time.Duration, c *candidate) bool {
	return !c.linked && now >= c.resting && (now >= c.shunned || c.seed && b.needy)
}

func newCandidate(url string, seed bool) *candidate {
	return &candidate{url: url, seed: seed, cost: unknownCost, tried: never, resting: never, shunned: never, referred: never, faulted: never}
}

// learn returns the address's candidate, or nil if there is no room for it.
func (b *book) learn(now time.Duration, url string) *candidate {
	i := slices.IndexFunc(b.candidates, func(c *candidate) bool { return c.url == url })
	switch {
	case i >= 0:
	case len(b.candidates) < maxCandidates:
		i, b.candidates = len(b.candidates), append(b.candidates, newCandidate(url, false))
	default:
		// Gossip displaces only what is no better than a stranger, so a liar cannot flush out good addresses.
		i = b.random.IntN(len(b.candidates))
		if old := b.candidates[i]; old.seed || old.linked || old.failures == 0 && old.cost < unknownCost {
			return nil
		}
		b.candidates[i] = newCandidate(url, false)
	}
	b.candidates[i].referred = now
	return b.candidates[i]
}

// sample returns up to so many addresses that are not known to fail.
func (b *book) sample(count int) (urls []string) {
	for range min(count, len(b.candidates)) {
		if c := b.candidates[b.random.IntN(len(b.candidates))]; c.failures == 0 {
			urls = append(urls, c.url)
		}
	}
	return urls
}

// pick returns a candidate, by its cost or else by recent referral, or nil. One that was
// tried is held back, less and less until patience has passed.
func (b *book) pick(now, patience time.Duration, nearest bool) (best *candidate) {
	var lowest time.Duration
	for _, c := range b.candidates {
		if !b.free(now, c) {
			continue
		}
		// The random part keeps the orphans of one node from all dialling the same other.
		score := time.Duration(b.random.Int64N(int64(unknownCost)))
		if nearest {
			score += c.cost
		} else if now-c.referred < recentReferral {
			score -= unknownCost
		}
		if left := c.tried + patience - now; left > 0 {
			score += time.Duration(float64(triedPenalty) * float64(left) / float64(patience))
		}
		if best == nil || score < lowest {
			best, lowest = c, score
		}
	}
	return best
}

// pickSeed returns the seed that was tried longest ago, of those that can be dialled now and are not excepted, or nil.
func (b *book) pickSeed(now time.Duration, except map[string]bool) (best *candidate) {
	for _, c := range b.candidates {
		if c.seed && !except[c.url] && b.free(now, c) && (best == nil || c.tried < best.tried) {
			best = c
		}
	}
	return best
}

func (c *candidate) fail(now time.Duration) {
	c.resting = max(c.resting, now+min(firstRest<<min(c.failures, 8), longestRest))
	c.failures++
}
