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
	// neighbours is how many of the nearest peers share the requests.
	neighbours = 3
)

// A Need is a sub-block that we know of, and that has not arrived.
type Need struct {
	// Ref has no id, unless we hold another sub-block with the same mark.
	chain.Ref
	// Holder is a validator that certainly has it: its owner, or the proposer that has named it.
	Holder chain.Validator
	// Urgent says that a partial block is waiting for it.
	Urgent bool
}

// A Source is a live peer that is keeping up with the chain.
type Source struct {
	Validator chain.Validator
	RoundTrip time.Duration
}

// A Request asks one peer for sub-blocks.
type Request struct {
	To   chain.Validator
	Refs []chain.Ref
}

// A Repairer fetches the sub-blocks that were lost on the way. It asks a near neighbour first, which
// has its own copy and answers within a few milliseconds. Then it asks the holder, and then others in turn.
// The zero value is ready to use.
type Repairer struct {
	repairs map[chain.Ref]repair
	turn    int
}

type repair struct {
	// at is when the need was first seen, or after a try, when that runs out.
	at    time.Duration
	tries int
	// first is the rank by distance of the neighbour that was tried first.
	first int
}

// Step takes all present needs, the urgent ones first. It returns the requests to send, and when to call again.
//
// queue is how long messages are waiting on their way to us. What seems lost is then probably only late,
// and asking for it again would add to the queue. So every wait is longer by that much.
func (r *Repairer) Step(now time.Duration, needs []Need, sources []Source, queue time.Duration) (requests []Request, wake time.Duration) {
	wake = math.MaxInt64
	if len(needs) == 0 || len(sources) == 0 {
		r.repairs = nil
		return nil, wake
	}
	slices.SortStableFunc(sources, func(a, b Source) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	r.turn++
	repairs, unanswered := make(map[chain.Ref]repair, len(needs)), 0
	for _, need := range needs {
		if _, repeated := repairs[need.Ref]; repeated {
			continue
		}
		state, known := r.repairs[need.Ref]
		if !known {
			state = repair{at: now, first: r.turn % nearCount(sources)}
		}
		if now >= state.due(need, queue) && unanswered < maxUnanswered {
			source := state.source(need, sources)
			state.at = now + source.RoundTrip + (answerTime+queue)<<min(state.tries/2, 4)
			state.tries++
			requests = addRequest(requests, source.Validator, need.Ref)
		}
		if due := state.due(need, queue); due > now {
			wake = min(wake, due)
			unanswered += min(state.tries, 1)
		}
		repairs[need.Ref] = state
	}
	r.repairs = repairs
	return requests, wake
}

// due returns when to ask, or ask again.
func (s *repair) due(need Need, queue time.Duration) time.Duration {
	switch {
	case s.tries > 0:
		return s.at
	case need.Urgent:
		return s.at + queue
	}
	return s.at + queue + reorderWait
}

// source returns whom to ask. Every third try goes to the holder, starting with the second, or with the first if it is near.
func (s *repair) source(need Need, sources []Source) Source {
	holder := slices.IndexFunc(sources, func(source Source) bool { return source.Validator == need.Holder })
	switch near := holder < nearCount(sources); {
	case holder < 0:
		// Some peer may have it, and it need not be a near one. So reach further each time.
		return sources[(s.first+s.tries*s.tries)%len(sources)]
	case near && s.tries%3 == 0, !near && s.tries%3 == 1:
		return sources[holder]
	}
	return sources[(s.first+s.tries)%len(sources)]
}

// nearCount returns how many of the sorted sources are about as near as the nearest.
func nearCount(sources []Source) int {
	count := 1
	for count < min(len(sources), neighbours) && sources[count].RoundTrip < sources[0].RoundTrip+answerTime/4 {
		count++
	}
	return count
}

func addRequest(requests []Request, to chain.Validator, ref chain.Ref) []Request {
	i := slices.IndexFunc(requests, func(r Request) bool { return r.To == to })
	if i < 0 {
		return append(requests, Request{to, []chain.Ref{ref}})
	}
	requests[i].Refs = append(requests[i].Refs, ref)
	return requests
}
