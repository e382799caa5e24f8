package ledger

import (
	"fmt"

	"kestrel/chain"
)

// An OpenLayer is a partial block whose payments come a few at a time. Wherever they are cut, the layer is the same.
// Meanwhile the ledger may merge its parent and the layers below that.
type OpenLayer struct {
	x *execution
	// untouched is the layer before its first payment, on which all are tried.
	untouched *Layer
	count     int
}

// Begin opens a partial block on top of parent. It has room for so many payments, and makes more if it must.
func (l Executor) Begin(parent *Layer, committee *chain.Committee, slot chain.Slot, room int) *OpenLayer {
	x := idleExecution.Get()
	x.ledger, x.layer, x.created = l.Ledger, parent.child(committee, l.past, slot, room), 0
	x.begin(&noReceipt, &noPreview)
	chain.CountHalt(x, parent.slot)
	x.commit()
	x.triedOn = x.terms()
	return &OpenLayer{x: x, untouched: x.layer.untouched()}
}

// A Fill completes some of the receipts and their parties just before they are needed, on the processor that needs them.
// That spares a pass of its own, which would wake all processors and wait for the slowest. It may be nil, and must be if the parties are.
type Fill func(first, end int)

// Execute is [Executor.Execute] for the next payments.
func (o *OpenLayer) Execute(receipts []chain.Receipt, parties []Parties, fill Fill) {
	_ = o.run(receipts, parties, fill, func(i int, outcome chain.Outcome, reason chain.Reason) error {
		receipts[i].Outcome, receipts[i].Reason = outcome, reason
		return nil
	})
}

// Verify is [Executor.Verify] for the next payments. After an error the layer is of no more use.
func (o *OpenLayer) Verify(receipts []chain.Receipt, parties []Parties, fill Fill) error {
	return o.run(receipts, parties, fill, func(i int, outcome chain.Outcome, reason chain.Reason) error {
		switch r := &receipts[i]; {
		case outcome != r.Outcome:
			return fmt.Errorf("%w: payment %d is %s, not %s", ErrFalseReceipt, o.count+i, outcome, r.Outcome)
		case reason != r.Reason:
			return fmt.Errorf("%w: payment %d is %s for %s, not %s", ErrFalseReceipt, o.count+i, outcome, reason, r.Reason)
		}
		return nil
	})
}

// run reports each payment's result, and stops if that fails.
func (o *OpenLayer) run(receipts []chain.Receipt, parties []Parties, fill Fill, report func(int, chain.Outcome, chain.Reason) error) (err error) {
	x := o.x
	if parties == nil {
		parties = make([]Parties, len(receipts))
		fill = func(first, end int) { x.ledger.Resolve(parties[first:first], receipts[first:end]) }
	}
	x.layer.widenFilter(o.count + len(receipts))
	x.previewAll(o.untouched, receipts, parties, fill, func(first int, run *trials) {
		x.layer.warm(run.previews, run)
		for i := first; i < first+len(run.previews) && err == nil; i++ {
			outcome, reason := x.execute(&receipts[i], &run.previews[i-first], uint32(o.count+i))
			err = report(i, outcome, reason)
		}
	})
	o.count += len(receipts)
	return err
}

// Close ends the partial block.
func (o *OpenLayer) Close() *Layer {
	x, layer := o.x, o.x.layer
	x.triedOn = x.terms() // Expiries are tried on the layer as it now is.
	x.sweep(o.count)
	x.release()
	idleExecution.Put(x)
	o.x = nil
	return layer
}
