package tree

import "time"

const turnLength = 10 * time.Second

// turns shares the time of a node that stays behind the chain fairly among its sources.
//
// Liars can always look nearer than an honest node, and can waste its time in more ways than
// there can be rules against. So whatever they do, the source that has had the fewest turns comes next.
// Each seed is a source. All other addresses together are one, since a liar can make up any number of them.
type turns struct {
	// currentAt is when the node was last current, or started.
	currentAt time.Duration
	// spent is how much of the time since then has gone to each seed, and under "" to all others.
	spent map[string]time.Duration
	// slow holds the sources whose snapshots have come too slowly since then.
	slow map[string]bool
}

func sourceOf(other *neighbour) string {
	if other.candidate.seed {
		return other.candidate.url
	}
	return ""
}

func (t *turns) taken(other *neighbour) int { return int(t.spent[sourceOf(other)] / turnLength) }

// overdue reports whether the node has been stale for a whole turn. It should then look for its seeds.
func (t *turns) overdue(now time.Duration) bool { return now-t.currentAt > turnLength }

// chargeTurns counts the time since the last step against those on whom the node has waited.
func (n *Node) chargeTurns(now time.Duration) {
	if view := n.View(); n.stepped == never || view.Stale(now) == "" {
		n.turns.currentAt = now
		clear(n.turns.spent)
		clear(n.turns.slow)
		return
	}
	for _, other := range []*neighbour{n.upstream, n.asked} {
		if other != nil && n.deficit() > 0 && n.backlog(now) <= 1 {
			n.turns.spent[sourceOf(other)] += min(now-n.stepped, pausedAfter)
		}
	}
}

// nextInTurn returns a neighbour that is ahead and whose source has had fewer turns than the upstream's, or nil.
func (n *Node) nextInTurn(now time.Duration) *neighbour {
	if best := n.bestOffer(now, Urgent, true); best != nil && n.upstream != nil && n.turns.taken(best) < n.turns.taken(n.upstream) {
		return best
	}
	return nil
}

// LoadingSlowly reports that a snapshot is arriving at less than a fair rate. That counts as Loading once every
// seed that could serve us has been as slow. It is then our own link that is thin, and a move would only begin afresh.
func (n *Node) LoadingSlowly(now time.Duration) {
	if n.upstream == nil {
		return
	}
	n.turns.slow[sourceOf(n.upstream)] = true
	for _, other := range n.neighbours {
		if other.candidate.seed && !n.turns.slow[sourceOf(other)] && other.ahead() && other.status.Room != Full {
			return
		}
	}
	n.Loading(now)
}

// quickerSeed returns a seed to dial that has not been slow, if the node is overdue and its upstream's snapshot is slow. Otherwise it returns nil.
func (n *Node) quickerSeed(now time.Duration) *candidate {
	if !n.turns.overdue(now) || n.upstream == nil || !n.turns.slow[sourceOf(n.upstream)] {
		return nil
	}
	return n.book.pickSeed(now, n.turns.slow)
}
