package chain

import "testing"

func TestANonceIsPartOfItsRequestFromVersion5(t *testing.T) {
	for _, r := range newSample().markedRequests()[4:] {
		attempt, cancellation := must(r.Attempt(Attempt{Payer: Address{1}, Expiry: r.Expiry})), must(r.Cancellation(r.Expiry, Salt{1}))
		attempted, _, _ := attempt.Request()
		cancelled, _ := cancellation.Cancels()
		if attempted.ID() != r.ID() || cancelled.ID() != r.ID() {
			t.Errorf("%v comes back as %v and %v", r, attempted, cancelled)
		}
		if kind := attempt.Details.Kind(); kind.Admits(&attempt, 4) == nil || kind.Admits(&attempt, 5) != nil {
			t.Errorf("an attempt at %v is not admitted from version 5 on", r)
		}
	}
}
