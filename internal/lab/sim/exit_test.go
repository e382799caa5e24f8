package sim

import (
	"testing"

	"kestrel/internal/lab/scenario"
)

func TestAKilledValidatorsConnectionsCloseOnlyOnceItHasExited(t *testing.T) {
	s := Scenario{Scenario: scenario.Scenario{Validators: 3, Accounts: 100, Balance: 1000, Rate: 1, Duration: scenario.Duration(1000 * ms)}}
	r, _, err := s.prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := r.w
	w.begin()
	w.runUntil(warmUp)
	live := w.network.transport.paths[1][0].live
	w.validators[0].stop(forever, true)
	if w.runUntil(warmUp + hostExit - ms); !live.isOpen() {
		t.Error("its peer heard of its death before it had exited")
	}
	if w.runUntil(warmUp + hostExit + 5*ms); live.isOpen() {
		t.Error("its peer did not hear of its death")
	}
}
