package wire

import (
	"cmp"
	"maps"
	"slices"
)

// A Record is lasting state. Its key begins with its table, and its owner may be empty.
type Record struct {
	Deadline          uint64
	Key, Owner, Value Bytes
}

// Encoded returns the record's bytes.
func (r Record) Encoded() Bytes {
	return u32(r.Deadline) + u8(len(r.Key)-1) + r.Key + cmp.Or(r.Owner, ZeroAddress) + u32(uint64(len(r.Value)))[2:] + r.Value
}

func (r Record) isBrief() bool { return r.Deadline != 0 && r.Owner == "" }

func (r Record) hasExpired(slot uint64) bool { return r.Deadline != 0 && 2*r.Deadline <= slot }

func byBytes(a, b Record) int { return cmp.Compare(a.Encoded(), b.Encoded()) }

// A RecordLog is the log of docs/protocol.md. The zero value is empty.
type RecordLog struct {
	segments []*segment
	live     map[Bytes]*logRow
	// changes are those of the open partial block. A removal is the zero Record.
	changes map[Bytes]Record
	// created counts its new records that a sweep will remove.
	created int
}

type logRow struct {
	Record
	dead bool
}

type segment struct {
	rows []*logRow
	size int
}

const segmentSize, bytesPerStep = 512 << 10, 256 << 10

// Put writes a record under a key, or removes it if that is zero. It returns the one before, expired or not.
func (l *RecordLog) Put(key Bytes, r Record) (old Record) {
	if l.changes == nil {
		l.live, l.changes = map[Bytes]*logRow{}, map[Bytes]Record{}
	}
	old, changed := l.changes[key]
	if row := l.live[key]; !changed && row != nil {
		old = row.Record
	}
	if l.changes[key] = r; old.Key == "" && r.Deadline != 0 && r.Owner != "" {
		l.created++
	}
	return old
}

// ToSweep returns the records that the open partial block sweeps.
func (l *RecordLog) ToSweep(slot uint64, payments int) []Record {
	all := slices.Collect(maps.Values(l.changes))
	for key, row := range l.live {
		if _, changed := l.changes[key]; !changed {
			all = append(all, row.Record)
		}
	}
	all = slices.DeleteFunc(all, func(r Record) bool { return r.Owner == "" || !r.hasExpired(slot) })
	slices.SortFunc(all, byBytes)
	return all[:min(len(all), max(6144-payments/2, 2048)+l.created)]
}

// EndPartial takes the three steps that follow a partial block.
func (l *RecordLog) EndPartial(slot uint64) {
	var appended, died int
	for _, key := range slices.SortedFunc(maps.Keys(l.changes), func(a, b Bytes) int { return byBytes(l.changes[a], l.changes[b]) }) {
		if row := l.live[key]; row != nil && row.Record != l.changes[key] {
			died += l.kill(row)
		}
		if r := l.changes[key]; r.Key != "" && l.live[key] == nil {
			appended += l.append(r)
		}
	}
	clear(l.changes)
	l.created = 0
	for range 1 + appended/bytesPerStep {
		died += l.endBriefRecords(slot)
	}
	for range 1 + died/bytesPerStep {
		l.dropSegment()
	}
}

func (l *RecordLog) kill(row *logRow) (size int) {
	row.dead = true
	delete(l.live, row.Key)
	return len(row.Encoded())
}

func (l *RecordLog) append(r Record) (size int) {
	if size = len(r.Encoded()); l.segments == nil || l.segments[len(l.segments)-1].size+size > segmentSize {
		l.segments = append(l.segments, new(segment))
	}
	last := l.segments[len(l.segments)-1]
	l.live[r.Key] = &logRow{Record: r}
	last.rows, last.size = append(last.rows, l.live[r.Key]), last.size+size
	return size
}

func (l *RecordLog) endBriefRecords(slot uint64) (died int) {
	for _, s := range l.segments {
		if died > 0 || slices.ContainsFunc(s.rows, func(row *logRow) bool { return row.isBrief() && !row.hasExpired(slot) }) {
			continue
		}
		for _, row := range s.rows {
			if row.isBrief() && !row.dead {
				died += l.kill(row)
			}
		}
	}
	return died
}

func (l *RecordLog) dropSegment() {
	i := slices.IndexFunc(l.segments, (*segment).isHalfDead)
	if i < 0 || i == len(l.segments)-1 {
		return
	}
	for _, row := range l.segments[i].rows {
		if !row.dead {
			l.append(row.Record)
		}
	}
	l.segments = slices.Delete(l.segments, i, i+1)
}

func (s *segment) isHalfDead() bool {
	dead := 0
	for _, row := range s.rows {
		if row.dead {
			dead += len(row.Encoded())
		}
	}
	return 2*dead >= s.size
}

// Digest returns what a state root calls replay, given the digest of the replay memory.
func (l *RecordLog) Digest(memory Bytes) Bytes {
	if l.segments == nil {
		return memory
	}
	var leaves []Bytes
	for _, s := range l.segments {
		leaves = append(leaves, s.leaf())
	}
	return withRecords(memory, uint64(len(leaves)), root(leaves))
}

func (s *segment) leaf() Bytes {
	pages, live := make([]Bytes, (len(s.rows)+15)/16), make([]byte, (len(s.rows)+7)/8)
	for i, row := range s.rows {
		if pages[i/16] += row.Encoded(); !row.dead {
			live[i/8] |= 1 << (i % 8)
		}
	}
	for i, page := range pages {
		pages[i] = hash(tagRecords, u8(0)+page)
	}
	return segmentLeaf(uint64(s.size), uint64(len(s.rows)), root(pages), Bytes(live))
}

func segmentLeaf(size, count uint64, pages, live Bytes) Bytes {
	return hash(tagRecords, u8(2)+u32(size)+u32(count)+pages+hash(tagRecords, u8(1)+live))
}

func withRecords(memory Bytes, count uint64, segments Bytes) Bytes {
	return hash(tagRecords, u8(3)+memory+u32(count)+segments)
}
