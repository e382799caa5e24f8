package seal

import (
	"slices"

	"kestrel/chain"
)

// A Note bounds all that a validator has ever signed. The driver keeps it apart from the disk, which may be lost or go back to a backup.
// The zero value says that nothing is known, as on a new host.
type Note struct {
	// Every block that the validator has pledged or handed over at is this partial block, or comes before it on its chain.
	Seq  uint64
	Hash chain.Hash
	// Epoch is the latest that it may have handed over to, and Act the digest of the act that began that.
	Epoch chain.Epoch
	Act   chain.Hash
	// Gathered is the seq of the latest block whose pledges it had saved, and so may have sealed.
	Gathered uint64
	// Abstains is the epoch up to which the validator signs no handover. It knows nothing of the keys before its first seat,
	// and its vote would hide a waiver that was made while it knew nothing.
	Abstains chain.Epoch
	// Partial says that another host may have signed more. The note then only keeps the validator from a rival of what it names.
	Partial bool
	// Seats are those whose keys the note speaks for. One without any is for the seat that the validator had last.
	Seats Seats
	// End is the digest of the act that has ended the chain, if any.
	End chain.Hash
}

// Ended reports whether the validator has seen the chain's end. It may have reported for a successor, and so signs nothing more.
func (n Note) Ended() bool { return n.End != chain.Hash{} }

// Seats is a set with a bit for each seat.
type Seats [chain.MaxValidators / 8]byte

func (s Seats) with(v chain.Validator) Seats {
	s[v/8] |= 1 << (v % 8)
	return s
}

func (s Seats) has(v chain.Validator) bool { return s.with(v) == s }

// Binds reports whether a note forbids anything that an earlier one allowed. It must then be durable before the validator signs.
func (n Note) Binds(earlier Note) bool {
	earlier.Gathered = n.Gathered
	return n != earlier
}

// memory keeps a validator that has lost its disk from signing for a second side of a fork. To rejoin is not enough
// for that: it takes the word of half of the validators, and a seal must withstand that many of those lie.
type memory struct {
	note Note
	// sure says that all which the validator has ever signed, and which can count towards a seal, is on its chain. No node leaves its chain, so that lasts.
	// It holds only for the seats of the note.
	sure bool
	// unsaved says that the store and the note are to be synced, although no signature may be waiting for that.
	unsaved bool
	// rejoinedAt is the seq that was locked when the validator had caught up. Earlier blocks may be common to both sides.
	rejoinedAt uint64
	// firstKeys are those that the process started with.
	firstKeys []chain.PublicKey
}

// recall looks for a reason to be sure.
func (s *Sealer) recall() {
	m := &s.memory
	if m.note != (Note{}) && m.note.Seats == (Seats{}) {
		m.note.Seats = s.withLastSeat(Seats{})
	}
	if s.Sure() {
		m.rejoinedAt = 0
		return
	}
	if m.firstKeys == nil {
		for _, key := range s.own.Keys {
			m.firstKeys = append(m.firstKeys, key.Public())
		}
	}
	if m.rejoinedAt == 0 && s.own.CaughtUp {
		m.rejoinedAt = s.own.Committed
	}
	if _, seated := s.seatIn(s.network.Committee); seated {
		s.seals.Handovers.SeekPathFrom(0, chain.Hash{})
	} else {
		s.seals.Handovers.SeekPathFrom(m.note.Seq, m.note.Hash)
	}
	if m.sure = s.holdsNote(); s.Sure() || !s.isVouchedFor() {
		return
	}
	if locked, err := s.committed(); err == nil {
		abstains := slices.Max(append(s.seals.Handovers.After(0).Waived(), s.firstSeat(s.own.Keys...)))
		m.sure, m.unsaved, m.note = true, true, Note{Seq: locked.Seq, Hash: locked.Hash, Abstains: abstains, Seats: s.withLastSeat(m.note.Seats), End: m.note.End}
	}
}

// noteEnd keeps the promise of a report beyond the loss of the disk, which alone holds the end.
func (s *Sealer) noteEnd() {
	m, ending := &s.memory, s.replica.Ending()
	if end := ending.End(); end != nil && m.sure && !m.note.Ended() {
		m.note.End, m.unsaved = end.Proof.Act.Digest(), true
	} else if ending.HasLapsed(m.note.End) {
		m.note.End, m.unsaved = chain.Hash{}, true
	}
}

// withLastSeat adds the seat that the validator has, or had last.
func (s *Sealer) withLastSeat(seats Seats) Seats {
	for _, c := range slices.Backward(s.network.Committees()) {
		if v, ok := s.seatIn(c); ok {
			return seats.with(v)
		}
	}
	return seats
}

// signerIn returns our seat in a committee and its key, if the note speaks for that seat. Another validator's key may have signed anything.
func (s *Sealer) signerIn(c *chain.Committee) (chain.Validator, chain.PrivateKey, bool) {
	for _, key := range s.own.Keys {
		if seat, ok := c.SeatOf(key.Public()); ok && s.memory.note.Seats.has(seat) {
			return seat, key, true
		}
	}
	return 0, chain.PrivateKey{}, false
}

func (s *Sealer) committed() (*chain.Header, error) {
	if s.own.Committed == 0 {
		return &s.network.Origin().Header, nil
	}
	return s.replica.Header(s.own.Committed)
}

// holdsNote reports whether our chain has all that the note names. A validator without a seat may have missed the end of its epoch.
func (s *Sealer) holdsNote() bool {
	n := &s.memory.note
	epoch := s.network.CommitteeOf(n.Epoch)
	return *n != Note{} && !n.Partial && epoch != nil && epoch.BegunBy() == n.Act &&
		(n.Seq == 0 || s.seals.HasLocked(&chain.Header{Seq: n.Seq, Hash: n.Hash}) || s.seals.Handovers.FoundPath() ||
			n.Hash == epoch.Base.Hash && s.seals.Handovers.LeadsTo(&epoch.Base))
}

// isVouchedFor reports whether the others show that no rival of our chain can be sealed.
func (s *Sealer) isVouchedFor() bool {
	switch {
	case !s.network.Protocol.Rules().Seals:
		return s.own.CaughtUp
	case s.missesFormerValidators():
		return false
	case s.own.NewKey && !s.SignedElsewhere() && !s.gotFormerKey():
		return true
	}
	// Until the handover, the new committee's pledges say nothing of what the former one has sealed.
	if s.seals.Handovers.Lacking() != nil {
		return false
	}
	return s.own.CaughtUp && slices.ContainsFunc(s.recent(0), func(b *block) bool {
		return b.Seq > s.memory.rejoinedAt && s.gather(chain.StagePledge, b) != nil // We have signed none of those.
	})
}

// firstSeat returns the first epoch in which any of the keys has a seat, or else the latest.
func (s *Sealer) firstSeat(keys ...chain.PrivateKey) chain.Epoch {
	for _, c := range s.network.Committees() {
		for _, key := range keys {
			if _, ok := c.SeatOf(key.Public()); ok {
				return c.Epoch
			}
		}
	}
	return s.network.Epoch
}

// gotFormerKey reports whether the process has been given a key of an earlier committee since it started, and so perhaps since it was found to be new.
func (s *Sealer) gotFormerKey() bool {
	return slices.ContainsFunc(s.own.Keys, func(key chain.PrivateKey) bool {
		return !slices.Contains(s.memory.firstKeys, key.Public()) && s.firstSeat(key) < s.network.Epoch
	})
}

// missesFormerValidators reports whether another's key has lost its seat, and is missing from an incomplete handover. It may be sealing on another side.
func (s *Sealer) missesFormerValidators() bool {
	return slices.ContainsFunc(s.seals.Handovers.AllIncomplete(), func(h *chain.Handover) bool {
		_, former, err := s.network.HandoverTo(h.Epoch)
		return err != nil || slices.ContainsFunc(former.Voters(), func(v chain.Validator) bool {
			_, seated := s.network.SeatOf(former.Key(v))
			return !seated && !h.Has(v) && !slices.ContainsFunc(s.own.Keys, func(key chain.PrivateKey) bool { return key.Public() == former.Key(v) })
		})
	})
}

// extend makes the note cover what is about to be signed.
func (n *Note) extend(a *chain.Attestation, network *chain.Network) {
	if a.Header.Seq > n.Seq {
		n.Seq, n.Hash = a.Header.Seq, a.Header.Hash
	}
	if a.Stage == chain.StageSeal {
		n.Gathered = max(n.Gathered, a.Header.Seq)
	}
	for _, next := range network.NeedingHandovers() {
		if a.Stage == chain.StageHandover && next.Epoch > n.Epoch && next.BegunBy() == a.Next {
			n.Epoch, n.Act = next.Epoch, a.Next
		}
	}
}

// Note returns what the driver must save after BeginSync, once the store is synced.
func (s *Sealer) Note() Note { return s.memory.note }

// Sure reports whether the validator knows that it has signed for no rival of its chain. Until then it signs nothing for its present seat.
func (s *Sealer) Sure() bool {
	seat, seated := s.seatIn(s.network.Committee)
	return s.memory.sure && (!seated || s.memory.note.Seats.has(seat))
}

// SignedElsewhere reports whether the note may be of another side of a fork. So it may while a snapshot has skipped the hash at its seq,
// even if no peer has that: the other side's liars could say so.
func (s *Sealer) SignedElsewhere() bool {
	n := &s.memory.note
	epoch := s.network.CommitteeOf(n.Epoch)
	return n.Seq > s.own.Committed || n.Seq > 0 && !s.seals.HasLocked(&chain.Header{Seq: n.Seq, Hash: n.Hash}) || epoch == nil || epoch.BegunBy() != n.Act
}

// Remembers reports whether the validator's testimony shows every block that it may have helped to seal.
func (s *Sealer) Remembers() bool {
	return s.memory.sure && max(s.seals.Pledges().Seq(), s.seals.Latest().Seq()) >= s.memory.note.Gathered
}

// Reporters returns the keys that may sign a report, or nil unless the validator Remembers and its note of the end is saved.
// It knows nothing of another seat's, nor of one that lost its seat before the note began.
func (s *Sealer) Reporters() []chain.PrivateKey {
	if m := &s.memory; !s.Remembers() || !m.note.Ended() || m.unsaved || s.inSync {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.own.Keys), func(key chain.PrivateKey) bool {
		for _, c := range slices.Backward(s.network.Committees()) {
			if seat, ok := c.SeatOf(key.Public()); ok {
				return !s.memory.note.Seats.has(seat) || c.Epoch < s.memory.note.Abstains
			}
		}
		return false
	})
}
