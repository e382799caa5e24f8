// Package spread decides how sub-blocks get from their lane's owner to every other validator.
//
// A Router chooses whom the owner sends each one to, and who passes it on. A Repairer chooses
// whom to ask for one that did not arrive. Both go by measured round trips, so they need no list of regions.
// The package is pure: it returns decisions, and its caller sends the messages. ../mempool/README.md explains it.
package spread

import (
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// MaxGroup is the most validators that share one copy of a sub-block from its owner.
	MaxGroup = 8
	// distanceUnit is the step in which round trips are told to others, a byte for each.
	distanceUnit = 2 * time.Millisecond
	unknown      = 255
	// detourSlack is how much longer than the best a way through a relay may be, and still take its turn.
	detourSlack = int(10 * time.Millisecond / distanceUnit)
	// regionWidth is the longest round trip between validators that count as being in one region. It allows for
	// the few milliseconds that a busy link adds, since that is just when a region must not fall apart into eight addressees.
	regionWidth = detourSlack
	// A lane with up to quietLane payments a second costs little, however many copies it sends. Without relays, none can fail it.
	quietLane = 100
	// regroupInterval is the least time between two calculations of the groups.
	regroupInterval = time.Second
)

// Distances are one validator's round trips to all validators, in the form in which it tells the others.
type Distances []uint8

// NewDistances encodes round trips. A negative one is unknown.
func NewDistances(roundTrips []time.Duration) Distances {
	distances := make(Distances, len(roundTrips))
	for i, roundTrip := range roundTrips {
		if distances[i] = uint8(min(roundTrip/distanceUnit, unknown-1)); roundTrip < 0 {
			distances[i] = unknown
		}
	}
	return distances
}

// A Role says what a validator can do for the next sub-block.
type Role uint8

// The roles, from least to most able.
const (
	// Absent is a validator that is silent or far behind. It is sent nothing, and fetches history when it is back.
	Absent Role = iota
	// Laggard is one that needs the sub-block, but whose own messages are late or missing.
	Laggard
	// Limping is one that needs it, and would pass it on late now and then, because its host stalls.
	Limping
	// Listener is one that needs it, and may be too busy to pass it on.
	Listener
	// Relay is one that needs it, and can pass it on.
	Relay
	// Proposer is one that is about to put it into a block, and so gets it straight from the owner.
	Proposer
)

// A Route is one copy of a sub-block that its owner sends.
type Route struct {
	To chain.Validator
	// Onward are those that the addressee is to pass it to.
	Onward []chain.Validator
}

// A Router sorts the other validators into groups of neighbours. The owner sends a sub-block to one member of each
// group, who passes it to the rest. The members take turns, so no one connection carries a whole lane.
//
// Each owner makes its own groups, and names the members in the message. So validators need not agree on them.
type Router struct {
	self      chain.Validator
	distances []Distances // by validator; nil until it has told us
	changed   bool

	// merges lists the pairs of groups to join, nearest first. Each group is named by its lowest member.
	merges    []merge
	mergedAt  time.Duration
	groups    [][]chain.Validator
	groupsFor Budget
	turn      int
}

// A merge joins group b to group a. width is the longest distance within the result.
type merge struct{ a, b, width int }

// NewRouter returns a router that sends to everyone directly, until it has learnt some distances.
func NewRouter(self chain.Validator, validators int) *Router {
	return &Router{self: self, distances: make([]Distances, validators), mergedAt: -regroupInterval}
}

// Learn takes a validator's distances, or our own.
func (r *Router) Learn(from chain.Validator, distances Distances) {
	if len(distances) == len(r.distances) && !slices.Equal(distances, r.distances[from]) {
		r.distances[from], r.changed = distances, true
	}
}

// between returns the longer of what the two have said, so that nobody can claim to be near everyone.
func (r *Router) between(a, b int) int {
	if a == b {
		return 0
	}
	if r.distances[a] == nil || r.distances[b] == nil {
		return unknown
	}
	return int(max(r.distances[a][b], r.distances[b][a]))
}

// Detour returns how much longer the way from one validator to another is through a relay, or 0 if that is unknown.
func (r *Router) Detour(from, relay, to chain.Validator) time.Duration {
	first, second := r.between(int(from), int(relay)), r.between(int(relay), int(to))
	if first == unknown || second == unknown {
		return 0
	}
	return time.Duration(max(first+second-r.between(int(from), int(to)), 0)) * distanceUnit / 2
}

// A Budget says how sparingly an owner must send its sub-blocks.
type Budget struct {
	// Copies is how many of each its own link can afford, apart from the proposers'.
	Copies int
	// OnePerRegion spares the links between regions: distant validators that are close together share a copy, even if the owner can afford more.
	OnePerRegion bool
}

// BudgetFor returns a lane's budget, given its own payments a second and the other lanes'.
// Sending to everyone costs an average lane no more than it receives. A clearly busier lane sends fewer copies. limited says that lanes are short of room, or the links congested.
func BudgetFor(validators int, own, others float64, limited bool) Budget {
	affordable, peers := (own+others)/float64(validators), validators-1
	if limited {
		affordable *= 1.25 // lanes that are limited to one level differ only by chance
	} else {
		affordable = max(affordable, quietLane)
	}
	return Budget{Copies: min(int(float64(peers)*affordable/max(own, 1)), peers), OnePerRegion: limited || own > quietLane}
}

// Routes returns where to send the next sub-block, within the budget, or in as few copies as the groups allow.
func (r *Router) Routes(now time.Duration, roles []Role, budget Budget) (routes []Route) {
	if r.changed && now-r.mergedAt >= regroupInterval {
		r.merges, r.mergedAt, r.changed, r.groups = r.findMerges(), now, false, nil
	}
	if r.groups == nil || r.groupsFor != budget {
		r.groups, r.groupsFor = r.groupFor(budget), budget
	}
	for v, role := range roles {
		if role == Proposer {
			routes = append(routes, Route{To: chain.Validator(v)})
		}
	}
	r.turn++
	for i := range r.groups {
		// If all owners went through the groups in one order, their copies would all reach the same link at once.
		group := r.groups[(i+int(r.self)*len(r.groups)/len(roles))%len(r.groups)]
		members := slices.DeleteFunc(slices.Clone(group), func(v chain.Validator) bool { return roles[v] == Absent || roles[v] == Proposer })
		// Even a poor relay is used. A full link makes all behind it look poor, and a copy for each would fill it eight times over.
		for _, part := range partOffLimping(members, roles) {
			if len(part) > 0 {
				at := slices.Index(part, r.chooseRelay(part, roles))
				routes = append(routes, Route{part[at], slices.Concat(part[at+1:], part[:at])})
			}
		}
	}
	return routes
}

// partOffLimping has the members that limp relay for each other, if they are over a third of a group. The rest would otherwise fill their links with those turns.
func partOffLimping(members []chain.Validator, roles []Role) (parts [2][]chain.Validator) {
	limping := 0
	for _, v := range members {
		if roles[v] == Limping {
			limping++
		}
	}
	if limping < 2 || 3*limping <= len(members) {
		return [2][]chain.Validator{members}
	}
	for _, v := range members {
		if roles[v] > Limping {
			parts[0] = append(parts[0], v)
		} else {
			parts[1] = append(parts[1], v)
		}
	}
	return parts
}

// chooseRelay returns the member whose turn it is, among the most able ones that lie on the way to the others.
func (r *Router) chooseRelay(members []chain.Validator, roles []Role) chain.Validator {
	var detours [MaxGroup]int
	best := 1 << 30
	for i, relay := range members {
		for _, member := range members {
			way := r.between(int(r.self), int(relay)) + r.between(int(relay), int(member))
			detours[i] = max(detours[i], way-r.between(int(r.self), int(member)))
		}
		detours[i] += 4 * unknown * int(Relay-roles[relay])
		best = min(best, detours[i])
	}
	candidates := make([]chain.Validator, 0, MaxGroup)
	for i, relay := range members {
		if detours[i] <= best+detourSlack {
			candidates = append(candidates, relay)
		}
	}
	return candidates[(r.turn+int(r.self))%len(candidates)]
}

// findMerges clusters the other validators by complete linkage: it keeps joining
// the two groups whose farthest members are nearest, as long as the result is small enough.
func (r *Router) findMerges() (merges []merge) {
	n := len(r.distances)
	size, width := make([]int, n), make([][]int, n)
	for a := range n {
		size[a], width[a] = 1, make([]int, n)
		for b := range n {
			width[a][b] = r.between(a, b)
		}
	}
	size[r.self] = 0
	for {
		// Of equally near pairs the smallest goes first, which keeps the groups even.
		var nearest [2]int
		least := unknown * 2 * MaxGroup
		for a := range n {
			for b := a + 1; b < n && size[a] > 0; b++ {
				if cost := width[a][b]*2*MaxGroup + size[a] + size[b]; size[b] > 0 && size[a]+size[b] <= MaxGroup && cost < least {
					nearest, least = [2]int{a, b}, cost
				}
			}
		}
		if nearest == [2]int{} {
			return merges
		}
		a, b := nearest[0], nearest[1]
		merges, size[a], size[b] = append(merges, merge{a, b, width[a][b]}), size[a]+size[b], 0
		for other := range n {
			width[a][other] = max(width[a][other], width[b][other])
			width[other][a] = width[a][other]
		}
	}
}

// InDistantRegion reports whether a validator is far from us, and has enough close neighbours for a shared copy to be worth a relay.
func (r *Router) InDistantRegion(v chain.Validator) bool {
	neighbours := 0
	for other := range r.distances {
		if r.between(int(v), other) <= regionWidth {
			neighbours++
		}
	}
	return neighbours >= MaxGroup/2 && r.between(int(r.self), int(v)) > detourSlack
}

func (r *Router) groupFor(budget Budget) [][]chain.Validator {
	groups := make([][]chain.Validator, len(r.distances))
	for v := range groups {
		if v != int(r.self) {
			groups[v] = []chain.Validator{chain.Validator(v)}
		}
	}
	peers := len(groups) - 1
	for i, m := range r.merges {
		// The last few merges would save little, and join validators that are far apart.
		left := peers - i
		needed := left > budget.Copies && (left > (peers+4)/5 || m.width <= detourSlack)
		if needed || budget.OnePerRegion && m.width <= regionWidth && r.InDistantRegion(chain.Validator(m.a)) {
			groups[m.a], groups[m.b] = append(groups[m.a], groups[m.b]...), nil
		}
	}
	return slices.DeleteFunc(groups, func(group []chain.Validator) bool { return group == nil })
}
