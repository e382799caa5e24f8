package replica

import (
	"cmp"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// settlementLead is how many slots a partial block may be dated after the wall clock at which it was made.
const settlementLead = 4

// A settlement says which forks the operators have dealt with: those up to a seq that
// had happened by the time they said so. A fork that happens later is new, whatever its seq.
type settlement struct {
	// through is Options.ForksSettledThrough. at is when the node first started with that value, and onRecord how many forks it then knew of.
	through  uint64
	at       chain.Slot
	onRecord uint32
	// born is when the node first started on this folder, if it has Options.DefersOldForks.
	born chain.Slot
	// emptied says that the folder held no chain at the later of those starts, and lost that it has been filled from the losing side since.
	emptied, lost bool
}

func (s *settlement) append(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint32(be.AppendUint64(be.AppendUint64(b, s.through), uint64(s.at)), s.onRecord), uint64(s.born))
	return chain.AppendBool(chain.AppendBool(b, s.emptied), s.lost)
}

func (s *settlement) Read(d *chain.Decoder) {
	s.through, s.at, s.onRecord, s.born = d.Uint64(), chain.Slot(d.Uint64()), d.Uint32(), chain.Slot(d.Uint64())
	if d.More() { // the rows of earlier builds lack these
		s.emptied, s.lost = d.Bool(), d.Bool()
	}
}

// loadSettlement brings the saved settlement up to date with the options. The writer's next commit saves it.
func (r *Reader) loadSettlement(onRecord int) (settlement, error) {
	row, err := load[settlement](r.folder, store.Settlement, 0)
	saved := *cmp.Or(row, new(settlement))
	if saved.lost {
		return saved, ErrLosingSide
	}
	now, empty := saved, !r.store.HasRows(store.Headers) && !r.store.HasRows(store.Epochs)
	if through := r.options.ForksSettledThrough; through != saved.through {
		now.through, now.at, now.onRecord = through, math.MaxUint64, uint32(onRecord)
		now.emptied = empty
		if r.options.Started != 0 {
			now.at = r.options.Started + settlementLead
		}
		now.at = cmp.Or(r.options.SettledAt, now.at)
	}
	if !r.options.DefersOldForks {
		now.born = 0
	} else if row == nil {
		now.born, now.emptied = r.options.Started, empty
	}
	if err == nil && now != saved {
		r.store.Put(store.Settlement, 0, now.append(nil))
	}
	return now, err
}

// SettledAt returns the date up to which the settlement covers forks, or 0 if there is none.
func (f *Forks) SettledAt() chain.Slot {
	if !f.HasSettlement() {
		return 0
	}
	return f.settled.at
}

// covers reports whether a conflict is settled, given its seq and the date of the side that ended first.
func (s *settlement) covers(seq uint64, date chain.Slot) bool {
	return seq <= s.through && date <= s.at
}

// dateOf returns the last slot at which the evidence shows both sides alive. That is 0 if it has a bare certificate.
// Nodes that compare their chains prove their latest headers, so a fork whose sides both run is soon seen as recent.
func dateOf(fork *chain.Fork) chain.Slot {
	if len(fork.First.Headers) == 0 || len(fork.Second.Headers) == 0 {
		return 0
	}
	return min(fork.First.Headers[0].Slot, fork.Second.Headers[0].Slot)
}
