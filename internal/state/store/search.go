package store

import (
	"bytes"
	"io"
	"slices"

	"kestrel/chain"
)

// A table holds only the places of the history's values, so damage to one leaves those sound, but out of reach.
// In a folder that was set aside they are searched for by their contents, near the values of the next partial block.

const (
	searchStep, probeReach = 64 << 10, 16 << 20
	// A search goes searchFar to each side, until so many of a table's have failed. The values may have been pruned, so later ones stay near.
	searchFar, searchNear, farFailures = 128 << 20, 1 << 20, 4
	// keptFinds is more than two partial blocks have rows.
	keptFinds = 1024
)

// A find is the pointer that a row has lost.
type find struct {
	key Key
	pointer
}

// A Cut is given the bytes around a match, by offsets from the match's beginning. If they hold what is wanted,
// it returns the offset at which that begins, and the values of one or more consecutive rows.
type Cut func(read func(offset, size int) []byte) (offset int, values [][]byte)

// IsUnplaced reports whether the store is a folder that was set aside, whose database may have lost a row.
func (s *Store) IsUnplaced(t Table, n uint64) bool {
	f, ok := s.engine.(*damagedFolder)
	if !ok {
		return false
	}
	row, sure := f.row(Key{Table: t, N: n})
	return row == nil && !sure
}

// Search looks for such a row of the partial block with a seq, wherever its volumes have the needle. Get returns what it finds, for a while.
func (s *Store) Search(t Table, n, seq uint64, needle []byte, cut Cut) {
	f, ok := s.engine.(*damagedFolder)
	if !ok {
		return
	}
	reach := int64(searchFar)
	if f.failedSearches[t] >= farFailures {
		reach = searchNear
	}
	if !f.search(Key{Table: t, N: n}, seq, reach, needle, cut) {
		f.failedSearches[t]++
	}
}

// Probe is Search for a row by its seq, which may well not exist.
func (s *Store) Probe(t Table, seq uint64, needle []byte, cut Cut) {
	if f, ok := s.engine.(*damagedFolder); ok {
		f.search(Key{Table: t, N: seq}, seq, probeReach, needle, cut)
	}
}

func (f *damagedFolder) search(key Key, seq uint64, reach int64, needle []byte, cut Cut) bool {
	volumes := f.volumesOf(seriesOf[key.Table])
	start := positionIn(volumes, f.neighbour(key.Table, seq)) - searchStep/2
	for away := int64(0); away < reach; away += searchStep {
		if f.searchAt(volumes, start+away, key, needle, cut) || f.searchAt(volumes, start-away-searchStep, key, needle, cut) {
			return true
		}
	}
	return false
}

func (f *damagedFolder) volumesOf(s series) []*volume {
	if f.listed == nil {
		f.listed = map[series][]*volume{}
		names, _ := f.files.List(f.mover.dir) // Then there is nothing to search.
		slices.Sort(names)
		for _, name := range names {
			v, ok := parseVolumeName(name)
			if info, err := f.files.Stat(f.files.PathJoin(f.mover.dir, name)); ok && err == nil {
				v.size, f.listed[v.series] = info.Size(), append(f.listed[v.series], v)
			}
		}
	}
	return f.listed[s]
}

// neighbour returns the place of a value in the table's series that belongs to this partial block or a later one, or nil.
func (f *damagedFolder) neighbour(t Table, seq uint64) *pointer {
	if t != Wholes {
		t = Headers
	}
	for above := uint64(0); above < 1<<32; above = max(2*above, 1) {
		row, _ := f.row(Key{Table: t, N: seq + above})
		if p, err := chain.Decode[pointer](row); err == nil {
			return p
		}
	}
	return nil
}

// positionIn counts through the volumes as if they were one file. Without a pointer into them, it returns their end.
func positionIn(volumes []*volume, p *pointer) (at int64) {
	for _, v := range volumes {
		if p != nil && v.number == p.volume {
			return at + p.offset
		}
		at += v.size
	}
	return at
}

// searchAt tries each match that begins within a step of such a position.
func (f *damagedFolder) searchAt(volumes []*volume, at int64, key Key, needle []byte, cut Cut) bool {
	for _, v := range volumes {
		if -searchStep < at && at < v.size && f.searchIn(v, max(at, 0), key, needle, cut) {
			return true
		}
		at -= v.size
	}
	return false
}

func (f *damagedFolder) searchIn(v *volume, at int64, key Key, needle []byte, cut Cut) bool {
	file, err := f.files.Open(f.files.PathJoin(f.mover.dir, v.name()))
	if err != nil {
		return false
	}
	defer file.Close()
	for rest := readUpTo(file, at, searchStep+len(needle)); ; rest, at = rest[1:], at+1 {
		i := bytes.Index(rest, needle)
		if i < 0 {
			return false
		}
		rest, at = rest[i:], at+int64(i)
		if offset, values := cut(func(offset, size int) []byte { return readUpTo(file, at+int64(offset), size) }); values != nil {
			f.keep(key, v, at+int64(offset), values)
			return true
		}
	}
}

// readUpTo returns as much as can be read.
func readUpTo(file io.ReaderAt, at int64, size int) []byte {
	data := make([]byte, size)
	n, _ := file.ReadAt(data, at)
	return data[:n]
}

func (f *damagedFolder) keep(key Key, v *volume, at int64, values [][]byte) {
	for _, value := range values {
		f.finds = append(f.finds, find{key, pointer{v.number, at, uint32(len(value)), checksum(key, value)}})
		key.N, at = key.N+1, at+int64(len(value))
	}
	f.finds = f.finds[max(len(f.finds)-keptFinds, 0):]
}
