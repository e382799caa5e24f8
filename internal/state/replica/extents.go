package replica

import (
	"crypto/sha256"
	"hash/crc32"
	"io"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// Few balances of a large ledger change from one checkpoint to the next. So checkpoints share extents, each a file with
// a run of full sections as they once were, and a checkpoint's own file has only a patch for each of those sections.

const (
	extentSections = 32
	// A ledger that has fewer than leastExtents, which is 8 million accounts, is saved whole.
	leastExtents = 16
	// Each checkpoint renews one extent in renewEvery, by turns, so the disk's work is even. It also renews any whose patches exceed a
	// quarter of it. At 300 million accounts and 100,000 payments a second, the patches then take about as much as the renewals, and their sum is least.
	renewEvery = 12
)

// An extent describes the file for some sections, and one checkpoint's patches to it.
type extent struct {
	name chain.Hash
	sum  uint32
	// bounds says where each section begins in the file, and where the last ends.
	bounds [extentSections + 1]uint32
	// patches has the size of each section's patch, or 0 if it needs none.
	patches [extentSections]uint32
}

const extentEntrySize = len(chain.Hash{}) + 4 + extentSections*8

func (e *extent) append(b []byte) []byte {
	b = be.AppendUint32(append(b, e.name[:]...), e.sum)
	for i, size := range e.patches {
		b = be.AppendUint32(be.AppendUint32(b, e.bounds[i+1]), size)
	}
	return b
}

func readExtents(data []byte) ([]extent, error) {
	extents, d := make([]extent, len(data)/extentEntrySize), chain.NewDecoder(data)
	for i := range extents {
		e := &extents[i]
		d.Fill(e.name[:])
		e.sum = d.Uint32()
		for j := range e.patches {
			e.bounds[j+1], e.patches[j] = d.Uint32(), d.Uint32()
			d.Require(e.bounds[j] < e.bounds[j+1], "an extent whose sections are out of order")
		}
	}
	return extents, d.Finish()
}

// read returns the own part of the extent's section i.
func (e *extent) read(from *store.Store, i int, patch []byte) ([]byte, error) {
	old, err := from.ReadSegment(e.name, int(e.bounds[i]), int(e.bounds[i+1]-e.bounds[i]))
	if err != nil || len(patch) == 0 {
		return old, err
	}
	return ledger.AppendPatched(make([]byte, 0, len(old)+len(patch)), old, patch)
}

// extentsIn returns how many extents a checkpoint has, if it has any. None includes the last section, which may not be full.
func extentsIn(m *ledger.Manifest) int { return (m.Sections() - 1) / extentSections }

// An extentWriter saves the sections of a checkpoint that lie in extents.
type extentWriter struct {
	store *store.Store
	file  io.Writer
	// former are those of the checkpoint before, and turn says which of them to renew.
	former []extent
	turn   int
	done   []extent

	// next is the extent whose sections are being gathered in data.
	next     extent
	sections int
	data     []byte
	patches  []byte
}

func (w *extentWriter) write(own []byte) error {
	w.data, w.sections = append(w.data, own...), w.sections+1
	if w.next.bounds[w.sections] = uint32(len(w.data)); w.sections < extentSections {
		return nil
	}
	defer func() { w.data, w.sections = w.data[:0], 0 }()
	if patched, ok := w.patch(len(w.done)); ok {
		w.done = append(w.done, patched)
		_, err := w.file.Write(w.patches)
		return err
	}
	w.next.name, w.next.sum = sha256.Sum256(w.data), crc32.ChecksumIEEE(w.data)
	w.done = append(w.done, w.next)
	return w.store.WriteSegment(w.next.name, w.data)
}

// patch compares the gathered sections with the former extent i, unless that is due for renewal or damaged.
func (w *extentWriter) patch(i int) (e extent, ok bool) {
	if i >= len(w.former) || (i+w.turn)%renewEvery == 0 {
		return e, false
	}
	e, w.patches = w.former[i], w.patches[:0]
	var sum uint32
	for j := range e.patches {
		old, _ := e.read(w.store, j, nil) // The checksum shows a failure too.
		start := len(w.patches)
		w.patches = ledger.AppendPatch(w.patches, old, w.data[w.next.bounds[j]:w.next.bounds[j+1]])
		sum, e.patches[j] = crc32.Update(sum, crc32.IEEETable, old), uint32(len(w.patches)-start)
	}
	return e, sum == e.sum && len(w.patches) <= len(w.data)/4
}
