package chain

import (
	"errors"
	"fmt"
)

const (
	// MaxPartialPayments is the most payments in one partial block in any version that this code implements: see [Rules.PartialPayments].
	MaxPartialPayments = 1 << 18
	// ProposedPayments is the most that validators propose or vote for. Every version allows it, and those of 0.4.0 vote for no more.
	ProposedPayments = 1 << 16
	// MaxPartialBytes is the most bytes of sub-blocks in a partial block that validators vote for. Its receipts have fewer. Messages are sized for it.
	MaxPartialBytes = BytesPerPayment * MaxPartialPayments
	// BytesPerPayment is what a proposer allows for each payment that a partial block may have. A plain one takes about 160.
	BytesPerPayment = 256
	// countLimit is what the formats have room for. A client accepts it, since a later version may allow that many.
	countLimit = 1 << 24
)

// A Position names one partial block.
type Position struct {
	Seq   uint64 `json:"seq"`
	Block uint64 `json:"block"`
	Part  uint8  `json:"part"`
	Hash  Hash   `json:"hash"`
}

func (p *Position) append(b []byte) []byte {
	return append(append(be.AppendUint64(be.AppendUint64(b, p.Seq), p.Block), p.Part), p.Hash[:]...)
}

func (p *Position) read(d *Decoder) {
	p.Seq, p.Block, p.Part = d.Uint64(), d.Uint64(), d.Uint8()
	d.Fill(p.Hash[:])
}

// A Header is the signed summary of a partial block.
type Header struct {
	// Version is that of the header's epoch, or 0 before [Rules.VersionedHeaders].
	Version uint8 `json:"version,omitzero"`
	// Seq counts partial blocks since genesis, which is 0.
	Seq   uint64 `json:"seq"`
	Block uint64 `json:"block"`
	// Part counts from 1 within the block, to at most PartialsPerBlock.
	Part   uint8 `json:"part"`
	Closes bool  `json:"closes"`
	// Slot is the same throughout a block, and rises from each block to the next.
	Slot Slot `json:"slot"`
	// Term and Index are the partial block's place in the Raft log.
	Term  Term   `json:"term"`
	Index uint64 `json:"index"`
	// Next is whom the proposer expects to propose the next block.
	// It binds only in the partial block that closes this one.
	Next   Validator `json:"next"`
	Parent Hash      `json:"parent"`
	// Ancestors is the Merkle root of the hashes of all Seq earlier partial blocks, from the origin to the parent.
	Ancestors Hash `json:"ancestors"`
	// Contents commits to the sub-blocks, and Receipts to what their Count payments did.
	Contents Hash   `json:"contents"`
	Count    uint32 `json:"count"`
	Receipts Hash   `json:"receipts"`
	// StateRoot commits to the ledger at the end of StateBlock, an earlier, final
	// block. Each block's root is signed in turn; block 0 has none.
	StateBlock uint64 `json:"state_block"`
	StateRoot  Hash   `json:"state_root"`
	// Extension commits to the slices, and to whatever later versions add. A client hashes it, and need not know what it stands for.
	Extension Hash      `json:"extension,omitzero"`
	Signature Signature `json:"signature"`

	// Hash is derived from the fields above, without the
	// signature. Sign and Read set it. One that came as JSON is only a claim
	// until Network.VerifyHeader has checked it.
	Hash Hash `json:"hash"`
}

// An encoded Header has MinHeaderSize bytes without a version, and MaxHeaderSize with one.
const (
	MinHeaderSize = 8 + 8 + 1 + 1 + 8 + 8 + 8 + 1 + 32 + 32 + 32 + 4 + 32 + 8 + 32 + 64
	MaxHeaderSize = 1 + MinHeaderSize + 32
)

// LeadingHeader decodes the header with which some data begins, and returns what follows it.
func LeadingHeader(data []byte) (_ *Header, rest []byte, _ error) {
	h, d := new(Header), NewDecoder(data)
	h.Read(d)
	if rest = d.Rest(); d.Failed() {
		return nil, nil, d.Finish()
	}
	return h, rest, nil
}

// ErrLink is wrapped by every error about a header that cannot follow its parent.
var ErrLink = errors.New("broken link")

// Proposer returns who signed the header.
func (h *Header) Proposer() Validator { return h.Term.Proposer() }

// Position returns the partial block's name.
func (h *Header) Position() Position {
	return Position{Seq: h.Seq, Block: h.Block, Part: h.Part, Hash: h.Hash}
}

// Ballot returns the vote for the partial block in its own term.
func (h *Header) Ballot() Ballot { return Ballot{Term: h.Term, Seq: h.Seq, Hash: h.Hash} }

// Child returns the fields that the next header must have, and copies the rest
// that it may keep. It leaves out Ancestors, which takes an Accumulator.
func (h *Header) Child() Header {
	child := Header{
		Seq: h.Seq + 1, Block: h.Block, Part: h.Part + 1, Slot: h.Slot, Parent: h.Hash,
		StateBlock: h.StateBlock, StateRoot: h.StateRoot,
	}
	if h.Closes {
		child.Block, child.Part, child.Slot = h.Block+1, 1, h.Slot+1
	}
	return child
}

// MayPrecede reports whether a child can have this slot.
func (h *Header) MayPrecede(slot Slot) bool {
	return h.Closes && slot > h.Slot || !h.Closes && slot == h.Slot
}

// Follows checks every rule that relates a header to its parent alone. Whoever holds the chain also checks Ancestors.
func (h *Header) Follows(parent *Header) error {
	want, broken := parent.Child(), ""
	switch {
	case h.Parent != want.Parent:
		broken = "another parent"
	case h.Seq != want.Seq || h.Block != want.Block || h.Part != want.Part:
		broken = "a gap in the numbering"
	case h.Part == PartialsPerBlock && !h.Closes:
		broken = "a block left open"
	case h.Slot < want.Slot || h.Slot > want.Slot && !parent.Closes:
		broken = "a wrong slot"
	case h.Term < parent.Term || h.Index <= parent.Index:
		broken = "an earlier place in the log"
	case h.StateBlock == want.StateBlock && h.StateRoot == want.StateRoot:
	case h.StateBlock != want.StateBlock+1 || h.StateBlock >= h.Block:
		broken = "a state root out of turn"
	}
	if broken != "" {
		return fmt.Errorf("%w: partial block %d has %s", ErrLink, h.Seq, broken)
	}
	return nil
}

// Sign sets the header's Hash and signs it.
func (h *Header) Sign(chain Hash, key PrivateKey) {
	h.Hash = h.sum()
	h.Signature = key.Sign(h.digest(chain))
}

// sum needs no chain id: the parents lead back to the genesis, whose hash it is.
func (h *Header) sum() Hash {
	var fields [MaxHeaderSize]byte
	return TagHeader.Sum(h.appendUnsigned(fields[:0]))
}

// digest does name the chain, for a client that checks one header alone.
func (h *Header) digest(chain Hash) Hash { return TagProposal.Sum(chain[:], h.Hash[:]) }

// Append appends the signed header.
func (h *Header) Append(b []byte) []byte { return append(h.appendUnsigned(b), h.Signature[:]...) }

func (h *Header) appendUnsigned(b []byte) []byte {
	versioned := h.Version != 0 || h.Extension != Hash{} // The hash must cover an extension that JSON claims without a version.
	if versioned {
		b = append(b, h.Version)
	}
	b = be.AppendUint64(be.AppendUint64(b, h.Seq), h.Block)
	b = be.AppendUint64(AppendBool(append(b, h.Part), h.Closes), uint64(h.Slot))
	b = be.AppendUint64(be.AppendUint64(b, uint64(h.Term)), h.Index)
	b = append(append(append(b, byte(h.Next)), h.Parent[:]...), h.Ancestors[:]...)
	b = append(b, h.Contents[:]...)
	b = append(be.AppendUint32(b, h.Count), h.Receipts[:]...)
	if b = append(be.AppendUint64(b, h.StateBlock), h.StateRoot[:]...); versioned {
		b = append(b, h.Extension[:]...)
	}
	return b
}

// Read reads what Append wrote. It does not check the signature.
func (h *Header) Read(d *Decoder) {
	if h.Version, h.Extension = 0, (Hash{}); d.More() && d.rest[0] != 0 { // No seq is so high that its first byte is set.
		h.Version = d.Uint8()
		d.Require(Protocol(h.Version).Rules().VersionedHeaders, "no header names this version")
	}
	h.Seq, h.Block, h.Part, h.Closes = d.Uint64(), d.Uint64(), d.Uint8(), d.Bool()
	h.Slot, h.Term, h.Index, h.Next = Slot(d.Uint64()), ReadTerm(d), d.Uint64(), readValidator(d)
	d.Fill(h.Parent[:])
	d.Fill(h.Ancestors[:])
	d.Fill(h.Contents[:])
	h.Count = d.Uint32()
	d.Fill(h.Receipts[:])
	h.StateBlock = d.Uint64()
	if d.Fill(h.StateRoot[:]); h.Version != 0 {
		d.Fill(h.Extension[:])
	}
	d.Fill(h.Signature[:])
	d.Require(h.Part >= 1 && h.Part <= PartialsPerBlock, "no such part")
	d.Require(h.Count <= countLimit, "too many payments")
	h.Hash = h.sum()
}
