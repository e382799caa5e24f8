package sim

import (
	"maps"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
)

// overloadSites makes the phase that is under way an overload of the sites' links, and returns the call that undoes that.
func overloadSites(w *world) (undo func()) {
	phase := &w.scenario.phases[w.scenario.phaseAt(w.now)]
	w.scenario.limits.siteLinks, phase.capacity = 1, 1
	return func() { phase.capacity = 0 }
}

func TestASlowCatchUpExplainsOnlyItsOwnRefusals(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// before is called while the validator falls behind, and after once the overload is over.
		before, after func(w *world, p *process)
		explained     bool
	}{
		"it is catching up":      {explained: true},
		"there was no overload":  {before: func(w *world, _ *process) { w.scenario.phases[w.scenario.phaseAt(w.now)].capacity = 0 }},
		"the machines were full": {before: func(w *world, _ *process) { w.scenario.limits.siteLinks = w.scenario.limits.links }},
		"it is not behind":       {before: func(w *world, p *process) { p.locked = w.record.tip() }},
		"it gets no further":     {after: func(w *world, p *process) { p.lag.advancedAt = w.now - longestFetch - ms }},
		"its lane has opened":    {after: func(_ *world, p *process) { p.view.AcceptUntil += time.Second }},
		"it has closed the lane": {after: func(_ *world, p *process) { p.view.AcceptUntil = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			left := meddle(func(w *world) {
				p, undo := w.validators[0].process, overloadSites(w)
				p.view.AcceptUntil = p.steady()
				if p.locked = w.record.origin(); c.before != nil {
					c.before(w, p)
				}
				w.service.noteLag(p, true)
				if undo(); c.after != nil {
					c.after(w, p)
				}
				w.service.noteLag(p, false)
				w.service.answered(p, shopper, &api.Error{Code: api.CodeCutOff})
			}).MissesBeyond(SlowCatchUp)
			if (left[NeedlessRefusal] == 0) != c.explained {
				t.Errorf("got %v", left)
			}
		})
	}
}

func TestASlowCatchUpExplainsALateRecoveryOnlyIfAllElseFollows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lag lag
		// The judge looks again so much later, if that is not 0.
		again time.Duration
		want  map[Miss]int
	}{
		"it has just caught up":    {lag: lag{endedAt: 3 * time.Second}},
		"the rest does not follow": {lag: lag{endedAt: 3 * time.Second}, again: recoveryLimit, want: map[Miss]int{NoRecovery: 1}},
		"it is still behind":       {lag: lag{lasts: true}, want: map[Miss]int{NoRecovery: 1}},
		"nobody was behind":        {want: map[Miss]int{NoRecovery: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := meddle(func(w *world) {
				now, p := w.now, w.validators[0].process
				p.lag, w.healAt, w.calm.goal = c.lag, now-convergeLimit-ms, &partial{Header: chain.Header{Seq: 1000}}
				if w.checkConvergence(); c.again != 0 {
					w.now += c.again
					w.checkConvergence()
					w.now = now
				}
			})
			if left := result.MissesBeyond(SlowCatchUp); result.Misses[NoRecovery] == 0 || !maps.Equal(left, c.want) {
				t.Errorf("got %v, of %v", left, result.Misses)
			}
		})
	}
}

func TestAThinProposerExplainsOnlyTheRefusalsThatWaitForIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change    func(w *world, p *process, late *partial, refusal *api.Error)
		explained bool
	}{
		"the chain waits for it":  {func(*world, *process, *partial, *api.Error) {}, true},
		"the proposer is another": {change: func(w *world, _ *process, _ *partial, _ *api.Error) { w.scenario.thin = nil }},
		"no link has shrunk":      {change: func(w *world, _ *process, _ *partial, _ *api.Error) { w.scenario.phases[1].shrunk = 0 }},
		"it waits too long":       {change: func(w *world, _ *process, late *partial, _ *api.Error) { late.proposedAt = w.now - recoveryLimit }},
		"the owner is behind":     {change: func(w *world, _ *process, late *partial, _ *api.Error) { late.lockedAt -= chain.PartialInterval }},
		"the lane is open":        {change: func(_ *world, p *process, _ *partial, _ *api.Error) { p.view.AcceptUntil += time.Second }},
		"it blames the load":      {change: func(_ *world, _ *process, _ *partial, refusal *api.Error) { refusal.Code = api.CodeOverloaded }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			left := meddle(func(w *world) {
				late, refusal := w.record.tip(), &api.Error{Code: api.CodeCutOff}
				p := w.validators[(int(late.Proposer())+1)%w.size].process
				p.view.AcceptUntil, p.locked, late.lockedAt, w.record.proposals = p.steady(), late.parent, w.now, []*partial{late}
				w.scenario.thin, w.scenario.phases[1].shrunk = []chain.Validator{late.Proposer()}, 1
				c.change(w, p, late, refusal)
				w.service.answered(p, shopper, refusal)
			}).MissesBeyond(ThinProposer)
			if (left[NeedlessRefusal] == 0) != c.explained {
				t.Errorf("got %v", left)
			}
		})
	}
}

func TestOnlyAViewFromAfterTheFirstLockIsBlamedForNeedingAnOrder(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		result := meddle(func(w *world) {
			p := w.validators[0].process
			if p.view.Wait.Because = recovery.NoOrder; paused {
				p.viewedAt = w.record.locked[1].lockedAt - ms
			}
			w.attend()
		})
		if (result.Misses[NoRecovery] == 0) != paused {
			t.Errorf("paused since before it: %v, and got %v", paused, result.Misses)
		}
	}
}
