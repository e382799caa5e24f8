package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
)

// A verifier is the light client: what has been proven about the chain, and the checks against that. It asks no node.
// It is safe for concurrent use.
type verifier struct {
	// latest has every epoch so far. It is nil until a node has answered.
	latest atomic.Pointer[chain.Network]
	// end and outdated say why the client cannot go on, once that is proven.
	end      atomic.Pointer[EndedError]
	outdated atomic.Pointer[error]

	// mu is held to change any of those.
	mu sync.Mutex
	// offered is a successor that one node served before any had served its parent.
	offered *chain.Network
	// lock is the latest that has been verified.
	lock chain.Ballot
	// seen holds the latest seq that the client has reported at each level, and seenIn the latest epoch that it then knew of.
	// proven holds only the seqs that came with a proof.
	seen, proven [chain.Sealed + 1]uint64
	seenIn       chain.Epoch

	anchors anchorCache
}

func (v *verifier) network() *chain.Network { return v.latest.Load() }

// lastRestart returns the epoch of the latest restart that the client knows of, or 0.
func (v *verifier) lastRestart() chain.Epoch {
	if restart := v.network().LastRestart(); restart != nil {
		return restart.Epoch
	}
	return 0
}

// forgetUndone lowers what the client has seen to what any new restart has kept. The caller holds v.mu.
func (v *verifier) forgetUndone() {
	known := v.network()
	for _, later := range slices.Backward(known.Committees()) {
		if later.Epoch <= v.seenIn {
			break
		}
		for level := range v.seen {
			if later.Restarted() {
				v.seen[level] = min(v.seen[level], later.Base.Seq)
				v.proven[level] = min(v.proven[level], later.Base.Seq)
			}
		}
	}
	v.seenIn = known.Epoch
}

// begin takes the genesis of the first node that answers, or a later one that names the version which that left out.
func (v *verifier) begin(network *chain.Network) {
	v.mu.Lock()
	first, offered := v.latest.CompareAndSwap(nil, network), v.offered
	if known := v.network(); known.ID == network.ID && known.Epoch == 0 && known.BeginsIn < network.BeginsIn {
		v.latest.Store(network.SucceededBy(known.Successor))
	}
	v.mu.Unlock()
	if first && offered != nil {
		_ = v.takeSuccessor(offered) // It may be another chain's.
	}
}

// reset forgets a node that failed before the client had settled on its chain.
func (v *verifier) reset() {
	v.latest.Store(nil)
	v.end.Store(nil)
	v.outdated.Store(nil)
}

// learn verifies the proofs in an answer, and follows them.
func (v *verifier) learn(answer *api.Epochs) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	known := v.network()
	next, err := known.FollowFrom(v.lock, answer.Proofs...)
	if err != nil {
		return fmt.Errorf("%w: %w", chain.ErrProof, err)
	}
	if next != known && !next.HasBegun(answer.Beginning) {
		return fmt.Errorf("%w: nothing shows that the restart in epoch %d has begun", chain.ErrProof, next.Epoch)
	}
	if err := next.ServesThisCode(); err != nil {
		v.outdated.Store(&err)
		return err
	}
	if end := v.ended(); end != nil && next != known && next.VerifyEnd(end.Proof, nil) != nil { // Its signers had been replaced.
		next = next.SucceededBy(nil)
		v.end.Store(nil)
	}
	v.latest.Store(next)
	return nil
}

func (v *verifier) ended() *EndedError { return v.end.Load() }

// stopped returns an *EndedError, ErrOutdated or nil.
func (v *verifier) stopped() error {
	if end := v.ended(); end != nil {
		return end
	}
	if err := v.outdated.Load(); err != nil {
		return *err
	}
	return nil
}

func (v *verifier) takeEnd(proof *chain.EndProof) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.network().VerifyEnd(proof, nil); err != nil {
		return err
	}
	v.end.CompareAndSwap(nil, &EndedError{ChainID: v.network().ID, Proof: proof})
	return nil
}

// takeSuccessor verifies that a chain goes on from this one, at once or through others.
func (v *verifier) takeSuccessor(descendant *chain.Network) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	known := v.network()
	child := childOf(known.ID, descendant)
	if child == nil {
		return fmt.Errorf("%w: %v does not go on from %v", ErrWrongChain, descendant.ID, known.ID)
	}
	if err := known.VerifySuccessor(child, nil); err != nil {
		return err
	}
	if known.Successor != nil && known.Successor.ID != child.ID {
		return fmt.Errorf("the operators have signed two successors, %v and %v", known.Successor.ID, child.ID)
	}
	v.latest.Store(known.SucceededBy(child))
	v.end.Store(succeededBy(child))
	return nil
}

// offerSuccessor is takeSuccessor, but waits for begin if need be.
func (v *verifier) offerSuccessor(successor *chain.Network) error {
	v.mu.Lock()
	begun := v.network() != nil
	v.offered = successor
	v.mu.Unlock()
	if !begun {
		return nil
	}
	return v.takeSuccessor(successor)
}

// noteLock takes an anchor that has been verified. No ordinary restart can then take the client back before it.
func (v *verifier) noteLock(anchor *chain.Anchor) {
	if anchor.Certificate == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if lock := anchor.Certificate.Ballot; cmp.Or(cmp.Compare(lock.Term.Epoch(), v.lock.Term.Epoch()), cmp.Compare(lock.Seq, v.lock.Seq)) > 0 {
		v.lock = lock
	}
}

func (v *verifier) takeLock(latest *api.Block) {
	if latest.Anchor == nil {
		return
	}
	if _, err := latest.Anchor.Verify(v.network()); err == nil {
		v.noteLock(latest.Anchor)
	}
}

// laneFrom returns the lane that lies so many validators after one, which may have been removed.
func (v *verifier) laneFrom(first chain.Validator, steps int) chain.Validator {
	lanes := v.network().Voters()
	at, _ := slices.BinarySearch(lanes, first)
	return lanes[(at+steps)%len(lanes)]
}
func (v *verifier) isNewOrdinaryRestart(proof *chain.EpochProof) bool {
	if proof == nil || proof.Act == nil {
		return false
	}
	restart, ok := proof.Act.Change.(*chain.Restart)
	return ok && !restart.AcceptLoss && restart.Epoch > v.network().Epoch
}

// saw records that the client has reported a seq at a level, and returns the latest such.
func (v *verifier) saw(level chain.Level, seq uint64) uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forgetUndone()
	for lower := chain.Provisional; lower <= level; lower++ {
		v.seen[lower] = max(v.seen[lower], seq)
	}
	return v.seen[level]
}

// sawProven is saw for a seq that a proof vouches for, and returns the latest of those.
func (v *verifier) sawProven(level chain.Level, seq uint64) uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forgetUndone()
	for lower := chain.Provisional; lower <= level; lower++ {
		v.seen[lower], v.proven[lower] = max(v.seen[lower], seq), max(v.proven[lower], seq)
	}
	return v.proven[level]
}

func (v *verifier) sawReceipt(receipt *Receipt) {
	if receipt.Proof == nil && receipt.Record == nil {
		v.saw(receipt.Level, receipt.Seq)
	} else {
		v.sawProven(receipt.Level, receipt.Seq)
	}
}

// greatestLag is ten seconds of partial blocks. A node that is so far behind knows that it is stale.
const greatestLag = 100

// doubtSeen takes the position of a node that is short of what the client has seen. If that node is
// current, an unproven seq far beyond it was a lie, and must not make the client refuse honest nodes.
func (v *verifier) doubtSeen(asOf api.AsOf) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for level, seq := range v.seen {
		if !asOf.Stale && seq > asOf.Seq+greatestLag {
			v.seen[level] = v.proven[level]
		}
	}
}

// checkReceipt returns the answer's receipt at the level that its proof establishes.
func (v *verifier) checkReceipt(id chain.ID, answer *api.Payment) (Receipt, error) {
	receipt, err := v.checkReceiptIn(v.network(), id, answer)
	if err == nil {
		v.noteLock(&receipt.Proof.Anchor)
	}
	return receipt, err
}

func (v *verifier) checkReceiptIn(network *chain.Network, id chain.ID, answer *api.Payment) (Receipt, error) {
	r, proof := answer.Receipt, answer.Proof
	if r == nil || proof == nil {
		return Receipt{}, fmt.Errorf("%w: the node gave none", chain.ErrProof)
	}
	level, err := v.anchors.verify(&proof.Anchor, network)
	if err == nil {
		err = proof.VerifyPath(network, &r.Receipt)
	}
	if err != nil {
		return Receipt{}, err
	}
	header := &proof.Headers[0]
	if r.ID != id || !r.Outcome.Settles() || answer.State.Level() != level ||
		r.Seq != header.Seq || r.Block != header.Block || r.Part != header.Part || r.Index != proof.Index || r.Time != api.TimeOf(header.Slot) {
		return Receipt{}, fmt.Errorf("%w: it does not show what the node claims", chain.ErrProof)
	}
	return Receipt{Receipt: *r, Level: level, Proof: proof}, nil
}

func (v *verifier) checkBalance(account chain.Address, claim *api.Balance) error {
	if claim.Proof == nil {
		return fmt.Errorf("%w: the node gave none", chain.ErrProof)
	}
	amount, block, err := claim.Proof.VerifyBy(v.network(), account, v.anchors.verify)
	if err != nil {
		return err
	}
	standing, err := claim.Proof.VerifyStanding(account)
	if err != nil {
		return err
	}
	same := amount == claim.Balance && standing.Held == claim.Held && standing.Flags == claim.Flags
	if v.noteLock(&claim.Proof.Anchor); !same || !fitsProof(claim.AsOf, block, &claim.Proof.State, &claim.Proof.Anchor) {
		return fmt.Errorf("%w: it is for another balance or block", chain.ErrProof)
	}
	v.sawProven(chain.Final, claim.AsOf.Seq)
	return nil
}

// fitsProof reports whether a position can be the end of the block whose state an anchor vouches for. The proof only bounds its seq.
func fitsProof(at api.AsOf, block uint64, state *chain.State, anchor *chain.Anchor) bool {
	return at.Block == block && at.Hash == state.Closing && at.Seq < anchor.Headers[0].Seq
}

func (v *verifier) checkTimeIsUp(expiry chain.Expiry, anchor *chain.Anchor) error {
	if anchor == nil {
		return fmt.Errorf("%w: the node gave none", chain.ErrProof)
	}
	level, err := v.anchors.verify(anchor, v.network())
	if err != nil {
		return err
	}
	if v.noteLock(anchor); level != chain.Final || anchor.Headers[0].Slot < expiry.LastSlot() {
		return fmt.Errorf("%w: no final block is past the expiry", chain.ErrProof)
	}
	return nil
}
