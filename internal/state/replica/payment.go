package replica

import (
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/receiptblock"
)

// Payment tells what became of a purchase, as of the shown chain. With a last slot
// from an acceptance, it also gives the verdict on that send. It fails with ErrPruned
// where the history cannot say. Whether the node is current is for the caller to add.
func (r *Reader) Payment(id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error) {
	return r.PaymentSince(Cursor{}, id, lastSlot, proof)
}

// PaymentSince is Payment for a client that was given a provisional receipt with a cursor. The answer
// also says whether that receipt has been revoked. The zero cursor stands for no receipt.
func (r *Reader) PaymentSince(shown Cursor, id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error) {
	v, receipt, err := r.findReceipt(id, lastSlot)
	if err != nil {
		return api.Payment{}, err
	}
	answer := api.Payment{ID: id, Receipt: receipt, AsOf: api.AsOf{Position: v.tip(chain.Provisional).Header.Position()}}
	if answer.Revoked, err = r.revoked(v, shown); err != nil {
		return api.Payment{}, err
	}
	switch finalSlot := v.tip(chain.Final).Header.Slot; {
	case receipt != nil:
		answer.State = api.StateAt(v.level(receipt.Seq))
		if answer.State == api.StateProvisional {
			answer.Cursor = api.Cursor(v.cursorThrough(receipt.Seq).String())
		}
		if answer.State == api.StateFinal && receipt.Outcome == chain.Declined {
			answer.Scope = api.ScopePurchase
		}
	case finalSlot >= id.Expiry().LastSlot() && r.mayBeOfParent(id):
		return api.Payment{}, fmt.Errorf("the purchase may be one of the ended chain %v, whose history is %w. Ask a node of that chain", r.genesis.Network.Parent.Chain, ErrPruned)
	case finalSlot >= id.Expiry().LastSlot():
		answer.State, answer.Scope = api.StateExpired, api.ScopePurchase
	case lastSlot != 0 && finalSlot >= lastSlot:
		answer.State = api.StateDropped
	default:
		answer.State = api.StatePending
	}
	if receipt != nil && proof {
		answer.Proof, err = r.proveReceipt(v, receipt)
	}
	return answer, err
}

// mayBeOfParent reports whether this chain has taken over a ledger in which the purchase could have been paid. An id does not show its chain.
func (r *Reader) mayBeOfParent(id chain.ID) bool {
	for parent := r.genesis.Network.Parent; parent != nil; parent = parent.Genesis.Parent {
		if id.Expiry().FirstSlot() <= parent.Base.Slot {
			return true
		}
	}
	return false
}

// JustSettled reports whether the shown chain has settled a transfer so lately that it is still in memory, and that a lane
// may accept it again with this last slot. Memory goes by blocks, which during a halt are far apart.
func (r *Reader) JustSettled(id chain.ID, lastSlot chain.Slot) bool {
	r.ledgerMu.RLock()
	v := r.published.Load()
	settlement, settled := r.ledger.Settlement(v.tip(chain.Provisional).layer, id)
	r.ledgerMu.RUnlock()
	if !settled {
		return false
	}
	header, err := r.header(v, settlement.Seq)
	return err == nil && lastSlot < header.Slot+sendWindow
}

// findReceipt returns the receipt that settles a purchase, or nil if it is certain that the view has none.
func (r *Reader) findReceipt(id chain.ID, lastSlot chain.Slot) (*view, *api.Receipt, error) {
	r.ledgerMu.RLock()
	v := r.published.Load()
	settlement, remembered := r.ledger.Settlement(v.tip(chain.Provisional).layer, id)
	forgot := r.ledger.Forgot(id.Expiry())
	r.ledgerMu.RUnlock()

	var receipt *api.Receipt
	var err error
	switch {
	case remembered:
		receipt, err = r.receiptAt(v, placeOf(settlement.Seq, settlement.Index))
	case id.Expiry() == chain.Never:
		receipt, err = r.searchTransfers(v, id, lastSlot)
	case forgot:
		receipt, err = r.searchPurchases(v, id)
	}
	return v, receipt, err
}

// ReceiptAt returns one receipt of a partial block, without reading the rest. It fails with ErrNotFound unless the shown chain has it.
func (r *Reader) ReceiptAt(in chain.Position, index int) (*api.Receipt, error) {
	v := r.published.Load()
	if header, err := r.header(v, in.Seq); err != nil {
		return nil, err
	} else if header.Hash != in.Hash || index >= int(header.Count) {
		return nil, fmt.Errorf("receipt %d of partial block %s: %w", index, in.Hash, ErrNotFound)
	}
	return r.receiptAt(v, placeOf(in.Seq, uint16(index)))
}

func (r *Reader) receiptAt(v *view, at place) (*api.Receipt, error) {
	seq, index := at.seq(), at.index()
	header, err := r.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	if index >= int(header.Count) {
		return nil, r.damaged(fmt.Errorf("partial block %d has no receipt %d", seq, index))
	}
	receipt := &api.Receipt{Seq: seq, Block: header.Block, Part: header.Part, Index: uint32(index), Time: api.TimeOf(header.Slot)}
	if seq > v.first() {
		receipt.Receipt = v.entry(seq).Receipts[index]
		return receipt, nil
	}
	run, err := r.loadRun(header, index/runLength)
	if err != nil {
		return nil, err
	}
	receipt.Receipt = run[index%runLength]
	receiptblock.SetID(&receipt.Receipt, r.genesis.Network)
	return receipt, nil
}

// proveReceipt proves a receipt at the level that it has in the view.
func (r *Reader) proveReceipt(v *view, receipt *api.Receipt) (*chain.ReceiptProof, error) {
	header, err := r.storedHeader(v, receipt.Seq)
	if err != nil {
		return nil, err
	}
	through := receipt.Seq
	if v.level(receipt.Seq) == chain.Final {
		if through, err = r.seek(v, through, func(h *chain.Header) bool { return h.Closes }); err != nil {
			return nil, err
		}
	}
	anchor, err := r.anchor(v, receipt.Seq, through)
	if err != nil {
		return nil, err
	}
	tree, err := r.trees.get(header, func() (*chain.Tree, error) {
		frame, err := r.frame(v, receipt.Seq)
		if err != nil {
			return nil, err
		}
		return new(chain.NewTree(chain.Leaves(frame.Receipts))), nil
	})
	if err != nil {
		return nil, err
	}
	return &chain.ReceiptProof{Index: receipt.Index, Path: tree.Path(int(receipt.Index)), Anchor: anchor}, nil
}
