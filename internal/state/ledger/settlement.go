package ledger

import (
	"hash/maphash"
	"slices"

	"kestrel/chain"
)

// A Settlement says where a purchase got its one answer.
type Settlement struct {
	ID      chain.ID
	Seq     uint64
	Index   uint32 // of its receipt in partial block Seq
	Outcome chain.Outcome
}

// settlements is a list in the order of execution, with a hash table to find an id in it.
// The list only grows, so a checkpoint or the replay digest can take a prefix without
// copying or sorting, which a map would not allow.
type settlements struct {
	list   []Settlement
	places placeTable
}

// A payer can grind ids, so their own bits would make a poor hash.
// The seed decides only where a cell lies, never a result or an order.
var seed = maphash.MakeSeed()

func hashID(id *chain.ID) uint32 { return uint32(maphash.Bytes(seed, id[:])) }

func (s *settlements) find(id *chain.ID, hash uint32) *Settlement {
	if i, ok := s.places.find(hash, func(i int) bool { return s.list[i].ID == *id }); ok {
		return &s.list[i]
	}
	return nil
}

// extend returns the place for one more, which the caller must fill.
func (s *settlements) extend(hash uint32) *Settlement {
	s.places.add(hash, len(s.list))
	s.list = append(s.list, Settlement{})
	return &s.list[len(s.list)-1]
}

// reset empties the list, and leaves room for n.
func (s *settlements) reset(n int) {
	s.list = resized(s.list, n)[:0]
	s.places.reset(n)
}

func (s *settlements) hasRoomFor(n int) bool {
	return len(s.list)+n <= min(cap(s.list), len(s.places.cells)/2)
}

// reserve makes room for n more.
func (s *settlements) reserve(n int) {
	s.list = slices.Grow(s.list, n)
	s.places.reserve(len(s.list) + n)
}

// settlementSize is the size of an encoded Settlement. Its bucket states the id's first four bytes.
const settlementSize = 28 + chain.PlaceSize + 1

func (s *Settlement) append(b []byte) []byte {
	return append(chain.AppendPlace(append(b, s.ID[4:]...), s.Seq, s.Index), byte(s.Outcome))
}

func (s *Settlement) read(d *chain.Decoder, expiry chain.Expiry) {
	be.PutUint32(s.ID[:], uint32(expiry))
	d.Fill(s.ID[4:])
	s.Seq, s.Index = chain.ReadPlace(d)
	s.Outcome = chain.Outcome(d.Uint8())
}
