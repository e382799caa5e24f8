package ledger

import "hash/maphash"

// An addressIndex is a hash table from addresses to account numbers. It does not hold the addresses,
// and takes 10 to 12.5 bytes for each account, where a Go map would take 30 to 60.
//
// It is split into shards that grow separately, so that no insertion ever moves more than a thousandth of it.
type addressIndex struct{ shards []shard }

const shardBits = 10

// A shard is a table with linear probing, at most four fifths full.
// A cell is 0, or the low half of an address's hash above its account's number plus one.
type shard struct {
	cells []uint64
	used  int
}

// A payer can grind addresses, so their own bits would make a poor hash.
func hashAddress(address []byte) uint64 { return maphash.Bytes(seed, address) }

// newAddressIndex returns an index with room for about so many accounts.
func newAddressIndex(accounts int) addressIndex {
	x := addressIndex{make([]shard, 1<<shardBits)}
	for i := range x.shards {
		x.shards[i].cells = make([]uint64, accounts>>shardBits*4/3)
	}
	return x
}

func shardNumber(hash uint64) int { return int(hash >> (64 - shardBits)) }

func (x *addressIndex) shardOf(hash uint64) *shard { return &x.shards[shardNumber(hash)] }

// find returns the first account with this hash for which matches is true.
func (x *addressIndex) find(hash uint64, matches func(account) bool) (account, bool) {
	if x.shards == nil {
		return 0, false
	}
	s := x.shardOf(hash)
	for i := s.home(uint32(hash)); s.used > 0 && s.cells[i] != 0; i = s.after(i) {
		if cell := s.cells[i]; uint32(cell>>32) == uint32(hash) && matches(account(cell)-1) {
			return account(cell) - 1, true
		}
	}
	return 0, false
}

// peek reads the cell at which a search for this hash begins.
func (x *addressIndex) peek(hash uint64) uint64 {
	if s := x.shardOf(hash); len(s.cells) > 0 {
		return s.cells[s.home(uint32(hash))]
	}
	return 0
}

// add takes an account that is not in the index yet.
func (x *addressIndex) add(hash uint64, number account) {
	if x.shards == nil {
		*x = newAddressIndex(0)
	}
	s := x.shardOf(hash)
	if s.used++; 5*s.used > 4*len(s.cells) {
		old := s.cells
		s.cells = make([]uint64, len(old)+len(old)/4+4)
		for _, cell := range old {
			if cell != 0 {
				s.place(cell)
			}
		}
	}
	s.place(hash<<32 | uint64(number+1))
}

// home scales a hash to the table. That keeps the cells nearly in order, so growing reads and writes memory in sequence.
func (s *shard) home(hash uint32) int { return int(uint64(hash) * uint64(len(s.cells)) >> 32) }

func (s *shard) after(i int) int {
	if i+1 == len(s.cells) {
		return 0
	}
	return i + 1
}

func (s *shard) place(cell uint64) {
	i := s.home(uint32(cell >> 32))
	for s.cells[i] != 0 {
		i = s.after(i)
	}
	s.cells[i] = cell
}
