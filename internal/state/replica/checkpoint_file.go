package replica

import (
	"fmt"
	"io"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// A checkpoint's file holds what it does not share of each piece, the list of its extents, its head, and the head's length.
// Checkpoints share the addresses, which are rows of store.Addresses, the extents, and the sealed segments of the records.

const (
	// rewriteEvery is after how many checkpoints a segment is written afresh, so that damage which nobody reads does not last until a restart.
	rewriteEvery = 64
	// hasExtents is added to the head's length in a file that lists any.
	hasExtents = 1 << 31
)

// inFile returns how many bytes piece i takes in the checkpoint's own file.
func (s *savedSnapshot) inFile(i int) int {
	if i/extentSections < len(s.extents) {
		return int(s.extents[i/extentSections].patches[i%extentSections])
	}
	return s.manifest.Pieces[i].Own - s.manifest.Pieces[i].Sealed
}

// trailer returns what the file ends with.
func (s *savedSnapshot) trailer() (b []byte) {
	length := be.Uint32(s.start)
	for i := range s.extents {
		b, length = s.extents[i].append(b), length|hasExtents
	}
	return be.AppendUint32(append(b, s.start[lengthSize:]...), length)
}

// readTrailer is the reverse.
func (sn *Snapshots) readTrailer(file store.Checkpoint) (_ *savedSnapshot, err error) {
	end := file.Size
	last := func(size int) (data []byte) {
		if end -= size; err == nil {
			if data, err = sn.store.ReadCheckpoint(file.Seq, end, size); err == nil && len(data) < size {
				err = io.ErrUnexpectedEOF
			}
		}
		return data
	}
	length := chain.NewDecoder(last(lengthSize)).Uint32()
	encoded := last(int(length &^ hasExtents))
	var head *snapshotHead
	var extents []extent
	if err == nil {
		head, err = decodeSnapshotHead(encoded, sn.genesis.Opening)
	}
	if err == nil && head.closing().Seq != file.Seq {
		err = fmt.Errorf("it is that of partial block %d", head.closing().Seq)
	}
	if err == nil && length >= hasExtents {
		if list := last(extentsIn(head.manifest) * extentEntrySize); err == nil {
			extents, err = readExtents(list)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint %d: %w", file.Seq, err)
	}
	return newSavedSnapshot(head, encoded, extents), nil
}

// segmentsOf names the files that some checkpoints share.
func segmentsOf(saved []*savedSnapshot) map[chain.Hash]bool {
	names := map[chain.Hash]bool{}
	for _, s := range saved {
		for _, piece := range s.manifest.Pieces {
			if piece.Sealed > 0 {
				names[piece.Name()] = true
			}
		}
		for i := range s.extents {
			names[s.extents[i].name] = true
		}
	}
	return names
}

// A pieceWriter saves the pieces of one checkpoint, in order.
type pieceWriter struct {
	extentWriter
	// The first so many pieces go into extents.
	inExtents int
	// stored names the segments that need not be written again.
	stored map[chain.Hash]bool
}

// newPieceWriter needs saveMu.
func (sn *Snapshots) newPieceWriter(file io.Writer, m *ledger.Manifest) *pieceWriter {
	sound := sn.list()
	sn.saves++
	w := &pieceWriter{extentWriter: extentWriter{store: sn.store, file: file, turn: sn.saves}}
	if len(sound) > 0 && len(sound) == len(*sn.saved.Load()) { // Otherwise the damage may be in any segment.
		w.stored, w.former = segmentsOf(sound), sound[len(sound)-1].extents
	}
	// Only since records may a folder have files that checkpoints share.
	if extents := extentsIn(m); extents >= leastExtents && sn.blocks.Network().Protocol.Rules().Records {
		w.inExtents = extents * extentSections
	}
	return w
}

// write saves piece i, given its own part.
func (w *pieceWriter) write(i int, piece *ledger.Piece, own []byte) error {
	if i < w.inExtents {
		return w.extentWriter.write(own)
	}
	if name := piece.Name(); piece.Sealed > 0 && (!w.stored[name] || (int(name[0])+w.turn)%rewriteEvery == 0) {
		if err := w.store.WriteSegment(name, own[:piece.Sealed]); err != nil {
			return err
		}
	}
	_, err := w.file.Write(own[piece.Sealed:])
	return err
}

// readOwn returns the own part of piece i.
func (sn *Snapshots) readOwn(s *savedSnapshot, i int) ([]byte, error) {
	piece := &s.manifest.Pieces[i]
	rest, err := sn.store.ReadCheckpoint(s.seq(), s.before[i].inFile, s.inFile(i))
	switch {
	case err != nil:
		return nil, err
	case i/extentSections < len(s.extents):
		return s.extents[i/extentSections].read(sn.store, i%extentSections, rest)
	case piece.Sealed == 0:
		return rest, nil
	}
	sealed, err := sn.store.ReadSegment(piece.Name(), 0, piece.Sealed)
	return slices.Concat(sealed, rest), err
}
