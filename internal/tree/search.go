package tree

import (
	"slices"
	"time"
)

const (
	standbys      = 2
	maxNeighbours = 12
	dialTimeout   = 1500 * time.Millisecond
	// A new neighbour is kept this long, so that its lateness is known before it is judged.
	trial = time.Second
	// If nothing has come for this long, neighbours that all claim to be sound are not believed.
	distrustAfter = time.Second

	// Added to a standby's cost: for each node that its path shares with ours, and for having
	// only its reserve left. Everyone would like a validator, but its few links must stay free for repairs.
	sharedPenalty = 20 * time.Millisecond
	filledPenalty = 150 * time.Millisecond
)

// A need is how badly the node wants more neighbours.
type need uint8

const (
	content   need = iota // it only looks for a nearer place
	exposed               // a standby is missing
	starved               // nobody that it could follow is sound
	abandoned             // and it has no upstream, so its subtree depends on it
)

// Each need has its pace. The pause between rounds of dials doubles from first
// to longest, so a stalled chain or a settled tree costs the validators little.
var paces = [...]struct {
	first, longest time.Duration
	dials          int           // in each of the first rounds; then one
	patience       time.Duration // before a candidate is worth another try
}{
	content:   {time.Second, 30 * time.Second, 1, 10 * time.Second},
	exposed:   {200 * time.Millisecond, 4 * time.Second, 1, 10 * time.Second},
	starved:   {60 * time.Millisecond, 2 * time.Second, 3, 2 * time.Second},
	abandoned: {60 * time.Millisecond, 400 * time.Millisecond, 3, time.Second},
}

const eagerRounds = 3

type search struct {
	need   need
	rounds int
	next   time.Duration
	// delay is the upstream's when the search was last renewed.
	delay time.Duration
}

// renew makes a settled node curious again, because its place has changed.
func (s *search) renew(now, delay time.Duration) {
	s.rounds, s.next, s.delay = 0, min(s.next, now+paces[s.need].first), delay
}

func (n *Node) need(now time.Duration) need {
	usable := 0
	for _, other := range n.neighbours {
		if other != n.upstream && other.sound(now) && !other.leadsThrough(n.id) && other.status.Room != Full {
			usable++
		}
	}
	served := n.upstream != nil && n.upstream.sound(now)
	switch {
	case usable == 0 && n.upstream == nil && n.asked == nil:
		return abandoned
	case usable == 0 && !served, n.advanced != never && now-max(n.advanced, n.watch.since) > distrustAfter:
		return starved
	case usable < standbys:
		return exposed
	}
	return content
}

// explore dials more candidates, at the pace that the need allows.
func (n *Node) explore(now time.Duration) {
	s, need := &n.search, n.need(now)
	if need > s.need {
		s.rounds, s.next = 0, now
	}
	s.need = need
	if up := n.upstream; up != nil && (up.delay() > s.delay+reservePenalty || up.status.Room >= Crowded && s.rounds > eagerRounds) {
		s.renew(now, up.delay())
	}
	if now < s.next {
		return
	}
	pace, dials := paces[need], 1
	if s.rounds < eagerRounds {
		dials = pace.dials
	}
	for range min(dials, maxNeighbours-len(n.neighbours)) {
		if c := n.book.pick(now, pace.patience); c != nil {
			n.dial(now, c)
		}
	}
	pause := min(pace.first<<min(s.rounds, 8), pace.longest)
	s.rounds, s.next = s.rounds+1, now+pause/2+time.Duration(n.random.Int64N(int64(pause)))
}

func (n *Node) dial(now time.Duration, c *candidate) {
	n.lastLink++
	c.linked, c.tried = true, now
	n.neighbours = append(n.neighbours, &neighbour{link: n.lastLink, candidate: c, dialled: now, pinged: never, refused: never})
	n.actions = append(n.actions, Action{Verb: Dial, Link: n.lastLink, URL: c.url})
}

// prune gives up one dial that hangs, or the worst standby that has had its trial if there are too many.
func (n *Node) prune(now time.Duration) {
	var worst *neighbour
	spare := 0
	for _, other := range n.neighbours {
		switch {
		case other == n.upstream || other == n.asked:
		case !other.measured() && now-other.dialled > dialTimeout:
			other.candidate.fail(now)
			n.drop(now, other, 0, "it did not answer")
			return
		case other.measured() && now-other.dialled > trial:
			spare++
			if worst == nil || n.standbyCost(now, other) >= n.standbyCost(now, worst) {
				worst = other
			}
		}
	}
	if spare > standbys {
		n.drop(now, worst, 0, "")
	}
}

// standbyCost favours a neighbour that will not fail together with the upstream.
func (n *Node) standbyCost(now time.Duration, other *neighbour) time.Duration {
	cost := n.offer(now, other)
	if other.leadsThrough(n.id) || other.status.Room == Full {
		cost += unsoundPenalty
	} else if other.status.Room != Open {
		cost += filledPenalty
	}
	for _, id := range other.status.Path {
		if slices.Contains(n.path, id) {
			cost += sharedPenalty
		}
	}
	return cost
}
