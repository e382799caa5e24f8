package client

import (
	"cmp"
	"context"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/verdict"
	"kestrel/internal/wait"
)

// An absentee is a purchase or a request that a node has called expired.
type absentee struct {
	id      chain.ID
	request *chain.Request
}

func (a absentee) expiry() chain.Expiry {
	if a.request != nil {
		return a.request.Expiry
	}
	return a.id.Expiry()
}

func (a absentee) claim() (chain.Absence, error) {
	if a.request != nil {
		return a.request.Absence()
	}
	return a.id.Absence()
}

// isProvable reports whether an honest node has a proof, on a chain whose proofs cover the expiries from one on, and that has reached another.
func (a absentee) isProvable(from, reached chain.Expiry) bool {
	claim, err := a.claim()
	if claim.ForgottenAt != 0 {
		return from != chain.Never && reached < claim.ForgottenAt
	}
	return err == nil && claim.Expiry >= from
}

// prove returns a node's proof, once that is verified.
func (a absentee) prove(ctx context.Context, nodes *pool, l *link) (*chain.AbsenceProof, error) {
	var answer api.Absence
	err := nodes.followUp(ctx, l, 2*briefly, api.MethodAbsence, api.AbsenceParams{ID: a.id, Request: a.request, AfterEnd: nodes.config.ofParent}, &answer)
	if saysNever(err) {
		return nil, fmt.Errorf("%w: the node does not prove the expiry: %s", chain.ErrProof, err.Error()) // Another may.
	} else if err != nil {
		return nil, err
	}
	claim, _ := a.claim()
	return &answer.Proof, answer.Proof.VerifyBy(nodes.known.network(), claim, nodes.known.anchors.verify)
}

// confirmExpiry returns nil if a node's claim of an expiry holds at the level. It fails with [ErrUnproven] if no node can confirm it.
func (t *tour) confirmExpiry(ctx context.Context, l *link, a absentee, wanted chain.Level) error {
	if !t.canProve(a) {
		// Its final block may tell of a switch of versions too.
		if err := t.nodes.proveTimeIsUp(ctx, l, a.expiry()); err != nil {
			return err
		} else if !t.canProve(a) {
			return t.witnessExpiry(ctx, l, a.expiry(), wanted)
		}
	}
	proof, err := a.prove(ctx, t.nodes, l)
	if err != nil {
		return err
	} else if proof.OfEnd() {
		return errUnprovenEnd
	}
	t.nodes.known.noteLock(&proof.Anchor)
	if verdict.Decide(verdict.Evidence{Wanted: wanted, Absent: chain.Final}).Await == chain.Sealed {
		_, t.last = t.nodes.awaitSeal(ctx, proof.Headers[0].Position())
		return t.last
	}
	return nil
}

func (t *tour) canProve(a absentee) bool {
	now, _ := t.nodes.clock.now()
	return a.isProvable(t.nodes.known.network().ProvenFrom(), chain.SlotAt(now).Second())
}

// stateTries is how often a state and its proof may be of different blocks, as they are while acts keep executing.
const stateTries = 5

// stateAfter returns the state that judges the act, and whether that is proven to be final and past a second. Any proof
// of absence holds its hash. A case's version is in a record instead.
func (s *submission) stateAfter(ctx context.Context, l *link, second chain.Expiry) (_ *chain.Governance, proven bool, _ error) {
	about, onCase := chain.CaseOf(s.act.Change)
	if onCase {
		if state, err := s.provenCases(ctx, l, about.Account); err == nil {
			return state, true, nil
		}
	}
	for try := 0; try < stateTries && !onCase && s.client.protocol().Rules().ProvesAbsence; try++ {
		var latest api.Block
		if err := s.nodes.followUp(ctx, l, 0, api.MethodBlock, api.BlockParams{}, &latest); err != nil {
			return nil, false, err
		}
		nothing := chain.Purchase{Expiry: max(second, latest.Slot.ClosedThrough()), Salt: newSalt()}
		proof, err := absentee{id: nothing.ID(s.client.Network().ID)}.prove(ctx, s.nodes, l)
		if err != nil || proof.OfEnd() {
			return nil, false, cmp.Or(err, errUnprovenEnd)
		}
		state, err := s.client.stateFor(ctx, l, s.act.Change)
		if err != nil {
			return nil, false, err
		} else if state.Hash() == proof.State.Governance {
			s.provenAt = proof.Headers[0].Position()
			return state, true, nil
		}
		wait.For(ctx, chain.SlotDuration)
	}
	state, err := s.client.stateFor(ctx, l, s.act.Change)
	return state, false, err
}

// provenCases returns a state that has only an account's cases, from a proof that is not older than the block past the act's deadline.
func (s *submission) provenCases(ctx context.Context, l *link, account chain.Address) (*chain.Governance, error) {
	var found api.Records
	key := chain.FreezesTable.Key(account[:])
	question := api.RecordsParams{Keys: []chain.RecordKey{key}, Level: chain.Final, Proof: true, NotBefore: s.pastDeadline.Seq}
	if err := s.nodes.followUp(ctx, l, 2*briefly, api.MethodRecords, question, &found); err != nil {
		return nil, err
	} else if err := s.nodes.known.checkRecord(key, &found); err != nil {
		return nil, err
	} else if found.Proof.Headers[0].StateBlock < s.pastDeadline.Block {
		return nil, ErrStale
	}
	s.provenAt = found.Proof.Headers[0].Position()
	freezes, err := freezesIn(found, account)
	return new(chain.Governance).WithFreezes(freezes), err
}
