package check

import (
	"math"
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

func TestAHaltIsFoundWhicheverFaultsItSpans(t *testing.T) {
	fault := func(start, end int64, majority bool) record.Entry {
		return record.Entry{Start: start, End: end, Majority: majority}
	}
	for name, test := range map[string]struct {
		faults []record.Entry
		halt   bool
	}{
		"without a fault":               {nil, true},
		"across two faults":             {[]record.Entry{fault(1000, 3000, true), fault(3000, 5000, true)}, true},
		"after a majority has returned": {[]record.Entry{fault(1000, 2400, false)}, true},
		"before a majority is lost":     {[]record.Entry{fault(3600, 5000, false)}, true},
		"mostly without a majority":     {[]record.Entry{fault(1000, 2600, false)}, false},
		"broken by a time without one":  {[]record.Entry{fault(2900, 3100, false)}, false},
	} {
		c := checker{Report: newReport(), faults: test.faults, load: record.Entry{End: 6000}}
		c.progress(sightings{math.MaxInt64, 1000, 5000, 5500})
		if halt := len(c.Late) > 0; halt != test.halt {
			t.Errorf("%s: found a halt: %v, want %v", name, halt, test.halt)
		}
	}
}

func TestWhatAFaultExcuses(t *testing.T) {
	harmless := []record.Entry{{Start: origin, End: origin + 5000, Harmless: true}}
	overload := []record.Entry{{Start: origin, End: origin + 5000, Overload: true}}
	expectBroken(t, checker{faults: harmless}, refused("cut_off", 100, 110, 10_000), "9 within capacity nothing valid is refused")
	expectBroken(t, checker{faults: overload}, refused("overloaded", 100, 110, 10_000), "")
	expectBroken(t, checker{faults: overload}, refused("overloaded", 100, 700, 10_000), "9 an overloaded validator refuses at once")
	expectBroken(t, checker{faults: overload}, refused("overloaded", 6500, 6510, 10_000), "9 a fault does not make a light load an overload")

	send := refused("", 100, 110, 10_000)
	send.Error, send.Result = nil, &wire.Result{Acceptance: &wire.Acceptance{}}
	judge := func(state string, at int64, rule string) {
		t.Helper()
		c := checker{faults: overload, entries: []record.Entry{{Kind: "payment", End: origin + at, Result: &wire.Result{State: state}}}}
		if state == "final" {
			c.slots = map[wire.Acceptance]uint64{{}: 1}
			c.inclusions = map[wire.Bytes][]wire.Acceptance{send.Params.Payment: {{}}}
		}
		expectBroken(t, c, send, rule)
	}
	judge("final", 1600, "")
	judge("final", 1700, "8 the verdict takes at most 1.5 s under overload")
	judge("dropped", 1000, "9 under overload nothing is accepted and lost")
}

func TestAVerdictIsDueAfterOneAndAHalfSeconds(t *testing.T) {
	send := refused("", 100, 110, 10_000)
	send.Error, send.Result = nil, &wire.Result{Acceptance: &wire.Acceptance{}}
	answer := func(state string) record.Entry {
		return record.Entry{Kind: "payment", Start: origin + 1700, End: origin + 1700, Params: wire.Params{Wait: "final", TimeoutMS: 1500}, Result: &wire.Result{State: state}}
	}
	var c checker
	c.slots = map[wire.Acceptance]uint64{{}: 1}
	c.inclusions = map[wire.Bytes][]wire.Acceptance{send.Params.Payment: {{}}}
	c.entries = []record.Entry{answer("pending"), answer("final")}
	expectBroken(t, c, send, "8 after 1.5 s a current node has the verdict")
	c.entries, c.calmEnd = c.entries[1:], origin+10_000
	expectBroken(t, c, send, "8 the verdict takes at most 1.5 s without faults")
}

func TestARetiredKeySignsOnlyForItsOwnEpochAndAMomentMore(t *testing.T) {
	retired, chain := wire.TestKey("retired"), wire.Bytes(make([]byte, 32))
	m := model{baseSlots: []uint64{100}}
	m.network.ChainID, m.network.Genesis.Validators = chain, []wire.Bytes{retired.Public(), "kept"}
	m.network.Later = [][]wire.Bytes{{wire.TestKey("new").Public(), "kept"}}
	for _, test := range []struct {
		lane            int
		epoch, lastSlot uint64
		outlives        bool
	}{{0, 0, 104, false}, {0, 0, 105, true}, {1, 0, 105, false}, {0, 1, 105, false}, {0, 2, 105, true}} {
		s := wire.SubBlock{Acceptance: wire.Acceptance{Lane: test.lane, Mark: wire.Mark{Epoch: test.epoch << 32}, LastSlot: test.lastSlot}}
		if m.outlivesItsKey(s) != test.outlives {
			t.Errorf("%+v is misjudged", test)
		}
	}
	for epoch := range byte(2) {
		mark := wire.Bytes([]byte{3: epoch, 15: 1})
		if _, err := m.network.SubBlock(retired.SignSubBlock(chain + "\x00" + mark + wire.Bytes(make([]byte, 32+8+4)))); (err == nil) != (epoch == 0) {
			t.Errorf("in epoch %d: %v", epoch, err)
		}
	}
}

func TestAHaltOfTwoSecondsIsFoundUnlessAMajorityHasJustReturned(t *testing.T) {
	for majority, halt := range map[bool]bool{true: true, false: false} {
		c := checker{Report: newReport(), faults: []record.Entry{{Start: 900, End: 1100, Majority: majority}}, load: record.Entry{End: 4000}}
		if c.progress(sightings{math.MaxInt64, 1000, 3000, 3500}); halt != (len(c.Late) > 0) {
			t.Errorf("after a fault that left a majority (%v): %v", majority, c.Late)
		}
	}
}

// The fault lasts for the first 5 s, and the sends are for lane 0.
func TestAFaultExcusesOnlyItsOwnNodesAndMoments(t *testing.T) {
	const refusal, verdict = "9 within capacity nothing valid is refused", "8 the verdict takes at most 1.5 s while a majority is connected"
	under := func(majority bool, touched ...string) checker {
		fault := record.Entry{Start: origin, End: origin + 5000, Majority: majority, Touched: touched}
		return checker{faults: []record.Entry{fault}, load: record.Entry{Validators: []string{"lane"}}}
	}
	cutOff := func(at int64) record.Entry {
		e := refused("cut_off", at, at, 20_000)
		e.Node = "door"
		return e
	}
	expectBroken(t, under(true, "other"), cutOff(3000), refusal)
	expectBroken(t, under(true, "other"), cutOff(1000), "")
	expectBroken(t, under(true, "door"), cutOff(3000), "")
	expectBroken(t, under(true, "lane"), cutOff(8000), "")
	expectBroken(t, under(true, "lane"), cutOff(9000), refusal)
	expectBroken(t, under(true), cutOff(3000), "")
	expectBroken(t, under(false, "other"), cutOff(3000), "")

	send := refused("", 100, 110, 10_000)
	send.Error, send.Result = nil, &wire.Result{Acceptance: &wire.Acceptance{}}
	told := func(c checker) checker {
		c.entries = []record.Entry{{Kind: "payment", Node: "first"}, {Kind: "payment", Node: "second", End: origin + 1700, Result: &wire.Result{State: "dropped"}}}
		return c
	}
	expectBroken(t, told(under(true, "lane")), send, verdict)
	expectBroken(t, told(under(true, "first")), send, "")
	expectBroken(t, told(under(false, "other")), send, "")
}
