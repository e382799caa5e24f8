package sim

import "testing"

func TestRequestsAndRowsArePaidOnceInAStorm(t *testing.T) {
	sweepReaching(t, stormyRequests, 200, RequestPaidAgain, RowPaidAgain, RowOvertaken, AttemptOvertaken, RequestWasCancelled, Restore, Revocation)
}
