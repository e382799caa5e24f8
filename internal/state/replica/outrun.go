package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// ErrOutrun means that the chain went on from a restart's base before the restart could begin.
var ErrOutrun = errors.New("the chain has moved on since the restart was submitted")

// ErrUnbegun means that a restart came without a certificate of its epoch.
var ErrUnbegun = fmt.Errorf("%w: a read node takes a restart only once that has begun", chain.ErrEpoch)

// A Continuation proves that a majority has locked something which a restart leaves out, and that this is no fork.
//
// Validators consent to a restart because the chain stands still. But the proof may reach them much later, and those whom
// it removes may have finalized payments meanwhile. So a validator that is shown this does not help the restart to begin.
// Once the restart has locked a block of its own it stands, or stolen keys could stop it at any time.
type Continuation struct {
	// Epochs are those that have followed the base's on that branch.
	Epochs chain.EpochProofs
	// Lock leads from the restart's last certified partial block to a later certificate.
	Lock chain.LockProof
}

// Append appends the continuation.
func (c *Continuation) Append(b []byte) []byte { return c.Lock.Append(c.Epochs.Append(b)) }

// Read reads what Append wrote. It checks no signature.
func (c *Continuation) Read(d *chain.Decoder) {
	c.Epochs.Read(d)
	c.Lock.Read(d)
}

// An outrun is a continuation that has been verified, with the restart that it holds back. It does
// not hold back a later restart from the same base, which operators sign if those blocks are lost for good.
type outrun struct {
	act chain.Hash
	Continuation
}

func (o *outrun) Read(d *chain.Decoder) {
	d.Fill(o.act[:])
	o.Continuation.Read(d)
}

// A PendingRestart is one that has locked nothing yet, as far as a node knows. The zero value stands for none.
type PendingRestart struct {
	Act chain.Hash
	// Ballot is the end of the log that it keeps, and Certified is as in chain.Restart. During is the epoch of its base.
	chain.Ballot
	Certified chain.Ballot
	During    chain.Epoch
}

// isOutrunBy reports whether a proof, if it is true, is a continuation's. A later term may have replaced the end of the log that the restart keeps.
func (p *PendingRestart) isOutrunBy(lock *chain.LockProof) bool {
	later := lock.Certificate
	return p.Seq != 0 && lock.Seq == p.Certified.Seq && lock.Hash == p.Certified.Hash &&
		(later.Seq > p.Seq || later.Seq > lock.Seq && later.Term > p.Term && later.Hash != p.Hash)
}

// Pending returns the restart that the validator has stopped for, or else the one that began its latest epoch, unless it knows that to have begun.
func (r *Reader) Pending() PendingRestart {
	if c := r.stoppedFor(); c.epoch != 0 {
		return c.PendingRestart
	}
	if n := r.Network(); r.awaitsBeginning(n) {
		return pendingOf(n)
	}
	return PendingRestart{}
}

// awaitsBeginning is the one test of whether the restart that began the latest epoch can still be outrun.
func (r *Reader) awaitsBeginning(n *chain.Network) bool {
	return n.Restarted() && r.published.Load().locked <= n.Base.Seq && r.Beginning() == nil
}

// Beginning returns a certificate which shows that the last restart has begun, and so stands, or nil if the node has none.
func (r *Reader) Beginning() *chain.Certificate {
	restart := r.Network().LastRestart()
	for _, c := range r.certificates() {
		if isSince(restart, c) {
			return c
		}
	}
	return nil
}

// certificates returns those that could show a beginning. Either may be nil.
func (r *Reader) certificates() [2]*chain.Certificate {
	return [...]*chain.Certificate{r.epochs.beginning.Load(), r.published.Load().lockAnchor.Certificate}
}

// isSince reports whether a certificate, if it is true, has votes from after a restart. Either may be nil.
func isSince(restart *chain.Committee, c *chain.Certificate) bool {
	return restart != nil && c != nil && !c.ByRestart() && c.Term.Epoch() >= restart.Epoch
}

// TakeBeginning verifies such a certificate, from anyone, and saves it. An abandoned node can never lock it, and would go on calling the restart late.
func (r *Reader) TakeBeginning(c *chain.Certificate) error {
	network := r.Network()
	if !isSince(network.LastRestart(), c) || r.Beginning() != nil {
		return nil
	}
	if err := network.VerifyCertificate(c); err != nil {
		return err
	}
	r.epochs.beginning.Store(c)
	return errors.Join(r.store.Write([]store.Change{{Key: store.Key{Table: store.Beginning}, Value: c.Append(nil)}}), r.store.Sync())
}

func pendingOf(restarted *chain.Network) PendingRestart {
	act := restarted.Proof.Act.Change.(*chain.Restart)
	return PendingRestart{Act: restarted.BegunBy(), Ballot: act.Keeps(), Certified: cmp.Or(act.Certified, act.Keeps()), During: restarted.Base.Term.Epoch()}
}

// Begun returns Network, but without a last restart that has locked nothing yet, as far as the node knows. That one may still be outrun,
// and would abandon the nodes of the chain that has gone on. So those who need not help it to begin are told only this much.
func (r *Reader) Begun() *chain.Network {
	n := r.Network()
	if r.awaitsBeginning(n) {
		return n.Until(n.Base.Term.Epoch())
	}
	return n
}

// ContinuationOf returns proof that the chain has gone on without a restart, or nil if the node has none.
func (r *Reader) ContinuationOf(restart PendingRestart) *Continuation {
	if hasAct(r.Network(), restart.Act) && r.Beginning() != nil {
		return nil
	}
	if known := r.outrunOf(restart.Act); known != nil {
		return known
	}
	own := r.Branch()
	if restart.Seq == 0 || r.published.Load().locked <= restart.Certified.Seq || hasAct(own, restart.Act) {
		return nil
	}
	lock, ok := r.forks.Prove(restart.Certified.Seq)
	if !ok || !restart.isOutrunBy(lock) {
		return nil
	}
	return &Continuation{Epochs: own.Until(lock.Certificate.Term.Epoch()).ProofsAfter(restart.During), Lock: *lock}
}

// LearnFromPeer is Learn for the proofs of a validator that has locked up to a seq.
// It ignores a restart that has locked nothing there, and that this node's chain has gone on without.
func (r *Reader) LearnFromPeer(locked uint64, proofs chain.EpochProofs) error {
	err := r.learnUnless(proofs, nil, ErrOutrun, func(next *chain.Network) bool {
		restart := pendingOf(next)
		return locked <= restart.Seq && r.ContinuationOf(restart) != nil
	})
	if errors.Is(err, ErrOutrun) {
		return nil
	}
	return err
}

// LearnFromAnyone is Learn for proofs whose sender need not be honest. Anyone can copy a restart that is held back. So a node
// whose chain has gone on without one returns ErrOutrun, unless it is shown a certificate of its beginning, or has stopped anyway.
func (r *Reader) LearnFromAnyone(proofs chain.EpochProofs, beginning *chain.Certificate) error {
	return r.learnUnless(proofs, beginning, ErrOutrun, r.goesOnWithout)
}

// LearnFromVoter is LearnFromAnyone for a validator that holds a key, and says that it has locked up to a seq since the restart with this digest.
// It is believed about the branch on which the certificate's votes were cast, which this node could tell only once it had locked as much.
// Its own need not be among them: it may have been slow, or have begun from a snapshot.
func (r *Reader) LearnFromVoter(proofs chain.EpochProofs, beginning *chain.Certificate, key chain.PublicKey, restart chain.Hash, locked uint64) error {
	return r.learnUnless(proofs, beginning, ErrOutrun, func(next *chain.Network) bool {
		seat, seated := r.Network().SeatOf(key)
		kept := seated && next.Key(seat) == key
		vouched := kept && next.HasBegun(beginning) && restart == next.BegunBy() && locked >= beginning.Seq && beginning.Seq > r.published.Load().locked
		return !vouched && r.goesOnWithout(next)
	})
}

func (r *Reader) goesOnWithout(restarted *chain.Network) bool {
	restart := pendingOf(restarted)
	return r.mayHaveOutrun(restart) && r.forks.Open() == nil && r.stoppedFor().Act != restart.Act
}

// LearnBegun is LearnFromAnyone for a read node, which would never hear that the chain has outrun a restart since. It returns ErrUnbegun for any that may yet be.
func (r *Reader) LearnBegun(proofs chain.EpochProofs, beginning *chain.Certificate) error {
	return r.learnUnless(proofs, beginning, ErrUnbegun, func(*chain.Network) bool { return true })
}

// learnUnless returns the refusal if the proofs end with a restart that is refused, and the certificate, which may be nil, does not show that it has begun.
func (r *Reader) learnUnless(proofs chain.EpochProofs, beginning *chain.Certificate, refusal error, refused func(restarted *chain.Network) bool) error {
	err := r.learn(proofs, func(next *chain.Network) error {
		if next.Restarted() && !r.showsBeginning(beginning, next) && refused(next) {
			return refusal
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.TakeBeginning(beginning)
}

// showsBeginning rules out the certificates of the node's own chain, whose epoch may have the restart's number and some of its keys.
func (r *Reader) showsBeginning(c *chain.Certificate, restarted *chain.Network) bool {
	if !restarted.HasBegun(c) {
		return false
	}
	if own, ok := r.forks.lockedAt(c.Seq); ok {
		return own != c.Hash
	}
	return !r.mayBeOwnVotes(c, restarted)
}

// mayBeOwnVotes reports whether votes that count in a restart's epoch could have been cast in the node's own epoch of that number.
// In version 1 of the protocol a vote names no branch, and anyone can leave votes out of a certificate. A true beginning is told apart once the node has locked that seq.
func (r *Reader) mayBeOwnVotes(c *chain.Certificate, restart *chain.Network) bool {
	own, err := r.Network().CommitteeFor(c.Term, c.Seq, c.Hash)
	return err == nil && own.BegunBy() != restart.BegunBy() && own.VoteScope(restart.ID) == restart.VoteScope(restart.ID) &&
		!slices.ContainsFunc(c.Votes, func(vote chain.Vote) bool { return own.Key(vote.Voter) != restart.Key(vote.Voter) })
}

// keepBeginning saves the first lock since a restart. The latest would not do: it may stay ahead of the other side, which then could never compare it.
func (r *Writer) keepBeginning(c *chain.Certificate) {
	restart, saved := r.Network().LastRestart(), r.epochs.beginning.Load()
	if !isSince(restart, c) || isSince(restart, saved) && saved.Seq <= c.Seq {
		return
	}
	// An earlier build saved none, so the store may hold earlier locks. A damaged one is passed over.
	oldest, _, _ := r.store.Bounds(store.Certificates)
	from := max(oldest, restart.Base.Seq+1)
	for seq := from; seq < min(c.Seq, from+maxTail); seq++ {
		if earlier, _ := load[chain.Certificate](r.Reader, store.Certificates, seq); isSince(restart, earlier) {
			c = earlier
			break
		}
	}
	r.epochs.beginning.Store(c)
	r.store.Put(store.Beginning, 0, c.Append(nil))
}

// ForReaders returns as much of Network as LearnBegun would take, and the certificate that goes with it if it ends with a restart.
func (r *Reader) ForReaders() (*chain.Network, *chain.Certificate) {
	n := r.Network()
	for ; n.Restarted(); n = n.Until(n.Base.Term.Epoch()) {
		for _, c := range r.certificates() {
			if isSince(n.Committee, c) && c.Term.Epoch() == n.Epoch {
				return n, c
			}
		}
	}
	return n, nil
}

// mayHaveOutrun also holds for a node that has gone beyond the base, and no longer has the hashes to prove from where.
func (r *Reader) mayHaveOutrun(restart PendingRestart) bool {
	return r.ContinuationOf(restart) != nil || r.published.Load().locked > restart.Seq && !r.forks.Contradicts(restart.Certified.Seq, restart.Certified.Hash)
}

func hasAct(n *chain.Network, act chain.Hash) bool {
	return slices.ContainsFunc(n.Committees(), func(c *chain.Committee) bool { return c.BegunBy() == act })
}

func (r *Reader) outrunOf(act chain.Hash) *Continuation {
	for _, o := range *r.epochs.outruns.Load() {
		if o.act == act {
			return &o.Continuation
		}
	}
	return nil
}

// TakeContinuation verifies one, from anyone, and saves it if it is of the pending restart.
func (r *Reader) TakeContinuation(c *Continuation) error {
	restart := r.Pending()
	if !restart.isOutrunBy(&c.Lock) || r.outrunOf(restart.Act) != nil {
		return nil
	}
	theirs, err := r.Network().Until(restart.During).Follow(c.Epochs...)
	if err == nil {
		err = c.Lock.Verify(theirs)
	}
	if err != nil || hasAct(theirs, restart.Act) {
		return err
	}
	r.epochs.mu.Lock()
	defer r.epochs.mu.Unlock()
	if r.outrunOf(restart.Act) != nil {
		return nil
	}
	all := *r.epochs.outruns.Load()
	r.epochs.outruns.Store(new(append(slices.Clip(all), &outrun{restart.Act, *c})))
	row := store.Change{Key: store.Key{Table: store.Outruns, N: uint64(len(all))}, Value: c.Append(restart.Act[:])}
	return errors.Join(r.store.Write([]store.Change{row}), r.store.Sync())
}

// IsOutrun reports whether the node has been shown a continuation of the pending restart.
func (r *Reader) IsOutrun() bool {
	return len(*r.epochs.outruns.Load()) > 0 && r.outrunOf(r.Pending().Act) != nil
}

// Outrun returns an ErrOutrun that tells the operator what to do, if IsOutrun holds.
func (r *Reader) Outrun() error {
	restart := r.Pending()
	later := r.outrunOf(restart.Act)
	if later == nil {
		return nil
	}
	return fmt.Errorf("%w: other validators have locked partial block %d, and it goes back to %d. So this validator will not begin it. "+
		"See 'A restart that came too late' in the runbook", ErrOutrun, later.Lock.Certificate.Seq, restart.Seq)
}
