package replica

import (
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/store"
)

// A damaged table loses the places of rows, and not their values. A partial block's hash leads to all of those again:
// it identifies the header, which identifies the sub-blocks and the certificate, and the sub-blocks identify the receipts.

// FindHeader searches for a header if the folder's database has lost it.
func (s *SavedBlocks) FindHeader(seq uint64, hash chain.Hash) {
	if seq == 0 || !s.blocks.store.IsUnplaced(store.Headers, seq) {
		return
	}
	s.blocks.store.Search(store.Headers, seq, seq, be.AppendUint64(nil, seq), headerAtSeq(func(h *chain.Header) bool { return h.Hash == hash }))
}

// headerAtSeq recognizes a header where its seq has been found. A version may come before that.
func headerAtSeq(isWanted func(*chain.Header) bool) func(read func(offset, size int) []byte) (int, [][]byte) {
	return func(read func(offset, size int) []byte) (int, [][]byte) {
		for _, start := range []int{0, -1} {
			var h chain.Header
			if row := firstValue(read(start, chain.MaxHeaderSize), h.Read); row != nil && isWanted(&h) {
				return start, [][]byte{row}
			}
		}
		return 0, nil
	}
}

// FindBlockEnd is FindHeader without a hash, down to the latest header that closes a block. The caller must prove that its chain has that one.
func (s *SavedBlocks) FindBlockEnd(atMost uint64) {
	if atMost == 0 || !s.blocks.store.IsUnplaced(store.Headers, atMost) {
		return
	}
	s.blocks.store.Probe(store.Headers, atMost, be.AppendUint64(nil, atMost), headerAtSeq(func(h *chain.Header) bool { return s.own.Network().VerifyHeader(h) == nil }))
	for h, err := s.Header(atMost); err == nil && !h.Closes && h.Seq > 1; h, err = s.Header(h.Seq - 1) {
		s.FindHeader(h.Seq-1, h.Parent)
	}
}

// FindRest searches for the other rows of a partial block whose header can be read, and for its parent's header.
func (s *SavedBlocks) FindRest(seq uint64) {
	h, err := s.Header(seq)
	if err != nil {
		return
	}
	s.FindHeader(seq-1, h.Parent)
	if s.blocks.store.IsUnplaced(store.Wholes, seq) {
		s.findWhole(h)
	}
	if s.blocks.store.IsUnplaced(store.Certificates, seq) {
		s.findCertificate(h)
	}
	for run := range rowCount(h) {
		if s.blocks.store.IsUnplaced(store.Receipts, runKey(seq, run)) {
			s.findReceipts(h)
			break
		}
	}
}

// firstValue returns the bytes that one value takes at the beginning of some data, or nil.
func firstValue(data []byte, read func(*chain.Decoder)) []byte {
	d := chain.NewDecoder(data)
	if read(d); d.Failed() {
		return nil
	}
	return data[:len(data)-len(d.Rest())]
}

func (s *SavedBlocks) findWhole(h *chain.Header) {
	const largest = 256 << 20
	s.blocks.store.Search(store.Wholes, h.Seq, h.Seq, h.Signature[:], func(read func(offset, size int) []byte) (int, [][]byte) {
		start := len(h.Signature) - len(h.Append(nil))
		for size := 4 << 10; size <= largest; size *= 4 {
			data := read(start, size)
			var whole chain.Whole
			if row := firstValue(data, whole.Read); row != nil && whole.Hash == h.Hash && s.ownersSigned(&whole) {
				return start, [][]byte{row}
			} else if row != nil || len(data) < size {
				break
			}
		}
		return 0, nil
	})
}

// ownersSigned checks the only bytes of a whole that no hash covers. Its checksum was lost with its place.
func (s *SavedBlocks) ownersSigned(whole *chain.Whole) bool {
	var batch chain.Batch
	for _, sub := range whole.SubBlocks {
		owner, err := s.own.Network().OwnerOf(sub)
		if err != nil {
			return false
		}
		batch.Add(owner, sub.ID, sub.Signature)
	}
	return batch.Verify()
}

func (s *SavedBlocks) findCertificate(h *chain.Header) {
	const beforeHash, largest = 16, 64 + chain.MaxValidators*(1+len(chain.Signature{}))
	s.blocks.store.Search(store.Certificates, h.Seq, h.Seq, h.Hash[:], func(read func(offset, size int) []byte) (int, [][]byte) {
		var c chain.Certificate
		row := firstValue(read(-beforeHash, largest), c.Read)
		if row == nil || c.Seq != h.Seq || s.own.Network().VerifyCertificate(&c) != nil {
			return 0, nil
		}
		return -beforeHash, [][]byte{row}
	})
}

// findReceipts goes by the end of the first receipt, which depends neither on its outcome nor on the numbers of its accounts.
func (s *SavedBlocks) findReceipts(h *chain.Header) {
	row, _ := s.blocks.store.Get(store.Wholes, h.Seq) // Without it, there is nothing to go by.
	whole, err := chain.Decode[chain.Whole](row)
	if err != nil || whole.Hash != h.Hash {
		return
	}
	receipts := whole.Unexecuted()
	for i := range receipts {
		receipts[i].Outcome = chain.Paid
	}
	parties := make([]ledger.Parties, len(receipts))
	largest := len(receiptblock.Append(nil, receipts, parties, h.Slot)) + len(receipts) // A decline adds a byte.
	first := receiptblock.NewRun(new([]byte), receipts[:1], parties[:1], h.Slot).WithoutReferences()
	before := len(first) - len(chain.Salt{}) - 2 // The amount and the expiry take a byte or more each.
	s.blocks.store.Search(store.Receipts, runKey(h.Seq, 0), h.Seq, first[before:], func(read func(offset, size int) []byte) (int, [][]byte) {
		// It is a byte longer if it was declined, and shorter where a number stands for an address.
		for i, opening := range read(-before-1, 2+2*len(chain.Address{})) {
			start := i - before - 1
			if !receiptblock.SameForm(opening, first[0]) {
				continue
			}
			if runs := s.cutRuns(h, read(start, largest)); runs != nil {
				return start, runs
			}
		}
		return 0, nil
	})
}

// cutRuns returns a header's rows of receipts, if the data begins with them.
func (s *SavedBlocks) cutRuns(h *chain.Header, data []byte) (runs [][]byte) {
	size := 0
	for row := range rowCount(h) {
		run := firstValue(data[size:], func(d *chain.Decoder) {
			for first := row * rowLength(h); first < min((row+1)*rowLength(h), int(h.Count)); first += runLength {
				count := min(int(h.Count)-first, runLength)
				s.own.readReceipts(d, nil, make([]chain.Receipt, count), make([]ledger.Parties, count), h.Slot)
			}
		})
		if run == nil {
			return nil
		}
		runs, size = append(runs, run), size+len(run)
	}
	if frame, err := s.own.DecodeReceipts(h, data[:size]); err != nil || frame.Postponed() {
		return nil
	}
	return runs
}
