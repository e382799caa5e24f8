package ledger

import (
	"hash/maphash"
	"iter"
	"math"
	"runtime"
	"sync/atomic"
)

// A shardedIndex is a hash table from keys to numbers, such as from addresses to accounts. It does not hold the keys,
// and takes 10 to 12.5 bytes for each, where a Go map would take 30 to 60.
//
// It is split into shards that grow separately, so that no insertion ever moves more than a thousandth of it.
// Any number of goroutines may search it while one adds, replaces and removes keys. They find every other key.
type shardedIndex[T ~uint32] struct{ shards []shard }

const shardBits = 10

// A shard is a table with linear probing, at most four fifths full.
// A cell is 0, or the low half of a key's hash above its number plus one.
type shard struct {
	cells []uint64
	used  int
	// moves is odd during a removal, which can move a cell from ahead of a search to behind it.
	moves atomic.Uint32
}

// A payer can grind addresses, so their own bits would make a poor hash.
func hashAddress(address []byte) uint64 { return maphash.Bytes(seed, address) }

// shardSize returns how many cells shard i should have for so many keys. Each shard's sizes rise by a quarter at a time, but
// no two shards have the same. They fill equally fast, and would otherwise all have to grow within the same few seconds.
func shardSize(i, keys int) int {
	const growth = 1.25
	offset := float64(i) / (1 << shardBits)
	steps := math.Ceil(math.Log(float64(keys+keys/128+1)*5/4)/math.Log(growth) - offset)
	return int(math.Pow(growth, steps+offset)) + 1
}

func shardNumber(hash uint64) int { return int(hash >> (64 - shardBits)) }

func (x *shardedIndex[T]) shardOf(hash uint64) *shard { return &x.shards[shardNumber(hash)] }

// find returns the first number with this hash for which matches is true or nil.
func (x *shardedIndex[T]) find(hash uint64, matches func(T) bool) (T, bool) {
	if x.shards == nil {
		return 0, false
	}
	for s := x.shardOf(hash); len(s.cells) > 0; runtime.Gosched() {
		moves := s.moves.Load()
		for i := s.home(uint32(hash)); ; i = s.after(i) {
			cell := s.load(i)
			if cell == 0 {
				break
			}
			if uint32(cell>>32) == uint32(hash) && (matches == nil || matches(T(cell)-1)) {
				return T(cell) - 1, true
			}
		}
		if moves%2 == 0 && s.moves.Load() == moves {
			break
		}
	}
	return 0, false
}

func (s *shard) load(i int) uint64 { return atomic.LoadUint64(&s.cells[i]) }

func (s *shard) store(i int, cell uint64) { atomic.StoreUint64(&s.cells[i], cell) }

// warm reads the cells at which the searches for some hashes begin.
func (x *shardedIndex[T]) warm(hashes []uint64) {
	if x.shards == nil {
		return
	}
	var sum uint64
	for _, hash := range hashes {
		if s := x.shardOf(hash); len(s.cells) > 0 {
			home := s.home(uint32(hash))
			sum += s.load(home) + s.load(min(home+6, len(s.cells)-1)) // A search often runs into the next cache line.
		}
	}
	runtime.KeepAlive(sum)
}

// guess appends the first number with each of the hashes, if there is one. It is nearly always that of the key.
func (x *shardedIndex[T]) guess(numbers []T, hashes []uint64) []T {
	x.warm(hashes)
	for _, hash := range hashes {
		if number, ok := x.find(hash, nil); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// add takes a key that is not in the index yet, and for which grownFor has made room.
func (x *shardedIndex[T]) add(hash uint64, number T) {
	s, cell := x.shardOf(hash), cellOf(hash, number)
	if !s.hasRoomFor(1) {
		panic("ledger: an index has no room for a key")
	}
	s.used++
	s.store(s.vacancy(cell), cell)
}

// grownFor appends the swaps that make room for some keys. Growing a shard takes milliseconds in a large index.
func (x *shardedIndex[T]) grownFor(hashes iter.Seq[uint64], all swaps) swaps {
	var adding [1 << shardBits]int32
	shards, touched := x.shards, make([]uint16, 0, len(adding))
	for hash := range hashes {
		if adding[shardNumber(hash)]++; adding[shardNumber(hash)] == 1 {
			touched = append(touched, uint16(shardNumber(hash)))
		}
	}
	if shards == nil && len(touched) > 0 {
		shards = make([]shard, len(adding))
		all = append(all, func() { x.shards = shards })
	}
	for _, i := range touched {
		if s := &shards[i]; !s.hasRoomFor(int(adding[i])) {
			larger := shard{cells: make([]uint64, shardSize(int(i), s.used+int(adding[i])))}
			larger.placeAll(s.cells)
			all = append(all, func() { s.cells = larger.cells })
		}
	}
	return all
}

func (s *shard) hasRoomFor(keys int) bool { return 5*(s.used+keys) <= 4*len(s.cells) }

// placeAll replaces the shard's cells.
func (s *shard) placeAll(cells []uint64) {
	clear(s.cells) // Even if they are new: a page that is read first costs two faults.
	for _, cell := range cells {
		if cell != 0 {
			s.cells[s.vacancy(cell)] = cell
		}
	}
}

// warmed yields the same keys, having read their cells a run at a time.
func (x *shardedIndex[T]) warmed(keys iter.Seq2[uint64, T]) iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) {
		hashes, numbers := make([]uint64, 0, 2*warmRun), make([]T, 0, 2*warmRun)
		flush := func() bool {
			x.warm(hashes)
			for i, hash := range hashes {
				if !yield(hash, numbers[i]) {
					return false
				}
			}
			hashes, numbers = hashes[:0], numbers[:0]
			return true
		}
		for hash, number := range keys {
			if hashes, numbers = append(hashes, hash), append(numbers, number); len(hashes) == cap(hashes) && !flush() {
				return
			}
		}
		flush()
	}
}

func cellOf[T ~uint32](hash uint64, number T) uint64 { return hash<<32 | uint64(number+1) }

// replace gives a key another number.
func (x *shardedIndex[T]) replace(hash uint64, old, number T) {
	s := x.shardOf(hash)
	s.store(s.seek(cellOf(hash, old)), cellOf(hash, number))
}

// remove takes a key out. It moves up the later cells that the hole would hide, and so leaves no mark.
func (x *shardedIndex[T]) remove(hash uint64, number T) {
	s := x.shardOf(hash)
	hole := s.seek(cellOf(hash, number))
	s.moves.Add(1)
	for i := s.after(hole); s.cells[i] != 0; i = s.after(i) {
		if s.distance(s.home(uint32(s.cells[i]>>32)), i) >= s.distance(hole, i) {
			s.store(hole, s.cells[i])
			hole = i
		}
	}
	s.store(hole, 0)
	s.moves.Add(1)
	s.used--
}

// seek returns the place of a cell that is in the table.
func (s *shard) seek(cell uint64) int {
	i := s.home(uint32(cell >> 32))
	for ; s.cells[i] != cell; i = s.after(i) {
		if s.cells[i] == 0 {
			panic("ledger: an index has lost a key")
		}
	}
	return i
}

func (s *shard) distance(from, to int) int {
	if to < from {
		return to + len(s.cells) - from
	}
	return to - from
}

// home scales a hash to the table. That keeps the cells nearly in order, so growing reads and writes memory in sequence.
func (s *shard) home(hash uint32) int { return int(uint64(hash) * uint64(len(s.cells)) >> 32) }

func (s *shard) after(i int) int {
	if i+1 == len(s.cells) {
		return 0
	}
	return i + 1
}

// vacancy returns where a new cell belongs.
func (s *shard) vacancy(cell uint64) int {
	i := s.home(uint32(cell >> 32))
	for s.cells[i] != 0 {
		i = s.after(i)
	}
	return i
}
