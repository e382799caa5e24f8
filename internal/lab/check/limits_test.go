package check

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

const (
	lateVerdict  = "a verdict came late"
	halted       = "a running majority stopped finalizing"
	needlessDrop = "an accepted payment was dropped, without a fault"
	turnedAway   = "a valid payment was turned away, without a fault"
)

// newRunLedBy returns a played run in which one validator proposes every block, so that faults can miss the proposer.
func newRunLedBy(proposer chain.Validator) *run {
	r := newRun()
	r.beforeExecuting = func(w *chain.Whole) { w.Term, w.Next = chain.Round(w.Block).Term(proposer), proposer }
	return r.play()
}

func (r *run) dropAt(seq uint64) { r.reportDropped(r.lose(seq), seq+10) }

// slowKill kills a node for a moment at the start, and states how long it may need to recover.
func (r *run) slowKill(node string, recovery time.Duration) {
	r.add(&history.Fault{Do: history.DoKill, Nodes: []string{node}, From: timeOf(1), Until: timeOf(2), RecoversWithin: history.Offset(recovery)})
}

func (r *run) cutOffAt(seq uint64) { r.refuse(seq, api.Refusef(api.CodeCutOff, "alone")) }

// holdUp makes every subscriber hear of the blocks from one partial block to another only at the time of the second.
func (r *run) holdUp(from, until uint64) {
	for _, record := range r.records {
		if e, ok := record.(*history.Event); ok && e.Position.Seq >= from && e.Position.Seq < until {
			e.At = timeOf(until)
		}
	}
}

// Drops and refusals are of lane 0, at v0, and v3 is the proposer. Until partial block 50 the subscribers are at r0, r1 and r2.
// A case without a rule is excused. Each of the others is a violation by default, and is only reported on a shared machine.
func TestThePromisesAreHeldAsWritten(t *testing.T) {
	for name, c := range map[string]struct {
		rule  string
		plant func(*run)
	}{
		"a final verdict after 1.4 s": {"", func(r *run) { r.holdUp(21, 34) }},
		"a final verdict after 1.6 s": {lateVerdict, func(r *run) { r.holdUp(21, 36) }},
		"a drop within the recovery that its fault states": {"", func(r *run) {
			r.slowKill("v0", time.Minute)
			r.dropAt(42)
		}},
		"a drop after the recovery that its fault states": {needlessDrop, func(r *run) {
			r.slowKill("v0", time.Second)
			r.dropAt(22)
		}},
		"a drop within the recovery that another fault states": {needlessDrop, func(r *run) {
			r.fault("kill", 1, 2, "v0")
			r.slowKill("r5", time.Minute)
			r.dropAt(42)
		}},
		"a late verdict, with a minority down": {lateVerdict, func(r *run) {
			r.fault("kill", 20, 40, "v1")
			r.holdUp(21, 40)
		}},
		"a late verdict, on thin links": {lateVerdict, func(r *run) {
			r.fault("throttle", 20, 40, "v0", "v1", "v2", "v3")
			r.holdUp(21, 40)
		}},
		"a late verdict, without a majority": {"", func(r *run) {
			r.fault("kill", 22, 40, "v1", "v2")
			r.holdUp(21, 40)
		}},
		"a late verdict, at paused read nodes": {"", func(r *run) {
			r.fault("pause", 20, 40, "r0", "r1", "r2")
			r.holdUp(21, 40)
		}},
		"a late verdict, while another read node is paused": {lateVerdict, func(r *run) {
			r.fault("pause", 20, 40, "r7")
			r.holdUp(21, 40)
		}},
		"a late no, to a wallet whose validator is paused": {"", func(r *run) {
			r.fault("pause", 32, 55, "v0")
			r.reportDropped(r.lose(32), 56)
		}},
		"a late no, after the proposer has died": {lateVerdict, func(r *run) {
			r.fault("kill", 32, 55, "v3")
			r.reportDropped(r.lose(32), 56)
		}},

		"two slots without a block":   {"", func(r *run) { r.sendLater(1200 * time.Millisecond) }},
		"three slots without a block": {halted, func(r *run) { r.sendLater(1700 * time.Millisecond) }},
		"a halt of 25 s":              {halted, func(r *run) { r.sendLater(25 * time.Second) }},
		"a halt while a majority rejoins": {"", func(r *run) {
			r.fault("kill", 120, 140, "v0", "v1")
			r.sendLater(6 * time.Second)
		}},
		"a halt that outlasts its rejoining": {halted, func(r *run) {
			r.fault("kill", 120, 140, "v0", "v1")
			r.sendLater(8 * time.Second)
		}},

		"an answer that is 0.9 s behind": {"", func(r *run) { r.add(r.balance("r9", 39, 29)) }},
		"an answer that is 1.1 s behind": {"an old answer was not marked stale", func(r *run) { r.add(r.balance("r9", 41, 29)) }},
		"heartbeats that are 2 s behind": {"a stalled stream was not marked stale", func(r *run) {
			r.stall(false)
			for i, record := range r.records[len(r.records)-lateHeartbeats:] {
				record.(*history.Event).At = timeOf(30 + uint64(i))
			}
		}},

		"a drop as its validator dies":         {"", func(r *run) { r.fault("kill", 35, 40, "v0"); r.dropAt(32) }},
		"a drop as the proposer dies":          {"", func(r *run) { r.fault("kill", 35, 40, "v3"); r.dropAt(32) }},
		"a drop as a majority is lost":         {"", func(r *run) { r.fault("kill", 35, 40, "v1", "v2"); r.dropAt(32) }},
		"a drop as another validator dies":     {needlessDrop, func(r *run) { r.fault("kill", 35, 40, "v1"); r.dropAt(32) }},
		"a drop 1.5 s before a fault":          {needlessDrop, func(r *run) { r.fault("kill", 47, 50, "v0"); r.dropAt(32) }},
		"a drop 3 s after a pause":             {needlessDrop, func(r *run) { r.fault("pause", 1, 10, "v0"); r.dropAt(41) }},
		"a drop as another validator is thin":  {needlessDrop, func(r *run) { r.fault("throttle", 31, 40, "v1"); r.dropAt(32) }},
		"a refusal by a validator just back":   {"", func(r *run) { r.fault("kill", 1, 10, "v0"); r.cutOffAt(40) }},
		"a refusal 4 s after it was back":      {turnedAway, func(r *run) { r.fault("kill", 1, 10, "v0"); r.cutOffAt(50) }},
		"a refusal while another one is down":  {turnedAway, func(r *run) { r.fault("kill", 1, 90, "v1"); r.cutOffAt(40) }},
		"a revocation as the proposer dies":    {"", func(r *run) { r.fault("kill", 33, 40, "v3"); r.detour(32) }},
		"a revocation as another one dies":     {"provisional state was undone, without a fault", func(r *run) { r.fault("kill", 33, 40, "v1"); r.detour(32) }},
		"a lost reply while another is paused": {"a send got no reply, without a fault", func(r *run) { r.fault("pause", 30, 40, "v2"); r.send(33, ordinary).Reply = nil }},
		"a drop after a slow reply": {needlessDrop, func(r *run) {
			send := r.lose(32)
			send.Answered = send.Asked.Add(time.Second)
			r.reportDropped(send, 45)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRunLedBy(3)
			c.plant(r)
			expectOnlyByDefault(t, r, c.rule)
		})
	}
}

func TestAStallOfTheChainExcusesNothing(t *testing.T) {
	r := newRun()
	r.beforeExecuting = func(w *chain.Whole) {
		if w.Block == runBlocks { // it comes a slot late
			w.Slot++
		}
	}
	r.play().cutOffAt(115)
	expectOnlyByDefault(t, r, turnedAway)
}

func expectOnlyByDefault(t *testing.T, r *run, rule string) {
	t.Helper()
	first := func(found []Violation) string {
		if len(found) == 0 {
			return ""
		}
		return found[0].Rule
	}
	if report := r.check(t, Limits{}); first(report.Violations) != rule || len(report.Tolerated) > 0 {
		t.Errorf("by default, want %q, got %v", rule, report)
	}
	if report := r.check(t, Limits{SharedMachine: true}); first(report.Tolerated) != rule || len(report.Violations) > 0 {
		t.Errorf("on a shared machine, want %q tolerated, got %v", rule, report)
	}
}
