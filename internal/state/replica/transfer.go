package replica

import (
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

const (
	// sendWindow is how many slots before a send's last one its transfer can have been
	// settled. Had that happened earlier, the lane would have refused the nonce.
	sendWindow = 10
	// sweepsPerBlock is more than the one list that a block adds, so that sweeping catches up.
	sweepsPerBlock = 2
	nameSize       = len(chain.ID{}) - 4
)

func nameOf(id *chain.ID) []byte { return id[len(id)-nameSize:] }

// searchTransfers looks for a transfer that the ledger has let go of. The id says nothing
// about when it ran, so silence counts only from a whole history, or about a recent send.
func (ps *Payments) searchTransfers(v *view, id chain.ID, lastSlot chain.Slot) (*api.Receipt, error) {
	row, err := ps.store.GetNamed(store.Transfers, nameOf(&id))
	if err != nil {
		return nil, err
	}
	// A row beyond the view's final block was written after the view was taken, perhaps for another branch.
	if len(row) == placeSize && readPlace(row).seq() <= v.final {
		if receipt, err := ps.receiptAt(v, readPlace(row)); err != nil || receipt.ID == id {
			return receipt, err
		}
	}
	// The latest view counts here: the row may have been swept since v was taken.
	if latest := ps.blocks.published.Load().history.latest(); latest.from > 0 && lastSlot < latest.from+sendWindow {
		return nil, fmt.Errorf("the transfer may lie %w", ErrPruned)
	}
	return nil, nil
}

// transferLists numbers the rows of store.TransferLists, a queue whose ends are in its row 0.
// The index's keys are random, so only such a list can say which of them to prune.
type transferLists struct{ swept, written uint64 }

// Read reads row 0.
func (q *transferLists) Read(d *chain.Decoder) { q.swept, q.written = d.Uint64(), d.Uint64() }

func (r *Writer) loadTransferLists() error {
	lists, err := load[transferLists](r.folder, store.TransferLists, 0)
	if lists != nil {
		r.lists = *lists
	}
	return err
}

func (r *Writer) saveTransferLists() {
	r.store.Put(store.TransferLists, 0, be.AppendUint64(be.AppendUint64(nil, r.lists.swept), r.lists.written))
}

// indexTransfers writes where each of a final block's transfers was settled.
func (r *Writer) indexTransfers(settled []ledger.Settlement) {
	r.encoded = r.encoded[:0]
	for i := range settled {
		s := &settled[i]
		r.store.PutNamed(store.Transfers, nameOf(&s.ID), placeOf(s.Seq, s.Index).append(nil))
		r.encoded = append(r.encoded, nameOf(&s.ID)...)
	}
	r.listTransfers(settled[0].Seq, r.encoded)
}

// listTransfers queues the names of the transfers in the block that has this seq, to be swept when it is pruned.
func (r *Writer) listTransfers(seq uint64, names []byte) {
	if len(names) > 0 {
		r.lists.written++
		r.store.Put(store.TransferLists, r.lists.written, append(be.AppendUint64(nil, seq), names...))
		r.saveTransferLists()
	}
}

// indexTransfers appends the index's rows for a frame that fills the gap.
func (g *Gap) indexTransfers(rows []store.Change, f *chain.Frame) []store.Change {
	for i := range f.Receipts {
		if r := &f.Receipts[i]; r.Transfer != nil && r.Outcome.Settles() {
			key := store.Key{Table: store.Transfers, Name: string(nameOf(&r.ID))}
			rows = append(rows, store.Change{Key: key, Value: placeOf(f.Header.Seq, uint32(i)).append(nil)})
			g.transfers = append(g.transfers, key.Name...)
		}
	}
	return rows
}

// sweepTransfers takes out of the index a few blocks whose frames have been pruned.
func (r *Writer) sweepTransfers() {
	for i := 0; i < sweepsPerBlock && r.options.Retain > 0 && r.lists.swept < r.lists.written; i++ {
		// A failure of the store stops the node by way of Store.Err.
		list, _ := r.store.Get(store.TransferLists, r.lists.swept+1)
		if len(list) < 8 || be.Uint64(list) > r.draft.history[0].after || r.wantsOlderBlocks() {
			return
		}
		for name := range slices.Chunk(list[8:], nameSize) {
			r.store.DeleteNamed(store.Transfers, name)
		}
		r.lists.swept++
		r.store.Delete(store.TransferLists, r.lists.swept)
		r.saveTransferLists()
	}
}

// wantsOlderBlocks reports whether the retention reaches under the history, as after it was raised. A Gap may then be writing the very rows that a list names.
func (r *Writer) wantsOlderBlocks() bool {
	oldest, err := r.header(&r.draft, r.draft.history[0].after)
	return err != nil || oldest.Block > r.History.lastUnwanted()
}
