package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/store"
)

// The rows of store.Seals.
const (
	sealRow = iota
	pledgesRow
	testimonyRow
	equivocationsRow
	sealPathRow
)

// sealLag is how many final blocks may wait for a seal before sealing counts as paused.
const sealLag = 4

// Seals keeps the latest seal of the locked chain, and a validator's pledges and evidence. Any goroutine may use it, and none of it makes the Writer wait.
type Seals struct {
	Handovers Handovers

	chain *Chain
	// mu is held to change the state.
	mu    sync.Mutex
	state atomic.Pointer[sealState]
}

type sealState struct {
	seal, pledges *chain.Attestation
	testimony     chain.Attestations
	equivocations chain.Equivocations
	superseded    chan struct{}
}

// Seals returns the replica's seals.
func (c *Chain) Seals() *Seals { return &c.seals }

func (s *Seals) load(r *Chain) error {
	s.chain = r
	seal, err1 := load[chain.Attestation](r.folder, store.Seals, sealRow)
	pledges, err2 := load[chain.Attestation](r.folder, store.Seals, pledgesRow)
	testimony, err3 := load[chain.Attestations](r.folder, store.Seals, testimonyRow)
	equivocations, err4 := load[chain.Equivocations](r.folder, store.Seals, equivocationsRow)
	path, err5 := load[ancestry.Path](r.folder, store.Seals, sealPathRow)
	r.sealPath.Store(path)
	s.state.Store(&sealState{seal, pledges, *cmp.Or(testimony, new(chain.Attestations)), *cmp.Or(equivocations, new(chain.Equivocations)), make(chan struct{})})
	return cmp.Or(err1, err2, err3, err4, err5, s.Handovers.load(r))
}

// save writes the row that change returns, unless that is nil, and then publishes the changed state.
func (s *Seals) save(row uint64, change func(*sealState) []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.state.Load()
	value := change(&next)
	if value == nil {
		return nil
	}
	if err := s.chain.store.Write([]store.Change{{Key: store.Key{Table: store.Seals, N: row}, Value: value}}); err != nil {
		return err
	}
	next.superseded = make(chan struct{})
	close(s.state.Swap(&next).superseded)
	return nil
}

// Latest returns the seal of the latest sealed block, or nil. The node has all the handovers that it needs.
func (s *Seals) Latest() *chain.Attestation { return s.state.Load().seal }

// Changed returns a channel that is closed when Latest may have changed. Take it before looking.
func (s *Seals) Changed() <-chan struct{} { return s.state.Load().superseded }

// Block returns the number of the latest sealed block, or 0.
func (s *Seals) Block() uint64 {
	if seal := s.Latest(); seal != nil {
		return seal.Header.Block
	}
	return 0
}

// Pledges returns the latest supermajority of pledges that the validator has gathered, or nil. It has signed no seal beyond those.
func (s *Seals) Pledges() *chain.Attestation { return s.state.Load().pledges }

// ErrUnsealable is wrapped by the reasons why a node cannot keep a true seal.
var ErrUnsealable = errors.New("this node cannot use the seal")

// Take verifies a seal, from anyone, and keeps it if it is the latest.
func (s *Seals) Take(seal *chain.Attestation) error {
	if seal.Seq() <= s.Latest().Seq() {
		return nil
	}
	if err := s.usable(seal); err != nil {
		return err
	}
	if err := s.chain.Network().VerifySupermajority(seal, chain.StageSeal); err != nil {
		return err
	}
	return s.Keep(seal)
}

// NeedsPath reports whether a seal is no older than the latest, and a snapshot has skipped the hashes that lead from it to the lock.
func (s *Seals) NeedsPath(seal *chain.Attestation) bool {
	locked := s.chain.Tip(chain.Locked).Seq
	if seal.Seq() < s.Latest().Seq() || seal.Seq() >= locked {
		return false
	}
	_, proven := s.chain.Ancestry().Prove(seal.Seq(), locked)
	return !proven
}

// TakePath verifies the path from such a seal to one of the node's locks, and keeps it. Take then accepts the seal, and the node can prove that it holds that block.
func (s *Seals) TakePath(seal *chain.Attestation, path *chain.Ancestor, lock *chain.Header) error {
	if path == nil || path.Seq != seal.Seq() || path.Hash != seal.Header.Hash || !s.HasLocked(lock) || !path.Of(lock) {
		return fmt.Errorf("%w: no path leads from it to partial block %d", ErrUnsealable, lock.Seq)
	}
	if err := s.chain.Network().VerifySupermajority(seal, chain.StageSeal); err != nil {
		return err
	}
	return s.save(sealPathRow, func(state *sealState) []byte {
		if seal.Seq() < state.seal.Seq() {
			return nil
		}
		kept := &ancestry.Path{Ancestor: *path, Descendant: lock.Seq}
		s.chain.sealPath.Store(kept)
		return kept.Append(nil)
	})
}

func (s *Seals) usable(a *chain.Attestation) error {
	if !s.HasLocked(&a.Header) {
		return fmt.Errorf("%w: it has not locked that block %d", ErrUnsealable, a.Header.Block)
	}
	if lacking := s.Handovers.Lacking(); lacking != nil && lacking.Epoch <= a.Epoch() {
		return fmt.Errorf("%w: it lacks the handover to epoch %d", ErrUnsealable, lacking.Epoch)
	}
	return nil
}

// Keep is Take for a supermajority's pledges or seals that have been verified. They are durable after the store's next sync.
func (s *Seals) Keep(a *chain.Attestation) error {
	if err := s.usable(a); err != nil {
		return err
	}
	row := uint64(sealRow)
	if a.Stage == chain.StagePledge {
		row = pledgesRow
	}
	return s.save(row, func(state *sealState) []byte {
		kept := [...]**chain.Attestation{sealRow: &state.seal, pledgesRow: &state.pledges}[row]
		if a.Seq() <= (*kept).Seq() {
			return nil
		}
		*kept = a
		return a.Append(nil)
	})
}

// HasLocked reports whether the replica knows that its locked chain has this partial block.
func (s *Seals) HasLocked(h *chain.Header) bool {
	own, ok := s.chain.forks.LockedAt(h.Seq)
	return ok && own == h.Hash
}

// Prove returns the proof of what is sealed at a seq, with the handovers after an epoch. While nothing is sealed there, or for seq 0, that has only the latest seal.
// It fails with ErrPruned if the node lacks the hashes.
func (s *Seals) Prove(seq uint64, after chain.Epoch) (chain.SealProof, error) {
	proof := chain.SealProof{Seal: s.Latest()}
	proof.Handovers = s.Handovers.After(after)
	if seq == 0 || seq >= proof.Seal.Seq() {
		return proof, nil
	}
	var ok bool
	if proof.Ancestor, ok = s.chain.Ancestry().Prove(seq, proof.Seal.Seq()); !ok {
		return proof, fmt.Errorf("the hash of partial block %d is %w", seq, ErrPruned)
	}
	return proof, nil
}

// Unsealed counts the final blocks that wait for a seal. Those of a version without seals do not.
func (s *Seals) Unsealed() uint64 {
	for _, c := range s.chain.Network().Committees() {
		if c.Protocol.Rules().Seals {
			done := max(s.Block(), c.Base.Block)
			return max(s.chain.Tip(chain.Final).Block, done) - done
		}
	}
	return 0
}

// Paused says why the latest final blocks are not being sealed, or is empty if they are, or if their version has no seals.
func (s *Seals) Paused() string {
	network := s.chain.Network()
	switch lacking := s.Handovers.Lacking(); {
	case s.Unsealed() <= sealLag:
		return ""
	case lacking != nil:
		return fmt.Sprintf("too few of the validators before epoch %d have handed over to it; see docs/seals.md", lacking.Epoch)
	}
	return fmt.Sprintf("no seal since block %d has reached this node, and each takes %d of the %d validators", s.Block(), network.Supermajority(), network.Members())
}

// Testimony returns all that the node has kept of what validators signed for its chain.
func (s *Seals) Testimony() chain.Attestations {
	state := s.state.Load()
	return slices.DeleteFunc(append(chain.Attestations{state.seal, state.pledges}, state.testimony...), func(a *chain.Attestation) bool { return a == nil })
}

// SignReports returns what a validator that has forgotten nothing says of its Testimony. That is nothing before the chain's end, since it may yet seal more.
func (s *Seals) SignReports(keys []chain.PrivateKey) (reports []api.Report) {
	if s.chain.Ending().End() == nil {
		return nil
	}
	pledged, network := max(s.Latest().Seq(), s.Pledges().Seq()), s.chain.Network()
	for _, key := range keys {
		reports = append(reports, api.Report{Key: key.Public(), Pledged: pledged, Epoch: network.Epoch, Signature: key.Sign(chain.ReportDigest(network.ID, pledged, network.Committee))})
	}
	return reports
}

// KeepTestimony adds verified pledges that are no supermajority to that, given the latest first. It keeps one for each seat.
func (s *Seals) KeepTestimony(pledges chain.Attestations) error {
	if len(pledges) == 0 {
		return nil
	}
	return s.save(testimonyRow, func(state *sealState) []byte {
		var listed [chain.MaxValidators]bool
		var kept chain.Attestations
		for _, a := range slices.Concat(pledges, state.testimony) {
			news := *a
			if news.Votes = slices.DeleteFunc(slices.Clone(a.Votes), func(v chain.Vote) bool { return listed[v.Voter] }); len(news.Votes) > 0 {
				kept = append(kept, &news)
			}
			for _, vote := range news.Votes {
				listed[vote.Voter] = true
			}
		}
		state.testimony = kept
		return kept.Append(nil)
	})
}

// Equivocations returns the evidence against validators that have signed for two chains. The caller must not change it.
func (s *Seals) Equivocations() chain.Equivocations { return s.state.Load().equivocations }

// Culprits returns the keys that this evidence names.
func (s *Seals) Culprits() (all []chain.Culprit) {
	network := s.chain.Network()
	for _, e := range s.Equivocations() {
		for _, culprit := range e.Suspects(network, network) {
			if !slices.Contains(all, culprit) {
				all = append(all, culprit)
			}
		}
	}
	return all
}

// Accuse verifies evidence, from anyone, and keeps it if it names a new key.
func (s *Seals) Accuse(e *chain.Equivocation) error {
	network, known := s.chain.Network(), s.Culprits()
	if !slices.ContainsFunc(e.Suspects(network, network), func(c chain.Culprit) bool { return !slices.Contains(known, c) }) {
		return nil
	}
	if _, err := e.Culprits(network, network); err != nil {
		return err
	}
	return s.save(equivocationsRow, func(state *sealState) []byte {
		if len(state.equivocations) == chain.MaxEquivocations {
			return nil
		}
		state.equivocations = append(slices.Clip(state.equivocations), e)
		return state.equivocations.Append(nil)
	})
}

// Compare accuses those who have signed both for another chain and, no earlier, for this one. If the other is the later, its holder has the hashes to do so.
func (s *Seals) Compare(theirs *chain.Attestation) error {
	if !s.chain.forks.Contradicts(theirs.Seq(), theirs.Header.Hash) {
		return nil
	}
	for _, ours := range s.Testimony() {
		e := &chain.Equivocation{First: *theirs, Second: *ours}
		if e.Ancestor, _ = s.chain.Ancestry().Prove(theirs.Seq(), ours.Seq()); e.Conflicts() {
			if err := s.Accuse(e); err != nil {
				return err
			}
		}
	}
	return nil
}
