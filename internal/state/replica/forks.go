package replica

import (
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
// evidence of any conflict. Evidence halts the node, also after a restart, until its operator
// declares the fork settled with Options.ForksSettledThrough.
//
// Any goroutine may use it. It records nothing that it has not verified itself,
// so its callers may pass on whatever a stranger sends.
//
// Only the validators of the latest epoch can halt a node. Retired keys may have been thrown away carelessly,
// and enough of them can sign any past. A restart of the chain settles the forks that were found before it.
type Forks struct {
	replica *Reader
	// mu is held to add evidence.
	mu       sync.Mutex
	evidence atomic.Pointer[[]chain.Fork]
	open     atomic.Pointer[chain.Fork]
	halted   chan struct{}
}

// Forks returns the replica's guard against forks.
func (r *Reader) Forks() *Forks { return &r.forks }

func (f *Forks) load(r *Reader) error {
	f.replica, f.halted = r, make(chan struct{})
	f.evidence.Store(new([]chain.Fork))
	for {
		fork, err := load[chain.Fork](r, store.Forks, uint64(len(f.Evidence())))
		if fork == nil {
			return err
		}
		f.remember(fork)
	}
}

func (f *Forks) remember(fork *chain.Fork) {
	f.evidence.Store(new(append(slices.Clip(f.Evidence()), *fork)))
	restart := f.replica.Network().LastRestart()
	if f.isNews(fork.Seq()) && (restart == nil || fork.Second.Certificate.Term.Epoch() >= restart.Epoch) {
		f.open.Store(fork)
		close(f.halted)
	}
}

// isNews reports whether a fork at this seq would halt a node that is still running.
func (f *Forks) isNews(seq uint64) bool {
	return f.Open() == nil && seq > f.replica.options.ForksSettledThrough
}

// lostToRestart reports whether the open fork is between our chain from before the last restart, and the chain after it.
// That is how a node learns that it was on the losing side, if its lock is below the restart's base.
func (f *Forks) lostToRestart() bool {
	fork, restart := f.Open(), f.replica.Network().LastRestart()
	return fork != nil && restart != nil && fork.First.Certificate.Term.Epoch() < restart.Epoch && fork.Second.Certificate.Term.Epoch() >= restart.Epoch
}

// Evidence returns every fork on record, settled or not. The caller must not change it.
func (f *Forks) Evidence() []chain.Fork { return *f.evidence.Load() }

// Open returns the fork that has halted the node, or nil.
func (f *Forks) Open() *chain.Fork { return f.open.Load() }

// Halted returns a channel that is closed once there is an open fork.
func (f *Forks) Halted() <-chan struct{} { return f.halted }

// Record halts the node on evidence of a fork, and makes the evidence durable. It ignores
// a settled fork, one of an earlier epoch, and any while another is open. It fails if the evidence is false.
func (f *Forks) Record(fork *chain.Fork) error {
	if f.isRetired(&fork.First) {
		return nil
	}
	return f.record(fork)
}

func (f *Forks) isRetired(p *chain.LockProof) bool {
	return p.Certificate != nil && p.Certificate.Term.Epoch() < f.replica.Network().Epoch
}

// record is Record for evidence whose first proof may be of any epoch, because it is of our own chain.
func (f *Forks) record(fork *chain.Fork) error {
	if !f.isNews(fork.Seq()) || f.isRetired(&fork.Second) {
		return nil
	}
	if err := fork.Verify(f.replica.Network()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isNews(fork.Seq()) {
		// A failure of the store stops the node by way of Store.Err.
		row := store.Change{Key: store.Key{Table: store.Forks, N: uint64(len(f.Evidence()))}, Value: fork.Append(nil)}
		_ = f.replica.store.Write([]store.Change{row})
		f.remember(fork)
		_ = f.replica.store.Sync()
	}
	return nil
}

// Contradicts reports whether the replica knows that it has locked another partial block at this seq.
func (f *Forks) Contradicts(seq uint64, hash chain.Hash) bool {
	v := f.replica.published.Load()
	if seq > v.locked {
		return false
	}
	if own, ok := v.ancestry.Hash(seq); ok {
		return own != hash
	}
	own, err := f.replica.header(v, seq)
	return err == nil && own.Hash != hash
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

// CheckAnchor is Check for an anchor that has a certificate, and perhaps no headers.
// It compares the latest partial block that both the anchor and the locked chain name.
func (f *Forks) CheckAnchor(anchor chain.Anchor) error {
	locked, certificate := f.replica.published.Load().locked, anchor.Certificate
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
	if err := theirs.Verify(f.replica.Network()); err != nil {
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
	v := f.replica.published.Load()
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
		if anchor, err = f.replica.anchor(v, seq, seq); err != nil {
			return nil, false
		}
	}
	return &chain.LockProof{Ancestor: chain.Ancestor{Seq: seq, Hash: anchor.Headers[0].Hash}, Anchor: anchor}, true
}
