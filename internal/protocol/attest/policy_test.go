package attest_test

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/attest"
)

func TestChecksAreLeftToOthersOnlyWhileAllIsWell(t *testing.T) {
	const large, now = attest.WorthSharing, time.Minute
	for name, test := range map[string]struct {
		payments      uint32
		conditions    attest.Conditions
		defers, waits bool
	}{
		"a busy chain":         {large, attest.Conditions{Alive: 40}, true, true},
		"a quiet chain":        {large - 1, attest.Conditions{Alive: 40}, false, true},
		"8 dead":               {large, attest.Conditions{Alive: 32}, true, true},
		"19 dead":              {large, attest.Conditions{Alive: 21}, false, false},
		"a failover":           {large, attest.Conditions{Alive: 40, Failover: true}, false, false},
		"full links":           {large, attest.Conditions{Alive: 40, FullLinks: true}, false, false},
		"a proposer that lags": {large, attest.Conditions{Alive: 40, ProposerBacklog: chain.SlotDuration}, false, true},
		"short of processors":  {large, attest.Conditions{Alive: 40, CheckTime: 2 * chain.PartialInterval}, false, true},
	} {
		policy, header := attest.Policy{ShareFrom: large}, &chain.Header{Count: test.payments}
		test.conditions.Members = 40
		policy.NotePartial(now, header)
		if policy.Observe(now, test.conditions); policy.Defers(now) != test.defers || policy.Waits(now) != test.waits {
			t.Errorf("%s: defers is %v, and waits %v", name, policy.Defers(now), policy.Waits(now))
		}
		later := now + 2*time.Second
		policy.NotePartial(later, &chain.Header{Count: large})
		if policy.Observe(later, attest.Conditions{Members: 40, Alive: 40}); !policy.Defers(later) {
			t.Errorf("%s: sharing does not resume", name)
		}
	}
}
