package chain

// MaxPartialSubBlocks is the most sub-blocks in one partial block.
const MaxPartialSubBlocks = 4096

// A Partial is a partial block as validators vote on it. It names its
// sub-blocks; their bodies travel separately, from their owners.
type Partial struct {
	Header
	Refs []Ref
	// Marks holds each lane's latest mark in the chain so far, this partial block
	// included. With it, a partial block can be checked against its parent alone.
	Marks []Mark
}

// ListsHash returns the hash of the refs and the marks, for [Header.Commit].
func (p *Partial) ListsHash() Hash { return TagContents.Sum(p.appendContents(nil)) }

// IsBlank reports whether the header is that of a partial block without sub-blocks, in which the marks of so many lanes are zero.
// After a halt it may follow any marks: they only keep a sub-block from being included twice, and all that they covered have expired.
// So a chain can go on from a partial block whose marks are lost, such as the last that an archive node holds.
func (h *Header) IsBlank(lanes int) bool {
	return h.Count == 0 && h.HasLists(&Partial{Marks: make([]Mark, lanes)})
}

// EarliestAfterBlank returns the least slot that a block can begin with, once a blank child has zeroed this partial block's marks.
// Validators vote for that child only more than eight slots later, and a proposer may date its block back by up to three.
// If this partial block does not close its block, the child does, and so has the same slot.
func (h *Header) EarliestAfterBlank() Slot {
	const halt, datedBack = 8, 3
	return h.Slot + halt + 1 - datedBack
}

// Append appends the partial block.
func (p *Partial) Append(b []byte) []byte { return p.appendContents(p.Header.Append(b)) }

func (p *Partial) appendContents(b []byte) []byte {
	b = AppendCount(b, len(p.Refs))
	for i := range p.Refs {
		b = p.Refs[i].Append(b)
	}
	b = AppendCount(b, len(p.Marks))
	for _, mark := range p.Marks {
		b = mark.append(b)
	}
	return b
}

// Read reads what Append wrote, and checks the contents against the header.
func (p *Partial) Read(d *Decoder) {
	p.Header.Read(d)
	p.Refs = make([]Ref, d.Count(MaxPartialSubBlocks, RefSize))
	for i := range p.Refs {
		p.Refs[i].Read(d)
	}
	p.Marks = make([]Mark, d.Count(MaxValidators, markSize))
	for i := range p.Marks {
		p.Marks[i] = readMark(d)
	}
	d.Require(p.HasLists(p), "contents differ from the header")
}

// A Whole is a partial block with the bodies of its sub-blocks: all that is
// needed to check every signature in it and execute it again.
type Whole struct {
	Partial
	SubBlocks []*SubBlock
}

// Append appends the partial block and its sub-blocks.
func (w *Whole) Append(b []byte) []byte {
	b = w.Partial.Append(b)
	for _, sub := range w.SubBlocks {
		b = sub.Append(b)
	}
	return b
}

// Read reads what Append wrote, and checks each sub-block against its ref.
func (w *Whole) Read(d *Decoder) {
	w.Partial.Read(d)
	w.SubBlocks = nil
	for i := 0; i < len(w.Refs) && d.err == nil; i++ {
		sub := new(SubBlock)
		sub.Read(d)
		d.Require(sub.Ref() == w.Refs[i], "a sub-block differs from its ref")
		w.SubBlocks = append(w.SubBlocks, sub)
	}
}

// Unexecuted returns a receipt without an outcome for each payment, in order.
func (w *Whole) Unexecuted() []Receipt {
	receipts := make([]Receipt, 0, CountPayments(w.SubBlocks))
	for _, sub := range w.SubBlocks {
		for i := range sub.Payments {
			receipts = append(receipts, sub.Payments[i].Unexecuted())
		}
	}
	return receipts
}

// CountPayments returns how many payments some sub-blocks hold.
func CountPayments(subs []*SubBlock) (count int) {
	for _, sub := range subs {
		count += len(sub.Payments)
	}
	return count
}
