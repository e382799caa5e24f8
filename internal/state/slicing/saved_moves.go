package slicing

import (
	"encoding/binary"

	"kestrel/chain"
)

// SavedMoves are all the moves after one partial block, up to another. They let a node that restarts know the homes of that time.
type SavedMoves struct {
	after, through uint64
	log            []logged
}

// MovesBetween returns those of them that the directory still knows.
func (d *Directory) MovesBetween(after, through uint64) *SavedMoves {
	s := &SavedMoves{after: min(max(after, d.since), through), through: through}
	for _, l := range d.log {
		if s.after < l.seq && l.seq <= through {
			s.log = append(s.log, l)
		}
	}
	return s
}

// Append appends what Read reads. That leaves out the moves' places.
func (s *SavedMoves) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.after), s.through)
	for _, l := range s.log {
		b = chain.AppendCount(binary.BigEndian.AppendUint64(b, l.seq), len(l.moves))
		for _, m := range l.moves {
			b = append(append(append(b, m.Account[:]...), m.From[:]...), m.To[:]...)
		}
	}
	return b
}

// Read reads to the end.
func (s *SavedMoves) Read(d *chain.Decoder) {
	for s.after, s.through = d.Uint64(), d.Uint64(); d.More(); {
		l := logged{d.Uint64(), make([]Move, d.Count(chain.MaxPartialPayments, 3*len(chain.Address{})))}
		for i := range l.moves {
			d.Fill(l.moves[i].Account[:])
			d.Fill(l.moves[i].From[:])
			d.Fill(l.moves[i].To[:])
		}
		s.log = append(s.log, l)
	}
}

// Recalling returns a directory that knows the homes before some moves too, if those end where its own knowledge begins.
func (d *Directory) Recalling(s *SavedMoves) *Directory {
	if s.through != d.since {
		return d
	}
	return &Directory{table: d.table, homes: d.homes, log: append(s.log[:len(s.log):len(s.log)], d.log...), since: s.after}
}
