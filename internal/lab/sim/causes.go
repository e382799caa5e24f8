package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Cause is an issue under "Load" in docs/known-issues.md that the judge can tell by itself.
// A miss that it explains is still counted and reported. But a test can allow that one, and no other of its kind.
type Cause string

const (
	// SlowCatchUp is a validator that an overload of the sites' links has left behind, and that is still getting on.
	SlowCatchUp Cause = "slow catch-up"
	// ThinProposer is a chain that waits for a partial block whose proposer's link has shrunk, until the other lanes close.
	ThinProposer Cause = "thin proposer"

	unexplained Cause = ""
)

// longestFetch is how long a validator that is catching up may lock nothing. It waits up to 3.3 s for its neighbours, and then for an answer.
const longestFetch = 4 * time.Second

// A lag is the latest time that a full link left a validator behind.
type lag struct {
	lasts bool
	// advancedAt is when its lock last moved, and endedAt when its lane opened again.
	advancedAt, endedAt time.Duration
}

// MissesBeyond returns the misses that none of these causes explains.
func (r Result) MissesBeyond(causes ...Cause) map[Miss]int {
	rest := maps.Clone(r.Misses)
	for _, cause := range causes {
		for miss, count := range r.Explained[cause] {
			rest[miss] -= count
		}
	}
	maps.DeleteFunc(rest, func(_ Miss, count int) bool { return count == 0 })
	return rest
}

// missBecause is miss for one that may have a known cause.
func (w *world) missBecause(cause Cause, kind Miss, format string, args ...any) {
	if f := &w.findings; cause != unexplained {
		if f.explained == nil {
			f.explained = map[Cause]map[Miss]int{}
		}
		if f.explained[cause] == nil {
			f.explained[cause] = map[Miss]int{}
		}
		f.explained[cause][kind]++
		format += " (known issue: " + string(cause) + ")"
	}
	w.miss(kind, format, args...)
}

// hasOldLock reports whether the validator's lane is closed for the age of its lock, and for no other reason.
func (p *process) hasOldLock() bool {
	return p.view.AcceptUntil != 0 && p.steady() >= p.view.AcceptUntil
}

// noteLag follows a validator's lag through one of its steps.
func (s *service) noteLag(p *process, advanced bool) {
	if advanced {
		p.lag.advancedAt = s.w.now
	}
	limits := s.w.scenario.limits
	switch {
	case p.lag.lasts && p.steady() < p.view.AcceptUntil:
		p.lag.lasts, p.lag.endedAt = false, s.w.now
	case s.w.now-p.lag.advancedAt > longestFetch:
		p.lag.lasts = false
	case p.hasOldLock() && p.locked.Seq < s.w.record.tip().Seq && limits.siteLinks < limits.links && s.overloaded():
		p.lag.lasts = true
	}
}

// causeOfRefusal returns what explains a needless refusal.
func (s *service) causeOfRefusal(owner *process, refusal *api.Error) Cause {
	w := s.w
	// The lanes open again with the lock after the late one, which takes up to a beat. An owner that lacks that for longer is behind, and not held up.
	holdsUp := func(p *partial) bool {
		return (p == owner.locked || p.parent == owner.locked) && s.isThin(p.Proposer()) &&
			w.now-p.proposedAt < recoveryLimit && w.record.lockedFor(p.Seq) < chain.PartialInterval
	}
	switch {
	case !owner.hasOldLock():
	case owner.lag.lasts:
		return SlowCatchUp
	case refusal.Code == api.CodeCutOff && s.shrunk() && slices.ContainsFunc(w.record.proposals, holdsUp):
		return ThinProposer
	}
	return unexplained
}

// hasJustCaughtUp reports whether a lag has ended too lately for a payment through that lane to be final everywhere.
func (w *world) hasJustCaughtUp() bool {
	return slices.ContainsFunc(w.validators, func(v *validator) bool {
		return v.process != nil && v.process.lag.endedAt != 0 && w.now-v.process.lag.endedAt < recoveryLimit
	})
}
