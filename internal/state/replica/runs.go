package replica

import (
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// On disk a frame's receipts lie in runs, a row each, so that looking up
// one payment costs the same however full its partial block was.
const (
	runLength    = 256
	runsPerFrame = chain.MaxPartialPayments / runLength
)

func runKey(seq uint64, run int) uint64 { return seq*runsPerFrame + uint64(run) }

func runCount(h *chain.Header) int { return (int(h.Count) + runLength - 1) / runLength }

// frameRows encodes each of a frame's rows in turn into the scratch space, which it returns.
func (r *Reader) frameRows(f *chain.Frame, parties []ledger.Parties, scratch []byte, put func(store.Table, uint64, []byte)) []byte {
	put(store.Headers, f.Header.Seq, f.Header.Append(scratch[:0]))
	for run := range runCount(&f.Header) {
		first, end := run*runLength, min((run+1)*runLength, len(f.Receipts))
		scratch = appendReceipts(scratch[:0], f.Receipts[first:end], parties[first:end], f.Header.Slot, r.genesis.Opening)
		put(store.Receipts, runKey(f.Header.Seq, run), scratch)
	}
	return scratch
}

func (r *Writer) deleteFrame(h *chain.Header) {
	r.store.Delete(store.Headers, h.Seq)
	for run := range runCount(h) {
		r.store.Delete(store.Receipts, runKey(h.Seq, run))
	}
}

// loadRun appends one run of a stored frame's receipts, with their ids unset.
func (r *Reader) loadRun(receipts []chain.Receipt, h *chain.Header, run int) ([]chain.Receipt, error) {
	row, err := r.store.Get(store.Receipts, runKey(h.Seq, run))
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, fmt.Errorf("partial block %d is %w", h.Seq, ErrPruned)
	}
	d, start := chain.NewDecoder(row), len(receipts)
	receipts = append(receipts, make([]chain.Receipt, min(int(h.Count)-run*runLength, runLength))...)
	readReceipts(d, receipts[start:], h.Slot, r.genesis)
	return receipts, r.damaged(d.Finish())
}

// loadFrame reads a stored header's receipts, and checks them against it.
func (r *Reader) loadFrame(h *chain.Header) (f *chain.Frame, err error) {
	f = &chain.Frame{Header: *h, Receipts: make([]chain.Receipt, 0, h.Count)}
	for run := range runCount(h) {
		if f.Receipts, err = r.loadRun(f.Receipts, h, run); err != nil {
			return nil, err
		}
	}
	return f, r.damaged(identify(f, r.genesis.Network))
}
