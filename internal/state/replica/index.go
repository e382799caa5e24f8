package replica

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// A place is where a receipt lies: its partial block's seq above its 16-bit index.
type place uint64

const placeSize = 8

func placeOf(seq uint64, index uint16) place { return place(seq<<16 | uint64(index)) }

func readPlace(b []byte) place { return place(be.Uint64(b)) }

func (p place) append(b []byte) []byte { return be.AppendUint64(b, uint64(p)) }
func (p place) seq() uint64            { return uint64(p >> 16) }
func (p place) index() int             { return int(uint16(p)) }

// An entry of the index is eight bytes of an id, then its receipt's place.
const indexEntrySize = 8 + placeSize

// indexPurchases writes where one second's purchases were settled, as one row. It is not
// sorted, because scanning the row costs less than reading it from the disk.
func (r *Writer) indexPurchases(bucket ledger.Bucket) {
	row := r.encoded[:0]
	for i := range bucket.Settled {
		s := &bucket.Settled[i]
		row = appendIndexEntry(row, &s.ID, placeOf(s.Seq, s.Index))
	}
	r.store.Put(store.Purchases, uint64(bucket.Expiry), row)
	r.encoded = row
}

func appendIndexEntry(row []byte, id *chain.ID, at place) []byte {
	return at.append(be.AppendUint64(row, fingerprint(id)))
}

func fingerprint(id *chain.ID) uint64 { return be.Uint64(id[4:]) }

// searchPurchases looks for a purchase that the ledger has forgotten.
func (ps *Payments) searchPurchases(v *view, id chain.ID) (*api.Receipt, error) {
	row, err := ps.purchasesRow(v, id.Expiry())
	if err != nil {
		return nil, err
	}
	// The latest view counts here: the row may have been pruned since v was taken.
	certain := ps.blocks.published.Load().history.covers(id.Expiry())
	for want := fingerprint(&id); len(row) >= indexEntrySize; row = row[indexEntrySize:] {
		if be.Uint64(row) != want {
			continue
		}
		receipt, err := ps.receiptAt(v, readPlace(row[8:]))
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

// purchasesRow reads the index of one second, which the caller must not change. In an overload thousands
// of sends arrive just after their expiry, and reading the row for each would take half of a processor.
func (ps *Payments) purchasesRow(v *view, expiry chain.Expiry) ([]byte, error) {
	if !v.history.covers(expiry) { // Backfill may still add to it.
		return ps.store.Get(store.Purchases, uint64(expiry))
	}
	row, err := ps.rows.getAsOf(uint64(expiry), v.tip(chain.Final).Header.Hash, func() (*[]byte, error) {
		row, err := ps.store.Get(store.Purchases, uint64(expiry))
		if err != nil || len(row) == 0 { // It may just have been pruned, and come back.
			return nil, err
		}
		return &row, nil
	})
	if row == nil {
		return nil, err
	}
	return *row, nil
}
