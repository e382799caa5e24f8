package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/prints"
)

var errPresent = fmt.Errorf("it has been settled or paid, so its absence is %w", ErrNotFound)

// Absences proves that purchases and requests have expired unpaid. It checks each path before it gives it out,
// so history that is missing or damaged gives an error, and never a wrong answer.
type Absences struct {
	replica *Reader
	// latest is the last anchored root that a proof was taken from. It serves every second that it covers.
	latest atomic.Pointer[api.Absence]
	sets   recall[prints.Set]

	// endMu guards ended, which is worked out for the first proof about an ended chain.
	endMu sync.Mutex
	ended *endedSets
}

// A PendingAbsence is a proof of absence in the making.
type PendingAbsence struct {
	absences *Absences
	claim    chain.Absence
	root     *PendingProof[api.Absence]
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
	if latest := as.latest.Load(); claim.ForgottenAt == 0 && latest != nil && as.serves(&latest.Proof, claim) {
		return p, nil
	}
	p.root = &PendingProof[api.Absence]{replica: r}
	p.root.takePath = func(l *ledger.Ledger, state chain.State) {
		proof := chain.AbsenceProof{AbsencePath: chain.AbsencePath{Closed: l.Closed()}, State: state, AccountsRoot: l.AccountsRoot()}
		if claim.ForgottenAt != 0 {
			proof.Page, proof.Path, _ = l.ProveLasting(claim.Print)
		}
		p.root.answer = func(anchor chain.Anchor, asOf api.AsOf) api.Absence {
			proof.Anchor = anchor
			return api.Absence{Proof: proof, AsOf: asOf}
		}
	}
	return p, r.queueProof(&p.root.proofRequest)
}

// serves reports whether an earlier proof's root covers a claim, and is so recent that its seal is easy to show.
func (as *Absences) serves(earlier *chain.AbsenceProof, claim chain.Absence) bool {
	return claim.Expiry <= earlier.Closed.Through && earlier.Headers[0].Slot+lifetimeSlots > as.replica.Tip(chain.Final).Slot
}

// Result is as in PendingProof. It may read the disk.
func (p *PendingAbsence) Result() (answer api.Absence, done bool, err error) {
	as := p.absences
	if p.root == nil {
		answer = *as.latest.Load()
	} else if answer, done, err = p.root.Result(); !done {
		return answer, false, err
	} else {
		as.keep(answer)
	}
	path := &answer.Proof.AbsencePath
	if path.Closed.From == 0 {
		return api.Absence{}, false, fmt.Errorf("no final block proves absence yet, so it is %w", ErrNotFound)
	}
	if p.claim.ForgottenAt == 0 {
		err = as.climb(path, as.replica.secondsTree(path.Closed.From, path.Closed.Through), p.claim)
	}
	if err == nil {
		err = checkAbsence(path, p.claim, path.Closed.Through)
	}
	return answer, err == nil, err
}

// keep makes a proof the latest, unless that covers more.
func (as *Absences) keep(proven api.Absence) {
	for {
		old := as.latest.Load()
		if old != nil && old.AsOf.Seq >= proven.AsOf.Seq || as.latest.CompareAndSwap(old, &proven) {
			return
		}
	}
}

// climb sets the page and the path for a claim about a second.
func (as *Absences) climb(path *chain.AbsencePath, tree *secondsTree, claim chain.Absence) error {
	name := chain.Header{Seq: uint64(claim.Expiry), Hash: chain.TagPrints.Sum(be.AppendUint32(nil, uint32(claim.Expiry)), chain.AppendBool(nil, tree.open != nil))}
	set, err := as.sets.get(&name, func() (*prints.Set, error) { return tree.set(claim.Expiry) })
	if err != nil {
		return err
	}
	page, below, _ := set.Prove(claim.Print)
	above, err := tree.path(claim.Expiry)
	path.Page, path.Path = page, append(below, above...)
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
