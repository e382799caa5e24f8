package successor

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestAForgetfulValidatorReportsForNoSeat(t *testing.T) {
	for forgetful, keys := range map[bool]int{false: 1, true: 0} {
		answer := &api.Epochs{Log: &api.LogEnd{Keys: []chain.PublicKey{{1}}, Forgetful: forgetful}}
		if report := ReportOf(nil, answer, new(api.Seal)); len(report.Keys) != keys {
			t.Errorf("forgetful: %t, and it reports for %v", forgetful, report.Keys)
		}
	}
}
