package sim

import (
	"testing"

	"kestrel/internal/protocol/recovery"
)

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
