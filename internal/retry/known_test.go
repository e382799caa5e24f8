package retry

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

// The rest wait for DefaultPatience. To the client, a lane that holds a flood looks the same.
func TestKnownIssueABurstIntoAFrozenNodeOutrunsTheBudgetOfHedges(t *testing.T) {
	s := newShopper(10 * ms)
	s.pay(3000, 20*ms, 160*ms)
	const burst = 500
	hedged := 0
	for range burst {
		if course := s.BeginPayment(s.now); course.Hedge(Acceptance, s.now) {
			hedged++
		}
	}
	knownissue.Expect(t, "some of the burst is not hedged", hedged < burst)
}
