package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
)

const (
	maxWaitingProofs = 4096
	proofsPerStep    = 256
)

// Balance returns an account's balance at the latest partial block of a level, and that partial block.
// An account that does not exist has nothing.
func (r *Reader) Balance(a chain.Address, level chain.Level) (chain.Amount, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	balance, _ := r.ledger.Balance(tip.layer, a)
	return balance, tip.Header.Position()
}

// Account returns an account at the latest partial block of a level, and that partial block.
func (r *Reader) Account(a chain.Address, level chain.Level) (account chain.Account, exists bool, at chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	account, exists = r.ledger.Account(tip.layer, a)
	return account, exists, tip.Header.Position()
}

// Record returns a record at the latest partial block of a level, unless it is absent or expired there, and that partial block.
func (r *Reader) Record(key chain.RecordKey, level chain.Level) (record chain.Record, exists bool, at chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	record, exists = r.ledger.Record(tip.layer, key)
	return record, exists, tip.Header.Position()
}

// Standing returns an account's standing and balance at the latest partial block of a level, and that partial block.
func (r *Reader) Standing(a chain.Address, level chain.Level) (chain.Standing, chain.Amount, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	balance, _ := r.ledger.Balance(tip.layer, a)
	return r.ledger.Standing(tip.layer, a), balance, tip.Header.Position()
}

// Governance returns the state that acts have left at the latest partial block of a level, and that partial block.
func (r *Reader) Governance(level chain.Level) (*chain.Governance, chain.Position) {
	tip := r.published.Load().tip(level)
	return tip.Governance(), tip.Header.Position()
}

// A PendingProof is a balance proof in the making. A Chore takes the
// account's path; the anchor exists once that block's root is certified.
type PendingProof struct {
	replica *Reader
	account chain.Address
	block   uint64 // the oldest that will do
	path    atomic.Pointer[provenPath]
}

type provenPath struct {
	proof   chain.BalanceProof
	closing chain.Header
	root    chain.Hash
}

// proofQueue holds the proofs that have no path yet, by rising block.
type proofQueue struct {
	mu      sync.Mutex
	waiting []*PendingProof
}

// ProveBalance starts a proof of an account's balance at the latest final block or a later one.
// It fails with ErrNotFound if the account does not exist there, which cannot be proved, or with ErrBusy.
func (r *Reader) ProveBalance(a chain.Address) (*PendingProof, error) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	r.proofs.mu.Lock()
	defer r.proofs.mu.Unlock()
	final := r.published.Load().tip(chain.Final)
	if _, exists := r.ledger.Balance(final.layer, a); !exists {
		return nil, fmt.Errorf("account %s: %w", a, ErrNotFound)
	}
	if len(r.proofs.waiting) == maxWaitingProofs {
		return nil, ErrBusy
	}
	p := &PendingProof{replica: r, account: a, block: max(final.Header.Block, 1)} // block 0 has no root
	r.proofs.waiting = append(r.proofs.waiting, p)
	return p, nil
}

// Result returns the balance with its proof, once done. Until then, ask again after Reader.Changed.
func (p *PendingProof) Result() (balance api.Balance, done bool, err error) {
	r, path := p.replica, p.path.Load()
	v := r.published.Load()
	if path == nil || v.tip(chain.Locked).Header.StateBlock < path.closing.Block {
		return api.Balance{}, false, nil
	}
	signing, err := r.Snapshots.signingSeq(v, &path.closing, path.root)
	if err != nil {
		return api.Balance{}, false, err
	}
	proof := path.proof
	if proof.Anchor, err = r.anchor(v, signing, signing); err != nil {
		return api.Balance{}, false, err
	}
	row := slices.IndexFunc(proof.Page, func(a chain.Account) bool { return a.Address == p.account })
	return api.Balance{
		Account: p.account, Balance: proof.Page[row].Balance, Level: chain.Final,
		Proof: &proof, AsOf: api.AsOf{Position: path.closing.Position()},
	}, true, nil
}

// waitFor reports whether the ledger at this block would do for some proof.
func (q *proofQueue) waitFor(block uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0 && q.waiting[0].block <= block
}

func (q *proofQueue) take(block uint64) []*PendingProof {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for n < min(len(q.waiting), proofsPerStep) && q.waiting[n].block <= block {
		n++
	}
	taken := q.waiting[:n]
	q.waiting = q.waiting[n:]
	return taken
}

func (r *Writer) proveBalances() *Chore {
	b := &r.backlog
	l, state, closing, root := r.ledger, *b.state, b.base, b.roots[b.base.Block]
	return &Chore{finish: r.publish, step: func() (done bool) {
		for _, p := range r.proofs.take(closing.Block) {
			proof, exists := l.Prove(p.account)
			if !exists {
				panic("replica: a final account has vanished")
			}
			proof.State = state
			p.path.Store(&provenPath{proof: proof, closing: closing, root: root})
		}
		return true
	}}
}
