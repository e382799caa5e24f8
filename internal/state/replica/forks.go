package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// ErrFork means that a majority has certified something which contradicts this node's locked chain.
// Whoever passed it on may well be honest.
var ErrFork = errors.New("a certificate conflicts with this node's locked chain")

// Forks compares what other nodes have certified with the replica's locked chain, and keeps the
// evidence of any conflict. Evidence halts the node for good: the operators must end the chain, and begin a successor.
//
// Any goroutine may use it. It records nothing that it has not verified itself,
// so its callers may pass on whatever a stranger sends.
//
// Only a majority of the latest validators can halt a node. Retired keys may have been thrown away carelessly, and enough
// of them can sign any past. So a conflict that others have signed is only noted: kept and reported, for people to judge.
type Forks struct {
	chain   *Chain
	settled settlement
	// mu is held to add evidence.
	mu              sync.Mutex
	evidence, noted atomic.Pointer[[]*chain.Fork]
	open            atomic.Pointer[chain.Fork]
	halt            atomic.Pointer[Halt]
	// ahead is the furthest certificate that the node was shown before it had locked as much.
	ahead atomic.Pointer[chain.Certificate]
}

// Forks returns the replica's guard against forks.
func (c *Chain) Forks() *Forks { return &c.forks }

func (f *Forks) load(r *Chain) error {
	f.chain = r
	evidence, unread := loadAll[chain.Fork](r.folder, store.Forks)
	noted, err := loadAll[chain.Fork](r.folder, store.NotedForks)
	f.evidence.Store(&evidence)
	f.noted.Store(&noted)
	if err = cmp.Or(unread, err); err != nil {
		return err
	}
	f.settled, err = r.Epochs.loadSettlement()
	f.review()
	return cmp.Or(err, f.loadHalt())
}

// review finds the fork that halts the node, given the epochs that it knows.
func (f *Forks) review() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, fork := range *f.evidence.Load() {
		if !f.settled.coversRecorded(i, fork) && !f.resolvedSince(&fork.Second) {
			f.open.Store(fork)
			return
		}
	}
	f.open.Store(nil)
}

// resolvedSince reports whether the operators have confirmed this side since the proof's epoch: by a forced restart, or by switching to one history.
func (f *Forks) resolvedSince(p *chain.LockProof) bool {
	network := f.chain.Network()
	then := network.Until(epochOf(p))
	return network.ForcedSince(epochOf(p)) || network.Protocol.Rules().OneHistory && !then.Protocol.Rules().OneHistory
}

func epochOf(p *chain.LockProof) chain.Epoch { return p.Certificate.Term.Epoch() }

// Evidence returns every fork on record, whether it is open, settled or only noted.
func (f *Forks) Evidence() []chain.Fork {
	var all []chain.Fork
	for _, fork := range slices.Concat(*f.evidence.Load(), f.Noted()) {
		if !slices.ContainsFunc(all, func(listed chain.Fork) bool {
			return listed.First.Hash == fork.First.Hash && listed.Second.Hash == fork.Second.Hash
		}) {
			all = append(all, *fork)
		}
	}
	return all
}

// Noted returns the forks that are on record and never halted the node, at most one for each epoch. The caller must not change them.
func (f *Forks) Noted() []*chain.Fork { return *f.noted.Load() }

// Stopping returns the fork that has halted the node, or else the last that it noted if it is abandoned, or nil. The other side must hear of that.
func (f *Forks) Stopping() *chain.Fork {
	if noted := f.Noted(); f.Open() == nil && len(noted) > 0 && errors.Is(f.chain.Epochs.Obstacle(), ErrAbandoned) {
		return noted[len(noted)-1]
	}
	return f.Open()
}

// Open returns the fork that has halted the node, or nil.
func (f *Forks) Open() *chain.Fork { return f.open.Load() }

// Record makes evidence of a fork durable, and halts the node on it or notes it.
// It ignores any while another is open. It fails if the evidence is false.
func (f *Forks) Record(fork *chain.Fork) error {
	if fork.First.Certificate == nil || fork.Second.Certificate == nil {
		return fork.Verify(f.chain.Network())
	}
	if f.isRetired(&fork.Second) && f.holds(&fork.Second) {
		fork = &chain.Fork{First: fork.Second, Second: fork.First}
	}
	if f.isRetired(&fork.First) && !f.holds(&fork.First) {
		return f.note(fork)
	}
	return f.record(fork)
}

// isRetired reports whether the proof's epoch is resolved, or a committee has followed it of which its voters were no majority.
// A restart retires none, since it keeps a voter of every majority. The proof need not have been verified.
func (f *Forks) isRetired(p *chain.LockProof) bool {
	network := f.chain.Network()
	signed := network.CommitteeOf(epochOf(p))
	return f.resolvedSince(p) || slices.ContainsFunc(network.Committees(), func(c *chain.Committee) bool {
		return c.Epoch > epochOf(p) && (signed == nil || !c.Restarted() && seatsIn(c, votersOf(signed, p.Certificate)) < c.Quorum())
	})
}

func votersOf(c *chain.Committee, certificate *chain.Certificate) (keys []chain.PublicKey) {
	for _, vote := range certificate.Votes {
		keys = append(keys, c.Key(vote.Voter))
	}
	return keys
}

// seatsIn counts the keys that have a seat in the committee.
func seatsIn(c *chain.Committee, keys []chain.PublicKey) (count int) {
	for _, key := range keys {
		if _, ok := c.SeatOf(key); ok {
			count++
		}
	}
	return count
}

// isNews reports whether a fork is any concern of a node that is still running.
func (f *Forks) isNews(fork *chain.Fork) bool {
	return f.Open() == nil && !f.settled.covers(fork.Seq(), dateOf(fork))
}

// record is Record for evidence whose first proof may be of any epoch, because it is of our own chain.
func (f *Forks) record(fork *chain.Fork) error {
	if f.isRetired(&fork.Second) {
		return f.note(fork)
	}
	return f.haltOn(fork)
}

// haltOn keeps evidence and halts the node, unless that is settled or the node has halted.
func (f *Forks) haltOn(fork *chain.Fork) error {
	if !f.isNews(fork) {
		return nil
	}
	if err := fork.Verify(f.chain.Network()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isNews(fork) {
		f.save(store.Forks, &f.evidence, fork)
		f.open.Store(fork)
		_ = f.chain.store.Sync()
	}
	return nil
}

// note keeps evidence that halts nobody.
func (f *Forks) note(fork *chain.Fork) error {
	earlier := func(fork *chain.Fork) chain.Epoch { return min(epochOf(&fork.First), epochOf(&fork.Second)) }
	isKnown := func() bool {
		return slices.ContainsFunc(f.Noted(), func(known *chain.Fork) bool { return earlier(known) == earlier(fork) })
	}
	if !f.isNews(fork) || isKnown() || f.chain.Network().ForcedSince(earlier(fork)) {
		return nil
	}
	if err := fork.Verify(f.chain.Network()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isKnown() {
		f.save(store.NotedForks, &f.noted, fork)
		_ = f.chain.store.Sync()
	}
	return nil
}

// save adds evidence to a list. A failure of the store stops the node by way of Store.Err.
func (f *Forks) save(table store.Table, list *atomic.Pointer[[]*chain.Fork], fork *chain.Fork) {
	before := *list.Load()
	_ = f.chain.store.Write([]store.Change{{Key: store.Key{Table: table, N: uint64(len(before))}, Value: fork.Append(nil)}})
	list.Store(new(append(slices.Clip(before), fork)))
}

// checkEpochs compares the locked chain with the base of the first epoch that is new to the node. An ordinary change is no choice
// between branches, so one on another branch is evidence of a fork. If that fork is settled, the node must not follow the change.
func (f *Forks) checkEpochs(known, next *chain.Network) error {
	if restart := next.LastRestart(); restart != nil && restart.Epoch > known.Epoch {
		return nil
	}
	first, locked := next.Committees()[len(known.Committees())], &f.chain.published.Load().tip(chain.Locked).Header
	base := &first.Base
	conflicts := f.Contradicts(base.Seq, base.Hash)
	// Slots rise along a chain, so a base that is further and yet older than our lock is on another.
	if (conflicts || base.Seq > locked.Seq && base.Slot < locked.Slot) && f.settled.covers(base.Seq, base.Slot) {
		return fmt.Errorf("epoch %d began on the losing side of a settled fork: %w", first.Epoch, chain.ErrEpochEnded)
	}
	if conflicts { // It need not halt the node, which the epoch abandons.
		f.noteBase(base, first.Proof.Certificate)
	}
	return nil
}

// checkOtherEnding takes proofs that the node could not follow, and that nobody has verified. If the first that parts
// from its chain ends an epoch which it has ended too, both sides of a fork have changed their validators.
func (f *Forks) checkOtherEnding(known *chain.Network, proofs []*chain.EpochProof) {
	for _, p := range proofs {
		if p == nil || p.Certificate == nil || len(p.Headers) == 0 {
			return
		}
		if base := &p.Headers[len(p.Headers)-1]; f.Contradicts(base.Seq, base.Hash) {
			if base.Term.Epoch() < known.Epoch && !p.Certificate.ByRestart() {
				f.noteBase(base, p.Certificate)
			}
			return
		}
	}
}

func (f *Forks) noteBase(base *chain.Header, certificate *chain.Certificate) {
	if fork := f.forkAt(base, certificate); fork != nil {
		_ = f.note(fork)
	}
}

// forkAt returns the evidence of an epoch's base that contradicts the locked chain, which has yet to be verified. It is nil unless our own rows prove ours.
func (f *Forks) forkAt(base *chain.Header, certificate *chain.Certificate) *chain.Fork {
	ours, ok := f.Prove(base.Seq)
	if !ok || ours.Hash == base.Hash {
		return nil
	}
	anchor := chain.Anchor{Headers: []chain.Header{*base}, Certificate: certificate}
	return &chain.Fork{First: *ours, Second: chain.LockProof{Ancestor: chain.Ancestor{Seq: base.Seq, Hash: base.Hash}, Anchor: anchor}}
}

// Contradicts reports whether the replica knows that it has locked another partial block at this seq.
func (f *Forks) Contradicts(seq uint64, hash chain.Hash) bool {
	own, ok := f.LockedAt(seq)
	return ok && own != hash
}

// holds reports whether the replica knows that it has locked the partial block of this proof.
func (f *Forks) holds(p *chain.LockProof) bool {
	own, ok := f.LockedAt(p.Seq)
	return ok && own == p.Hash
}

// LockedAt returns the hash that the locked chain has at a seq, if the replica knows it.
func (f *Forks) LockedAt(seq uint64) (hash chain.Hash, ok bool) {
	v := f.chain.published.Load()
	if seq > v.locked {
		return hash, false
	}
	if own, ok := v.ancestry.With(f.chain.sealPath.Load()).Hash(seq); ok {
		return own, true
	}
	own, err := f.chain.header(v, seq)
	if err != nil {
		return hash, false
	}
	return own.Hash, true
}

// Check returns nil unless the proof contradicts the locked chain. If it does and is true,
// Check records the fork and returns ErrFork. Any other error means that the proof is false.
func (f *Forks) Check(theirs *chain.LockProof) error {
	if !f.Contradicts(theirs.Seq, theirs.Hash) {
		return nil
	}
	ours, _ := f.Prove(theirs.Seq)
	return f.conflict(ours, theirs)
}

// NoteAhead remembers a certificate, from anyone, if it is true and beyond all that the node knows to be locked.
func (f *Forks) NoteAhead(c *chain.Certificate) {
	if c.Seq <= max(f.chain.published.Load().locked, f.LockedElsewhere()) || c.ByRestart() || f.chain.Network().VerifyCertificate(c) != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.Seq > f.LockedElsewhere() {
		f.ahead.Store(c)
	}
}

// LockedElsewhere returns the seq of that certificate, or 0 if there is none that the node's epochs allow. To go on from less would fork the chain.
func (f *Forks) LockedElsewhere() uint64 {
	if c := f.ahead.Load(); c != nil && f.Open() == nil { // After a fork it may be the other side's.
		if _, err := f.chain.Network().CommitteeFor(c.Term, c.Seq, c.Hash); err == nil {
			return c.Seq
		}
	}
	return 0
}

// CheckAnchor is Check for an anchor that has a certificate, and perhaps no headers.
// It compares the latest partial block that both the anchor and the locked chain name.
func (f *Forks) CheckAnchor(anchor chain.Anchor) error {
	locked, certificate := f.chain.published.Load().locked, anchor.Certificate
	if certificate.Seq <= locked {
		return f.Check(&chain.LockProof{
			Ancestor: chain.Ancestor{Seq: certificate.Seq, Hash: certificate.Hash}, Anchor: chain.Anchor{Certificate: certificate},
		})
	}
	child := slices.IndexFunc(anchor.Headers, func(h chain.Header) bool { return h.Seq == locked+1 })
	if child < 0 {
		return nil
	}
	anchor.Headers = anchor.Headers[child:]
	return f.Check(&chain.LockProof{Ancestor: chain.Ancestor{Seq: locked, Hash: anchor.Headers[0].Parent}, Anchor: anchor})
}

// conflict records two proofs that differ at one seq. Ours is nil if the replica no longer has what it takes.
func (f *Forks) conflict(ours, theirs *chain.LockProof) error {
	if err := theirs.VerifyInEpoch(f.chain.Network()); err != nil {
		return err
	}
	if ours != nil {
		// This fails only if our own rows prove nothing, which is no fault of the sender's.
		_ = f.record(&chain.Fork{First: *ours, Second: *theirs})
	}
	return fmt.Errorf("%w at partial block %d", ErrFork, theirs.Seq)
}

// Prove returns proof of what the replica has locked at a seq, if it has what that takes.
func (f *Forks) Prove(seq uint64) (*chain.LockProof, bool) {
	v := f.chain.published.Load()
	if ancestor, ok := v.ancestry.Prove(seq, v.locked); ok {
		return &chain.LockProof{Ancestor: *ancestor, Anchor: v.lockAnchor}, true
	}
	return f.proveByHeaders(v, seq)
}

// proveByHeaders needs the stored headers from a seq up to the next certificate.
func (f *Forks) proveByHeaders(v *view, seq uint64) (*chain.LockProof, bool) {
	if seq == 0 || seq > v.locked {
		return nil, false
	}
	anchor := v.lockAnchor
	if seq < v.locked {
		var err error
		if anchor, err = f.chain.anchor(v, seq, seq); err != nil {
			return nil, false
		}
	}
	return &chain.LockProof{Ancestor: chain.Ancestor{Seq: seq, Hash: anchor.Headers[0].Hash}, Anchor: anchor}, true
}
