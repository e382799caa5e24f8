package validator

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// trialLasts is how long the result of a call to a second validator counts.
const trialLasts = 2 * time.Second

// A trial is one call to the validator that an act adds.
type trial struct {
	edit    chain.Edit
	beganAt time.Time
	// endedAt and err may be read once ended is set.
	ended   atomic.Bool
	endedAt time.Time
	err     error
}

// refuseAbsentSecond gives a sole validator a second only if that has just answered at its address. The chain cannot run without it, and
// no restart can follow an epoch that never began. It runs on the loop, and its results are those of refuseRemoval.
func (n *node) refuseAbsentSecond(payment *chain.Payment) (refusal *api.Error, soon bool) {
	edit, adds := n.secondIn(payment.Act)
	if !adds {
		return nil, false
	}
	t := n.trial
	if t == nil || t.ended.Load() && (t.edit != edit || time.Since(t.endedAt) > trialLasts) {
		t = &trial{edit: edit, beganAt: time.Now()}
		n.trial = t
		go n.try(t)
	}
	switch {
	case !t.ended.Load():
		return api.Refusef(api.CodeOverloaded, "validator %d has yet to answer at %s", edit.Validator, edit.Address).After(rereadingHold), time.Since(t.beganAt) < rereadingHold
	case t.edit != edit:
		return n.refuseAbsentSecond(payment)
	case t.err != nil:
		n.trial = nil
		return api.Refusef(api.CodeActNotAllowed, "it would halt the chain: validator %d does not answer at %s: %v. Start it with 'join', and submit the same act again", edit.Validator, edit.Address, t.err), false
	}
	return nil, false
}

// secondIn returns the edit by which an act of the operators adds to a committee of one, unless it allows a halt.
func (n *node) secondIn(act *chain.Act) (chain.Edit, bool) {
	if act == nil || n.core.Network.Members() > 1 {
		return chain.Edit{}, false
	}
	if change, ok := act.Change.(*chain.SetValidators); ok && !change.AllowHalt && change.Epoch > n.core.Network.Epoch {
		for _, edit := range change.Edits {
			if edit.Kind == chain.AddValidator {
				governance := n.core.Replica.Head().Governance()
				return edit, governance.Ending(n.core.Network.Epoch) == nil && governance.Authorize(act) == nil
			}
		}
	}
	return chain.Edit{}, false
}

func (n *node) try(t *trial) {
	key, err := n.mesh.Identify(context.Background(), t.edit.Validator, t.edit.Address)
	if err == nil && key != t.edit.Key {
		err = fmt.Errorf("the node there has another key, %#x", key[:])
	}
	t.endedAt, t.err = time.Now(), err
	t.ended.Store(true)
}
