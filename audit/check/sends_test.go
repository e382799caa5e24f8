package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const origin = 1_800_000_000_000 // the tests' times are milliseconds after this

func refused(reason string, start, end, expiry int64) record.Entry {
	key := wire.TestKey("payer")
	purchase := wire.Purchase{Payer: key.Address(), Payee: key.Address(), Amount: 1, Salt: "8 bytes.", Expiry: uint64(origin+expiry) / 1000}
	e := record.Entry{Kind: "send", Start: origin + start, End: origin + end, Error: &wire.Error{}}
	e.Params.Payment = key.Sign(wire.Bytes(make([]byte, 32)), purchase, 0, 1)
	e.Error.Data.Reason, e.Error.Data.Refused = reason, true
	return e
}

// expectBroken judges one send to 40 validators. An empty rule means that it must break none.
func expectBroken(t *testing.T, c checker, send record.Entry, rule string) {
	t.Helper()
	c.Report, c.entries = newReport(), append(c.entries, send)
	c.network.Genesis.Validators = make([]wire.Bytes, 40)
	c.sends()
	broken := slices.Concat(slices.Collect(maps.Keys(c.Wrong)), slices.Collect(maps.Keys(c.Late)))
	if !slices.Equal(broken, slices.DeleteFunc([]string{rule}, func(r string) bool { return r == "" })) {
		t.Errorf("broke %q, want %q", broken, rule)
	}
}

func TestOverloadedNeedsAMeasuredOverload(t *testing.T) {
	const light = "9 a fault does not make a light load an overload"
	const slow = "9 an overloaded validator refuses at once"
	const tenth = origin / record.TenthMS
	others := record.Demand{tenth: 2500, tenth + 1: 27_000, tenth + 2: 2500, tenth + 3: 7499, tenth + 4: 7500}
	measured := Crowd{Others: others, Capacity: 75_000}
	for name, test := range map[string]struct {
		checker
		start, end int64
		broken     string
	}{
		"in a rush":                          {checker{crowd: measured}, 110, 120, ""},
		"answered in a rush":                 {checker{crowd: measured}, 90, 110, ""},
		"sent in a rush":                     {checker{crowd: measured}, 190, 210, ""},
		"sent in a rush, and held a slot":    {checker{crowd: measured}, 110, 610, ""},
		"sent in a rush, and held longer":    {checker{crowd: measured}, 110, 611, slow},
		"held until a rush came":             {checker{crowd: measured}, -2000, 110, slow},
		"just before a rush":                 {checker{crowd: measured}, 90, 99, light},
		"just after a rush":                  {checker{crowd: measured}, 200, 210, light},
		"held back across a rush":            {checker{crowd: measured}, 90, 210, light},
		"at capacity, with the recorder's":   {checker{crowd: measured}, 310, 320, light},
		"over capacity, with the recorder's": {checker{crowd: measured}, 410, 420, ""},
		"at a time that was not counted":     {checker{crowd: measured}, 910, 920, light},
		"without a capacity":                 {checker{crowd: Crowd{Others: others}}, 110, 120, light},
		"without measurements":               {checker{}, 110, 120, light},
		"in a rush before any fault": {
			checker{crowd: measured, calmEnd: origin + 10_000}, 110, 120, "9 within capacity nothing valid is refused",
		},
	} {
		t.Run(name, func(t *testing.T) {
			expectBroken(t, test.checker, refused("overloaded", test.start, test.end, 10_000), test.broken)
		})
	}
}

func TestAnAccountThatNeverChangedItsKeysIsNeverDenied(t *testing.T) {
	c := checker{model: model{headers: []wire.Header{{}, {Seq: 1, Hash: "final"}}}}
	for _, reason := range []string{"key_unknown", "account_stopped", "over_budget"} {
		for _, branch := range []wire.Bytes{"final", "revoked"} {
			denied := refused(reason, 0, 10, 10_000)
			denied.Error.Data.AsOf = wire.Position{Seq: 1, Hash: branch}
			expectBroken(t, c, denied, "9 a valid payment is not called invalid")
		}
	}
}

func TestARefusedPurchaseIsNotInTheChainEvenAsVoid(t *testing.T) {
	send := refused("nonce_reused", 0, 10, 10_000)
	m := model{inclusions: map[wire.Bytes][]wire.Acceptance{send.Params.Payment: {{}}}, voids: map[wire.Bytes]int{send.Params.Payment: 1}}
	expectBroken(t, checker{model: m}, send, "8 what is refused or dropped never takes effect")
}

func TestWrongClocksDoNotExcuseAnEarlyExpiry(t *testing.T) {
	const early = "9 a valid payment is not called invalid"
	majorityAhead := record.Entry{Kind: record.Fault, Start: origin + 10_000, End: origin + 20_000, OffsetMS: 4000}
	for validator := range 21 {
		majorityAhead.Clocks = append(majorityAhead.Clocks, validator)
	}
	for name, faults := range map[string][]record.Entry{"right clocks": nil, "21 clocks ahead": {majorityAhead}} {
		for _, test := range []struct {
			at, expiry int64
			broken     string
		}{
			{14_500, 16_000, ""}, // within the slack
			{14_499, 16_000, early},
			{14_500, 20_000, early},
			{21_000, 25_000, early}, // after the clocks were set back
		} {
			t.Run(fmt.Sprint(name, test.at, test.expiry), func(t *testing.T) {
				// The chain has followed the wrong clocks.
				lock := &wire.Event{Type: "locked", Position: wire.Position{Seq: 1}}
				c := checker{faults: faults, entries: []record.Entry{{Kind: record.Event, End: origin + test.at, Event: lock}}}
				c.headers = []wire.Header{{}, {Slot: uint64(origin+test.at+3500) / slotMS}}
				expectBroken(t, c, refused("expired", test.at, test.at, test.expiry), test.broken)
			})
		}
	}
}

func TestUnsettledNeedsARivalAct(t *testing.T) {
	send := func(version uint64, start int64) record.Entry {
		act := wire.Act{Kind: wire.Reserve, Version: version, Deadline: origin/1000 + 60, Salt: "8 bytes."}
		e := refused("unsettled", start, start+10, 10_000)
		e.Params.Payment = wire.Wrap(act.Sign(wire.Bytes(make([]byte, 32)), wire.TestKey("operator")), 0, origin/1000+10)
		return e
	}
	unanswered := func(version uint64, start int64) []record.Entry {
		e := send(version, start)
		e.Error = nil
		return []record.Entry{e}
	}
	const invalid = "9 a valid payment is not called invalid"
	expectBroken(t, checker{entries: unanswered(1, 0)}, send(1, 100), "")
	expectBroken(t, checker{}, send(1, 100), invalid)
	expectBroken(t, checker{entries: unanswered(0, 0)}, send(1, 100), invalid)
	expectBroken(t, checker{entries: unanswered(1, 200)}, send(1, 100), invalid)
}
