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
	liveBrief      int
	briefUntil     chain.Expiry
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

// briefUntil returns the deadline of a record without an owner, and otherwise 0.
func briefUntil(encoded string) chain.Expiry {
	if owner := encoded[4+len(keyOf(encoded)):][:20]; strings.Trim(owner, "\x00") != "" {
		return 0
	}
	return chain.Expiry(binary.BigEndian.Uint32([]byte(encoded[:4])))
}

// endPartial returns the keys of the brief records that it has removed.
func (g *recordLog) endPartial(slot chain.Slot) (purged []string) {
	var added []string
	died, appended := 0, 0
	for key, encoded := range g.changed {
		if at, existed := g.places[key]; existed {
			if g.segments[at.segment].records[at.row] == encoded {
				continue
			}
			died += g.kill(key)
		}
		if encoded != "" {
			added = append(added, encoded)
		}
	}
	clear(g.changed)
	slices.Sort(added)
	for _, encoded := range added {
		g.append(encoded)
		appended += len(encoded)
	}
	for range 1 + 2*appended/segmentSize {
		for _, encoded := range g.expiredBrief(slot) {
			died, purged = died+g.kill(keyOf(encoded)), append(purged, keyOf(encoded))
		}
	}
	for range 1 + 2*died/segmentSize {
		g.compact()
	}
	return purged
}

// kill returns the size of the record.
func (g *recordLog) kill(key string) int {
	at := g.places[key]
	s := &g.segments[at.segment]
	if s.live[at.row], s.liveSize = false, s.liveSize-len(s.records[at.row]); briefUntil(s.records[at.row]) != 0 {
		s.liveBrief--
	}
	delete(g.places, key)
	return len(s.records[at.row])
}

// expiredBrief returns the live brief records of the oldest segment that has any, and in which all brief records have expired.
func (g *recordLog) expiredBrief(slot chain.Slot) (expired []string) {
	if i := slices.IndexFunc(g.segments, func(s segment) bool { return s.liveBrief > 0 && passed(s.briefUntil, slot) }); i >= 0 {
		for row, encoded := range g.segments[i].records {
			if g.segments[i].live[row] && briefUntil(encoded) != 0 {
				expired = append(expired, encoded)
			}
		}
	}
	return expired
}

func (g *recordLog) append(encoded string) {
	if len(g.segments) == 0 || g.segments[len(g.segments)-1].size+len(encoded) > segmentSize {
		g.segments = append(g.segments, segment{})
	}
	s := &g.segments[len(g.segments)-1]
	g.places[keyOf(encoded)] = place{len(g.segments) - 1, len(s.records)}
	s.records, s.live, s.size, s.liveSize = append(s.records, encoded), append(s.live, true), s.size+len(encoded), s.liveSize+len(encoded)
	if until := briefUntil(encoded); until != 0 {
		s.liveBrief, s.briefUntil = s.liveBrief+1, max(s.briefUntil, until)
	}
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
