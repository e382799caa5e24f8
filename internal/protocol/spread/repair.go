package spread

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// reorderWait is how long a sub-block that nothing needs yet may lag behind the news of it. They can take different ways.
	reorderWait = 30 * time.Millisecond
	// answerTime is how long a peer gets to answer, beyond the round trip. It doubles with every third try.
	answerTime = 20 * time.Millisecond
	// A sub-block that is late is probably waiting for its sender's window, and a second copy would take the room that it waits for.
	// So a pressing need waits as long as sub-blocks are late, up to pressingWait, and any other twice as long, up to longestWait.
	pressingWait, longestWait = 150 * time.Millisecond, 400 * time.Millisecond
	// The sub-blocks that are asked for at once are as many as would queue for repairQueue, but at least leastUnanswered.
	repairQueue, leastUnanswered = 40 * time.Millisecond, 2
	// nearMargin is how much farther than the nearest peer a neighbour may be.
	nearMargin = 5 * time.Millisecond
)

// A Set is a set of validators.
type Set [chain.MaxValidators / 64]uint64

// With returns the set with one more.
func (s Set) With(v chain.Validator) Set {
	s[v/64] |= 1 << (v % 64)
	return s
}

// Has reports whether the set holds a validator.
func (s Set) Has(v chain.Validator) bool { return s[v/64]>>(v%64)&1 == 1 }

// Len returns how many the set holds.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// A Need is a sub-block that we know of, and that has not arrived.
type Need struct {
	// Ref has no id, unless we hold another sub-block with the same mark.
	chain.Ref
	// Holders are the validators that certainly have it.
	Holders Set
	// Late is how long it may still be waiting in a queue. Asking for it sooner would add to that queue.
	Late time.Duration
	// Rank is 0 if a partial block is waiting for it. Otherwise it counts the sub-blocks that are missing in its lane, up to this one.
	Rank int
	// Proposing says that we may be about to put it into a partial block. That is as pressing as a Rank of 0.
	Proposing bool
}

// A Source is a live peer that is keeping up with the chain.
type Source struct {
	Validator chain.Validator
	// RoundTrip leaves out the time in queues.
	RoundTrip time.Duration
	// Behind says that it lags or has been away lately, and so has probably missed the sub-block too.
	Behind bool
	// Queue is how much longer its answer is likely to take just now.
	Queue time.Duration
}

// A Request asks one peer for sub-blocks.
type Request struct {
	To   chain.Validator
	Refs []chain.Ref
}

// A Repairer fetches the sub-blocks that were lost on the way.
//
// It asks a neighbour first, which usually has its own copy and answers within a few milliseconds. But a lost relay leaves
// a whole neighbourhood without, and if all of them asked the holder they would flood its link. So for each
// sub-block the neighbours all ask the same one of them, the fetcher. That one asks the holder, and then answers the rest.
type Repairer struct {
	self    chain.Validator
	repairs map[chain.Ref]repair
	silent  silences
}

type repair struct {
	// since is when the need was first seen, and at when the last try runs out.
	since, at time.Duration
	// urgent says that a partial block has waited for it.
	urgent bool
	tries  int
	// asked is whom the last try went to. owed says that this one certainly has the sub-block, and that the try has not run out.
	asked chain.Validator
	owed  bool
}

// NewRepairer returns a validator's repairer.
func NewRepairer(self chain.Validator) *Repairer { return &Repairer{self: self} }

// ExcuseAll forgets who has not answered. Call it before each Step while lanes are short of room. A full
// link explains a missing answer then, and asking another would bring a second copy, where asking again does not.
func (r *Repairer) ExcuseAll() { r.silent = silences{} }

// Step takes all present needs. It returns the requests to send, and when to call again.
// lateness is how late sub-blocks are reaching us just now.
func (r *Repairer) Step(now time.Duration, needs []Need, sources []Source, lateness time.Duration) (requests []Request, wake time.Duration) {
	wake = math.MaxInt64
	if len(needs) == 0 || len(sources) == 0 {
		r.repairs = nil
		return nil, wake
	}
	// If all validators asked in one order, they would all ask the same owner at once.
	slices.SortStableFunc(needs, func(a, b Need) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Lane-r.self, b.Lane-r.self))
	})
	all, answering := newSurroundings(r.self, sources), newSurroundings(r.self, r.silent.without(now, sources))
	repairs, unanswered := make(map[chain.Ref]repair, len(needs)), 0
	// One sub-block from each lane makes the lateness that we see. Two from each are a whole beat, which a thin link cannot take at once.
	window := min(max(int(time.Duration(1+len(sources))*repairQueue/(lateness+1)), leastUnanswered), 2*(1+len(sources)))
	for _, need := range needs {
		if _, repeated := repairs[need.Ref]; repeated {
			continue
		}
		state := r.review(now, need)
		if r.silent.has(now, need.Lane) { // its lane is not waiting in a queue
			need.Late = min(need.Late, lateness)
		}
		if now >= state.due(need) && unanswered < window {
			around := &answering
			if state.tries%3 == 2 { // a silent one may be the only holder
				around = &all
			}
			source, hops := around.source(need, state.tries)
			state.asked, state.owed = source.Validator, need.Holders.Has(source.Validator)
			state.at = now + source.RoundTrip + time.Duration(hops)*(answerTime+min(source.Queue+need.Late, longestWait))<<min(state.tries/3, 4)
			requests = addRequest(requests, source.Validator, need.Ref)
			state.tries++
		}
		if due := state.due(need); due > now {
			wake = min(wake, due)
			unanswered += min(state.tries, 1)
		}
		repairs[need.Ref] = state
	}
	r.repairs = repairs
	return requests, wake
}

// review returns how far a need's repair has got, and notes what that says about the sources.
func (r *Repairer) review(now time.Duration, need Need) repair {
	state, known := r.repairs[need.Ref]
	if !known {
		state.since = now
		r.silent.prolong(now, need.Lane)
	}
	if state.owed && now >= state.at {
		state.owed = false
		r.silent.note(now, state.asked)
	}
	if need.Rank == 0 && !state.urgent {
		state.at, state.tries, state.urgent = min(state.at, now+reorderWait), min(state.tries, 1), true
	}
	return state
}

// due returns when to ask, or ask again.
func (s *repair) due(need Need) time.Duration {
	switch {
	case s.tries > 0:
		return s.at
	case need.Rank == 0:
		return s.since + min(need.Late, pressingWait)
	case need.Proposing:
		return s.since + min(need.Late, pressingWait) + reorderWait
	}
	return s.since + min(2*need.Late, longestWait) + reorderWait
}

// surroundings are the sources, nearest first but recovering ones last, and the neighbourhood: the nearest of them and ourselves, by index.
type surroundings struct {
	self          chain.Validator
	sources       []Source
	neighbourhood []Source
}

func newSurroundings(self chain.Validator, sources []Source) surroundings {
	slices.SortStableFunc(sources, func(a, b Source) int {
		switch {
		case a.Behind == b.Behind:
			return cmp.Compare(a.RoundTrip, b.RoundTrip)
		case a.Behind:
			return 1
		}
		return -1
	})
	neighbourhood := []Source{{Validator: self}}
	for _, source := range sources {
		if source.RoundTrip < sources[0].RoundTrip+nearMargin && source.Behind == sources[0].Behind {
			neighbourhood = append(neighbourhood, source)
		}
	}
	slices.SortFunc(neighbourhood, func(a, b Source) int { return cmp.Compare(a.Validator, b.Validator) })
	return surroundings{self, sources, neighbourhood}
}

// source returns whom to ask at a try, with the round trips and the number of requests that its answer may take.
// After the first, two tries in three go to a holder, and the others reach further and further.
func (s *surroundings) source(need Need, try int) (source Source, hops int) {
	holder, known := s.quickestHolder(need, try)
	turn := int((need.Mark.Number + uint64(need.Lane)) % uint64(len(s.neighbourhood)))
	switch fetcher := s.neighbourhood[turn]; {
	case known && (try%3 != 0 || try == 0 && holder.RoundTrip < s.sources[0].RoundTrip+nearMargin):
		return holder, 1
	case try == 0 && fetcher.Validator == s.self:
		return s.neighbourhood[(turn+1)%len(s.neighbourhood)], 1
	case try == 0:
		fetcher.RoundTrip += holder.RoundTrip
		return fetcher, 2
	}
	return s.sources[(turn+int(s.self)+try*(try+1)/2)%len(s.sources)], 1
}

// quickestHolder returns the holder that should answer soonest. Later tries take turns with the runner-up.
func (s *surroundings) quickestHolder(need Need, try int) (holder Source, known bool) {
	holders := slices.DeleteFunc(slices.Clone(s.sources), func(source Source) bool { return !need.Holders.Has(source.Validator) })
	if len(holders) == 0 {
		return Source{}, false
	}
	slices.SortStableFunc(holders, func(a, b Source) int { return cmp.Compare(a.RoundTrip+a.Queue, b.RoundTrip+b.Queue) })
	// If all asked the quickest, it would be the slowest before they heard so.
	equals := 1
	for equals < len(holders) && holders[equals].RoundTrip < holders[0].RoundTrip+nearMargin && holders[equals].Queue < holders[0].Queue+repairQueue {
		equals++
	}
	if equals > 1 {
		return holders[(int(need.Mark.Number)+int(need.Lane)+int(s.self)+try)%equals], true
	}
	return holders[try/2%len(holders)], true
}

func addRequest(requests []Request, to chain.Validator, ref chain.Ref) []Request {
	i := slices.IndexFunc(requests, func(r Request) bool { return r.To == to })
	if i < 0 {
		return append(requests, Request{to, []chain.Ref{ref}})
	}
	requests[i].Refs = append(requests[i].Refs, ref)
	return requests
}
