package sim

import "testing"

// retailPlants are bugs in holds.
var retailPlants = []plant{
	{"a capture that is signed afresh and taken twice", "are not the model's", []edit{
		{"chain/hold.go", "case repeated:", "case repeated && total == 0:"},
	}},
	{"an early capture that uses up its id", "are not the model's", []edit{
		{"chain/kind_capture.go", "return Void, 0 //", "return Declined, HoldClosed //"},
	}},
}

func TestHoldsAreCapturedOnceAndKeepTheTotal(t *testing.T) {
	sweepReaching(t, stormyRetail, 150, Split, Capture, EarlyCapture, LateCapture, RepeatedCapture, Restore, Revocation)
}
