package sim

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
)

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
