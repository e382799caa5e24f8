package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// reorderWait is how long a sub-block that nothing needs yet may lag behind the news of it. They can take different ways.
	reorderWait = 30 * time.Millisecond
	// answerTime is how long a peer gets to answer, beyond the round trip. It doubles with every other try.
	answerTime = 20 * time.Millisecond
	// maxUnanswered bounds the sub-blocks that are asked for at once, so that repairs follow the pace of their answers.
	maxUnanswered = 128
	// nearMargin is how much farther than the nearest peer a neighbour may be.
	nearMargin = 5 * time.Millisecond
)

// A Need is a sub-block that we know of, and that has not arrived.
type Need struct {
	// Ref has no id, unless we hold another sub-block with the same mark.
	chain.Ref
	// Holder is a validator that certainly has it: its owner, or the proposer that has named it.
	Holder chain.Validator
	// Urgent says that a partial block is waiting for it.
	Urgent bool
	// Late is how long it may still be waiting in a queue. Asking for it sooner would add to that queue.
	Late time.Duration
}

// A Source is a live peer that is keeping up with the chain.
type Source struct {
	Validator chain.Validator
	// RoundTrip leaves out the time in queues.
	RoundTrip time.Duration
	// Recovering says that it has been away lately, and so has probably missed the sub-block too.
	Recovering bool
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
}

type repair struct {
	// since is when the need was first seen, and at when the last try runs out.
	since, at time.Duration
	tries     int
}

// NewRepairer returns a validator's repairer.
func NewRepairer(self chain.Validator) *Repairer { return &Repairer{self: self} }

// Step takes all present needs, the urgent ones first. It returns the requests to send, and when to call again.
// queue is how much longer than usual a round trip takes just now.
func (r *Repairer) Step(now time.Duration, needs []Need, sources []Source, queue time.Duration) (requests []Request, wake time.Duration) {
	wake = math.MaxInt64
	if len(needs) == 0 || len(sources) == 0 {
		r.repairs = nil
		return nil, wake
	}
	around := newSurroundings(r.self, sources)
	repairs, unanswered := make(map[chain.Ref]repair, len(needs)), 0
	for _, need := range needs {
		if _, repeated := repairs[need.Ref]; repeated {
			continue
		}
		state, known := r.repairs[need.Ref]
		if !known {
			state.since = now
		}
		if now >= state.due(need) && unanswered < maxUnanswered {
			source, hops := around.source(need, state.tries)
			state.at = now + source.RoundTrip + time.Duration(hops)*(answerTime+queue)<<min(state.tries/2, 4)
			state.tries++
			requests = addRequest(requests, source.Validator, need.Ref)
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

// Needed reports whether anything that was first missed between two times was still missing at the last Step.
func (r *Repairer) Needed(from, until time.Duration) bool {
	for _, state := range r.repairs {
		if state.since >= from && state.since < until {
			return true
		}
	}
	return false
}

// due returns when to ask, or ask again.
func (s *repair) due(need Need) time.Duration {
	switch {
	case s.tries > 0:
		return s.at
	case need.Urgent:
		return s.since + need.Late
	}
	return s.since + need.Late + reorderWait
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
		case a.Recovering == b.Recovering:
			return cmp.Compare(a.RoundTrip, b.RoundTrip)
		case a.Recovering:
			return 1
		}
		return -1
	})
	neighbourhood := []Source{{Validator: self}}
	for _, source := range sources {
		if source.RoundTrip < sources[0].RoundTrip+nearMargin && source.Recovering == sources[0].Recovering {
			neighbourhood = append(neighbourhood, source)
		}
	}
	slices.SortFunc(neighbourhood, func(a, b Source) int { return cmp.Compare(a.Validator, b.Validator) })
	return surroundings{self, sources, neighbourhood}
}

// source returns whom to ask at a try, with the round trips and the number of requests that its answer may take.
// Every third try from the second goes to the holder, and the others reach further and further.
func (s *surroundings) source(need Need, try int) (source Source, hops int) {
	holder := slices.IndexFunc(s.sources, func(source Source) bool { return source.Validator == need.Holder })
	turn := int((need.Mark.Number + uint64(need.Lane)) % uint64(len(s.neighbourhood)))
	switch fetcher := s.neighbourhood[turn]; {
	case try == 0 && fetcher.Validator == s.self:
		return s.neighbourhood[(turn+1)%len(s.neighbourhood)], 1
	case try == 0 && holder >= 0 && s.sources[holder].RoundTrip > s.sources[0].RoundTrip+nearMargin:
		fetcher.RoundTrip += s.sources[holder].RoundTrip
		return fetcher, 2
	case try == 0:
		return fetcher, 1
	case try%3 == 1 && holder >= 0:
		return s.sources[holder], 1
	}
	return s.sources[(turn+int(s.self)+try*(try+1)/2)%len(s.sources)], 1
}

func addRequest(requests []Request, to chain.Validator, ref chain.Ref) []Request {
	i := slices.IndexFunc(requests, func(r Request) bool { return r.To == to })
	if i < 0 {
		return append(requests, Request{to, []chain.Ref{ref}})
	}
	requests[i].Refs = append(requests[i].Refs, ref)
	return requests
}
