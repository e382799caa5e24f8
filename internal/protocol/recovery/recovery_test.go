package recovery

import (
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
)

// disks counts witnesses by their trust.
type disks struct{ empty, unproven, proven, rejoined, anchored int }

// ofForty returns their evidence. Those with data hold 100 partial blocks.
func (d disks) ofForty(protocol chain.Protocol) Evidence {
	e := Evidence{Network: chaintest.NewNetworkIn(protocol, 40, 1, 0).Network, Roll: 7}
	add := func(count int, w Witness, trust chainlog.Trust) {
		for range count {
			w.Validator, w.Trust = chain.Validator(len(e.Witnesses)), trust
			e.Witnesses = append(e.Witnesses, w)
		}
	}
	full := Witness{HardState: chainlog.HardState{Last: raftlog.Place{Term: chain.Round(9).Start(), Index: 110}}, Report: Report{Head: 100, Locked: 99}}
	add(d.empty, Witness{}, chainlog.DiskEmpty)
	add(d.unproven, full, chainlog.DiskUnproven)
	add(d.proven, full, chainlog.DiskProven)
	add(d.rejoined, full, chainlog.DiskRejoined)
	full.Anchored = true
	add(d.anchored, full, chainlog.DiskProven)
	return e
}

func TestWhatFortyValidatorsWaitFor(t *testing.T) {
	for _, test := range []struct {
		disks
		because Reason
		missing int
	}{
		{disks: disks{unproven: 1, rejoined: 20}},
		{disks: disks{proven: 21}},
		{disks: disks{proven: 2, rejoined: 19}},
		{disks: disks{empty: 1, anchored: 20}},
		{disks{anchored: 19, proven: 1, empty: 19}, WitnessesAbsent, 1},
		{disks{rejoined: 20}, NoMajority, 1},
		{disks{proven: 20, unproven: 18}, WitnessesAbsent, 1},
		{disks{proven: 1, rejoined: 19, unproven: 19}, WitnessesAbsent, 1},
		{disks{unproven: 6, rejoined: 19}, WitnessesAbsent, 1},
		{disks{unproven: 21}, WitnessesAbsent, 19},
		{disks{unproven: 39}, WitnessesAbsent, 1},
		{disks{unproven: 40}, NoOrder, 0},
		{disks{empty: 20, unproven: 20}, NoOrder, 0},
		{disks{empty: 21, unproven: 19}, DisksLost, 0},
		{disks{empty: 40}, NoOrder, 0},
	} {
		if wait := test.ofForty(chain.LatestProtocol).Decide(chainlog.DiskUnproven); wait.Because != test.because || wait.Missing != test.missing {
			t.Errorf("%+v: it waits for %d more, because %q", test, wait.Missing, wait.Because)
		}
	}
}

func TestAnOrderCountsOnlyWhileAllHoldItAndOnlyForTheLongestLog(t *testing.T) {
	e := disks{unproven: 40}.ofForty(chain.LatestProtocol)
	for i := range e.Witnesses {
		if !e.Decide(chainlog.DiskUnproven).Waiting() {
			t.Fatalf("%d are enough", i)
		}
		e.Witnesses[i].Ordered = e.Roll
	}
	e.Witnesses[5].Last.Index++
	if e.Decide(chainlog.DiskUnproven).Waiting() || e.Supports(e.Witnesses[0].Last, 0) || !e.Supports(e.Witnesses[5].Last, 0) {
		t.Error("it should go on, from the longest log alone")
	}
	if e.Roll++; !e.Decide(chainlog.DiskUnproven).Waiting() {
		t.Error("the order outlasts one of its processes")
	}
}

func TestAnOrderAcceptsNoLossThatAnybodyKnowsOf(t *testing.T) {
	e := disks{empty: 20, unproven: 20}.ofForty(chain.LatestProtocol)
	if e.Witnesses[0].OnceLocked = 100; e.Check(Order{AtLeast: 100}) != nil {
		t.Error("a true order is not taken")
	}
	for _, order := range []Order{{AtLeast: 101}, {Epoch: 1}, {First: true}} {
		if err := e.Check(order); !errors.Is(err, ErrRefused) {
			t.Errorf("%+v gives %v", order, err)
		}
	}
	if e.Witnesses[0].OnceLocked++; e.Check(Order{}) == nil || !slices.Equal(e.Decide(chainlog.DiskEmpty).Forgetful, []chain.Validator{0}) {
		t.Error("it passes over what validator 0 had locked")
	}
}

func TestAnOrderMayNameTheEpochWhoseBaseTheLongestLogHolds(t *testing.T) {
	e := disks{unproven: 40}.ofForty(chain.LatestProtocol)
	longest := &e.Witnesses[5]
	if longest.Last.Index, longest.Changing = 111, true; !errors.Is(e.Check(Order{Epoch: 1}), ErrRefused) {
		t.Error("the act alone is enough, though its block may have closed otherwise")
	}
	if longest.Begins = 1; e.Check(Order{Epoch: 1}) != nil || e.Check(Order{Epoch: 2}) == nil {
		t.Error("it should take that epoch, and no later one")
	}
}

func TestListsOfValidatorsAreShortened(t *testing.T) {
	if got := List([]chain.Validator{0, 1, 2, 5, 7, 8}); got != "0-2, 5, 7-8" {
		t.Error(got)
	}
}

func FuzzReport(f *testing.F) {
	f.Add((&Report{Head: 1, Locked: 2, OnceLocked: 3, Ordered: 5, FrozenFor: 6e6, Begins: 7, Changing: true, Anchored: true}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if report, err := chain.Decode[Report](data); err == nil {
			if again, err := chain.Decode[Report](report.Append(nil)); err != nil || *again != *report || report.FrozenFor < 0 {
				t.Errorf("%+v reads back as %+v: %v", report, again, err)
			}
		}
	})
}
