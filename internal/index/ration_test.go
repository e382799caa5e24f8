package index

import (
	"testing"

	"kestrel/api"
)

func TestARationAllowsASecondsBalancesAtOnce(t *testing.T) {
	var r ration
	r.note(api.Errorf(api.CodeRateLimited, "too many calls"), pollInterval)
	for i := range 40 {
		if !r.balances.Allow() {
			t.Fatalf("it allows only %d", i)
		}
	}
}
