package sliced

import (
	"context"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A signed act that replaces the operators may have lost to a rival, and no slice has the receipt that would tell.
// So the node keeps a succession only once it has found it under a state root.

const (
	successionPoll = 500 * time.Millisecond
	// mostGovernances bounds the states that a proof is compared with. It is a second or two older than the latest, which any act changes.
	mostGovernances = 16
)

// checkSuccessions has the parent prove each succession that its feed claims, until the context ends.
func (f *feed) checkSuccessions(ctx context.Context) {
	var seen []chain.Hash
	for acts := []*chain.Act(nil); ctx.Err() == nil; {
		if len(acts) <= len(f.chain.Epochs.Succession()) {
			select {
			case acts = <-f.successions:
				seen = nil
			case <-ctx.Done():
			}
			continue
		}
		asking, cancel := context.WithTimeout(ctx, deadAfter)
		proven, _ := askOne(asking, f.parent, f.newQuestion(), func(ctx context.Context, q *question) (bool, error) { // It is tried again.
			return q.executed(ctx, acts, &seen)
		})
		if cancel(); proven {
			_ = f.write(func() error { return f.writer.TakeSuccession(acts) }) // The ledger has checked their signatures.
			acts = nil
		} else if wait.For(ctx, successionPoll) && len(f.successions) > 0 {
			acts = nil
		}
	}
}

// claim replaces any succession that has yet to be looked at.
func (f *feed) claim(acts []*chain.Act) error {
	if _, err := f.chain.Network().OperatorsAfter(acts); err != nil {
		return err
	}
	select {
	case <-f.successions:
	default:
	}
	f.successions <- acts
	return nil
}

// executed reports whether a certified state root holds just this succession. It adds to the hashes of the states that would show that.
func (q *question) executed(ctx context.Context, acts []*chain.Act, seen *[]chain.Hash) (bool, error) {
	var told api.Governance
	if err := q.call(ctx, api.MethodGovernance, nil, &told); err != nil || told.Governance == nil {
		return false, err
	}
	told.Governance.Succession = acts
	*seen = append((*seen)[max(len(*seen)-mostGovernances, 0):], told.Governance.Hash())

	// Any token may have a proof of absence, which carries the state.
	network, answer := q.chain.Network(), api.Absence{}
	unsent := chain.Purchase{Expiry: q.chain.Tip(chain.Final).Slot.ClosedThrough()}
	if err := q.call(ctx, api.MethodAbsence, api.AbsenceParams{ID: unsent.ID(network.ID)}, &answer); err != nil {
		return false, err
	}
	proof := &answer.Proof
	level, err := proof.Anchor.Verify(network)
	if err != nil || level < chain.Locked || proof.State.Root(proof.AccountsRoot) != proof.Headers[0].StateRoot {
		return false, err
	}
	return slices.Contains(*seen, proof.State.Governance), nil
}
