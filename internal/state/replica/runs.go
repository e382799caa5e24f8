package replica

import (
	"fmt"
	"slices"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/store"
)

// On disk a frame's receipts lie in runs, so that looking up one payment decodes little however full its partial block was.
// Each run has a row, unless there are more than rowsPerFrame: then each row has as many runs as it takes.
const runLength, rowsPerFrame = 256, 256

func runCount(receipts int) int { return (receipts + runLength - 1) / runLength }

func runKey(seq uint64, row int) uint64 { return seq*rowsPerFrame + uint64(row) }

// rowLength returns the number of receipts in each of a frame's rows but the last.
func rowLength(h *chain.Header) int {
	return runLength * (1 + max(int(h.Count)-1, 0)/(runLength*rowsPerFrame))
}

func rowCount(h *chain.Header) int { return (int(h.Count) + rowLength(h) - 1) / rowLength(h) }

// encodeRuns encodes a frame's receipts. The parties say which accounts to give by number.
func (bs *Blocks) encodeRuns(f *chain.Frame, parties []ledger.Parties) []receiptblock.Run {
	return bs.appendRuns(nil, f.Receipts, parties, f.Header.Slot)
}

// appendRuns encodes the receipts that some full runs leave, and returns all the runs in a new list.
func (bs *Blocks) appendRuns(full []receiptblock.Run, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) []receiptblock.Run {
	runs := make([]receiptblock.Run, runCount(len(receipts)))
	done := copy(runs, full)
	bs.sideBySide(len(runs)-done, func(i int) { runs[done+i] = encodeRun(receipts, parties, slot, done+i) })
	return runs
}

// runBounds returns where a run of so many receipts begins and ends.
func runBounds(run, receipts int) (first, end int) {
	return run * runLength, min((run+1)*runLength, receipts)
}

func encodeRun(receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot, run int) receiptblock.Run {
	scratch := idleBuffers.Get().(*[]byte)
	defer idleBuffers.Put(scratch)
	first, end := runBounds(run, len(receipts))
	return receiptblock.NewRun(scratch, receipts[first:end], parties[first:end], slot)
}

// frameRows gives each of a frame's rows to put, which may keep it.
func frameRows(f *chain.Frame, runs []receiptblock.Run, put func(store.Table, uint64, []byte)) {
	put(store.Headers, f.Header.Seq, f.Header.Append(make([]byte, 0, chain.MaxHeaderSize)))
	key := runKey(f.Header.Seq, 0)
	for some := range slices.Chunk(runs, rowLength(&f.Header)/runLength) {
		row := slices.Clip(some[0].Bytes)
		for _, run := range some[1:] {
			row = append(row, run.Bytes...)
		}
		put(store.Receipts, key, row)
		key++
	}
	actRows(f, put)
}

// pastRows is frameRows for a final frame that the ledger has passed.
func (bs *Blocks) pastRows(f *chain.Frame, put func(store.Table, uint64, []byte)) {
	frameRows(f, bs.encodeRuns(f, bs.resolvePast(f)), put)
}

func (r *chainWriter) deleteFrame(h *chain.Header) {
	r.store.Delete(store.Headers, h.Seq)
	for run := range rowCount(h) {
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
	row, err := bs.storedRun(h, index/rowLength(h))
	if err != nil {
		return chain.Receipt{}, err
	}
	room := idleRunRooms.Get().(*runRoom)
	defer idleRunRooms.Put(room)
	d, i, named := chain.NewDecoder(row), index%runLength, true
	first, wanted := index-index%rowLength(h), room.receipts[i:i+1]
	for ; first <= index; first += runLength {
		*room = runRoom{}
		count := min(int(h.Count)-first, runLength)
		named = bs.readReceipts(d, nil, room.receipts[:count], room.parties[:count], h.Slot)
	}
	if first%rowLength(h) != 0 && first < int(h.Count) {
		d.Rest() // the row's later runs
	}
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
	for run := range rowCount(h) {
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
