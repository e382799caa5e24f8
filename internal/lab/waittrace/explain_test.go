package waittrace

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/node/monitor"
)

const ms = time.Millisecond

var start = time.Unix(1_800_000_000, 0)

func at(step monitor.Step, lane chain.Validator, number uint64, from, until time.Duration) entry {
	return entry{step, lane, number, start.Add(from * ms), start.Add(until * ms)}
}

// explain has v0 propose partial block 7 with a sub-block of v2's. r0 follows v1, and r1 follows v0.
func explain(t *testing.T, samples ...Sample) *Report {
	t.Helper()
	dir := t.TempDir()
	for node, entries := range map[string][]entry{
		"v0": {at(monitor.Checked, 2, 5, 1006, 1010), at(monitor.Checked, 2, 5, 9000, 9001), at(monitor.Proposed, 0, 7, 1015, 1021), at(monitor.Shown, 0, 7, 1040, 1040)},
		"v1": {at(monitor.Checked, 2, 5, 1004, 1005), at(monitor.Followed, 0, 7, 1028, 1037), at(monitor.Shown, 0, 7, 1036, 1036)},
		"v2": {at(monitor.Proposed, 0, 7, 1001, 1002)}, // revoked
		"r0": {at(monitor.Received, 1, 7, 1045, 1055), at(monitor.Shown, 0, 7, 1066, 1066), at(monitor.Published, 0, 7, 1068, 1068)},
		"r1": {at(monitor.Received, 0, 7, 1045, 1055), at(monitor.Shown, 0, 7, 1066, 1066)},
	} {
		var file []byte
		for _, e := range entries {
			file = e.append(file)
		}
		if err := os.WriteFile(filepath.Join(dir, node+Suffix), append(file, "torn"...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	report, err := Explain(start, geo.Regions(), samples, dir)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

var usual = Sample{Scheduled: 1000 * ms, Sent: 1001 * ms, Accepted: 1003 * ms, Lane: 2, Mark: 5, Node: "r0", Seq: 7, Paid: 1078 * ms}

func TestEachStepGetsItsPartOfTheWait(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Sample)
		want   []float64
	}{
		"through every step":       {func(*Sample) {}, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 2, 0, 10, 0, 0}},
		"with a slow load":         {func(s *Sample) { s.SentLate, s.ReadLate = 2*ms, 7*ms }, []float64{2, 0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 2, 0, 3, 0, 7}},
		"with a long event":        {func(s *Sample) { s.Spread, s.Left, s.Turned = 4*ms, "r1", 500*ms }, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 2, 0, 6, 4, 0}},
		"after a move":             {func(s *Sample) { s.Left, s.Turned = "r1", 1075*ms }, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 2, 7, 3, 0, 0}},
		"in the proposer's lane":   {func(s *Sample) { s.Lane = 0 }, []float64{0, 1, 2, 0, 0, 12, 6, 7, 8, 9, 10, 11, 2, 0, 10, 0, 0}},
		"at the proposer's reader": {func(s *Sample) { s.Node = "r1" }, []float64{0, 1, 2, 3, 4, 5, 6, 19, 0, 5, 10, 11, 0, 0, 12, 0, 0}},
		"without a read node":      {func(s *Sample) { s.Node = "v1" }, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0, 0, 0, 42, 0, 0}},
		"with a late acceptance":   {func(s *Sample) { s.Accepted = 1050 * ms }, []float64{0, 1, 5, 0, 4, 5, 6, 7, 8, 9, 10, 11, 2, 0, 10, 0, 0}},
	} {
		sample := usual
		c.change(&sample)
		var got []float64
		for _, step := range explain(t, sample).Steps {
			got = append(got, step.Mean)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheSlowestHundredthIsSummedUpApart(t *testing.T) {
	late, lost := usual, usual
	late.Scheduled, lost.Seq = 500*ms, 8
	r := explain(t, append(slices.Repeat([]Sample{usual}, 99), late, lost)...)
	if r.Traced != 100 || r.Untraced != 1 || r.Steps[1].Mean != 6 || r.Steps[1].Slowest != 501 || r.Steps[2].Slowest != 2 {
		t.Errorf("got %v", r)
	}
}

func TestLatePurchasesAreBlamedOnAStepAndItsNode(t *testing.T) {
	unsent, unseen, later := usual, usual, usual
	unsent.Scheduled, unseen.Paid, later.Paid = 500*ms, 1466*ms, 1666*ms
	unread := unseen
	unread.ReadLate, unread.Host = 390*ms, "host3"
	r := explain(t, append(slices.Repeat([]Sample{usual}, 96), unsent, unseen, later, unread)...)
	if want := []Delay{{"to the shop's host", "r0", 2, 498}, {"until it is sent", "v2", 1, 501}, {"the load reads it", "host3", 1, 390}}; r.Late != 4 || !slices.Equal(r.Delays, want) {
		t.Errorf("got %v", r)
	}
}

func TestTheTimeBeforeAShopMovesIsBlamedOnTheNodeThatItLeft(t *testing.T) {
	moved := usual
	moved.Left, moved.Turned, moved.Paid = "r1", 1468*ms, 1470*ms
	if r, want := explain(t, append(slices.Repeat([]Sample{usual}, 99), moved)...), []Delay{{"the shop turns to it", "r1", 1, 400}}; !slices.Equal(r.Delays, want) {
		t.Errorf("got %v", r)
	}
}

func TestAStepHasItsOwnPercentiles(t *testing.T) {
	late := usual
	late.Scheduled = 500 * ms
	r := explain(t, append(slices.Repeat([]Sample{usual}, 98), late, late)...)
	if got, want := r.Steps[1].Alone, (Spread{1, 501}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPhasesSayWhenHalfMostAndAllOfTheNodesWereDone(t *testing.T) {
	n := newNotes(start, nil, []Sample{{Seq: 1}, {Seq: 2}, {Seq: 3}})
	for seq, began := range map[uint64]time.Duration{1: 100, 2: 200, 3: 300} {
		n.add("v0", at(monitor.Proposed, 0, seq, began, began+5))
		n.add("v0", at(monitor.Shown, 0, seq, began+900, began+900))
		for v := time.Duration(1); v <= 10; v++ {
			arrives, node := began+v*time.Duration(seq), fmt.Sprintf("v%d", v)
			n.add(node, at(monitor.Followed, 0, seq, arrives, arrives+3))
			n.add(node, at(monitor.Shown, 0, seq, arrives+2, arrives+2))
		}
	}
	n.add("v4", at(monitor.Proposed, 0, 3, 700, 705))
	laggards := []Laggard{{"v10", 100}}
	want := []Phase{
		{"the proposer made it", Spread{5, 5}, Spread{5, 5}, Spread{5, 5}, []Laggard{{"v0", 100}}},
		{Name: "validators, the limit"},
		{"validators have it", Spread{5, 10}, Spread{9, 18}, Spread{10, 20}, laggards},
		{"validators show it", Spread{7, 12}, Spread{11, 20}, Spread{12, 22}, laggards},
	}
	if got := n.phases(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestANodeThatLeapsOverPartialBlocksIsLateForEach(t *testing.T) {
	n := newNotes(start, nil, []Sample{{Seq: 1}, {Seq: 2}})
	for seq, began := range map[uint64]time.Duration{1: 100, 2: 200} {
		n.add("v0", at(monitor.Proposed, 0, seq, began, began+5))
		n.add("r0", at(monitor.Shown, 0, seq, began+10, began+10))
	}
	n.add("r1", at(monitor.Shown, 0, 2, 900, 900))
	n.add("r2", at(monitor.Shown, 0, 150, 5100, 5100))
	want := Phase{"read nodes show it", Spread{700, 800}, Spread{4900, 5000}, Spread{4900, 5000}, []Laggard{{"r2", 100}}}
	if got := n.phases(); !reflect.DeepEqual(got[len(got)-1], want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// The wallet and the shop are in region 0 with the proposer, and the lane is a round trip of 40 ms away.
func TestTheLimitIsTheDirectWayAndTheWaitForTheBeat(t *testing.T) {
	r := explain(t, slices.Repeat([]Sample{usual}, 1000)...)
	if math.Abs(r.Limit.P50-(41+50)) > 1 || math.Abs(r.Limit.P99-(41+99)) > 1 {
		t.Errorf("got %v", r.Limit)
	}
}

func BenchmarkNote(b *testing.B) {
	trace, err := Open(os.DevNull)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		trace(monitor.Checked, 1, 2, ms)
	}
}
