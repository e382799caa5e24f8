package replica

import (
	"io"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A sealed segment of the records never changes, so checkpoints share one file of it. A checkpoint's own file holds the rest of the piece.

// rewriteEvery is after how many checkpoints a segment is written afresh, so that damage which nobody reads does not last until a restart.
const rewriteEvery = 64

// inFile returns how many of a piece's bytes lie in its checkpoint's own file.
func inFile(piece ledger.Piece) int { return piece.Own - piece.Sealed }

func segmentsOf(saved []*savedSnapshot) map[chain.Hash]bool {
	names := map[chain.Hash]bool{}
	for _, s := range saved {
		for _, piece := range s.manifest.Pieces {
			if piece.Sealed > 0 {
				names[piece.Name()] = true
			}
		}
	}
	return names
}

// A pieceWriter saves the next piece of a checkpoint, given its own part.
type pieceWriter func(piece ledger.Piece, own []byte) error

// newPieceWriter needs saveMu.
func (sn *Snapshots) newPieceWriter(file io.Writer) pieceWriter {
	sound := sn.list()
	stored := segmentsOf(sound)
	if len(sound) < len(*sn.saved.Load()) { // The damage may be in any segment.
		clear(stored)
	}
	sn.saves++
	return func(piece ledger.Piece, own []byte) error {
		if name := piece.Name(); piece.Sealed > 0 && (!stored[name] || (int(name[0])+sn.saves)%rewriteEvery == 0) {
			if err := sn.store.WriteSegment(name, own[:piece.Sealed]); err != nil {
				return err
			}
		}
		_, err := file.Write(own[piece.Sealed:])
		return err
	}
}

// readOwn returns the own part of a piece, given its offset in the checkpoint's file.
func (sn *Snapshots) readOwn(s *savedSnapshot, piece ledger.Piece, offset int) ([]byte, error) {
	rest, err := sn.store.ReadCheckpoint(s.seq(), offset, inFile(piece))
	if err != nil || piece.Sealed == 0 {
		return rest, err
	}
	sealed, err := sn.store.ReadSegment(piece.Name(), 0, piece.Sealed)
	return slices.Concat(sealed, rest), err
}
