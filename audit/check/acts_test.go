package check

import (
	"testing"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

func TestAnIssueIsUnsettledOnlyJustAfterItsCapHasChanged(t *testing.T) {
	const changedAt = 10
	var c checker
	for slot := range uint64(30) {
		c.headers = append(c.headers, wire.Header{Seq: slot, Slot: slot})
	}
	c.decisions = []decision{{}, {changedAt, wire.Governance{Issuers: []wire.Issuer{{Cap: 1}}}}}
	for seq, want := range map[uint64]bool{changedAt - 1: false, changedAt: true, changedAt + 10: false} {
		e := record.Entry{Start: int64(seq) * slotMS, End: int64(seq) * slotMS, Error: new(wire.Error)}
		e.Error.Data.Reason = "unsettled"
		if got := c.trueOfAct(e, wire.Act{Kind: wire.Issue}); got != want {
			t.Errorf("at seq %d the refusal counts as true: %t", seq, got)
		}
	}
}
