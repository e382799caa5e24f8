package replica

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A Rival proves a node's lock to one that may be on another side of a fork, and in other epochs.
type Rival struct {
	// Epochs lead from the genesis to that of the lock. They may be left out for a node that knows them.
	Epochs chain.EpochProofs
	Lock   chain.LockProof
	// ToBase leads from the partial block that Lock proves to the next base of an epoch, if there is one.
	ToBase chain.Ancestor
}

// Append appends the proof.
func (r *Rival) Append(b []byte) []byte { return r.ToBase.Append(r.Lock.Append(r.Epochs.Append(b))) }

// Read reads what Append wrote. It checks no signature.
func (r *Rival) Read(d *chain.Decoder) {
	r.Epochs.Read(d)
	r.Lock.Read(d)
	r.ToBase.Read(d)
}

// A Halt shows other nodes of a side why a rival has halted one of them. The evidence alone would halt none, since its keys are retired.
type Halt struct {
	Rival
	// Ours is that side's own lock at the rival's seq, for a node that has not reached it. It may be nil.
	Ours *chain.LockProof
}

// Append appends the halt, which must end a message or a row.
func (h *Halt) Append(b []byte) []byte {
	if b = h.Rival.Append(b); h.Ours == nil || h.Ours.Certificate == nil {
		return b
	}
	return h.Ours.Append(b)
}

// Read reads what Append wrote. It checks no signature.
func (h *Halt) Read(d *chain.Decoder) {
	if h.Rival.Read(d); d.More() {
		h.Ours = new(chain.LockProof)
		h.Ours.Read(d)
	}
}

// showsConflict reports whether Ours proves that the latest validators of a network have locked something else than the rival.
func (h *Halt) showsConflict(network *chain.Network) bool {
	p := h.Ours
	return p != nil && p.Seq == h.Lock.Seq && p.Hash != h.Lock.Hash && epochOf(p) == network.Epoch && p.Verify(network) == nil
}

// AsRival returns proof of our chain for a node that has locked up to a seq, or nil if there is none.
func (f *Forks) AsRival(seq uint64) *Rival {
	lock, ok := f.Prove(min(seq, f.chain.published.Load().locked))
	if !ok || lock.Certificate == nil {
		return nil
	}
	own := f.chain.Epochs.Branch().Until(epochOf(lock))
	rival := &Rival{Epochs: own.ProofsAfter(0), Lock: *lock}
	if next := slices.IndexFunc(own.Committees(), func(c *chain.Committee) bool { return c.Base.Seq > lock.Seq }); next >= 0 {
		if path, ok := f.chain.Ancestry().Prove(lock.Seq, own.Committees()[next].Base.Seq); ok {
			rival.ToBase = *path
		}
	}
	return rival
}

// Halt returns nil unless a rival has halted the node.
func (f *Forks) Halt() *Halt {
	if f.Open() == nil {
		return nil
	}
	return f.halt.Load()
}

// CheckRival is Check for a lock that may come with its epochs. If both sides of a fork have changed their validators,
// neither change stops the other side. So the node halts, unless retired keys could have signed all of the other.
func (f *Forks) CheckRival(rival *Rival) error { return f.CheckHalt(&Halt{Rival: *rival}) }

// CheckHalt is CheckRival for a rival that has halted another node of our side.
func (f *Forks) CheckHalt(halt *Halt) error {
	epochs, lock := halt.Epochs, &halt.Lock
	if len(epochs) == 0 {
		return f.Check(lock)
	}
	ours := f.chain.Network()
	shared := sharedEpochs(ours, epochs)
	if shared == ours || epochOf(lock) <= shared.Epoch || f.Halt() != nil || !f.Contradicts(lock.Seq, lock.Hash) && !halt.showsConflict(ours) {
		return nil
	}
	theirs, err := shared.Follow(epochs...)
	if err == nil {
		err = lock.Verify(theirs)
	}
	if err != nil {
		return err
	}
	switch fork := f.forkWith(&halt.Rival, theirs.Committees()[len(shared.Committees())]); {
	case fork == nil:
		return nil
	case f.resolvedSince(&fork.Second) || mayIgnore(ours, theirs, lock.Certificate):
		return f.note(fork)
	default:
		return f.haltOnRival(*halt, fork)
	}
}

// haltOnRival halts the node, unless it has halted, and keeps the verified rival beside the open evidence.
func (f *Forks) haltOnRival(halt Halt, fork *chain.Fork) error {
	if err := f.haltOn(fork); err != nil {
		return err
	}
	if ours, ok := f.Prove(halt.Lock.Seq); ok {
		halt.Ours = ours
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if index, ok := f.openIndex(); ok {
		_ = f.chain.store.Write([]store.Change{{Key: store.Key{Table: store.OtherSides, N: index}, Value: halt.Append(nil)}})
		f.halt.Store(&halt)
		_ = f.chain.store.Sync()
	}
	return nil
}

// loadHalt reads what haltOnRival saved.
func (f *Forks) loadHalt() error {
	index, ok := f.openIndex()
	if !ok {
		return nil
	}
	halt, err := load[Halt](f.chain.folder, store.OtherSides, index)
	f.halt.Store(halt)
	return err
}

// openIndex returns the place of the open fork among the evidence.
func (f *Forks) openIndex() (uint64, bool) {
	index := slices.Index(*f.evidence.Load(), f.Open())
	return uint64(index), index >= 0
}

// forkWith returns evidence against the base of the rival's first epoch, which any node of our side can verify, or nil.
func (f *Forks) forkWith(rival *Rival, first *chain.Committee) *chain.Fork {
	if fork := f.forkAt(&first.Base, first.Proof.Certificate); fork != nil {
		return fork
	}
	if ours, ok := f.Prove(rival.ToBase.Seq); rival.ToBase.Seq != 0 && ok && ours.Hash != rival.ToBase.Hash && rival.ToBase.Of(&first.Base) { // Our chain is shorter than that.
		anchor := chain.Anchor{Headers: []chain.Header{first.Base}, Certificate: first.Proof.Certificate}
		return &chain.Fork{First: *ours, Second: chain.LockProof{Ancestor: rival.ToBase, Anchor: anchor}}
	}
	noted := f.Noted() // A node whose chain is longer than ours may have made it.
	if i := slices.IndexFunc(noted, func(fork *chain.Fork) bool { return fork.Second.Certificate.Hash == first.Base.Hash }); i >= 0 {
		return noted[i]
	}
	return nil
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
