package ledger

import (
	"math/bits"
	"sync/atomic"
)

// A placeTable is a hash table that finds an item's place in a list which only grows.
type placeTable struct {
	// A cell is 0, or an item's hash above its place, counted from 1.
	// At most half of the cells are in use, and their number is a power of two.
	cells []uint64
}

// find returns the first place with this hash for which matches is true.
func (t *placeTable) find(hash uint32, matches func(place int) bool) (place int, found bool) {
	if len(t.cells) == 0 {
		return 0, false
	}
	mask := uint32(len(t.cells) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		cell := atomic.LoadUint64(&t.cells[i])
		if cell == 0 {
			return 0, false
		}
		if uint32(cell>>32) == hash && matches(int(uint32(cell)-1)) {
			return int(uint32(cell) - 1), true
		}
	}
}

// peek reads the cell at which a search for this hash begins.
func (t *placeTable) peek(hash uint32) uint64 {
	if len(t.cells) == 0 {
		return 0
	}
	return atomic.LoadUint64(&t.cells[hash&uint32(len(t.cells)-1)])
}

func cellsFor(items int) int { return 1 << bits.Len(uint(max(2*items-1, 0))) }

// reset empties the table, and leaves room for so many items.
func (t *placeTable) reset(items int) { t.cells = cleared(t.cells, cellsFor(items)) }

// add takes the item that has just been appended to the list.
func (t *placeTable) add(hash uint32, place int) {
	if 2*(place+1) > len(t.cells) {
		t.reserve(place + 1)
	}
	*t.vacancy(hash) = placeCell(hash, place)
}

// show is add beside goroutines that search the table. There must be room.
func (t *placeTable) show(hash uint32, place int) {
	atomic.StoreUint64(t.vacancy(hash), placeCell(hash, place))
}

func placeCell(hash uint32, place int) uint64 { return uint64(hash)<<32 | uint64(place+1) }

// reserve makes room for so many items in all.
func (t *placeTable) reserve(items int) {
	if 2*items <= len(t.cells) {
		return
	}
	old := t.cells
	t.cells = make([]uint64, cellsFor(items))
	clear(t.cells) // A page that is read first costs two faults.
	t.putAll(old)
}

// putAll takes the cells of another table. There must be room.
func (t *placeTable) putAll(cells []uint64) {
	for _, cell := range cells {
		if cell != 0 {
			*t.vacancy(uint32(cell >> 32)) = cell
		}
	}
}

func (t *placeTable) vacancy(hash uint32) *uint64 {
	mask := uint32(len(t.cells) - 1)
	i := hash & mask
	for t.cells[i] != 0 {
		i = (i + 1) & mask
	}
	return &t.cells[i]
}
