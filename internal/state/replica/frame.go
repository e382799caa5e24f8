package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/slicing"
)

var be = binary.BigEndian

// AppendFrame appends a frame of this chain in the compact form that disks and relays use. It leaves out what the
// reader can work out: ids, and the addresses of accounts that existed before the frame, which it gives by number.
func (bs *Blocks) AppendFrame(b []byte, f *chain.Frame) []byte {
	return receiptblock.AppendJoined(f.Header.Append(b), bs.Runs(f))
}

// Runs returns the encoding of a frame's receipts.
func (bs *Blocks) Runs(f *chain.Frame) []receiptblock.Run {
	for _, e := range bs.published.Load().entries {
		if &e.Frame == f && e.runs != nil {
			return e.runs
		} else if &e.Frame == f {
			return bs.encodeRuns(f, e.parties)
		}
	}
	parties := bs.resolvePast(f)
	// A frame that has just been revoked may have accounts which this chain has since opened under other numbers.
	if shown, err := bs.Header(f.Header.Seq); err != nil || shown.Hash != f.Header.Hash {
		for i := range parties {
			parties[i].KeepFirst(bs.genesis.Opening.Len())
		}
	}
	return bs.encodeRuns(f, parties)
}

func (bs *Blocks) resolvePast(f *chain.Frame) []ledger.Parties {
	bs.ledgerMu.RLock()
	defer bs.ledgerMu.RUnlock()
	return bs.ledger.ResolvePast(f.Receipts)
}

// A ReceiptDecoder is all of a replica that is needed to read another node's stored receipts.
type ReceiptDecoder interface {
	DecodeReceipts(h *chain.Header, data []byte) (Decoded, error)
}

// A Decoded is a frame with the numbers by which its encoding named the accounts, so that execution need not look for them.
//
// A node that is catching up decodes frames before it has executed their parents, and so may meet the number of an account
// that it has yet to open. Such a frame has no receipts until Writer.Complete, and nothing but their form has been checked.
type Decoded struct {
	*chain.Frame
	parties   []ledger.Parties
	postponed *postponement
	// unread takes its place in a frame from [InRuns].
	unread [][]byte
	// roots are those of the receipts' shares, and runs is their encoding if they came in runs, as they also do from a disk.
	roots []chain.Hash
	runs  []receiptblock.Run
	// cut is set by [Sliced.DecodeCut].
	cut *slicing.Cut
	// checkedBy is the committee by whose version the header's commitments have been checked, or nil.
	checkedBy *chain.Committee
}

// A postponement is what decoding has left to Complete.
type postponement struct {
	// read lacks the addresses, ids and roots of the unnamed shares.
	read    Decoded
	unnamed []int
	// encoded takes their place if a transfer could not be read without its payer. It has the receipts in runs of so many.
	encoded   []byte
	runLength int
}

// Postponed reports whether the frame is still without its receipts.
func (d Decoded) Postponed() bool { return d.postponed != nil || d.unread != nil }

// DecodeFrame reads what AppendFrame wrote, and checks the receipts against the header unless that has to be postponed.
// It checks neither the signature nor the outcomes, and does not keep data.
func (bs *Blocks) DecodeFrame(data []byte) (Decoded, error) {
	header, d := new(chain.Header), chain.NewDecoder(data)
	header.Read(d)
	receipts := d.Rest()
	if err := d.Finish(); err != nil {
		return Decoded{}, err
	}
	return bs.decode(nil, header, receipts, chain.MaxPartialPayments)
}

// Complete returns a child of parent with receipts that are known to be those of its header, or an error that wraps chain.ErrMalformed.
func (r *Writer) Complete(parent *Executed, frame Decoded) (Decoded, error) {
	if !frame.Postponed() {
		return frame, nil
	} else if frame.unread != nil {
		return r.completeRuns(parent, frame)
	}
	p := frame.postponed
	if p.encoded == nil {
		return r.identifyRest(parent, p)
	}
	frame, err := r.decode(parent, &frame.Header, p.encoded, p.runLength)
	if err == nil && frame.Postponed() {
		return Decoded{}, errNoSuchAccount
	}
	return frame, err
}

// identifyRest can be called again, whether it has failed or not.
func (bs *Blocks) identifyRest(parent *Executed, p *postponement) (Decoded, error) {
	f := p.read
	if f.parties = slices.Clone(f.parties); len(bs.identifyShares(parent, f, p.unnamed)) > 0 {
		return Decoded{}, errNoSuchAccount
	}
	f, err := bs.checkReceipts(f)
	if err == nil {
		p.read, p.unnamed = f, nil
	}
	return f, err
}

var errNoSuchAccount = fmt.Errorf("%w: a receipt has the number of no account", chain.ErrMalformed)

// decode reads a header's receipts, which lie in runs of so many. It knows the accounts of parent, or if that is nil of the final block.
func (bs *Blocks) decode(parent *Executed, h *chain.Header, data []byte, perRun int) (Decoded, error) {
	count := int(h.Count)
	if err := receiptblock.CheckSize(count, len(data)); err != nil {
		return Decoded{}, err
	}
	f := Decoded{Frame: &chain.Frame{Header: *h, Receipts: make([]chain.Receipt, count)}, parties: make([]ledger.Parties, count), roots: make([]chain.Hash, shareCount(count))}
	d, named := chain.NewDecoder(data), true
	bs.touch(f.Receipts)
	for first := 0; first < count; first += perRun {
		end, start := min(first+perRun, count), len(data)-d.Left()
		named = bs.readReceipts(d, parent, f.Receipts[first:end], f.parties[first:end], h.Slot) && named
		if perRun == runLength && !d.Failed() { // Adopt stores them as they are.
			f.runs = append(f.runs, receiptblock.RunOf(slices.Clone(data[start:len(data)-d.Left()]), f.Receipts[first:end]))
		}
	}
	if err := d.Finish(); err != nil {
		return Decoded{}, err
	}
	later := Decoded{Frame: &chain.Frame{Header: *h}}
	if !named {
		later.postponed = &postponement{encoded: slices.Clone(data), runLength: perRun}
		return later, nil
	}
	all := make([]int, len(f.roots))
	for share := range all {
		all[share] = share
	}
	if unnamed := bs.identifyShares(parent, f, all); len(unnamed) > 0 {
		later.postponed = &postponement{read: f, unnamed: unnamed}
		return later, nil
	}
	return bs.checkReceipts(f)
}

// identifyShares returns those for which identify fails.
func (bs *Blocks) identifyShares(parent *Executed, f Decoded, shares []int) (unnamed []int) {
	named := make([]bool, len(f.roots))
	bs.sideBySide(len(shares), func(i int) { named[shares[i]] = bs.identify(parent, f, shares[i]) })
	return slices.DeleteFunc(slices.Clone(shares), func(share int) bool { return named[share] })
}

// checkReceipts fails unless the receipts that have been identified are those of the header.
func (bs *Blocks) checkReceipts(f Decoded) (Decoded, error) {
	h := &f.Header
	if chain.Fold(slices.Clone(f.roots)) != h.Receipts {
		return Decoded{}, fmt.Errorf("%w: the receipts of partial block %d differ from its header", chain.ErrMalformed, h.Seq)
	}
	if f.checkedBy = bs.Network().CommitteeOf(h.Term.Epoch()); f.checkedBy != nil { // Otherwise the header is refused.
		if err := h.CheckCommitments(f.Receipts, f.checkedBy.Version()); err != nil {
			return Decoded{}, err
		}
	}
	return f, nil
}

// identify sets the addresses and ids of a share's receipts that have been read, and its root. It reports whether it knew every account's number.
func (bs *Blocks) identify(parent *Executed, f Decoded, share int) (named bool) {
	first, end := share*shareLength, min((share+1)*shareLength, len(f.Receipts))
	receipts := f.Receipts[first:end]
	if !bs.name(parent, receipts, f.parties[first:end]) {
		return false
	}
	chain.Identify(receipts, bs.genesis.Network.ID)
	leaves := idleLeaves.Get().(*[shareLength]chain.Hash)
	defer idleLeaves.Put(leaves)
	f.roots[share] = chain.Fold(chain.AppendLeaves(leaves[:0], receipts))
	return true
}

// readReceipts is receiptblock.Reader.Read with the accounts of parent, or if that is nil of the final block.
func (bs *Blocks) readReceipts(d *chain.Decoder, parent *Executed, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) (named bool) {
	name := func(receipts []chain.Receipt, parties []ledger.Parties) bool {
		return bs.name(parent, receipts, parties)
	}
	return receiptblock.Reader{Chain: bs.genesis.Network.ID, Opening: bs.genesis.Opening, Name: name}.Read(d, receipts, parties, slot)
}

// name is ledger.Name after parent, or if that is nil after the final block.
func (bs *Blocks) name(parent *Executed, receipts []chain.Receipt, parties []ledger.Parties) bool {
	bs.ledgerMu.RLock()
	defer bs.ledgerMu.RUnlock()
	if parent == nil {
		parent = bs.published.Load().tip(chain.Final)
	}
	return bs.ledger.Name(parent.layer, receipts, parties)
}
