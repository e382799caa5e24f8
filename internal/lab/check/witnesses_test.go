package check

import (
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/history"
)

// Of 40 validators, 21 are a majority, and 20 that have rejoined are enough witnesses. Times are in seconds.
func TestAMajorityCountsAsRunningAsSoonAsItHasEnoughWitnesses(t *testing.T) {
	type fault struct {
		do          string
		from, until uint64
		first, last chain.Validator
	}
	const atOnce, onReturn = 21, 30
	absent := fault{"isolate", 20, onReturn, 25, 39}
	for name, c := range map[string]struct {
		faults      []fault
		runningFrom uint64
	}{
		"6 old disks leave 19 that are sure":       {[]fault{absent, {"rewind", 20, 21, 0, 5}}, onReturn},
		"5 old disks leave 20":                     {[]fault{absent, {"rewind", 20, 21, 0, 4}}, atOnce},
		"6 reboots":                                {[]fault{absent, {"reboot", 20, 21, 0, 5}}, onReturn},
		"6 reboots, in two turns":                  {[]fault{absent, {"reboot", 5, 6, 0, 2}, {"reboot", 20, 21, 3, 5}}, atOnce},
		"6 reboots, and nobody absent":             {[]fault{{"reboot", 20, 21, 0, 5}}, atOnce},
		"6 stops of 16 s":                          {[]fault{absent, {"kill", 5, 21, 0, 5}}, onReturn},
		"6 stops of 14 s":                          {[]fault{absent, {"kill", 7, 21, 0, 5}}, atOnce},
		"5 empty disks leave no majority of data":  {[]fault{absent, {"wipe", 20, 21, 0, 4}}, onReturn},
		"39 reboots, with one absent":              {[]fault{{"kill", 20, onReturn, 39, 39}, {"reboot", 20, 21, 0, 38}}, onReturn},
		"38 reboots, with two absent":              {[]fault{{"kill", 20, onReturn, 38, 39}, {"reboot", 20, 21, 0, 37}}, onReturn},
		"one more witness is enough":               {[]fault{{"isolate", 20, onReturn, 26, 39}, {"pause", 20, 24, 25, 25}, {"reboot", 20, 21, 0, 5}}, 24},
		"one of the 20 has just restarted":         {[]fault{absent, {"reboot", 20, 21, 0, 4}, {"kill", 20, 21, 5, 5}}, onReturn},
		"one of 21 has just restarted":             {[]fault{absent, {"reboot", 20, 21, 0, 3}, {"kill", 20, 21, 5, 5}}, atOnce},
		"one of the 20 restarted earlier":          {[]fault{absent, {"reboot", 20, 21, 0, 4}, {"kill", 5, 6, 5, 5}}, atOnce},
		"one of the 20 restarted, with one absent": {[]fault{{"kill", 20, onReturn, 39, 39}, {"reboot", 20, 21, 0, 18}, {"kill", 20, 21, 19, 19}}, onReturn},
		// The 21 are a majority by themselves, so only the later pause shows that the four have rejoined.
		"three of 21 have just restarted": {
			[]fault{absent, {"reboot", 20, 21, 0, 3}, {"kill", 20, 21, 5, 7}, {"pause", 22, onReturn, 24, 24}}, atOnce,
		},
		"one rejoined in a majority that was cut off": {
			[]fault{{"isolate", 1, 21, 0, 24}, {"reboot", 2, 3, 0, 0}, absent, {"reboot", 20, 21, 1, 5}}, atOnce,
		},
	} {
		checker := newChecker(Limits{})
		checker.network = chaintest.NewNetwork(40, 1, 0).Genesis.Network
		for _, f := range c.faults {
			record := &history.Fault{Do: f.do, From: timeOf(10 * f.from), Until: timeOf(10 * f.until)}
			for v := f.first; v <= f.last; v++ {
				record.Nodes = append(record.Nodes, validatorName(v))
			}
			checker.faults = append(checker.faults, record)
		}
		checker.addWaitsForWitnesses()
		for second := uint64(atOnce); second <= onReturn; second++ {
			if up := checker.majorityUp(timeOf(10*second + 1)); up != (second >= c.runningFrom) {
				t.Errorf("%s: just after %d s a majority counts as running: %t", name, second, up)
			}
		}
	}
}

// Of four validators one is empty, and has to wait for another that is cut off. The chain ends at 12 s.
func TestTheWaitForWitnessesExcusesAHaltAndNoMore(t *testing.T) {
	for until, rule := range map[time.Duration]string{27 * time.Second: "", 30 * time.Second: halted} {
		r := newRunLedBy(3)
		r.fault("isolate", 120, 240, "v3")
		r.fault("wipe", 120, 130, "v0")
		r.sendLater(until - 12*time.Second)
		expectOnlyByDefault(t, r, rule)
	}
}

func rulesOf(found []Violation) (all string) {
	for _, v := range found {
		all += v.Rule
	}
	return all
}

// Of 40 validators 15 are cut off from 20 s to 30 s, and the chain stands. Six others start at 21 s.
func TestOnlyTheWaitAfterALongStopIsPromised(t *testing.T) {
	for name, c := range map[string]struct {
		do    string
		from  uint64
		issue string
	}{
		"short reboots": {"reboot", 20, knownWaits[unprovenDisk]},
		"restores":      {"rewind", 20, knownWaits[unprovenDisk]},
		"empty disks":   {"wipe", 20, knownWaits[emptyDisk]},
		"long stops":    {"kill", 5, ""},
		"long reboots":  {"reboot", 5, ""},
	} {
		checker := newChecker(Limits{})
		checker.network, checker.lastSend = chaintest.NewNetwork(40, 1, 0).Genesis.Network, timeOf(400)
		absent, started := &history.Fault{Do: "isolate", From: timeOf(200), Until: timeOf(300)}, &history.Fault{Do: c.do, From: timeOf(10 * c.from), Until: timeOf(210)}
		for v := range chain.Validator(15) {
			absent.Nodes = append(absent.Nodes, validatorName(25+v))
		}
		started.Nodes, checker.faults = []string{"v0", "v1", "v2", "v3", "v4", "v5"}, []*history.Fault{absent, started}
		checker.addWaitsForWitnesses()
		checker.checkHalt(checker.clock.slotAt(timeOf(200)), checker.clock.slotAt(timeOf(305)))
		if got := rulesOf(checker.known.violations()); got != c.issue || len(checker.violations()) > 0 {
			t.Errorf("%s: want the known issue %q, got %q and %v", name, c.issue, got, checker.violations())
		}
	}
}

func TestAKnownIssueIsNamedAndFailsAStrictCheck(t *testing.T) {
	r, issue := newRunLedBy(3), knownWaits[emptyDisk]
	r.fault("isolate", 120, 240, "v3")
	r.fault("wipe", 120, 130, "v0")
	r.sendLater(12 * time.Second)
	if report := r.check(t, Limits{}); report.Count() > 0 || !strings.Contains(report.String(), "known issue: "+Durable.String()+": "+issue) {
		t.Errorf("by default: %v", report)
	}
	for _, shared := range []bool{false, true} {
		if report := r.check(t, Limits{Strict: true, SharedMachine: shared}); rulesOf(report.Violations) != issue {
			t.Errorf("strictly: %v", report)
		}
	}
}
