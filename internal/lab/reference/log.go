package reference

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"kestrel/chain"
)

// A recordLog says where each record lies under the state root.
type recordLog struct {
	// segments keeps an empty one in the place of each that was dropped.
	segments []segment
	places   map[string]place
	// changed holds the encodings that the current partial block has left, and "" for a record that it has removed.
	changed map[string]string
}

type segment struct {
	records        []string
	live           []bool
	size, liveSize int
}

type place struct{ segment, row int }

const segmentSize = 512 << 10

func newRecordLog() recordLog {
	return recordLog{places: map[string]place{}, changed: map[string]string{}}
}

func (g recordLog) clone() recordLog {
	g.segments, g.places, g.changed = slices.Clone(g.segments), maps.Clone(g.places), maps.Clone(g.changed)
	for i, s := range g.segments {
		g.segments[i].records, g.segments[i].live = slices.Clip(s.records), slices.Clone(s.live)
	}
	return g
}

func keyOf(encoded string) string { return encoded[4 : 6+encoded[4]] }

func (g *recordLog) note(w write) {
	encoded := string(w.Append(nil))
	if g.changed[keyOf(encoded)] = encoded; w.deletes {
		g.changed[keyOf(encoded)] = ""
	}
}

func (g *recordLog) endPartial() {
	var added []string
	died := 0
	for key, encoded := range g.changed {
		if at, existed := g.places[key]; existed {
			s := &g.segments[at.segment]
			if s.records[at.row] == encoded {
				continue
			}
			s.live[at.row], s.liveSize, died = false, s.liveSize-len(s.records[at.row]), died+len(s.records[at.row])
			delete(g.places, key)
		}
		if encoded != "" {
			added = append(added, encoded)
		}
	}
	clear(g.changed)
	slices.Sort(added)
	for _, encoded := range added {
		g.append(encoded)
	}
	for range 1 + 2*died/segmentSize {
		g.compact()
	}
}

func (g *recordLog) append(encoded string) {
	if len(g.segments) == 0 || g.segments[len(g.segments)-1].size+len(encoded) > segmentSize {
		g.segments = append(g.segments, segment{})
	}
	s := &g.segments[len(g.segments)-1]
	g.places[keyOf(encoded)] = place{len(g.segments) - 1, len(s.records)}
	*s = segment{append(s.records, encoded), append(s.live, true), s.size + len(encoded), s.liveSize + len(encoded)}
}

func (g *recordLog) compact() {
	for i, s := range g.segments {
		if s.size == 0 || 2*s.liveSize > s.size || i == len(g.segments)-1 {
			continue
		}
		g.segments[i] = segment{}
		for row, encoded := range s.records {
			if s.live[row] {
				g.append(encoded)
			}
		}
		return
	}
}

// WithRecords returns what the state root commits to in the place of the replay memory's digest, after EndPartial.
func (l *Ledger) WithRecords(memory chain.Hash) chain.Hash {
	var leaves []chain.Hash
	for _, s := range l.log.segments {
		if s.size > 0 {
			leaves = append(leaves, s.leaf())
		}
	}
	if len(leaves) == 0 {
		return memory
	}
	count, root := binary.BigEndian.AppendUint32(nil, uint32(len(leaves))), chain.NewTree(leaves).Root()
	return chain.TagRecords.Sum([]byte{3}, memory[:], count, root[:])
}

func (s segment) leaf() chain.Hash {
	var leaves []chain.Hash
	for page := range slices.Chunk(s.records, 16) {
		leaves = append(leaves, chain.TagRecords.Sum([]byte{0}, []byte(strings.Join(page, ""))))
	}
	bits := make([]byte, (len(s.live)+7)/8)
	for row, live := range s.live {
		if live {
			bits[row/8] |= 1 << (row % 8)
		}
	}
	pages, live := chain.NewTree(leaves).Root(), chain.TagRecords.Sum([]byte{1}, bits)
	sizes := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(s.size)), uint32(len(s.records)))
	return chain.TagRecords.Sum([]byte{2}, sizes, pages[:], live[:])
}
