package spread

import (
	"slices"
	"time"

	"kestrel/chain"
)

// A peer is silent once it has left silentAfter requests unanswered for what it certainly has, each within silenceMemory of the last.
const silentAfter, silenceMemory = 2, time.Second

// silences are the peers whose statuses reach us, but whose sub-blocks do not, as over a link that loses large packets.
type silences [chain.MaxValidators]struct {
	unanswered int
	until      time.Duration
}

// note counts an unanswered request.
func (s *silences) note(now time.Duration, v chain.Validator) {
	if now >= s[v].until {
		s[v].unanswered = 0
	}
	s[v].unanswered, s[v].until = s[v].unanswered+1, now+silenceMemory
}

// prolong keeps a silent peer so, because another sub-block of its lane is missing.
func (s *silences) prolong(now time.Duration, v chain.Validator) {
	if s.has(now, v) {
		s[v].until = now + silenceMemory
	}
}

func (s *silences) has(now time.Duration, v chain.Validator) bool {
	return int(v) < len(s) && now < s[v].until && s[v].unanswered >= silentAfter
}

// without returns the sources that are not silent, or all if there is none.
func (s *silences) without(now time.Duration, sources []Source) []Source {
	if rest := slices.DeleteFunc(slices.Clone(sources), func(source Source) bool { return s.has(now, source.Validator) }); len(rest) > 0 {
		return rest
	}
	return sources
}
