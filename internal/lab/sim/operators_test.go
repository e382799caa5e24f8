package sim

import (
	"testing"
	"time"
)

// staged returns a storm that has no faults of its own.
func staged(size int) *world {
	return newPlannedWorld(newDice(1), plan{
		weather: stormy, size: size, healAt: 3 * time.Second, latency: 40 * ms, syncTime: ms, sendGap: 100 * ms, checkpointEvery: 60,
	}, false, nil)
}

// The first proposer loses its disk before anyone has heard from it, and so does another founder. The chain must begin all the same.
func TestOperatorsOrderTheFirstStartAgainIfNobodyRemembersItsFirstProposal(t *testing.T) {
	t.Parallel()
	w := staged(3)
	struck := false
	w.every(ms, ms, func() {
		for _, leader := range w.validators {
			if p := leader.process; !struck && p != nil && p.core.View().Pulsing && p.core.View().ClockRunning {
				struck = true
				w.cutOff(leader, time.Second)
				w.after(300*ms, func() {
					for _, v := range w.group(leader, 2) {
						w.reboot(v, 10*ms)
						v.wipe()
					}
				})
			}
		}
	})
	asked := false
	w.every(ms, ms, func() {
		asked = asked || len(w.record.proposals) > 0 && w.count(func(v *validator) bool { return v.process != nil && v.process.view.Wait.NoChain }) == w.size
	})
	if result := w.play(1, w.run); !asked || result.Violation != nil {
		t.Errorf("all ask for a first start after a proposal: %t; the run gives: %v", asked, result.Violation)
	}
}
