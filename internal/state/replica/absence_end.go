package replica

import (
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/indexrow"
	"kestrel/internal/state/prints"
	"kestrel/internal/state/store"
)

// endedSets are what [chain.ParentChain.Closed] has beyond the seconds that this node has closed, up to the base.
type endedSets struct {
	through chain.Expiry
	open    map[chain.Expiry]*prints.Set
	lasting *prints.Set
}

// ProveAbsence proves that the successor has kept no such payment, whatever its expiry. The first call reads every record.
func (k *Kept) ProveAbsence(claim chain.Absence) (api.Absence, error) {
	as := k.replica.Absences
	path := chain.AbsencePath{Closed: k.replica.ending.End().Successor.Parent.Closed}
	if path.Closed.From == 0 || claim.ForgottenAt == 0 && claim.Expiry < path.Closed.From {
		return api.Absence{}, fmt.Errorf("the ended chain proved no absence at that expiry, so a proof is %w", ErrPruned)
	}
	ended, err := k.sets()
	if err != nil {
		return api.Absence{}, err
	}
	if claim.ForgottenAt != 0 {
		path.Page, path.Path, _ = ended.lasting.Prove(claim.Print)
	} else {
		tree := k.replica.secondsTree(path.Closed.From, ended.through)
		tree.open = ended.open
		err = as.climb(&path, tree, claim)
	}
	if err == nil {
		err = checkAbsence(&path, claim, k.base.Slot.Second()+chain.EndMargin)
	}
	proof := chain.AbsenceProof{AbsencePath: path, Anchor: chain.Anchor{Headers: []chain.Header{}}}
	return api.Absence{Proof: proof, AsOf: api.AsOf{Position: k.base.Position()}}, err
}

func (k *Kept) sets() (_ *endedSets, err error) {
	as := k.replica.Absences
	as.endMu.Lock()
	defer as.endMu.Unlock()
	if as.ended == nil {
		as.ended, err = k.findSets()
	}
	return as.ended, err
}

// findSets takes what the node has at its last lock, and leaves out what came after the base.
func (k *Kept) findSets() (*endedSets, error) {
	r := k.replica
	r.ledgerMu.RLock()
	v := r.published.Load()
	last := v.tip(chain.Locked)
	open, lasting, forgotten := r.ledger.Unclosed(last.layer), r.ledger.LastingBeyond(last.layer, k.base.Slot), r.ledger.ForgottenThrough()
	r.ledgerMu.RUnlock()

	// A second that closed with the base's block may have been added to after the base.
	ended := &endedSets{through: min(forgotten, k.base.Slot.Second()), open: map[chain.Expiry]*prints.Set{}}
	for expiry := ended.through + 1; expiry <= forgotten && expiry.FirstSlot() <= k.base.Slot; expiry++ {
		row, err := r.store.Get(store.Purchases, uint64(expiry))
		if err != nil {
			return nil, err
		}
		open[expiry] = append(open[expiry], indexrow.Prints(row)...)
	}
	lost, err := k.lostPrints(v, last.Header.Seq)
	if err != nil {
		return nil, err
	}
	isLost := func(p chain.Print) bool { return lost[p] }
	for expiry, list := range open {
		if expiry >= r.ending.End().Successor.Parent.Closed.From {
			ended.open[expiry] = prints.OfDistinct(slices.DeleteFunc(list, isLost))
			ended.open[expiry].Root()
		}
	}
	ended.lasting = prints.Of(slices.DeleteFunc(lasting, isLost))
	ended.lasting.Root()
	return ended, nil
}

// lostPrints returns those of the purchases and requests that the node has settled after the base, up to a seq.
func (k *Kept) lostPrints(v *view, last uint64) (map[chain.Print]bool, error) {
	lost := map[chain.Print]bool{}
	for seq := k.base.Seq + 1; seq <= last; seq++ {
		frame, err := k.replica.frame(v, seq)
		if err != nil {
			return nil, err
		}
		for i := range frame.Receipts {
			r := &frame.Receipts[i]
			if r.Outcome.Settles() {
				lost[chain.PrintOf(r.ID)] = true
			}
			if request, paid := r.PaidRequest(); paid {
				lost[chain.PrintOf(request.ID())] = true
			}
		}
	}
	return lost, nil
}
