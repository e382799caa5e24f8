package check

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/history"
)

func TestWhatEachFaultOfTheNetworkExcuses(t *testing.T) {
	dropAt := func(seq uint64) func(*run) { return func(r *run) { r.reportDropped(r.lose(seq), seq+10) } }
	// Each fault begins at partial block 50, which is 5 s into the run, and never ends.
	for name, c := range map[string]struct {
		plant     func(*run)
		excusedBy string
	}{
		"a drop 0.7 s before": {dropAt(43), "mute vanish"},
		"a drop 0.3 s before": {dropAt(47), "mute vanish throttle"},
		"a drop 0.3 s after":  {dropAt(53), "mute vanish throttle"},
		"a drop 0.7 s after":  {dropAt(57), "mute vanish"},
		"a revocation":        {func(r *run) { r.detour(62) }, "mute vanish throttle"},
		"a refusal":           {func(r *run) { r.refuse(62, api.Refusef(api.CodeCutOff, "alone")) }, "mute vanish throttle loss"},
		"a lost reply":        {func(r *run) { r.send(63, ordinary).Reply = nil }, "mute vanish"},
		"a halt":              {func(r *run) { r.sendLater(time.Minute) }, "mute vanish"},
		"a drop with a slow reply": {func(r *run) {
			send := r.lose(62)
			send.Answered = send.Asked.Add(time.Second)
			r.reportDropped(send, 75)
		}, "mute vanish throttle loss"},
	} {
		for _, do := range []string{"mute", "vanish", "throttle", "loss"} {
			t.Run(name+"/"+do, func(t *testing.T) {
				t.Parallel()
				r := newRun().play()
				r.add(&history.Fault{Do: do, Nodes: []string{"v0", "v1", "v2"}, From: timeOf(50)})
				c.plant(r)
				report := r.check(t, Limits{})
				if want := strings.Contains(c.excusedBy, do); want != (len(report.Violations) == 0) {
					t.Errorf("want it excused: %t, got %v", want, report)
				}
			})
		}
	}
}

func TestHeartbeatsThatAVanishedNodeDeliversLateAreJudgedAsOfThen(t *testing.T) {
	for from, wantViolation := range map[uint64]bool{6: false, 80: true} {
		r := newRun().play()
		r.stall(false)
		r.fault("vanish", from, 85, "r8")
		if report := r.check(t, Limits{}); wantViolation != (len(report.Violations) > 0) {
			t.Errorf("vanished from partial block %d: %v", from, report)
		}
	}
}

func TestAStalledChainExcusesNoDropWhileLinksAreWeak(t *testing.T) {
	for _, do := range []string{history.DoThrottle, history.DoLoss} {
		for seq, wantViolation := range map[uint64]bool{80: true, 200: false} {
			c := newChecker(Limits{})
			c.faults = []*history.Fault{{Do: do, Nodes: []string{"v0"}, From: timeOf(50), Until: timeOf(100)}}
			c.upsets.chainStalls.mark(timeOf(seq), timeOf(seq+5))
			c.upset(harmDrop, timeOf(seq), "", Included, "dropped", "a payment")
			if c.checkUpsets(); wantViolation != (len(c.violations()) > 0) {
				t.Errorf("%s, and a drop at partial block %d: got %v", do, seq, c.violations())
			}
		}
	}
}
