package check

import (
	"maps"
	"slices"
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const origin = 1_800_000_000_000 // the tests' times are milliseconds after this

func refused(reason string, start, end, expiry int64) record.Entry {
	key := wire.TestKey("payer")
	purchase := wire.Purchase{Payer: key.Address(), Payee: key.Address(), Amount: 1, Expiry: uint64(origin+expiry) / 1000}
	e := record.Entry{Kind: "send", Start: origin + start, End: origin + end, Error: &wire.Error{}}
	e.Params.Payment = key.Sign(wire.Bytes(make([]byte, 32)), purchase, 0, 1)
	e.Error.Data.Reason, e.Error.Data.Scope = reason, "send"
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

// clocks is a fault that puts the validators from first to last ahead by the offset.
func clocks(first, last int, offset, start, end int64) record.Entry {
	e := record.Entry{Kind: record.Fault, Start: origin + start, End: origin + end, OffsetMS: offset}
	for validator := first; validator <= last; validator++ {
		e.Clocks = append(e.Clocks, validator)
	}
	return e
}

func TestEarlyExpiryNeedsAMajoritysClocks(t *testing.T) {
	const early = "9 a valid payment is not called invalid"
	type faults = []record.Entry
	ahead := func(first, last int, offset int64) record.Entry { return clocks(first, last, offset, 10_000, 20_000) }
	majority := faults{ahead(0, 20, 4000)}
	for name, test := range map[string]struct {
		faults             faults
		at, locked, expiry int64 // locked is the time of the last locked slot that was seen
		broken             string
	}{
		"right clocks, within the slack": {nil, 14_500, 14_000, 16_000, ""},
		"right clocks, beyond it":        {nil, 14_499, 14_000, 16_000, early},
		"right clocks, a chain ahead":    {nil, 14_500, 18_000, 18_000, early},
		"21 ahead, by their offset":      {majority, 14_500, 18_000, 20_000, ""},
		"21 ahead, by more":              {majority, 14_499, 18_000, 20_000, early},
		"before they are ahead":          {majority, 9999, 9500, 12_000, early},
		"20 ahead":                       {faults{ahead(0, 19, 3_600_000)}, 14_500, 18_000, 17_000, early},
		"the same 20 twice":              {faults{ahead(0, 19, 4000), ahead(0, 19, 4000)}, 14_500, 18_000, 17_000, early},
		"20 and one that does not exist": {faults{ahead(20, 40, 4000)}, 14_500, 18_000, 17_000, early},
		"20, and then the other 20": {
			faults{clocks(0, 19, 4000, 0, 14_000), clocks(20, 39, 4000, 14_000, 20_000)}, 14_500, 18_000, 17_000, early,
		},
		"the 21st's offset holds":            {faults{ahead(0, 19, 9000), ahead(20, 20, 2000)}, 14_500, 16_000, 18_000, ""},
		"the other 20's does not":            {faults{ahead(0, 19, 9000), ahead(20, 20, 2000)}, 14_500, 23_000, 19_000, early},
		"one of 21 is also said to be right": {faults{ahead(3, 3, 0), ahead(0, 20, 4000)}, 14_500, 18_000, 17_000, early},
		"21 behind keep the slack":           {faults{ahead(0, 20, -4000)}, 14_500, 10_000, 16_000, ""},
		"21 behind add none":                 {faults{ahead(0, 20, -4000)}, 14_500, 10_000, 17_000, early},
		"set back, a time that they showed":  {majority, 21_000, 23_500, 25_000, ""},
		"set back, a time that they did not": {majority, 22_500, 26_000, 26_000, early},
		"set back, and never followed":       {majority, 21_000, 20_500, 24_000, early},
		"long after":                         {majority, 30_000, 29_500, 32_000, early},
	} {
		t.Run(name, func(t *testing.T) {
			lock := &wire.Event{Type: "locked", Position: wire.Position{Seq: 1}}
			c := checker{faults: test.faults, entries: []record.Entry{{Kind: record.Event, End: origin + test.at, Event: lock}}}
			c.headers = []wire.Header{{}, {Slot: uint64(origin+test.locked) / slotMS}}
			expectBroken(t, c, refused("expired", test.at, test.at, test.expiry), test.broken)
		})
	}
}
