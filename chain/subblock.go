package chain

import (
	"cmp"
	"slices"
)

// MaxSubBlockPayments is the most payments in one sub-block.
const MaxSubBlockPayments = 1024

// A Mark is a sub-block's place in its lane. A validator takes a new, higher
// epoch each time it starts, so no restart reuses a mark.
type Mark struct {
	Epoch  uint64 `json:"epoch"`
	Number uint64 `json:"number"` // from 1 in each epoch
}

const markSize = 16

// Compare orders marks as their lane issued them.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Number, other.Number))
}

// Follows reports whether the lane can have issued nothing between previous and m
// that is still worth waiting for.
func (m Mark) Follows(previous Mark) bool {
	if m.Epoch == previous.Epoch {
		return m.Number == previous.Number+1
	}
	return m.Epoch > previous.Epoch && m.Number == 1
}

func (m Mark) append(b []byte) []byte { return be.AppendUint64(be.AppendUint64(b, m.Epoch), m.Number) }

func readMark(d *Decoder) Mark { return Mark{Epoch: d.Uint64(), Number: d.Uint64()} }

// A SubBlock is an ordered batch of payments, signed by the owner of their lane.
// It goes into a block whole and in this order, or not at all.
type SubBlock struct {
	Chain Hash
	Lane  Validator
	Mark  Mark
	// Parent is the last partial block that the owner had seen. It is a record,
	// not a condition: a stale parent does not void the sub-block.
	Parent Hash
	// LastSlot is the last slot whose block may include the sub-block.
	LastSlot  Slot
	Payments  []Payment
	Signature Signature

	// ID is derived from the fields above when the sub-block is signed or read.
	ID Hash
	// encoded is kept then too.
	encoded []byte
}

// Encoded returns the sub-block's bytes as they were when it was signed or read, without the work of Append. They must not be changed.
func (s *SubBlock) Encoded() []byte {
	if s.encoded == nil {
		return s.Append(nil)
	}
	return s.encoded
}

// MinSubBlockSize is the fewest bytes that an encoded sub-block can have.
const MinSubBlockSize = subBlockPrefixSize + minPaymentBody + 64

const subBlockPrefixSize = 32 + 1 + markSize + 32 + 8 + 4

// usualPaymentBody is room enough for a plain purchase with a short reference.
const usualPaymentBody = 168

// Sign sets the sub-block's ID and signs it.
func (s *SubBlock) Sign(key PrivateKey) {
	unsigned := s.appendUnsigned(make([]byte, 0, MinSubBlockSize+usualPaymentBody*len(s.Payments)))
	s.ID = TagSubBlock.Sum(unsigned)
	s.Signature = key.Sign(s.ID)
	s.encoded = append(unsigned, s.Signature[:]...)
}

// AddTo puts the owner's signature and every payer's in a batch. It computes the usual payments' digests together.
func (s *SubBlock) AddTo(batch *Batch, owner PublicKey) {
	batch.Add(owner, s.ID, s.Signature)
	batch.signatures = slices.Grow(batch.signatures, len(s.Payments)) // They must not move until their digests are in place.
	sums, others := NewSums(), make([]*Payment, 0, 16)
	for i := range s.Payments {
		p := &s.Payments[i]
		if p.Scheme() != &ed25519Scheme || p.hasEvidence() {
			others = append(others, p)
			continue
		}
		batch.Add(p.Key, Hash{}, p.Signature)
		var send [sendSize]byte
		sums.Sum((*Hash)(&batch.signatures[len(batch.signatures)-1].Digest), TagPayment, p.ID[:], p.appendSend(send[:0]), p.termsBeyondID())
	}
	sums.Release()
	for _, p := range others {
		p.AddTo(batch)
	}
}

// Append appends the signed sub-block.
func (s *SubBlock) Append(b []byte) []byte { return append(s.appendUnsigned(b), s.Signature[:]...) }

func (s *SubBlock) appendUnsigned(b []byte) []byte {
	b = s.Mark.append(append(append(b, s.Chain[:]...), byte(s.Lane)))
	b = be.AppendUint64(append(b, s.Parent[:]...), uint64(s.LastSlot))
	b = AppendCount(b, len(s.Payments))
	for i := range s.Payments {
		b = s.Payments[i].appendBody(b)
	}
	return b
}

// readPayments puts off the hashes of those that an Ed25519 key has signed, as nearly all are, and computes them together.
func (s *SubBlock) readPayments(d *Decoder) {
	usual, sums := make([]*Payment, 0, len(s.Payments)), NewSums()
	d.gatherTexts(len(s.Payments))
	for i := range s.Payments {
		p := &s.Payments[i]
		if p.Chain, p.Lane = s.Chain, s.Lane; !d.More() || d.rest[0]&^forAccount != ed25519Scheme.code {
			p.readBody(d)
			continue
		}
		if d.Uint8()&forAccount != 0 {
			d.Fill(p.Payer[:])
			d.Require(p.Payer != Address{}, needlessName)
		}
		p.readSigned(d)
		p.readEvidence(d)
		sums.Sum((*Hash)(&p.ID), TagAddress, p.Key[:]) // The id's place is free until then.
		usual = append(usual, p)
	}
	sums.Release()
	for _, p := range usual {
		key := Hash(p.ID).address()
		d.Require(key != p.Payer, needlessName)
		p.nameParties(key)
	}
	identifyAll(s.Chain, len(usual), func(i int) (*ID, *Purchase) { return &usual[i].ID, &usual[i].Purchase })
}

// Read reads what Append wrote. It checks no signature, and keeps the bytes for Encoded.
func (s *SubBlock) Read(d *Decoder) {
	start := d.rest
	d.Fill(s.Chain[:])
	s.Lane = readValidator(d)
	s.Mark = readMark(d)
	d.Fill(s.Parent[:])
	s.LastSlot = Slot(d.Uint64())
	s.Payments = make([]Payment, d.Count(MaxSubBlockPayments, minPaymentBody))
	d.Require(len(s.Payments) > 0, "empty sub-block")
	s.readPayments(d)
	s.ID = TagSubBlock.Sum(start[:len(start)-len(d.rest)])
	d.Fill(s.Signature[:])
	s.encoded = slices.Clip(start[:len(start)-len(d.rest)])
}

// Signatures returns what the sub-block costs to check, as [Payment.Signatures] counts.
func (s *SubBlock) Signatures() int {
	total := 1
	for i := range s.Payments {
		total += s.Payments[i].Signatures()
	}
	return total
}

// ActBytes returns the size of the sub-block's acts, which counts against MaxLaneActBytes.
func (s *SubBlock) ActBytes() (total int) {
	for i := range s.Payments {
		if act := s.Payments[i].Act; act != nil {
			total += act.Size()
		}
	}
	return total
}

// Ref returns the name by which a partial block includes the sub-block.
func (s *SubBlock) Ref() Ref { return Ref{Lane: s.Lane, Mark: s.Mark, ID: s.ID} }

// A Ref names a sub-block.
type Ref struct {
	Lane Validator `json:"lane"`
	Mark Mark      `json:"mark"`
	ID   Hash      `json:"id"`
}

// RefSize is the size of an encoded Ref.
const RefSize = 1 + markSize + 32

// Append appends the ref.
func (r *Ref) Append(b []byte) []byte {
	return append(r.Mark.append(append(b, byte(r.Lane))), r.ID[:]...)
}

// Read reads what Append wrote.
func (r *Ref) Read(d *Decoder) {
	r.Lane, r.Mark = readValidator(d), readMark(d)
	d.Fill(r.ID[:])
}
