package check

import (
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

func TestMarksAreZeroedOnlyAfterAHalt(t *testing.T) {
	blank := wire.Contents(nil, make([]wire.Mark, 1))
	used := wire.Mark{Epoch: 1, Number: 1}
	for name, test := range map[string]struct {
		mark    wire.Mark
		headers []wire.Header // after one of slot 100
		sound   bool
	}{
		"before any sub-block":     {wire.Mark{}, []wire.Header{{Slot: 101, Part: 1}}, true},
		"in the next slot":         {used, []wire.Header{{Slot: 101, Part: 1}}, false},
		"after a halt":             {used, []wire.Header{{Slot: 109, Part: 1}, {Slot: 109, Part: 2}}, true},
		"within a block":           {used, []wire.Header{{Slot: 100, Part: 2}}, false},
		"closing a halted block":   {used, []wire.Header{{Slot: 100, Part: 2, Closes: true}, {Slot: 109, Part: 1}}, true},
		"closing a punctual block": {used, []wire.Header{{Slot: 100, Part: 2, Closes: true}, {Slot: 101, Part: 1}}, false},
	} {
		c := checker{Report: newReport(), entries: make([]record.Entry, 1)}
		c.marks, c.headers = []wire.Mark{test.mark}, []wire.Header{{Slot: 100}}
		for _, h := range test.headers {
			h.Contents = blank
			c.blanks(0, h)
			c.headers = append(c.headers, h)
		}
		if test.sound != (len(c.Wrong) == 0) {
			t.Errorf("%s: %v", name, c.Wrong)
		}
	}
}
