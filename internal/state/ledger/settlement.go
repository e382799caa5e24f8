package ledger

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// A Settlement says where a purchase got its one answer.
type Settlement struct {
	ID      chain.ID
	Seq     uint64
	Index   uint16 // of its receipt in partial block Seq
	Outcome chain.Outcome
}

// settlements is a list in the order of execution, with a hash table to find an id in it.
// The list only grows, so a checkpoint or the replay digest can take a prefix without
// copying or sorting, which a map would not allow.
type settlements struct {
	list []Settlement
	// A cell is 0, or an id's hash above its place in the list, counted from 1.
	// At most half of the cells are in use, and their number is a power of two.
	cells []uint64
}

// A payer can grind ids, so their own bits would make a poor hash.
// The seed decides only where a cell lies, never a result or an order.
var seed = maphash.MakeSeed()

func hashID(id *chain.ID) uint32 { return uint32(maphash.Bytes(seed, id[:])) }

func (s *settlements) find(id *chain.ID, hash uint32) *Settlement {
	if len(s.cells) == 0 {
		return nil
	}
	mask := uint32(len(s.cells) - 1)
	for i := hash & mask; s.cells[i] != 0; i = (i + 1) & mask {
		if cell := s.cells[i]; uint32(cell>>32) == hash && s.list[uint32(cell)-1].ID == *id {
			return &s.list[uint32(cell)-1]
		}
	}
	return nil
}

func (s *settlements) add(settlement *Settlement, hash uint32) {
	if len(s.list) == cap(s.list) || 2*len(s.list) == len(s.cells) {
		s.reserve(len(s.list)/2 + 1)
	}
	s.list = append(s.list, *settlement)
	s.place(uint64(hash)<<32 | uint64(len(s.list)))
}

// reserve makes room for n more.
func (s *settlements) reserve(n int) {
	s.list = slices.Grow(s.list, n)
	need := 2 * (len(s.list) + n)
	if need <= len(s.cells) {
		return
	}
	old := s.cells
	s.cells = make([]uint64, 1<<bits.Len(uint(need-1)))
	for _, cell := range old {
		if cell != 0 {
			s.place(cell)
		}
	}
}

func (s *settlements) place(cell uint64) {
	mask := uint32(len(s.cells) - 1)
	i := uint32(cell>>32) & mask
	for s.cells[i] != 0 {
		i = (i + 1) & mask
	}
	s.cells[i] = cell
}

// settlementSize is the size of an encoded Settlement. Its bucket states the id's first four bytes.
const settlementSize = 28 + 8 + 2 + 1

func (s *Settlement) append(b []byte) []byte {
	b = be.AppendUint64(append(b, s.ID[4:]...), s.Seq)
	return append(be.AppendUint16(b, s.Index), byte(s.Outcome))
}

func (s *Settlement) read(d *chain.Decoder, expiry chain.Expiry) {
	be.PutUint32(s.ID[:], uint32(expiry))
	d.Fill(s.ID[4:])
	s.Seq = d.Uint64()
	s.Index = uint16(d.Uint8())<<8 | uint16(d.Uint8())
	s.Outcome = chain.Outcome(d.Uint8())
}
