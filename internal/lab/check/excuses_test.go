package check

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// Not even a shared machine is forgiven more than this.
func TestWhatEachFaultOfTheNetworkExcuses(t *testing.T) {
	dropAt := func(seq uint64) func(*run) { return func(r *run) { r.reportDropped(r.lose(seq), seq+10) } }
	// Each fault begins at partial block 50, which is 5 s into the run, and never ends.
	for name, c := range map[string]struct {
		plant     func(*run)
		excusedBy string
	}{
		"a drop 0.7 s before": {dropAt(43), "mute vanish"},
		"a drop 0.3 s before": {dropAt(47), "mute vanish squeeze throttle"},
		"a drop 0.3 s after":  {dropAt(53), "mute vanish squeeze throttle"},
		"a drop 0.7 s after":  {dropAt(57), "mute vanish"},
		"a revocation":        {func(r *run) { r.detour(62) }, "mute vanish squeeze throttle"},
		"a refusal":           {func(r *run) { r.refuse(62, api.Refusef(api.CodeCutOff, "alone")) }, "mute vanish squeeze throttle loss"},
		"a lost reply":        {func(r *run) { r.send(63, ordinary).Reply = nil }, "mute vanish"},
		"a halt":              {func(r *run) { r.sendLater(time.Minute) }, "mute vanish"},
		"a drop with a slow reply": {func(r *run) {
			send := r.lose(62)
			send.Answered = send.Asked.Add(time.Second)
			r.reportDropped(send, 75)
		}, "mute vanish squeeze throttle loss"},
		"a drop with a slow reply from another site": {func(r *run) {
			send := r.lose(62)
			send.Far, send.Answered = true, send.Asked.Add(time.Second)
			r.reportDropped(send, 75)
		}, "mute vanish throttle loss"},
		"a lost reply that crossed another link": {func(r *run) {
			send := r.send(63, ordinary)
			send.Far, send.ClientSite, send.Node, send.Reply = true, 1, "v9", nil
		}, "mute vanish"},
		"a lost reply from another site": {func(r *run) {
			send := r.send(63, ordinary)
			send.Far, send.Reply = true, nil
		}, "mute vanish squeeze"},
	} {
		for _, do := range []string{"mute", "vanish", "throttle", "squeeze", "loss"} {
			t.Run(name+"/"+do, func(t *testing.T) {
				t.Parallel()
				r := newRun().play()
				r.add(&history.Fault{Do: do, Nodes: []string{"v0", "v1", "v2"}, From: timeOf(50)})
				c.plant(r)
				report := r.check(t, Limits{SharedMachine: true})
				if want := strings.Contains(c.excusedBy, do); want != (len(report.Violations) == 0) {
					t.Errorf("want it excused: %t, got %v", want, report)
				}
			})
		}
	}
}

// sharedChecker has read nothing, and is for a shared machine.
func sharedChecker() *checker {
	c := newChecker(Limits{SharedMachine: true})
	c.network = newRun().network
	return c
}

func TestALinkThatWidensExcusesNoDrop(t *testing.T) {
	for _, do := range []string{history.DoThrottle, history.DoSqueeze} {
		for name, c := range map[string]struct {
			earlier history.Fault
			excused bool
		}{
			"it was thinner":               {history.Fault{Nodes: []string{"v0"}, Until: timeOf(50), Mbit: 12}, false},
			"it stays thinner":             {history.Fault{Nodes: []string{"v0"}, Mbit: 12}, false},
			"it was wider":                 {history.Fault{Nodes: []string{"v0"}, Until: timeOf(50), Mbit: 200}, true},
			"it was thinner, 2 s before":   {history.Fault{Nodes: []string{"v0"}, Until: timeOf(30), Mbit: 12}, true},
			"another link was the thinner": {history.Fault{Nodes: []string{"v1"}, Until: timeOf(50), Mbit: 12}, true},
			"nobody knows what it was":     {history.Fault{Nodes: []string{"v0"}, Until: timeOf(50)}, true},
		} {
			checker := sharedChecker()
			c.earlier.Do, c.earlier.From = do, timeOf(10)
			checker.faults = []*history.Fault{&c.earlier, {Do: do, Nodes: []string{"v0"}, From: timeOf(50), Mbit: 100}}
			checker.indexFaults()
			checker.upset(harmAt(harmDrop, timeOf(52)), Included, "dropped", "a payment")
			if checker.checkUpsets(); c.excused != (len(checker.violations()) == 0) {
				t.Errorf("%s, %s: got %v", do, name, checker.violations())
			}
		}
	}
}

func TestASlowReadNodeExcusesOnlyRefusalsAtReadNodes(t *testing.T) {
	for name, c := range map[string]struct {
		kind    harmKind
		node    string
		excused bool
	}{
		"a refusal at a read node": {harmRefusal, "r1", true},
		"a refusal at a validator": {harmRefusal, "v1", false},
		"a reset":                  {harmDisorder, "r0", false},
		"a revocation":             {harmDisorder, "", false},
		"a drop":                   {harmDrop, "", false},
		"a lost reply":             {harmNoReply, "r1", false},
	} {
		checker := sharedChecker()
		checker.faults = []*history.Fault{{Do: history.DoSlow, Nodes: []string{"r0"}, From: timeOf(50), By: history.Offset(time.Second)}}
		checker.indexFaults()
		checker.timeReply(history.Exchange{Node: "r0", Asked: timeOf(60), Answered: timeOf(70)}) // That is no stall.
		checker.upset(harm{kind: c.kind, at: timeOf(62), began: timeOf(62), node: c.node}, Included, "upset", "something")
		if checker.checkUpsets(); c.excused != (len(checker.violations()) == 0) {
			t.Errorf("%s: got %v", name, checker.violations())
		}
	}
}

// The heartbeats arrive 8 s after the node stopped, and it had 5 s to say so.
func TestHeartbeatsAreJudgedWithoutTheirTimeOnTheWay(t *testing.T) {
	for name, c := range map[string]struct {
		fault        history.Fault
		far, excused bool
	}{
		"a very slow node":         {history.Fault{Do: "slow", Nodes: []string{"r8"}, By: history.Offset(4 * time.Second)}, false, true},
		"a slightly slow node":     {history.Fault{Do: "slow", Nodes: []string{"r8"}, By: history.Offset(400 * time.Millisecond)}, false, false},
		"another slow node":        {history.Fault{Do: "slow", Nodes: []string{"r7"}, By: history.Offset(4 * time.Second)}, false, false},
		"across a squeezed link":   {history.Fault{Do: "squeeze", Nodes: []string{"v0", "r8"}}, true, true},
		"behind the squeezed link": {history.Fault{Do: "squeeze", Nodes: []string{"v0", "r8"}}, false, false},
	} {
		r := newRun().play()
		r.stall(false)
		r.records[len(r.records)-lateHeartbeats-1].(*history.Subscribed).Far = c.far
		c.fault.From = timeOf(6)
		r.add(&c.fault)
		if report := r.check(t, Limits{SharedMachine: true}); c.excused != (len(report.Violations) == 0) {
			t.Errorf("%s: %v", name, report)
		}
	}
}

func TestHeartbeatsThatAVanishedNodeDeliversLateAreJudgedAsOfThen(t *testing.T) {
	for from, wantViolation := range map[uint64]bool{6: false, 80: true} {
		r := newRun().play()
		r.stall(false)
		r.fault("vanish", from, 85, "r8")
		if report := r.check(t, Limits{SharedMachine: true}); wantViolation != (len(report.Violations) > 0) {
			t.Errorf("vanished from partial block %d: %v", from, report)
		}
	}
}

func TestAStalledChainExcusesNoDropWhileLinksAreWeak(t *testing.T) {
	for _, do := range []string{history.DoThrottle, history.DoSqueeze, history.DoLoss} {
		for seq, wantViolation := range map[uint64]bool{80: true, 200: false} {
			c := sharedChecker()
			c.faults = []*history.Fault{{Do: do, Nodes: []string{"v0"}, From: timeOf(50), Until: timeOf(100)}}
			c.indexFaults()
			c.upsets.chainStalls.mark(timeOf(seq), timeOf(seq+5))
			c.upset(harmAt(harmDrop, timeOf(seq)), Included, "dropped", "a payment")
			if c.checkUpsets(); wantViolation != (len(c.violations()) > 0) {
				t.Errorf("%s, and a drop at partial block %d: got %v", do, seq, c.violations())
			}
		}
	}
}

func TestAKeyMayBeUnknownOnlyUntilItsBlockHasClosed(t *testing.T) {
	const granted = 33
	settled := func(r *run) *chain.ID { return &r.send(granted, ordinary).ID }
	for name, c := range map[string]struct {
		grant      func(*run) *chain.ID
		denial     chain.Denial
		sinceClose time.Duration
		right      bool
	}{
		"just before":         {settled, chain.KeyUnknown, -time.Millisecond, true},
		"just after":          {settled, chain.KeyUnknown, time.Millisecond, false},
		"another denial":      {settled, chain.OverBudget, -time.Millisecond, false},
		"a grant that failed": {func(r *run) *chain.ID { return new(r.pay(granted, 0, 7).ID) }, chain.KeyUnknown, time.Second, true},
		"a first key":         {func(*run) *chain.ID { return nil }, chain.KeyUnknown, -time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, closing := newRun().play(), uint64(granted)
			for !r.wholes[closing].Closes {
				closing++
			}
			send := r.refuse(closing, api.Deny(c.denial))
			send.Grant, send.Asked = c.grant(r), r.wholes[closing].Due().Add(c.sinceClose)
			if report := r.check(t, Limits{Strict: true}); c.right != (len(report.Violations) == 0) {
				t.Errorf("want it right: %t, got %v", c.right, report)
			}
		})
	}
}
