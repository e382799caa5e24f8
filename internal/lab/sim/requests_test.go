package sim

import "testing"

func TestRequestsAndRowsArePaidOnceInAStorm(t *testing.T) {
	sweepReaching(t, stormyRequests, 60, RequestPaidAgain, RowPaidAgain, Restore, Revocation)
}
