package replica

import (
	"slices"

	"kestrel/chain"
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

// AsRival returns proof of our chain for a node that has locked up to a seq, or nil if there is none.
func (f *Forks) AsRival(seq uint64) *Rival {
	lock, ok := f.Prove(min(seq, f.replica.published.Load().locked))
	if !ok || lock.Certificate == nil {
		return nil
	}
	own := f.replica.Epochs.Branch().Until(epochOf(lock))
	rival := &Rival{Epochs: own.ProofsAfter(0), Lock: *lock}
	if next := slices.IndexFunc(own.Committees(), func(c *chain.Committee) bool { return c.Base.Seq > lock.Seq }); next >= 0 {
		if path, ok := f.replica.Ancestry().Prove(lock.Seq, own.Committees()[next].Base.Seq); ok {
			rival.ToBase = *path
		}
	}
	return rival
}

// HaltedBy returns the rival that has halted this process, or nil. The evidence alone would halt no other node.
func (f *Forks) HaltedBy() *Rival { return f.rival.Load() }

// CheckRival is Check for a lock that may come with its epochs. If both sides of a fork have changed their validators,
// neither change stops the other side. So the node halts, unless retired keys could have signed all of the other.
func (f *Forks) CheckRival(rival *Rival) error {
	epochs, lock := rival.Epochs, &rival.Lock
	if len(epochs) == 0 {
		return f.Check(lock)
	}
	ours := f.replica.Network()
	shared := sharedEpochs(ours, epochs)
	if shared == ours || epochOf(lock) <= shared.Epoch || f.HaltedBy() != nil || !f.Contradicts(lock.Seq, lock.Hash) {
		return nil
	}
	theirs, err := shared.Follow(epochs...)
	if err == nil {
		err = lock.Verify(theirs)
	}
	if err != nil {
		return err
	}
	switch fork := f.forkWith(rival, theirs.Committees()[len(shared.Committees())]); {
	case fork == nil:
		return nil
	case f.resolvedSince(&fork.Second) || mayIgnore(ours, theirs, lock.Certificate):
		return f.note(fork)
	default:
		f.rival.Store(rival)
		return f.haltOn(fork)
	}
}

// forkWith returns evidence against the base of the rival's first epoch, which any node of our side can verify, or nil.
func (f *Forks) forkWith(rival *Rival, first *chain.Committee) *chain.Fork {
	if fork := f.forkAt(&first.Base, first.Proof.Certificate); fork != nil || rival.ToBase.Seq == 0 {
		return fork
	}
	ours, ok := f.Prove(rival.ToBase.Seq) // Our chain is shorter than that.
	if !ok || ours.Hash == rival.ToBase.Hash || !rival.ToBase.Of(&first.Base) {
		return nil
	}
	anchor := chain.Anchor{Headers: []chain.Header{first.Base}, Certificate: first.Proof.Certificate}
	return &chain.Fork{First: *ours, Second: chain.LockProof{Ancestor: rival.ToBase, Anchor: anchor}}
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
