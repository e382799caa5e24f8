package replica

import (
	"errors"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// ErrLosingSide means that a folder which was empty when a fork was settled has been filled from the side that lost.
// It holds nothing of its own, so the node stops, and its next start sets the data aside.
var ErrLosingSide = errors.New("this node has fetched the losing side of a settled fork, and must start again with an empty store")

// A Side proves a node's chain to one that may be in other epochs, and so could not verify a lock alone.
type Side struct {
	// Epochs lead from the genesis to that of the lock. They may be left out for a node that knows them.
	Epochs chain.EpochProofs
	Lock   chain.LockProof
	// ToBase leads from the partial block that Lock proves to the next base of an epoch, if there is one.
	ToBase chain.Ancestor
	// Against is our own side's lock at the seq of Lock, for a read node that has not reached that. It may be nil, and Append leaves it out.
	Against *chain.LockProof
}

// Append appends the side.
func (s *Side) Append(b []byte) []byte { return s.ToBase.Append(s.Lock.Append(s.Epochs.Append(b))) }

// Read reads what Append wrote. It checks no signature.
func (s *Side) Read(d *chain.Decoder) {
	s.Epochs.Read(d)
	s.Lock.Read(d)
	s.ToBase.Read(d)
}

// An OpposedSide is a Side whose encoding includes Against, and so must end a message or a row.
type OpposedSide Side

// Append appends the side, and Against if there is one.
func (s *OpposedSide) Append(b []byte) []byte {
	if b = (*Side)(s).Append(b); s.Against == nil || s.Against.Certificate == nil {
		return b
	}
	return s.Against.Append(b)
}

// Read reads what Append wrote. It checks no signature.
func (s *OpposedSide) Read(d *chain.Decoder) {
	if (*Side)(s).Read(d); d.More() {
		s.Against = new(chain.LockProof)
		s.Against.Read(d)
	}
}

// OwnSide returns proof of the latest lock for a node that has locked up to a seq, or nil if there is none.
func (f *Forks) OwnSide(seq uint64) *Side {
	locked := f.replica.published.Load().locked
	lock, ok := f.Prove(min(seq, locked))
	if !ok {
		lock, ok = f.Prove(locked)
	}
	if !ok || lock.Certificate == nil {
		return nil
	}
	own := f.replica.Branch().Until(lock.Certificate.Term.Epoch())
	side := &Side{Epochs: own.ProofsAfter(0), Lock: *lock}
	if next := slices.IndexFunc(own.Committees(), func(c *chain.Committee) bool { return c.Base.Seq > lock.Seq }); next >= 0 {
		if path, ok := f.replica.Ancestry().Prove(lock.Seq, own.Committees()[next].Base.Seq); ok {
			side.ToBase = *path
		}
	}
	return side
}

// OtherSide returns the side that has halted this node, or nil. The evidence alone would halt no other node.
func (f *Forks) OtherSide() *Side { return f.otherSide.Load() }

// UnsureOfSide reports whether all that the node holds may have come from the losing side of the settled fork.
// Below the settled seq both sides have true certificates and true epochs, and only the chosen one goes beyond it.
func (f *Forks) UnsureOfSide() bool {
	locked := &f.replica.published.Load().tip(chain.Locked).Header
	return f.settled.emptied && f.HasSettlement() && f.settled.covers(locked.Seq, locked.Slot) && f.replica.Network().Base.Seq <= f.settled.through
}

// HasSettlement reports whether the operators have declared any fork settled.
func (f *Forks) HasSettlement() bool { return f.settled.through != 0 }

// MayHaveLost reports whether a lock at this seq could be one of the losing side of the settled fork.
func (f *Forks) MayHaveLost(seq uint64) bool { return seq <= f.settled.through }

// CannotTellSide reports whether a chain that ends at this seq could be the losing side's, although it continues ours.
// The common past joins both sides, and only a lock from after the settlement is certain not to be part of that.
func (f *Forks) CannotTellSide(seq uint64) bool {
	locked := &f.replica.published.Load().tip(chain.Locked).Header
	return f.MayHaveLost(seq) && f.settled.covers(locked.Seq, locked.Slot)
}

// Compare verifies another node's side, if that could matter, and stops the node if it is on the losing side of a fork or on one of two.
// Sides that differ by a restart are left to Learn, since the operators have chosen between those.
func (f *Forks) Compare(side *Side) error { return f.compare(side, f.settled.born) }

// CompareHalt is Compare for the side that has halted a read node's own upstream, as RecordHalt is Record.
func (f *Forks) CompareHalt(side *Side) error { return f.compare(side, 0) }

func (f *Forks) compare(side *Side, since chain.Slot) error {
	ours, lock := f.replica.Network(), &side.Lock
	if len(side.Epochs) == 0 && epochOf(lock) > 0 {
		_ = f.Check(lock) // It records a fork. A proof that fails may be of another restart with our epoch's number.
		return nil
	}
	shared := sharedEpochs(ours, side.Epochs)
	weLeft, conflicts := shared.Epoch < ours.Epoch, f.Contradicts(lock.Seq, lock.Hash) || side.isOpposed(ours)
	lost := f.UnsureOfSide() && lock.Certificate.Seq > f.settled.through && (weLeft || conflicts)
	// Without a conflict the lock may be one of our own: it verifies after a forged base too, since a certificate does not name that.
	// If we have not left the shared epoch, the other side's next one abandons us, unless a settlement keeps us from learning it.
	parted := conflicts && lock.Certificate.Term.Epoch() > shared.Epoch && (weLeft || f.HasSettlement())
	if !lost && !parted || f.Open() != nil && (lost || f.OtherSide() != nil) {
		return nil
	}
	theirs, err := side.verify(ours, shared)
	switch {
	case theirs == nil:
		return err
	case lost:
		return f.giveUpSide()
	}
	first := theirs.Committees()[len(shared.Committees())]
	fork := f.forkWith(side, first)
	switch {
	case !weLeft && !f.settled.covers(first.Base.Seq, first.Base.Slot):
		return nil
	case fork == nil || f.settled.covers(fork.Seq(), dateOf(fork)) && f.endedBySettlement(lock):
		return nil
	case dateOf(fork) < since || mayIgnore(ours, theirs, lock.Certificate):
		return f.note(fork)
	}
	if against, ok := f.Prove(lock.Seq); ok {
		side.Against = against
	}
	return f.haltOnSide(side, fork)
}

// endedBySettlement reports whether the settlement covers a conflict with the other side's lock.
// The evidence from forkWith cannot say: it stays at the base of an epoch, however long both sides run on.
func (f *Forks) endedBySettlement(theirs *chain.LockProof) bool {
	var date chain.Slot
	if len(theirs.Headers) > 0 {
		date = min(theirs.Headers[0].Slot, f.replica.published.Load().tip(chain.Locked).Header.Slot)
	}
	return f.settled.covers(theirs.Seq, date)
}

// haltOnSide halts the node, unless it has halted, and keeps the verified side with the open evidence.
func (f *Forks) haltOnSide(side *Side, fork *chain.Fork) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	evidence := *f.evidence.Load()
	index := slices.Index(evidence, f.Open())
	if index < 0 {
		if err := fork.Verify(f.replica.Network()); err != nil {
			return err
		}
		index = len(evidence)
	}
	_ = f.replica.store.Write([]store.Change{{Key: store.Key{Table: store.OtherSides, N: uint64(index)}, Value: (*OpposedSide)(side).Append(nil)}})
	f.otherSide.Store(side)
	if f.Open() == nil {
		f.save(store.Forks, &f.evidence, fork)
		f.halt(fork)
	}
	_ = f.replica.store.Sync()
	return nil
}

// isOpposed reports whether Against shows that our latest validators have locked something else.
func (s *Side) isOpposed(ours *chain.Network) bool {
	p := s.Against
	return p != nil && p.Seq == s.Lock.Seq && p.Hash != s.Lock.Hash && epochOf(p) == ours.Epoch && p.Verify(ours) == nil
}

// verify returns the side's network, given the epochs that it shares with ours. That is nil if the side is false, or if they differ by a restart.
func (s *Side) verify(ours, shared *chain.Network) (*chain.Network, error) {
	if ours.LastRestart() != shared.LastRestart() {
		return nil, nil
	}
	theirs, err := shared.Follow(s.Epochs...)
	if err == nil {
		err = s.Lock.Verify(theirs)
	}
	if err != nil || theirs.LastRestart() != shared.LastRestart() {
		return nil, err
	}
	return theirs, nil
}

// mayIgnore reports whether our side may run on although another has a certificate. Retired keys could have signed all of it,
// and the other side could not say the same of any that ours makes. So of two sides that meet, at most one runs on.
func mayIgnore(ours, theirs *chain.Network, certificate *chain.Certificate) bool {
	voters := votersOf(theirs.CommitteeOf(certificate.Term.Epoch()), certificate)
	if slices.ContainsFunc(voters, func(key chain.PublicKey) bool { return !hasRetired(ours, key) }) {
		return false
	}
	retired := slices.DeleteFunc(ours.Voters(), func(v chain.Validator) bool { return !hasRetired(theirs, ours.Key(v)) })
	return len(retired) < ours.Quorum()
}

// sharedEpochs returns our network up to the last epoch that the proofs, which nobody has verified, have in common with it.
func sharedEpochs(ours *chain.Network, proofs chain.EpochProofs) *chain.Network {
	all := ours.Committees()
	for i, c := range all[1:] {
		if i >= len(proofs) || len(proofs[i].Headers) == 0 || proofs[i].Headers[len(proofs[i].Headers)-1].Hash != c.Base.Hash || proofs[i].Act.Digest() != c.BegunBy() {
			return ours.Until(all[i].Epoch)
		}
	}
	return ours
}

func hasRetired(n *chain.Network, key chain.PublicKey) bool {
	seats := func(c *chain.Committee) bool { _, ok := c.SeatOf(key); return ok }
	return !seats(n.Committee) && slices.ContainsFunc(n.Committees(), seats)
}

// forkWith returns evidence against the base of the other side's first epoch, which any node of ours can verify, or nil.
func (f *Forks) forkWith(side *Side, first *chain.Committee) *chain.Fork {
	fork := f.forkAt(&first.Base, first.Proof.Certificate)
	if fork == nil && side.ToBase.Seq != 0 { // our chain is shorter than that
		if ours, ok := f.Prove(side.ToBase.Seq); ok && ours.Hash != side.ToBase.Hash {
			anchor := chain.Anchor{Headers: []chain.Header{first.Base}, Certificate: first.Proof.Certificate}
			fork = &chain.Fork{First: *ours, Second: chain.LockProof{Ancestor: side.ToBase, Anchor: anchor}}
		}
	}
	if i := slices.IndexFunc(f.Noted(), func(noted *chain.Fork) bool { return noted.Second.Certificate.Hash == first.Base.Hash }); fork == nil && i >= 0 {
		return f.Noted()[i] // it was made by a node whose chain is longer than ours
	}
	return fork
}

func (f *Forks) giveUpSide() error {
	lost, s := f.settled, f.replica.store
	lost.lost = true
	if err := errors.Join(s.Write([]store.Change{{Key: store.Key{Table: store.Settlement}, Value: lost.append(nil)}}), s.Sync()); err != nil {
		return err
	}
	return s.Fail(ErrLosingSide)
}
