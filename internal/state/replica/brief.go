package replica

import (
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A validator that is far behind takes partial blocks in brief: with their receipts in place of their sub-blocks, which
// is enough to execute them and takes about a fifth of the bytes. Until it has fetched the sub-blocks too, such a partial
// block has a row in store.Bodiless and none in store.Wholes.

// StoredReceipts returns a locked partial block's receipts as they lie on the disk, for another node's DecodeReceipts.
func (r *Reader) StoredReceipts(h *chain.Header) ([]byte, error) {
	var receipts []byte
	for run := range runCount(h) {
		row, err := r.store.Get(store.Receipts, runKey(h.Seq, run))
		if err != nil {
			return nil, err
		}
		if row == nil {
			return nil, fmt.Errorf("partial block %d is %w", h.Seq, ErrPruned)
		}
		receipts = append(receipts, row...)
	}
	return receipts, nil
}

// DecodeReceipts reads what StoredReceipts returned, and checks it against the header. The result is for Verify.
func (r *Reader) DecodeReceipts(h *chain.Header, data []byte) (*chain.Frame, error) {
	count := int(h.Count)
	if count > chain.MaxPartialPayments || count*minReceiptSize > len(data) {
		return nil, fmt.Errorf("%w: too many receipts", chain.ErrMalformed)
	}
	f, d := &chain.Frame{Header: *h, Receipts: make([]chain.Receipt, count)}, chain.NewDecoder(data)
	for first := 0; first < count; first += runLength {
		readReceipts(d, f.Receipts[first:min(first+runLength, count)], h.Slot, r.genesis)
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return f, identify(f, r.genesis.Network)
}

// Bodiless returns the partial block at a seq if the replica is still without its sub-blocks, and otherwise nil.
func (r *Reader) Bodiless(seq uint64) (*chain.Partial, error) {
	return load[chain.Partial](r, store.Bodiless, seq)
}

// LastBodiless returns the latest partial block that is still without its sub-blocks, or nil.
func (r *Reader) LastBodiless() (*chain.Partial, error) {
	_, last, ok := r.store.Bounds(store.Bodiless)
	if !ok {
		return nil, r.store.Err()
	}
	return r.Bodiless(last)
}

// FillBodies stores the sub-blocks of a partial block that was without them. The caller has verified them. It need not be the writer.
func (r *Reader) FillBodies(whole *chain.Whole) error {
	return r.store.Write([]store.Change{
		{Key: store.Key{Table: store.Wholes, N: whole.Seq}, Value: whole.Append(nil)},
		{Key: store.Key{Table: store.Bodiless, N: whole.Seq}},
	})
}

// bodilessBlocks returns how many blocks lie from the first partial block without sub-blocks to the last.
func (r *Reader) bodilessBlocks() uint64 {
	first, last, ok := r.store.Bounds(store.Bodiless)
	if !ok {
		return 0
	}
	oldest, _ := r.Bodiless(first)
	newest, _ := r.Bodiless(last)
	if oldest == nil || newest == nil {
		return 1 // one has just been filled
	}
	return newest.Block - oldest.Block + 1
}
