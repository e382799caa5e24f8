package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/protocol/consensus"
)

// The simulator once waited for the third validator to agree. Its wallets kept the old time, and signed only payments that had expired.
func TestWalletsTakeTheVotersTimeAfterAColdStartThatOneValidatorMissed(t *testing.T) {
	w := newPlannedWorld(dice{rand.New(rand.NewPCG(1, 0))}, plan{size: 3}, false, nil)
	for _, v := range w.validators[:2] {
		v.marker, v.process = &marker{hasTime: true, chainOffset: dawn + time.Minute}, &process{view: consensus.View{Voting: true}}
	}
	w.validators[2].marker = &marker{hasTime: true, chainOffset: dawn}

	w.chainClock.noteLock()
	if ahead := w.chainClock.now().Sub(w.trueTime()); ahead != time.Minute {
		t.Errorf("the wallets' time is %v ahead, and the voters' a minute", ahead)
	}
}
