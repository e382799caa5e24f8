package validator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// trialLasts is how long the result of a call to the newcomers counts.
const trialLasts = 2 * time.Second

// A trial is one call to each validator that an act adds.
type trial struct {
	edits   []chain.Edit
	beganAt time.Time
	// endedAt and err may be read once ended is set.
	ended   atomic.Bool
	endedAt time.Time
	err     error
}

// refuseAbsentNewcomers gives seats only to validators that have just answered at their addresses. One that starts later counts as a
// lost disk until it has caught up, and a sole validator cannot even run without its second. It runs on the loop, and its results are those of refuseRemoval.
func (n *node) refuseAbsentNewcomers(payment *chain.Payment) (refusal *api.Error, soon bool) {
	edits := n.additionsIn(payment)
	if len(edits) == 0 {
		return nil, false
	}
	t := n.trial
	if t == nil || t.ended.Load() && (!slices.Equal(t.edits, edits) || time.Since(t.endedAt) > trialLasts) {
		t = &trial{edits: edits, beganAt: time.Now()}
		n.trial = t
		go n.try(t)
	}
	switch {
	case !t.ended.Load():
		return api.Refusef(api.CodeOverloaded, "the new validators have yet to answer").After(rereadingHold), time.Since(t.beganAt) < rereadingHold
	case !slices.Equal(t.edits, edits):
		return n.refuseAbsentNewcomers(payment)
	case t.err != nil:
		n.trial = nil
		return api.Refusef(api.CodeActNotAllowed, "it could halt the chain: %v. Start it with 'join', and submit the same act again", t.err), false
	}
	return nil, false
}

// additionsIn returns the edits by which an act of the operators adds validators, unless it allows a halt.
func (n *node) additionsIn(payment *chain.Payment) []chain.Edit {
	change := n.dueChange(payment)
	if change == nil || change.AllowHalt {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(change.Edits), func(edit chain.Edit) bool { return edit.Kind != chain.AddValidator })
}

func (n *node) try(t *trial) {
	var calls sync.WaitGroup
	failures := make([]error, len(t.edits))
	for i, edit := range t.edits {
		calls.Go(func() {
			key, err := n.mesh.Identify(context.Background(), edit.Validator, edit.Address)
			if err == nil && key != edit.Key {
				err = fmt.Errorf("the node there has another key, %#x", key[:])
			}
			if err != nil {
				failures[i] = fmt.Errorf("validator %d does not answer at %s: %w", edit.Validator, edit.Address, err)
			}
		})
	}
	calls.Wait()
	t.endedAt, t.err = time.Now(), cmp.Or(failures...)
	t.ended.Store(true)
}
