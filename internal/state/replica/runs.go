package replica

import (
	"fmt"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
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

// encodeRuns encodes a frame's receipts. The parties say which accounts to give by number.
func (bs *Blocks) encodeRuns(f *chain.Frame, parties []ledger.Parties) []receiptblock.Run {
	runs := make([]receiptblock.Run, (len(f.Receipts)+runLength-1)/runLength)
	bs.inShares(len(f.Receipts), func(_, first, end int) {
		scratch := idleBuffers.Get().(*[]byte)
		defer idleBuffers.Put(scratch)
		for ; first < end; first += runLength {
			last := min(first+runLength, end)
			runs[first/runLength] = receiptblock.NewRun(scratch, f.Receipts[first:last], parties[first:last], f.Header.Slot)
		}
	})
	return runs
}

// frameRows gives each of a frame's rows to put, which may keep it.
func frameRows(f *chain.Frame, runs []receiptblock.Run, put func(store.Table, uint64, []byte)) {
	put(store.Headers, f.Header.Seq, f.Header.Append(make([]byte, 0, chain.HeaderSize)))
	for i, run := range runs {
		put(store.Receipts, runKey(f.Header.Seq, i), run.Bytes)
	}
	actRows(f, put)
}

// pastRows is frameRows for a final frame that the ledger has passed.
func (bs *Blocks) pastRows(f *chain.Frame, put func(store.Table, uint64, []byte)) {
	frameRows(f, bs.encodeRuns(f, bs.resolvePast(f)), put)
}

func (r *Writer) deleteFrame(h *chain.Header) {
	r.store.Delete(store.Headers, h.Seq)
	for run := range runCount(h) {
		r.store.Delete(store.Receipts, runKey(h.Seq, run))
	}
}

// A runRoom is where a run is decoded for the sake of one receipt.
type runRoom struct {
	receipts [runLength]chain.Receipt
	parties  [runLength]ledger.Parties
}

var idleRunRooms = sync.Pool{New: func() any { return new(runRoom) }}

// loadReceipt returns one of a stored frame's receipts.
func (bs *Blocks) loadReceipt(h *chain.Header, index int) (chain.Receipt, error) {
	run, i := index/runLength, index%runLength
	row, err := bs.storedRun(h, run)
	if err != nil {
		return chain.Receipt{}, err
	}
	room := idleRunRooms.Get().(*runRoom)
	defer idleRunRooms.Put(room)
	*room = runRoom{}
	d, count, wanted := chain.NewDecoder(row), min(int(h.Count)-run*runLength, runLength), room.receipts[i:i+1]
	named := bs.readReceipts(d, nil, room.receipts[:count], room.parties[:count], h.Slot)
	d.Require(named && bs.name(nil, wanted, room.parties[i:i+1]), "no such account")
	if err := d.Finish(); err != nil {
		return chain.Receipt{}, bs.damaged(err)
	}
	chain.Identify(wanted, bs.genesis.Network.ID)
	return wanted[0], nil
}

func (bs *Blocks) storedRun(h *chain.Header, run int) ([]byte, error) {
	row, err := bs.store.Get(store.Receipts, runKey(h.Seq, run))
	if err == nil && row == nil {
		err = fmt.Errorf("partial block %d is %w", h.Seq, ErrPruned)
	}
	return row, err
}

// loadDecoded reads a stored header's receipts, which during a replay may be ahead of the ledger.
func (bs *Blocks) loadDecoded(h *chain.Header) (Decoded, error) {
	data, err := bs.StoredReceipts(h)
	if err != nil {
		return Decoded{}, err
	}
	frame, err := bs.DecodeReceipts(h, data)
	return frame, bs.damaged(err)
}

// loadFrame reads a final header's receipts, and checks them against it.
func (bs *Blocks) loadFrame(h *chain.Header) (*chain.Frame, error) {
	frame, err := bs.loadDecoded(h)
	if frame.Postponed() {
		return nil, bs.damaged(errNoSuchAccount)
	}
	return frame.Frame, err
}

// StoredReceipts returns a locked partial block's receipts as they lie on the disk, for another node's DecodeReceipts.
func (bs *Blocks) StoredReceipts(h *chain.Header) ([]byte, error) {
	var receipts []byte
	for run := range runCount(h) {
		row, err := bs.storedRun(h, run)
		if err != nil {
			return nil, err
		}
		receipts = append(receipts, row...)
	}
	return receipts, nil
}

// DecodeReceipts is like DecodeFrame, for what StoredReceipts returned.
func (bs *Blocks) DecodeReceipts(h *chain.Header, data []byte) (Decoded, error) {
	return bs.decode(nil, h, data, runLength)
}
