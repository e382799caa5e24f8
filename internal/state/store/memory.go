package store

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync"

	"kestrel/chain"
)

// Memory is an Engine for simulations, which can lose what a real disk can.
// The zero value is an empty disk. It outlives Close, so that a node can start on it again.
type Memory struct {
	mu   sync.Mutex
	rows map[Key][]byte
	// unsynced holds, for each batch that is not durable, the changes that would undo it.
	unsynced    [][]Change
	checkpoints map[uint64][]byte
	segments    map[chain.Hash][]byte
	// increments is a disk with nothing but those, as its checkpoints.
	increments *Memory
}

// Unsynced returns the number of batches that a crash could lose.
func (m *Memory) Unsynced() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.unsynced)
}

// Crash loses the batches that were not synced, except for the oldest survivors.
func (m *Memory) Crash(survivors int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, undo := range slices.Backward(m.unsynced[min(survivors, len(m.unsynced)):]) {
		for _, change := range slices.Backward(undo) {
			m.set(change.Key, change.Value)
		}
	}
	m.unsynced = nil
}

// Clone returns an independent copy of the disk.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &Memory{rows: maps.Clone(m.rows), unsynced: slices.Clone(m.unsynced), checkpoints: maps.Clone(m.checkpoints), segments: maps.Clone(m.segments)}
	if m.increments != nil {
		clone.increments = m.increments.Clone()
	}
	return clone
}

// Increments implements Engine.
func (m *Memory) Increments() Files {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.increments == nil {
		m.increments = new(Memory)
	}
	return m.increments
}

// Get implements Engine.
func (m *Memory) Get(key Key) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rows[key], nil
}

// Browse implements Engine.
func (m *Memory) Browse(key Key, read func(*io.SectionReader)) error {
	value, err := m.Get(key)
	browse(value, read)
	return err
}

// Bounds implements Engine.
func (m *Memory) Bounds(table Table, atMost uint64) (first, last uint64, ok bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.rows {
		if key.Table != table || key.N > atMost {
			continue
		}
		if !ok || key.N < first {
			first = key.N
		}
		last, ok = max(last, key.N), true
	}
	return first, last, ok, nil
}

// Apply implements Engine.
func (m *Memory) Apply(batch []Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var undo []Change
	for _, change := range batch {
		if !change.Below {
			undo = append(undo, m.set(change.Key, change.Value))
			continue
		}
		for key := range m.rows {
			if key.Table == change.Table && key.N < change.N {
				undo = append(undo, m.set(key, nil))
			}
		}
	}
	m.unsynced = append(m.unsynced, undo)
	return nil
}

func (m *Memory) set(key Key, value []byte) (undo Change) {
	if m.rows == nil {
		m.rows = map[Key][]byte{}
	}
	undo = Change{Key: key, Value: m.rows[key]}
	if value == nil {
		delete(m.rows, key)
	} else {
		m.rows[key] = value
	}
	return undo
}

// Sync implements Engine.
func (m *Memory) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsynced = nil
	return nil
}

// WriteCheckpoint implements Engine.
func (m *Memory) WriteCheckpoint(seq uint64, content Content) error {
	var data bytes.Buffer
	if err := content(&data); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.checkpoints == nil {
		m.checkpoints = map[uint64][]byte{}
	}
	m.checkpoints[seq] = data.Bytes()
	return nil
}

// ReadCheckpoint implements Engine.
func (m *Memory) ReadCheckpoint(seq uint64, offset, limit int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return partOf(m.checkpoints[seq], offset, limit), nil
}

func partOf(data []byte, offset, limit int) []byte {
	if offset >= len(data) {
		return nil
	}
	return slices.Clone(data[offset:][:min(limit, len(data)-offset)])
}

// Checkpoints implements Engine.
func (m *Memory) Checkpoints() ([]Checkpoint, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var list []Checkpoint
	for _, seq := range slices.Sorted(maps.Keys(m.checkpoints)) {
		list = append(list, Checkpoint{Seq: seq, Size: len(m.checkpoints[seq])})
	}
	return list, nil
}

// RemoveCheckpoint implements Engine.
func (m *Memory) RemoveCheckpoint(seq uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.checkpoints, seq)
	return nil
}

// WriteSegment implements Engine.
func (m *Memory) WriteSegment(name chain.Hash, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.segments == nil {
		m.segments = map[chain.Hash][]byte{}
	}
	m.segments[name] = slices.Clone(data)
	return nil
}

// ReadSegment implements Engine.
func (m *Memory) ReadSegment(name chain.Hash, offset, limit int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return partOf(m.segments[name], offset, limit), nil
}

// KeepSegments implements Engine.
func (m *Memory) KeepSegments(names map[chain.Hash]bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.segments, func(name chain.Hash, _ []byte) bool { return !names[name] })
	return nil
}

// Close implements Engine.
func (m *Memory) Close() error { return nil }
