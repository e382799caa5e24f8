package sim

import (
	"maps"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A Cause is an issue under "Load" in docs/known-issues.md that the judge can tell by itself.
// A miss that it explains is still counted and reported. But a test can allow that one, and no other of its kind.
type Cause string

const (
	// ThinProposer is a chain that waits for a partial block whose proposer's link has shrunk, until the other lanes close.
	ThinProposer Cause = "thin proposer"

	unexplained Cause = ""
)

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

// causeOfRefusal returns what explains a needless refusal.
func (s *service) causeOfRefusal(owner *process, refusal *api.Error) Cause {
	w := s.w
	// The lanes open again with the lock after the late one, which takes up to a beat. An owner that lacks that for longer is behind, and not held up.
	holdsUp := func(p *partial) bool {
		return (p == owner.locked || p.parent == owner.locked) && s.isThin(p.Proposer()) &&
			w.now-p.proposedAt < recoveryLimit && w.record.lockedFor(p.Seq) < chain.PartialInterval
	}
	if owner.hasOldLock() && refusal.Code == api.CodeCutOff && s.shrunk() && slices.ContainsFunc(w.record.proposals, holdsUp) {
		return ThinProposer
	}
	return unexplained
}
