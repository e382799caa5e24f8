package tree

import (
	"cmp"
	"slices"
	"time"
)

const (
	// standbys does not count the one in another region.
	standbys      = 2
	maxNeighbours = 24
	dialTimeout   = 1500 * time.Millisecond
	// longestDial is enough for TCP, TLS, the upgrade and a ping, at the longest round trip.
	longestDial = 5 * maxRoundTrip
	// dialHurry replaces dialTimeout while hanging dials leave no room for new ones.
	dialHurry = 300 * time.Millisecond
	// However often its need flares up, a node whose upstream still talks dials
	// only once a dialCost, after the first freeDials.
	dialCost  = time.Second
	freeDials = 24
	// A new neighbour is kept this long, so that its lateness is known before it is judged.
	trial = time.Second
	// A path that has become slower by displacedBy is accepted as the usual one after displacedFor.
	displacedBy  = 30 * time.Millisecond
	displacedFor = 10 * time.Second

	// Added to a standby's cost: for each node that its path shares with ours, and for having
	// only its reserve left. Everyone would like a validator, but its few links must stay free for repairs.
	sharedPenalty = 20 * time.Millisecond
	filledPenalty = 150 * time.Millisecond
	// Two validators whose distances from us differ by regionGap are taken to be in different regions.
	regionGap = 12 * time.Millisecond
)

// A need is how badly the node wants more neighbours.
type need uint8

const (
	content   need = iota // it only looks for a nearer place
	regional              // all its neighbours depend on the validators of one region
	exposed               // a standby is missing
	displaced             // its path is much slower than it was
	starved               // nobody that it could follow is sound
	abandoned             // and its upstream is gone or silent, so its subtree depends on it
)

// Each need has its tempo. The pause between rounds of dials doubles from first
// to longest, so a stalled chain or a settled tree costs the validators little.
var tempos = [...]struct {
	first, longest time.Duration
	eager          int           // rounds of several dials; later ones have one
	patience       time.Duration // before a candidate is worth another try
}{
	content:   {time.Second, 30 * time.Second, 0, 10 * time.Second},
	regional:  {100 * time.Millisecond, 30 * time.Second, 0, 10 * time.Second},
	exposed:   {200 * time.Millisecond, 4 * time.Second, 0, 10 * time.Second},
	displaced: {100 * time.Millisecond, time.Second, 3, 5 * time.Second},
	starved:   {60 * time.Millisecond, 2 * time.Second, 3, 2 * time.Second},
	abandoned: {40 * time.Millisecond, 80 * time.Millisecond, 10, time.Second},
}

const eagerDials = 4

type search struct {
	need   need
	rounds int
	next   time.Duration
	// usual is the delay that the node is used to, and usualAt when it last had that.
	usual, usualAt time.Duration
}

// renew makes a settled node curious again, because its place has changed.
func (s *search) renew(now time.Duration) {
	s.rounds, s.next = 0, min(s.next, now+tempos[s.need].first)
}

func (s *search) displaced(now, delay time.Duration) bool {
	if s.usual == 0 || delay < s.usual+displacedBy/2 || now-s.usualAt > displacedFor {
		s.usual, s.usualAt = delay, now
	}
	return delay > s.usual+displacedBy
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
	case (n.thin.holds(now) || now < n.slow.until) && n.upstream != nil && !served && !n.turns.overdue(now) && slices.ContainsFunc(n.neighbours, (*neighbour).nearReader):
		return exposed // Nobody looks sound through a full link, and each new neighbour would fill it further. Only a near read node is worth that.
	case usable == 0 && n.asked == nil && (n.upstream == nil || n.upstream.silent(now)):
		return abandoned
	case usable == 0 && !served:
		return starved
	case now > n.watch.since && (n.due != never && now-n.due > staleIdle || n.turns.overdue(now)):
		return starved // whatever the neighbours claim
	case n.quickerSeed(now) != nil:
		return starved
	case served && n.search.displaced(now, n.upstream.delay()+n.upstream.slowness()):
		return displaced
	case usable < standbys:
		return exposed
	case served && n.remoteStandby(now) == nil:
		return regional
	}
	return content
}

// remoteStandby returns the best standby that would outlast the validators of the upstream's region, or nil.
func (n *Node) remoteStandby(now time.Duration) (best *neighbour) {
	for _, other := range n.neighbours {
		if n.upstream != nil && other.sound(now) && other.status.Room != Full && !other.leadsThrough(n.id) &&
			(other.distance()-n.upstream.distance()).Abs() >= regionGap &&
			(best == nil || n.standbyCost(now, other) < n.standbyCost(now, best)) {
			best = other
		}
	}
	return best
}

// explore dials more candidates, at the tempo that the need allows.
func (n *Node) explore(now time.Duration) {
	s, need := &n.search, n.need(now)
	if need > s.need {
		s.rounds, s.next = 0, now
	}
	s.need = need
	if now < s.next || need < abandoned && n.dials.excess(now, freeDials*dialCost) > 0 {
		return
	}
	tempo, dials := tempos[need], 1
	if s.rounds < tempo.eager {
		dials = eagerDials
	}
	for i := range min(dials, maxNeighbours-len(n.neighbours)) {
		// The nearest candidates sit at the top of the tree, and may have failed together.
		c := n.book.pick(now, tempo.patience, i == 0 && (need != regional || s.rounds%2 == 1))
		if i == 0 && n.turns.overdue(now) && n.random.IntN(2) == 0 {
			c = cmp.Or(n.book.pickSeed(now, nil), c) // Liars may have filled the book.
		}
		if i == 0 {
			c = cmp.Or(n.quickerSeed(now), c)
		}
		if c != nil {
			n.dial(now, c)
		}
	}
	pause := min(tempo.first<<min(s.rounds, 8), tempo.longest)
	s.rounds, s.next = s.rounds+1, now+pause/2+time.Duration(n.random.Int64N(int64(pause)))
}

// tryVacancy dials a node that a neighbour has recommended, if it may be worth a move.
// It leaves half of the allowance of dials, and of the places for neighbours, to repairs.
func (n *Node) tryVacancy(now time.Duration, from *neighbour, vacancy Vacancy) {
	if n.upstream == nil || !n.upstream.worthLeaving(vacancy.Cost+from.remoteness+from.toll()) || len(n.neighbours) >= maxNeighbours/2 {
		return
	}
	patience := tempos[content].patience
	if from.toll() < n.upstream.toll() { // To end a second stream into the region is a repair, and the last one may have used up the allowance.
		patience = tempos[starved].patience
	} else if n.dials.excess(now, freeDials*dialCost/2) > 0 {
		return
	}
	if c := n.book.learn(now, vacancy.URL); c != nil && n.book.free(now, c) && now-c.tried > patience {
		n.dial(now, c)
	}
}

func (n *Node) dial(now time.Duration, c *candidate) {
	n.lastLink++
	if n.dials.excess(now, freeDials*dialCost) == 0 {
		n.dials.spend(now, dialCost)
	}
	c.linked, c.tried = true, now
	n.neighbours = append(n.neighbours, &neighbour{link: n.lastLink, candidate: c, dialled: now, pinged: never, refused: never})
	n.actions = append(n.actions, Action{Verb: Dial, Link: n.lastLink, URL: c.url})
}

// prune gives up one dial that hangs, or the worst standby that has had its trial if there are too many.
func (n *Node) prune(now time.Duration) {
	var worst *neighbour
	spare, remote, next := 0, n.remoteStandby(now), n.nextInTurn(now)
	for _, other := range n.neighbours {
		switch {
		case n.Follows(other.link) || other == n.asked || other == remote || other == next:
		case !other.measured() && now-other.dialled > n.dialLimit(other.candidate):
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

// dialLimit is how long a dial may take until its first echo. A seed that keeps failing
// may only be far away, so a node that needs one gives it twice as long each time.
func (n *Node) dialLimit(c *candidate) time.Duration {
	switch {
	case len(n.neighbours) > maxNeighbours-eagerDials:
		return dialHurry
	case c.seed && n.book.needy:
		return min(dialTimeout<<min(c.failures, 2), longestDial)
	}
	return dialTimeout
}

// standbyCost favours a neighbour that will not fail together with the upstream.
func (n *Node) standbyCost(now time.Duration, other *neighbour) time.Duration {
	if n.thin.holds(now) && other.nearReader() && !other.leadsThrough(n.id) {
		return 0 // Over a thin link it matters more to find the read node whose stream we can share.
	}
	cost := n.offer(now, other)
	if other.leadsThrough(n.id) || other.status.Room == Full {
		cost += unsoundPenalty
	} else if other.status.Room != Open && (n.upstream == nil || !n.upstream.status.Slow) {
		cost += filledPenalty
	}
	return cost + other.overlap(n.path)
}
