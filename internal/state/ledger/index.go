package ledger

import (
	"hash/maphash"
	"iter"
	"math"
	"runtime"
	"sync"
)

// A shardedIndex is a hash table from keys to numbers, such as from addresses to accounts. It does not hold the keys,
// and takes 10 to 12.5 bytes for each, where a Go map would take 30 to 60.
//
// It is split into shards that grow separately, so that no insertion ever moves more than a thousandth of it.
type shardedIndex[T ~uint32] struct{ shards []shard }

const shardBits = 10

// A shard is a table with linear probing, at most four fifths full.
// A cell is 0, or the low half of a key's hash above its number plus one.
type shard struct {
	cells []uint64
	used  int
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
	s := x.shardOf(hash)
	for i := s.home(uint32(hash)); s.used > 0 && s.cells[i] != 0; i = s.after(i) {
		if cell := s.cells[i]; uint32(cell>>32) == uint32(hash) && (matches == nil || matches(T(cell)-1)) {
			return T(cell) - 1, true
		}
	}
	return 0, false
}

// warm reads the cells at which the searches for some hashes begin.
func (x *shardedIndex[T]) warm(hashes []uint64) {
	if x.shards == nil {
		return
	}
	var sum uint64
	for _, hash := range hashes {
		if s := x.shardOf(hash); len(s.cells) > 0 {
			home := s.home(uint32(hash))
			sum += s.cells[home] + s.cells[min(home+6, len(s.cells)-1)] // A search often runs into the next cache line.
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

// add takes a key that is not in the index yet.
func (x *shardedIndex[T]) add(hash uint64, number T) {
	if x.shards == nil {
		x.shards = make([]shard, 1<<shardBits)
	}
	s := x.shardOf(hash)
	if !s.hasRoomFor(1) {
		s.cells = s.grown(shardNumber(hash))
	}
	s.used++
	s.place(cellOf(hash, number))
}

// makeRoom grows a key's shard if that is nearly full. That takes milliseconds in a large index, so readers
// may go on meanwhile: the lock that keeps them out is held only to put the copy in its place.
func (x *shardedIndex[T]) makeRoom(hash uint64, lock sync.Locker) {
	if x.shards == nil {
		return
	}
	if s := x.shardOf(hash); !s.hasRoomFor(s.used / 256) {
		cells := s.grown(shardNumber(hash))
		lock.Lock()
		defer lock.Unlock()
		s.cells = cells
	}
}

func (s *shard) hasRoomFor(keys int) bool { return 5*(s.used+keys) <= 4*len(s.cells) }

// grown returns the cells of shard i at its next size.
func (s *shard) grown(i int) []uint64 {
	larger := shard{cells: make([]uint64, shardSize(i, s.used))}
	larger.placeAll(s.cells)
	return larger.cells
}

// placeAll replaces the shard's cells.
func (s *shard) placeAll(cells []uint64) {
	clear(s.cells) // Even if they are new: a page that is read first costs two faults.
	for _, cell := range cells {
		if cell != 0 {
			s.place(cell)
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
	s.cells[s.seek(cellOf(hash, old))] = cellOf(hash, number)
}

// remove takes a key out. It moves up the later cells that the hole would hide, and so leaves no mark.
func (x *shardedIndex[T]) remove(hash uint64, number T) {
	s := x.shardOf(hash)
	hole := s.seek(cellOf(hash, number))
	for i := s.after(hole); s.cells[i] != 0; i = s.after(i) {
		if s.distance(s.home(uint32(s.cells[i]>>32)), i) >= s.distance(hole, i) {
			s.cells[hole], hole = s.cells[i], i
		}
	}
	s.cells[hole] = 0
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

func (s *shard) place(cell uint64) {
	i := s.home(uint32(cell >> 32))
	for s.cells[i] != 0 {
		i = s.after(i)
	}
	s.cells[i] = cell
}
