package replica

import (
	"fmt"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

const (
	maxWaitingProofs = 4096
	proofsPerStep    = 256
)

// A PendingProof is an answer whose proof is in the making. A Chore takes the path
// to a block's state root, and the anchor exists once that root is certified.
type PendingProof[Answer any] struct {
	proofRequest
	replica *Reader
	// answer may be called once the path is taken.
	answer func(chain.Anchor, api.AsOf) Answer
}

type proofRequest struct {
	block    uint64 // the oldest that will do
	takePath func(*ledger.Ledger, chain.State)
	taken    atomic.Pointer[rootedBlock]
}

type rootedBlock struct {
	closing chain.Header
	root    chain.Hash
}

// ProveBalance starts a proof of an account's balance and standing at the latest final block or a later one.
// It fails with ErrNotFound if the account does not exist there, which cannot be proved, or with ErrBusy.
func (r *Reader) ProveBalance(a chain.Address) (*PendingProof[api.Balance], error) {
	if _, exists, _ := r.Account(a, chain.Final); !exists {
		return nil, fmt.Errorf("account %s: %w", a, ErrNotFound)
	}
	p := &PendingProof[api.Balance]{replica: r}
	p.takePath = func(l *ledger.Ledger, state chain.State) {
		path, exists := l.Prove(a)
		if !exists {
			panic("replica: a final account has vanished")
		}
		balance, _ := l.Balance(l.Base(), a)
		standing := l.Standing(l.Base(), a)
		p.answer = func(anchor chain.Anchor, asOf api.AsOf) api.Balance {
			proof := path
			proof.State, proof.Anchor = state, anchor
			return api.Balance{Account: a, Balance: balance, Held: standing.Held, Flags: standing.Flags, Level: chain.Final, Proof: &proof, AsOf: asOf}
		}
	}
	return p, r.queueProof(&p.proofRequest)
}

// ProveRecord is like ProveBalance for a record. If that is gone by then, the answer has neither a record nor a proof.
func (r *Reader) ProveRecord(key chain.RecordKey) (*PendingProof[api.Records], error) {
	p := &PendingProof[api.Records]{replica: r}
	p.takePath = func(l *ledger.Ledger, state chain.State) {
		path, exists := l.ProveRecord(key)
		record, _ := l.Record(l.Base(), key)
		p.answer = func(anchor chain.Anchor, asOf api.AsOf) api.Records {
			if !exists {
				return api.Records{Records: []chain.Record{}, Level: chain.Final, AsOf: asOf}
			}
			proof := path
			proof.State, proof.Anchor = state, anchor
			return api.Records{Records: []chain.Record{record}, Level: chain.Final, Proof: &proof, AsOf: asOf}
		}
	}
	return p, r.queueProof(&p.proofRequest)
}

func (r *Reader) queueProof(p *proofRequest) error {
	r.proofs.mu.Lock()
	defer r.proofs.mu.Unlock()
	if len(r.proofs.waiting) == maxWaitingProofs {
		return ErrBusy
	}
	p.block = max(r.published.Load().tip(chain.Final).Header.Block, 1) // block 0 has no root
	r.proofs.waiting = append(r.proofs.waiting, p)
	return nil
}

// Result returns the answer with its proof, once done. Until then, ask again after Reader.Changed.
func (p *PendingProof[Answer]) Result() (answer Answer, done bool, err error) {
	r, taken := p.replica, p.taken.Load()
	v := r.published.Load()
	if taken == nil || v.tip(chain.Locked).Header.StateBlock < taken.closing.Block {
		return answer, false, nil
	}
	signing, err := r.Snapshots.signingSeq(v, &taken.closing, taken.root)
	if err != nil {
		return answer, false, err
	}
	anchor, err := r.anchor(v, signing, signing)
	if err != nil {
		return answer, false, err
	}
	return p.answer(anchor, api.AsOf{Position: taken.closing.Position()}), true, nil
}

// proofQueue holds the proofs that have no path yet, by rising block.
type proofQueue struct {
	mu      sync.Mutex
	waiting []*proofRequest
}

// waitFor reports whether the ledger at this block would do for some proof.
func (q *proofQueue) waitFor(block uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0 && q.waiting[0].block <= block
}

func (q *proofQueue) take(block uint64) []*proofRequest {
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

func (r *Writer) takePaths() *Chore {
	b := &r.backlog
	l, state, block := r.ledger, *b.state, &rootedBlock{b.base, b.roots[b.base.Block]}
	return &Chore{finish: r.publish, step: func() (done bool) {
		for _, p := range r.proofs.take(block.closing.Block) {
			p.takePath(l, state)
			p.taken.Store(block)
		}
		return true
	}}
}
