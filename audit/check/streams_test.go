package check

import (
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

func TestAQuietStreamMayBeginWithALockThatTrailsItsHead(t *testing.T) {
	const start = 5
	for name, test := range map[string]struct {
		skipped, heartbeat uint64
		gap                bool
	}{
		"a lock at the head":          {1, start + 1, false},
		"a lock behind the head":      {2, start + 2, false},
		"a gap after a trailing lock": {2, start + 3, true},
		"a skip that is taken back":   {2, start + 1, true},
		"a gap after a level lock":    {1, start + 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := checker{Report: newReport(), entries: make([]record.Entry, 1)}
			c.headers, c.receipts = make([]wire.Header, 10), make([][]wire.Receipt, 10)
			c.headers[start].Closes = true
			s := &stream{filter: wire.Params{Quiet: true}}
			c.event(0, s, &wire.Event{Type: "locked", Position: wire.Position{Seq: start + 1}, Skipped: test.skipped})
			c.event(0, s, &wire.Event{Type: "heartbeat", Position: wire.Position{Seq: test.heartbeat}})
			if gap := len(c.Wrong) > 0; gap != test.gap {
				t.Errorf("found a gap: %v, want %v\n%v", gap, test.gap, c.Report)
			}
		})
	}
}

func TestAStreamCannotHaveSkippedMoreThanTheChainHas(t *testing.T) {
	c := checker{Report: newReport(), entries: make([]record.Entry, 1)}
	c.headers, c.receipts = make([]wire.Header, 10), make([][]wire.Receipt, 10)
	s := &stream{filter: wire.Params{Quiet: true}, shown: map[uint64]*wire.Event{}}
	c.event(0, s, &wire.Event{Type: "partial", Position: wire.Position{Seq: 3}, Skipped: 3})
	if c.Wrong[noGaps] == nil || s.locked != 0 {
		t.Errorf("it is locked at %d, with the report %v", s.locked, c.Report)
	}
}
