package spread

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
)

const ms = time.Millisecond

// routerAt returns validator 0's router, for validators at these places on a line. A place is in milliseconds of round trip.
func routerAt(places []int) *Router {
	r := NewRouter(0, len(places))
	for from := range places {
		roundTrips := make([]time.Duration, len(places))
		for to := range places {
			roundTrips[to] = time.Duration(2+max(places[from]-places[to], places[to]-places[from])) * ms
		}
		r.Learn(chain.Validator(from), NewDistances(roundTrips))
	}
	return r
}

// unevenRegions has 40 validators in regions of 13, 11, 9, 4, 2 and 1, in no order.
func unevenRegions() (places []int) {
	for place, count := range []int{13, 11, 9, 4, 2, 1} {
		places = append(places, slices.Repeat([]int{30 * place}, count)...)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	return places
}

func allRelays(n int) []Role { return append([]Role{Absent}, slices.Repeat([]Role{Relay}, n-1)...) }

func TestEveryValidatorThatIsThereGetsExactlyOneCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		places := rapid.SliceOfN(rapid.IntRange(0, 600), 1, 50).Draw(t, "places")
		roles := rapid.SliceOfN(rapid.SampledFrom([]Role{Absent, Laggard, Limping, Limping, Listener, Relay, Relay, Proposer}), len(places), len(places)).Draw(t, "roles")
		roles[0] = Absent
		got := make([]int, len(places))
		for _, route := range routerAt(places).Routes(0, roles, Budget{rapid.IntRange(0, 50).Draw(t, "copies"), rapid.Bool().Draw(t, "one per region")}) {
			if got[route.To]++; len(route.Onward) >= MaxGroup {
				t.Fatalf("%v is too large a group", route)
			}
			for _, v := range route.Onward {
				if got[v]++; roles[v] == Proposer || roles[v] > roles[route.To] {
					t.Fatalf("%v, with the roles %v", route, roles)
				}
			}
		}
		for v, role := range roles {
			if want := min(int(role), 1); got[v] != want {
				t.Fatalf("validator %d gets %d copies", v, got[v])
			}
		}
	})
}

func TestABusyLaneSendsFewCopiesAndTheRelaysTakeTurns(t *testing.T) {
	places := unevenRegions()
	r, sent := routerAt(places), map[chain.Validator]int{}
	for range 100 {
		routes := r.Routes(0, allRelays(40), BudgetFor(40, 3000, 22_000, false))
		for _, route := range routes {
			sent[route.To]++
			for _, v := range route.Onward {
				if detour := places[v] - places[route.To]; detour > 30 || detour < -30 {
					t.Fatalf("validator %d relays to the distant %d", route.To, v)
				}
			}
		}
		if len(routes) > 10 {
			t.Fatalf("it sends %d copies", len(routes))
		}
	}
	for v, count := range sent {
		if places[v] <= 60 && count > 34 {
			t.Errorf("the connection to validator %d carries %d of 100 sub-blocks", v, count)
		}
	}
}

func TestASteadyValidatorNeitherWaitsForOneThatLimpsNorTakesAllItsTurns(t *testing.T) {
	places := append([]int{0}, slices.Repeat([]int{60}, MaxGroup)...)
	for limping := range MaxGroup {
		r, roles, passedOn := routerAt(places), allRelays(len(places)), make([]int, len(places))
		copy(roles[1:], slices.Repeat([]Role{Limping}, limping))
		const subBlocks = 840
		for range subBlocks {
			for _, route := range r.Routes(0, roles, Budget{Copies: 1, OnePerRegion: true}) {
				passedOn[route.To] += len(route.Onward)
				if roles[route.To] == Limping && slices.ContainsFunc(route.Onward, func(v chain.Validator) bool { return roles[v] == Relay }) {
					t.Fatalf("%v, with the roles %v", route, roles)
				}
			}
		}
		if slices.Max(passedOn) > subBlocks*3/2 {
			t.Errorf("while %d limp, they pass on %v", limping, passedOn)
		}
	}
}

func TestAnAverageOrQuietLaneCanAffordToSendToEveryone(t *testing.T) {
	for _, demands := range [][2]float64{{625, 24_375}, {50, 0}, {0, 0}} {
		if copies := BudgetFor(40, demands[0], demands[1], false).Copies; copies != 39 {
			t.Errorf("with demands of %v it sends %d copies", demands, copies)
		}
	}
}

func TestADistantRegionGetsOneCopyFromAnyLaneThatIsNotQuiet(t *testing.T) {
	var places []int
	for v := range 40 {
		places = append(places, v%5*20)
	}
	for own, want := range map[float64]int{625: 7 + 4, quietLane: 39} {
		if routes := routerAt(places).Routes(0, allRelays(40), BudgetFor(40, own, 39*own, false)); len(routes) != want {
			t.Errorf("at %v a second it sends %v", own, routes)
		}
	}
}

func TestARegionBehindAFullLinkStillGetsOnlyOneCopy(t *testing.T) {
	places, roles := make([]int, 16), allRelays(16)
	for v := 8; v < 16; v++ {
		places[v], roles[v] = 40, Laggard
	}
	if routes := routerAt(places).Routes(0, roles, BudgetFor(16, 625, 15*625, false)); len(routes) != 7+1 {
		t.Errorf("it sends %v", routes)
	}
}

func TestARegionHoldsTogetherWhenItsLinksAreBusy(t *testing.T) {
	places := make([]int, 16)
	for v := 8; v < 16; v++ {
		places[v] = 40 + v - 8 // up to 9 ms apart
	}
	if routes := routerAt(places).Routes(0, allRelays(16), BudgetFor(16, 625, 15*625, false)); len(routes) != 7+1 {
		t.Errorf("it sends %v", routes)
	}
}

func TestWithoutDistancesNobodyRelays(t *testing.T) {
	if routes := NewRouter(0, 40).Routes(0, allRelays(40), Budget{8, true}); len(routes) != 39 {
		t.Errorf("there are %d routes", len(routes))
	}
}

var sources = []Source{source(9, 80*ms), source(1, 2*ms), source(5, 40*ms), source(6, 41*ms)}

func source(v chain.Validator, roundTrip time.Duration) Source {
	return Source{Validator: v, RoundTrip: roundTrip}
}

func need(number uint64, urgent bool) Need {
	return Need{Ref: chain.Ref{Lane: 9, Mark: chain.Mark{Number: number}}, Holders: Set{}.With(9), Rank: map[bool]int{false: 1}[urgent]}
}

// tries returns whom a repairer asks for a sub-block that never comes, and when.
func tries(n Need, queue, within time.Duration) (asked []chain.Validator, at []time.Duration) {
	r, queued := NewRepairer(0), slices.Clone(sources)
	for i := range queued {
		queued[i].Queue = queue
	}
	for now := time.Duration(0); now < within; {
		requests, wake := r.Step(now, []Need{n, n}, queued, queue)
		for _, request := range requests {
			for range request.Refs {
				asked, at = append(asked, request.To), append(at, now)
			}
		}
		now = wake
	}
	return asked, at
}

func TestANeighbourIsAskedFirstAndThenTheHolder(t *testing.T) {
	asked, at := tries(need(1, true), 0, 4*time.Second)
	if asked[0] != 1 || at[0] != 0 || asked[1] != 9 || at[1] != 2*ms+answerTime {
		t.Errorf("it asks %v at %v", asked, at)
	}
	if len(asked) > 20 || !slices.Contains(asked, 5) || !slices.Contains(asked, 6) {
		t.Errorf("in four seconds it asks %v", asked)
	}
}

func TestANeighbourThatHasBeenAwayIsNotAskedFirst(t *testing.T) {
	around := []Source{{Validator: 1, RoundTrip: 2 * ms, Behind: true}, {Validator: 9, RoundTrip: 80 * ms}}
	if requests, _ := NewRepairer(0).Step(0, []Need{need(1, true)}, around, 0); len(requests) != 1 || requests[0].To != 9 {
		t.Errorf("it sends %v", requests)
	}
}

func TestANeighbourhoodThatLacksASubBlockAsksItsHolderOnce(t *testing.T) {
	const holder, farAway = 20, 80 * ms
	askedHolder, fetchers := 0, map[chain.Validator]int{}
	for self := range chain.Validator(8) {
		around := []Source{source(holder, farAway)}
		for v := range chain.Validator(8) {
			if v != self {
				around = append(around, source(v, 2*ms))
			}
		}
		r, lacking := NewRepairer(self), Need{Ref: chain.Ref{Lane: holder, Mark: chain.Mark{Number: 5}}, Holders: Set{}.With(holder)}
		// The fetcher has its answer by the end of this time.
		for now := time.Duration(0); now < answerTime+farAway+5*ms; now += ms {
			requests, _ := r.Step(now, []Need{lacking}, slices.Clone(around), 0)
			for _, request := range requests {
				if fetchers[request.To]++; request.To == holder {
					askedHolder++
				}
			}
		}
	}
	if askedHolder != 1 || len(fetchers) != 3 {
		t.Errorf("the requests went to %v", fetchers)
	}
}

func TestWhatMayOnlyBeLateIsNotAskedForAtOnce(t *testing.T) {
	if _, at := tries(need(1, false), 0, time.Second); at[0] != reorderWait {
		t.Errorf("a gap is asked for at %v", at)
	}
	late := need(1, true)
	late.Late = 100 * ms
	if _, at := tries(late, 100*ms, time.Second); at[0] != 100*ms || at[1] < 200*ms {
		t.Errorf("behind a queue, it asks at %v", at)
	}
	for proposing, want := range map[bool]time.Duration{true: 100*ms + reorderWait, false: 200*ms + reorderWait} {
		gap := need(1, false)
		gap.Late, gap.Proposing = 100*ms, proposing
		if _, at := tries(gap, 0, time.Second); at[0] != want {
			t.Errorf("behind a queue, with proposing %v, a gap is asked for at %v", proposing, at)
		}
	}
}

func TestRepairsFollowThePaceOfTheirAnswers(t *testing.T) {
	r := NewRepairer(0)
	var needs []Need
	for number := range uint64(1000) {
		needs = append(needs, need(number, true))
	}
	for answered, want := range []int{2 * (1 + len(sources)), 1, 1} {
		requests, _ := r.Step(time.Duration(answered)*ms, needs[answered:], slices.Clone(sources), 0)
		if len(requests) != 1 || len(requests[0].Refs) != want {
			t.Fatalf("after %d answers it asks %v", answered, requests)
		}
	}
}

func TestRepairsAreSpreadOverEquallyNearHolders(t *testing.T) {
	near, asked := []Source{source(1, 2*ms), source(2, 2*ms), source(3, 3*ms), source(9, 80*ms)}, map[chain.Validator]int{}
	var needs []Need
	for number := range uint64(9) {
		needs = append(needs, Need{Ref: need(number, true).Ref, Holders: Set{}.With(1).With(2).With(3).With(9)})
	}
	requests, _ := NewRepairer(0).Step(0, needs, near, 0)
	for _, request := range requests {
		asked[request.To] = len(request.Refs)
	}
	if !maps.Equal(asked, map[chain.Validator]int{1: 3, 2: 3, 3: 3}) {
		t.Errorf("it asks %v", asked)
	}
}

func TestFewerAreAskedForAtOnceWhileSubBlocksArriveLate(t *testing.T) {
	needs := []Need{need(1, true), need(2, true), need(3, true), need(4, true), need(5, true)}
	if requests, _ := NewRepairer(0).Step(0, needs, slices.Clone(sources), time.Second); len(requests[0].Refs) != leastUnanswered {
		t.Errorf("it asks %v", requests)
	}
}

func TestWhatAPartialBlockWaitsForIsAskedForFirst(t *testing.T) {
	r, needs := NewRepairer(0), []Need{need(1, false), need(2, false), need(3, false)}
	r.Step(0, needs, slices.Clone(sources), time.Second)
	r.Step(reorderWait, needs, slices.Clone(sources), time.Second) // these fill the window
	requests, _ := r.Step(reorderWait+ms, append(needs, need(9, true)), slices.Clone(sources), time.Second)
	if len(requests) != 1 || requests[0].Refs[0].Mark.Number != 9 {
		t.Errorf("it asks %v", requests)
	}
}
