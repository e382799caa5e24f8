package replica

import (
	"fmt"

	"kestrel/api"
	"kestrel/chain"
)

// Payments finds the receipts of a replica, in its ledger or its indexes, and proves them.
type Payments struct {
	*folder
	blocks      *Blocks
	feed        *Feed
	finalRecord func(chain.RecordKey) (chain.Record, bool)

	trees     recall[chain.Tree]
	frames    recall[chain.Frame]
	provables lately[provableKey, provable]
	// checked is filled by the proofs of absence.
	checked lately[chain.Expiry, checkedSecond]
}

// Payment tells what became of a purchase, as of the shown chain. With a last slot
// from an acceptance, it also gives the verdict on that send. It fails with ErrPruned
// where the history cannot say. Whether the node is current is for the caller to add.
func (ps *Payments) Payment(id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error) {
	return ps.PaymentSince(Cursor{}, id, lastSlot, proof)
}

// PaymentSince is Payment for a client that was given a provisional receipt with a cursor. The answer
// also says whether that receipt has been revoked. The zero cursor stands for no receipt.
func (ps *Payments) PaymentSince(shown Cursor, id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error) {
	v, receipt, err := ps.findReceipt(id, lastSlot)
	if err != nil {
		return api.Payment{}, err
	}
	answer := v.answer(id, receipt)
	if answer.Revoked, err = ps.feed.revoked(v, shown); err != nil {
		return api.Payment{}, err
	}
	switch finalSlot := v.tip(chain.Final).Header.Slot; {
	case receipt != nil:
	case finalSlot >= id.Expiry().LastSlot():
		answer.State, answer.Scope, err = api.StateExpired, api.ScopePurchase, ps.checkNotOfParent(id)
	case lastSlot != 0 && finalSlot >= lastSlot:
		answer.State = api.StateDropped
	}
	if receipt != nil && proof {
		answer.Proof, err = ps.proveReceipt(v, receipt)
	}
	return answer, err
}

// answer tells how far a purchase's receipt has got. Without one the purchase is pending.
func (v *view) answer(id chain.ID, receipt *api.Receipt) api.Payment {
	answer := api.Payment{ID: id, State: api.StatePending, Receipt: receipt, AsOf: api.AsOf{Position: v.tip(chain.Provisional).Header.Position()}}
	if receipt == nil {
		return answer
	}
	answer.State = api.StateAt(v.level(receipt.Seq))
	if answer.State == api.StateProvisional {
		answer.Cursor = api.Cursor(v.cursorThrough(receipt.Seq).String())
	}
	if answer.State == api.StateFinal && receipt.Outcome == chain.Declined {
		answer.Scope = api.ScopePurchase
	}
	return answer
}

// ErrOfParent is the ErrPruned for a purchase that has expired without executing in this chain, but may have in one that it goes on from.
// It comes with the answer that holds for this chain alone.
var ErrOfParent = fmt.Errorf("the purchase may be one of an ended chain, whose history is %w", ErrPruned)

// checkNotOfParent fails if this chain has taken over a ledger in which the purchase could have been paid. An id does not show its chain.
func (ps *Payments) checkNotOfParent(id chain.ID) error {
	for parent := ps.genesis.Network.Parent; parent != nil; parent = parent.Genesis.Parent {
		if id.Expiry().FirstSlot() <= parent.Base.Slot {
			return fmt.Errorf("%w. Ask a node of that chain, %v", ErrOfParent, ps.genesis.Network.Parent.Chain)
		}
	}
	return nil
}

// CheckParents fails with ErrPruned if an id that has no receipt here is that of a transfer which an ended chain may have executed. It would be pending for ever.
func (ps *Payments) CheckParents(id chain.ID, lastSlot chain.Slot) error {
	if parent := ps.genesis.Network.Parent; parent != nil && id.Expiry() == chain.Never && lastSlot < parent.Base.Slot+sendWindow {
		return fmt.Errorf("the transfer may be one of the ended chain %v, whose history is %w. Ask a node of that chain", parent.Chain, ErrPruned)
	}
	return nil
}

// MayBeSettled reports whether the ledger remembers a receipt for an id, or has forgotten all purchases of its age. It reads only memory.
func (ps *Payments) MayBeSettled(id chain.ID) bool {
	ps.blocks.ledgerMu.RLock()
	defer ps.blocks.ledgerMu.RUnlock()
	_, remembered := ps.blocks.ledger.Settlement(ps.blocks.published.Load().tip(chain.Locked).layer, id)
	return remembered || id.Expiry() != chain.Never && ps.blocks.ledger.Forgot(id.Expiry())
}

// JustSettled reports whether the shown chain has settled a transfer so lately that it is still in memory, and that a lane
// may accept it again with this last slot. Memory goes by blocks, which during a halt are far apart.
func (ps *Payments) JustSettled(id chain.ID, lastSlot chain.Slot) bool {
	ps.blocks.ledgerMu.RLock()
	v := ps.blocks.published.Load()
	settlement, settled := ps.blocks.ledger.Settlement(v.tip(chain.Provisional).layer, id)
	ps.blocks.ledgerMu.RUnlock()
	if !settled {
		return false
	}
	header, err := ps.blocks.header(v, settlement.Seq)
	return err == nil && lastSlot < header.Slot+sendWindow
}

// findReceipt returns the receipt that settles a purchase, or nil if it is certain that the view has none.
func (ps *Payments) findReceipt(id chain.ID, lastSlot chain.Slot) (*view, *api.Receipt, error) {
	ps.blocks.ledgerMu.RLock()
	v := ps.blocks.published.Load()
	settlement, remembered := ps.blocks.ledger.Settlement(v.tip(chain.Provisional).layer, id)
	forgot := ps.blocks.ledger.Forgot(id.Expiry())
	ps.blocks.ledgerMu.RUnlock()

	var receipt *api.Receipt
	var err error
	switch {
	case remembered:
		receipt, err = ps.receiptAt(v, placeOf(settlement.Seq, settlement.Index))
	case id.Expiry() == chain.Never:
		receipt, err = ps.searchTransfers(v, id, lastSlot)
	case forgot:
		receipt, err = ps.searchPurchases(v, id)
	}
	return v, receipt, err
}

// ReceiptAt returns one receipt of a partial block, without reading the rest. It fails with ErrNotFound unless the shown chain has it.
func (ps *Payments) ReceiptAt(in chain.Position, index int) (*api.Receipt, error) {
	v := ps.blocks.published.Load()
	if header, err := ps.blocks.header(v, in.Seq); err != nil {
		return nil, err
	} else if header.Hash != in.Hash || index >= int(header.Count) {
		return nil, fmt.Errorf("receipt %d of partial block %s: %w", index, in.Hash, ErrNotFound)
	}
	return ps.receiptAt(v, placeOf(in.Seq, uint32(index)))
}

func (ps *Payments) receiptAt(v *view, at place) (*api.Receipt, error) {
	seq, index := at.seq(), at.index()
	header, err := ps.blocks.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	if index >= int(header.Count) {
		return nil, ps.damaged(fmt.Errorf("partial block %d has no receipt %d", seq, index))
	}
	receipt := &api.Receipt{Seq: seq, Block: header.Block, Part: header.Part, Index: uint32(index), Time: api.TimeOf(header.Slot)}
	if seq > v.first() {
		receipt.Receipt = v.entry(seq).Receipts[index]
		return receipt, nil
	}
	if stored := ps.provables.find(ps.keyOf(header)); stored != nil {
		receipt.Receipt = stored.receipts[index]
	} else if receipt.Receipt, err = ps.blocks.loadReceipt(header, index); err != nil {
		return nil, err
	}
	return receipt, nil
}
