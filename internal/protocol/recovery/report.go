package recovery

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// A Report goes with a status while its sender or its addressee has yet to rejoin.
type Report struct {
	// Head and Locked are the seqs at the end of the sender's log, and of its lock.
	Head, Locked uint64
	// OnceLocked is a seq that an earlier process on its host had locked and synced, as noted apart from the disk, or that a read node has proven to be locked.
	OnceLocked uint64
	// Ordered is the roll of the order that it holds, or 0.
	Ordered Roll
	// FrozenFor is what is left of its Freeze.
	FrozenFor time.Duration
	// Changing says that its log holds a change of validators whose epoch has not begun.
	Changing bool
	// Begins is that epoch, if the log holds its base too. Otherwise it is 0.
	Begins chain.Epoch
	// MayHaveMoved says that another host may still have a valid marker for its seat.
	MayHaveMoved bool
	// Anchored is as in chainlog.Verdict. It is left out while it is false.
	Anchored bool
}

// Append appends the report.
func (r *Report) Append(b []byte) []byte {
	b = wire.AppendVarints(b, r.Head, r.Locked, r.OnceLocked, uint64(r.Ordered), uint64(r.Begins), wire.Micros(r.FrozenFor))
	if b = chain.AppendBool(chain.AppendBool(b, r.Changing), r.MayHaveMoved); r.Anchored {
		b = chain.AppendBool(b, true)
	}
	return b
}

// Read reads what Append wrote.
func (r *Report) Read(d *chain.Decoder) {
	r.Head, r.Locked, r.OnceLocked, r.Ordered = d.Uvarint(), d.Uvarint(), d.Uvarint(), Roll(d.Uvarint())
	r.Begins, r.FrozenFor, r.Changing, r.MayHaveMoved = chain.Epoch(d.Uvarint()), wire.ReadMicros(d), d.Bool(), d.Bool()
	if d.More() {
		r.Anchored = d.Bool()
		d.Require(r.Anchored, "a report spells out that it has no anchor")
	}
}
