package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/prints"
)

var errPresent = fmt.Errorf("it has been settled or paid, so its absence is %w", ErrNotFound)

// Absences proves that purchases and requests have expired unpaid. It checks each second's path before it gives that out,
// so history that is missing or damaged gives an error, and never a wrong answer.
type Absences struct {
	replica *Reader
	sets    recall[prints.Set]

	mu     sync.Mutex
	recent []recentRoot

	// endMu guards ended, which is worked out for the first proof about an ended chain.
	endMu sync.Mutex
	ended *endedSets
}

// An anchoredRoot is like PendingProof.Result, for all of a proof but its path among the seconds.
type anchoredRoot func() (answer api.Absence, done bool, err error)

type recentRoot struct {
	through chain.Expiry
	result  anchoredRoot
}

// keptRoots is in seconds, and reaches back to a validator's latest checkpoint.
const keptRoots = 64

// A PendingAbsence is a proof of absence in the making.
type PendingAbsence struct {
	absences *Absences
	claim    chain.Absence
	root     anchoredRoot
}

// Prove starts a proof. It fails with ErrNotFound unless a final block is past the expiry, and with ErrPruned if the chain proved no absence then.
func (as *Absences) Prove(claim chain.Absence) (*PendingAbsence, error) {
	r := as.replica
	switch final := r.Tip(chain.Final); {
	case !r.Network().Protocol.Rules().ProvesAbsence, claim.ForgottenAt == 0 && !r.Network().ProvesAbsence(claim.Expiry):
		return nil, fmt.Errorf("the chain's version of the protocol proved no absence at that expiry, so a proof is %w", ErrPruned)
	case claim.Expiry > final.Slot.ClosedThrough():
		return nil, fmt.Errorf("no final block is past that expiry, so its absence is %w", ErrNotFound)
	}
	p := &PendingAbsence{absences: as, claim: claim}
	if claim.ForgottenAt == 0 {
		if p.root = as.earliestRoot(claim.Expiry); p.root != nil {
			return p, nil
		}
	}
	pending := &PendingProof[api.Absence]{replica: r}
	pending.takePath = func(l *ledger.Ledger, state chain.State) {
		proof := rootOfAbsence(l, state)
		if claim.ForgottenAt != 0 {
			proof.Page, proof.Path, _ = l.ProveLasting(claim.Print)
		}
		pending.answer = answerWith(proof)
	}
	p.root = pending.Result
	return p, r.queueProof(&pending.proofRequest)
}

func rootOfAbsence(l *ledger.Ledger, state chain.State) chain.AbsenceProof {
	return chain.AbsenceProof{AbsencePath: chain.AbsencePath{Closed: l.Closed()}, State: state, AccountsRoot: l.AccountsRoot()}
}

func answerWith(root chain.AbsenceProof) func(chain.Anchor, api.AsOf) api.Absence {
	return func(anchor chain.Anchor, asOf api.AsOf) api.Absence {
		answer := api.Absence{Proof: root, AsOf: asOf}
		answer.Proof.Anchor = anchor
		return answer
	}
}

// noteRoot keeps a root that the writer has just computed, if it closes another second.
func (as *Absences) noteRoot(l *ledger.Ledger, state chain.State, block *rootedBlock) {
	as.mu.Lock()
	defer as.mu.Unlock()
	through := block.closing.Slot.ClosedThrough()
	if n := len(as.recent); state.Closed == (chain.Hash{}) || n > 0 && as.recent[n-1].through == through {
		return
	}
	pending := &PendingProof[api.Absence]{replica: as.replica, answer: answerWith(rootOfAbsence(l, state))}
	pending.taken.Store(block)
	as.recent = append(as.recent[max(len(as.recent)-keptRoots+1, 0):], recentRoot{through, pending.Result})
}

// earliestRoot returns one that covers an expiry, or nil: the latest checkpoint's, or else the first of the recent ones.
// So it needs no hashing, and serves while the chain is halted. A checkpoint that is not sealed yields to an earlier root, which may be.
func (as *Absences) earliestRoot(expiry chain.Expiry) anchoredRoot {
	var recent recentRoot
	as.mu.Lock()
	if i := slices.IndexFunc(as.recent, func(r recentRoot) bool { return r.through >= expiry }); i >= 0 {
		recent = as.recent[i]
	}
	as.mu.Unlock()
	saved := as.replica.Snapshots.latest()
	if saved == nil || saved.closing().Slot.ClosedThrough() < expiry {
		return recent.result
	}
	if recent.result == nil || recent.through >= saved.closing().Slot.ClosedThrough() || as.replica.Seals().Block() > saved.closing().Block {
		return saved.rootOfAbsence
	}
	return func() (api.Absence, bool, error) {
		if answer, done, _ := recent.result(); done { // Its headers may have been pruned.
			return answer, true, nil
		}
		return saved.rootOfAbsence()
	}
}

func (s *savedSnapshot) rootOfAbsence() (api.Absence, bool, error) {
	anchor, closing := s.anchor, s.closing()
	anchor.Headers = anchor.Headers[slices.IndexFunc(anchor.Headers, func(h chain.Header) bool { return h.StateBlock == closing.Block }):]
	return answerWith(s.absence())(anchor, api.AsOf{Position: closing.Position()}), true, nil
}

// Result is as in PendingProof. It may read the disk.
func (p *PendingAbsence) Result() (answer api.Absence, done bool, err error) {
	if p.claim.ForgottenAt != 0 {
		if answer, done, err = p.certifiedRoot(); done {
			err = checkAbsence(&answer.Proof.AbsencePath, p.claim, answer.Proof.Closed.Through)
		}
		return answer, done && err == nil, err
	}
	second, done, err := p.Second()
	if done {
		answer, err = second.Prove(p.claim.Print)
	}
	return answer, done && err == nil, err
}

// Second is Result for all claims with the same expiry. None may be a lasting request's.
func (p *PendingAbsence) Second() (_ *ClosedSecond, done bool, _ error) {
	as, expiry := p.absences, p.claim.Expiry
	root, done, err := p.certifiedRoot()
	if !done {
		return nil, false, err
	}
	second, closed := as.replica.Payments.checked.find(expiry), root.Proof.Closed
	if second == nil || second.closed != closed {
		second = &checkedSecond{expiry: expiry, closed: closed}
		if second.set, second.above, err = as.read(as.replica.secondsTree(closed.From, closed.Through), expiry); err != nil {
			return nil, false, err
		} else if err := second.check(); err != nil {
			return nil, false, err
		}
		as.replica.Payments.checked.keep(expiry, second, second.set.Len(), keptPrints)
	}
	return &ClosedSecond{second, root}, true, nil
}

func (p *PendingAbsence) certifiedRoot() (answer api.Absence, done bool, err error) {
	if answer, done, err = p.root(); done && answer.Proof.Closed.From == 0 {
		return api.Absence{}, false, fmt.Errorf("no final block proves absence yet, so it is %w", ErrNotFound)
	}
	return answer, done, err
}

// read returns a second's fingerprints, and its path among the seconds.
func (as *Absences) read(tree *secondsTree, expiry chain.Expiry) (*prints.Set, []chain.Hash, error) {
	name := chain.Header{Seq: uint64(expiry), Hash: chain.TagPrints.Sum(be.AppendUint32(nil, uint32(expiry)), chain.AppendBool(nil, tree.open != nil))}
	set, err := as.sets.get(&name, func() (*prints.Set, error) { return tree.set(expiry) })
	if err != nil {
		return nil, nil, err
	}
	above, err := tree.path(expiry)
	return set, above, err
}

// climb sets the page and the path for a claim about a second.
func (as *Absences) climb(path *chain.AbsencePath, tree *secondsTree, claim chain.Absence) error {
	set, above, err := as.read(tree, claim.Expiry)
	if err == nil {
		page, below, _ := set.Prove(claim.Print)
		path.Page, path.Path = page, append(below, above...)
	}
	return err
}

// checkAbsence says why a path would not convince a client.
func checkAbsence(path *chain.AbsencePath, claim chain.Absence, forgotten chain.Expiry) error {
	switch err := path.Verify(claim, forgotten); {
	case err == nil:
		return nil
	case errors.Is(err, chain.ErrPresent):
		return errPresent
	case claim.ForgottenAt != 0 && claim.ForgottenAt <= forgotten:
		return fmt.Errorf("the request expired so long ago that its record is %w", ErrPruned)
	}
	return errLacksSeconds
}
