package database

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// A Numbering translates between a chain's own seqs and the stored ones, where events come in and answers go out.
//
// Stored seqs count on through every [Ancestor]. And one has room for only positionsPerPartial receipts, which users' SQL relies on.
// So from the first partial block that has more, each takes several stored seqs, as if it were so many with one hash.
// A seq that has counted on through the ancestors, but has not been stretched, is called running.
type Numbering struct {
	Lineage   `json:"ancestors"`
	Stretches []stretch `json:"stretches"`
}

// A stretch gives each partial block from a running seq on so many stored seqs.
type stretch struct {
	Running uint64 `json:"running_seq"`
	Stored  uint64 `json:"seq"`
	Stride  uint64 `json:"stride"`
}

// Scan implements sql.Scanner. Without stretches the text is just the list of ancestors.
func (n *Numbering) Scan(value any) error {
	*n = Numbering{}
	switch text, _ := value.(string); {
	case text == "[]":
		return nil
	case strings.HasPrefix(text, "["):
		return json.Unmarshal([]byte(text), &n.Lineage)
	default:
		return json.Unmarshal([]byte(text), n)
	}
}

func (n *Numbering) saveNumbering(ctx context.Context, tx transaction) error {
	var value any = n
	if len(n.Stretches) == 0 {
		value = n.Lineage
	}
	text, _ := json.Marshal(value) // It has only numbers and hashes.
	_, err := tx.ExecContext(ctx, "UPDATE progress SET lineage = $1", string(text))
	return err
}

// lastStretch returns the latest that has begun.
func (n *Numbering) lastStretch(hasBegun func(stretch) bool) stretch {
	for _, s := range slices.Backward(n.Stretches) {
		if hasBegun(s) {
			return s
		}
	}
	return stretch{Stride: 1}
}

func (n *Numbering) stretchOf(running uint64) stretch {
	return n.lastStretch(func(s stretch) bool { return s.Running <= running })
}

// widest returns the most stored seqs that any partial block takes.
func (n *Numbering) widest() uint64 { return n.lastStretch(func(stretch) bool { return true }).Stride }

// split returns the running seq for a stored one, and how many stored seqs of the same partial block come before it.
func (n *Numbering) split(stored uint64) (running, before uint64) {
	s := n.lastStretch(func(s stretch) bool { return s.Stored <= stored })
	return s.Running + (stored-s.Stored)/s.Stride, (stored - s.Stored) % s.Stride
}

// RunningSeq returns the running seq for a stored one.
func (n *Numbering) RunningSeq(stored uint64) uint64 {
	running, _ := n.split(stored)
	return running
}

// Stretched returns the last stored seq for a running one.
func (n *Numbering) Stretched(running uint64) uint64 {
	s := n.stretchOf(running)
	return s.Stored + (running-s.Running+1)*s.Stride - 1
}

// stretchedSQL is Stretched for a column.
func (n *Numbering) stretchedSQL(column string) string {
	expression := column
	for _, s := range n.Stretches {
		expression = fmt.Sprintf("CASE WHEN %[1]s >= %[2]d THEN %[3]d + (%[1]s - %[2]d + 1) * %[4]d - 1 ELSE %[5]s END", column, s.Running, s.Stored, s.Stride, expression)
	}
	return expression
}

// StoredSeq returns the last stored seq of a partial block of the present chain.
func (n *Numbering) StoredSeq(own uint64) uint64 {
	return n.Stretched(n.RunningSeq(n.Origin().Seq) + own)
}

// OwnSeq undoes StoredSeq.
func (n *Numbering) OwnSeq(stored uint64) uint64 {
	return n.RunningSeq(stored) - n.RunningSeq(n.Origin().Seq)
}

// Localize gives a payment the seq, block and index that it has in its own chain, and names that if it is an ancestor.
func (n *Numbering) Localize(p *api.IndexedPayment) {
	origin := n.Origin()
	if i := slices.IndexFunc(n.Lineage, func(a Ancestor) bool { return p.Seq <= a.Seq }); i >= 0 {
		p.ChainID, origin = n.Lineage[i].ChainID, n.Lineage[:i].Origin()
	}
	running, before := n.split(p.Seq)
	p.Seq, p.Block, p.Index = running-n.RunningSeq(origin.Seq), p.Block-origin.Block, p.Index+uint32(before)*positionsPerPartial
}

// makeRoom begins a stretch if a partial block that follows the head needs one, and reports whether it did. It forgets those that were revoked.
func (n *Numbering) makeRoom(own uint64, header *chain.Header) bool {
	running, needed := n.RunningSeq(n.Origin().Seq)+own, (uint64(header.Count)+positionsPerPartial-1)/positionsPerPartial
	if needed <= n.stretchOf(running).Stride {
		return false
	}
	kept := slices.DeleteFunc(slices.Clone(n.Stretches), func(s stretch) bool { return s.Running >= running })
	n.Stretches = append(kept, stretch{running, n.Stretched(running-1) + 1, needed})
	return true
}

// appendStored appends an event of the present chain as the database counts: one for each stored seq of a partial block. It changes the receipts.
func (n *Numbering) appendStored(events []api.Event, event api.Event) []api.Event {
	origin, last, first := n.Origin(), n.StoredSeq(event.Position.Seq), n.StoredSeq(event.Position.Seq)
	if event.Type == api.EventPartial {
		first = n.StoredSeq(event.Position.Seq-1) + 1
	}
	event.Position.Block += origin.Block
	rest := event.Receipts
	for seq := first; seq <= last; seq++ {
		count := 0
		for ; count < len(rest) && (seq == last || rest[count].Index < uint32(seq-first+1)*positionsPerPartial); count++ {
			r := &rest[count]
			r.Seq, r.Block, r.Index = seq, r.Block+origin.Block, r.Index%positionsPerPartial
		}
		event.Position.Seq, event.Receipts, rest = seq, rest[:count], rest[count:]
		events = append(events, event)
	}
	return events
}

// renumber returns events as the database counts them. Only the last may be a revocation.
func (w *Writer) renumber(ctx context.Context, tx transaction, events []api.Event) (stored []api.Event, _ error) {
	n := &w.progress.Numbering
	for _, event := range events {
		if event.Type == api.EventPartial && event.Header != nil && n.makeRoom(event.Position.Seq, event.Header) {
			if err := n.saveNumbering(ctx, tx); err != nil {
				return nil, err
			}
		}
		stored = n.appendStored(stored, event)
	}
	return stored, nil
}
