package receiptblock

import (
	"bytes"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A Run is what Append wrote for some receipts.
type Run struct {
	Bytes []byte
	// referencesAt is where the references begin.
	referencesAt int
}

// NewRun encodes a run, by way of some scratch space.
func NewRun(scratch *[]byte, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) Run {
	*scratch = Append((*scratch)[:0], receipts, parties, slot)
	return RunOf(bytes.Clone(*scratch), receipts)
}

// RunOf returns the run from which these receipts were read.
func RunOf(encoded []byte, receipts []chain.Receipt) Run {
	run := Run{encoded, len(encoded)}
	for i := range receipts {
		if receipts[i].Enclosure() == nil {
			run.referencesAt -= len(receipts[i].Reference)
		}
	}
	return run
}

// WithoutReferences returns the bytes before the references.
func (r Run) WithoutReferences() []byte { return r.Bytes[:r.referencesAt] }

// AppendJoined appends runs of one slot as if they were one.
func AppendJoined(b []byte, runs []Run) []byte {
	size := 0
	for _, run := range runs {
		size += len(run.Bytes)
	}
	b = slices.Grow(b, size)
	for _, run := range runs {
		b = append(b, run.Bytes[:run.referencesAt]...)
	}
	for _, run := range runs {
		b = append(b, run.Bytes[run.referencesAt:]...)
	}
	return b
}
