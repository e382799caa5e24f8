package replica

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// Payment tells what became of a purchase, as of the shown chain. With a last slot
// from an acceptance, it also gives the verdict on that send. It fails with ErrPruned
// where the history cannot say. Whether the node is current is for the caller to add.
func (r *Replica) Payment(id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error) {
	v, receipt, err := r.findReceipt(id, lastSlot)
	if err != nil {
		return api.Payment{}, err
	}
	answer := api.Payment{ID: id, Receipt: receipt, AsOf: api.AsOf{Position: v.tip(chain.Provisional).Header.Position()}}
	switch finalSlot := v.tip(chain.Final).Header.Slot; {
	case receipt != nil:
		answer.State = api.StateAt(v.level(receipt.Seq))
		if answer.State == api.StateFinal && receipt.Outcome == chain.Declined {
			answer.Scope = api.ScopePurchase
		}
	case finalSlot >= id.Expiry().LastSlot():
		answer.State, answer.Scope = api.StateExpired, api.ScopePurchase
	case lastSlot != 0 && finalSlot >= lastSlot:
		answer.State, answer.Scope = api.StateDropped, api.ScopeSend
	default:
		answer.State = api.StatePending
	}
	if receipt != nil && proof {
		answer.Proof, err = r.proveReceipt(v, receipt)
	}
	return answer, err
}

// findReceipt returns the receipt that settles a purchase, or nil if it is certain that the view has none.
func (r *Replica) findReceipt(id chain.ID, lastSlot chain.Slot) (*view, *api.Receipt, error) {
	r.ledgerMu.RLock()
	v := r.published.Load()
	settlement, remembered := r.ledger.Settlement(v.tip(chain.Provisional).layer, id)
	forgot := r.ledger.Forgot(id.Expiry())
	r.ledgerMu.RUnlock()

	var receipt *api.Receipt
	var err error
	switch {
	case remembered:
		receipt, err = r.receiptAt(v, settlement.Seq, int(settlement.Index))
	case id.Expiry() == chain.Never:
		receipt, err = r.searchTransfers(v, id, lastSlot)
	case forgot:
		receipt, err = r.searchIndex(v, id)
	}
	return v, receipt, err
}

func (r *Replica) receiptAt(v *view, seq uint64, index int) (*api.Receipt, error) {
	header, err := r.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	if index >= int(header.Count) {
		return nil, r.damaged(fmt.Errorf("partial block %d has no receipt %d", seq, index))
	}
	receipt := &api.Receipt{Seq: seq, Block: header.Block, Part: header.Part, Index: uint32(index)}
	if seq > v.first() {
		receipt.Receipt = v.entry(seq).Receipts[index]
		return receipt, nil
	}
	run, err := r.loadRun(nil, header, index/runLength)
	if err != nil {
		return nil, err
	}
	receipt.Receipt = run[index%runLength]
	setID(&receipt.Receipt, r.genesis.Network)
	return receipt, nil
}

// An entry of the index is eight bytes of an id, then its receipt's seq above its 16-bit index.
const indexEntrySize = 8 + 8

// index writes where one second's purchases were settled, as one row. It is not
// sorted, because scanning the row costs less than reading it from the disk.
func (r *Replica) index(bucket ledger.Bucket) {
	row := r.encoded[:0]
	for i := range bucket.Settled {
		s := &bucket.Settled[i]
		row = appendIndexEntry(row, &s.ID, s.Seq, s.Index)
	}
	r.store.Put(store.Purchases, uint64(bucket.Expiry), row)
	r.encoded = row
}

func appendIndexEntry(row []byte, id *chain.ID, seq uint64, index uint16) []byte {
	return be.AppendUint64(be.AppendUint64(row, fingerprint(id)), seq<<16|uint64(index))
}

func fingerprint(id *chain.ID) uint64 { return be.Uint64(id[4:]) }

// searchIndex looks for a purchase that the ledger has forgotten.
func (r *Replica) searchIndex(v *view, id chain.ID) (*api.Receipt, error) {
	row, err := r.store.Get(store.Purchases, uint64(id.Expiry()))
	if err != nil {
		return nil, err
	}
	// The latest view counts here: the row may have been pruned since v was taken.
	certain := r.published.Load().history.covers(id.Expiry())
	for want := fingerprint(&id); len(row) >= indexEntrySize; row = row[indexEntrySize:] {
		if be.Uint64(row) != want {
			continue
		}
		place := be.Uint64(row[8:])
		receipt, err := r.receiptAt(v, place>>16, int(uint16(place)))
		switch {
		case errors.Is(err, ErrPruned):
			certain = false
		case err != nil || receipt.ID == id:
			return receipt, err
		}
	}
	if !certain {
		return nil, fmt.Errorf("the purchase's lifetime is %w", ErrPruned)
	}
	return nil, nil
}

// proveReceipt proves a receipt at the level that it has in the view.
func (r *Replica) proveReceipt(v *view, receipt *api.Receipt) (*chain.ReceiptProof, error) {
	frame, err := r.frame(v, receipt.Seq)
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
	tree, err := r.trees.get(&frame.Header, func() (*chain.Tree, error) { return new(chain.NewTree(chain.Leaves(frame.Receipts))), nil })
	return &chain.ReceiptProof{Index: receipt.Index, Path: tree.Path(int(receipt.Index)), Anchor: anchor}, err
}
