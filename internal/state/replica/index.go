package replica

import (
	"errors"
	"fmt"
	"io"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/indexrow"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// A place is where a receipt lies: the third byte of its index, 40 bits of its partial block's seq, and the index's last two bytes.
type place uint64

const placeSize = 8

func placeOf(seq uint64, index uint32) place {
	return place(uint64(index>>16)<<56 | seq<<16 | uint64(uint16(index)))
}

func readPlace(b []byte) place { return place(be.Uint64(b)) }

func (p place) append(b []byte) []byte { return be.AppendUint64(b, uint64(p)) }
func (p place) seq() uint64            { return uint64(p<<8) >> 24 }
func (p place) index() int             { return int(p>>56)<<16 | int(uint16(p)) }

// indexRows returns a row for each second whose purchases have expired, and are still in the ledger.
func (r *Writer) indexRows() map[chain.Expiry][]byte {
	rows := map[chain.Expiry][]byte{}
	for _, bucket := range r.ledger.Remembered() {
		if bucket.Expiry != chain.Never && r.ledger.Forgot(bucket.Expiry) {
			rows[bucket.Expiry] = indexRow(bucket)
		}
	}
	return rows
}

// indexRow says where one second's purchases were settled.
func indexRow(bucket ledger.Bucket) []byte {
	list := make([]byte, 0, (len(bucket.Settled)+len(bucket.Requests))*indexrow.EntrySize)
	for i := range bucket.Settled {
		s := &bucket.Settled[i]
		list = indexrow.AppendEntry(list, &s.ID, uint64(placeOf(s.Seq, s.Index)))
	}
	for _, request := range bucket.Requests {
		list = indexrow.AppendRequest(list, request)
	}
	return indexrow.Build(bucket.Expiry, list)
}

// appendIndexEntries appends what a receipt that settles adds to the row of its expiry.
func appendIndexEntries(entries []byte, r *chain.Receipt, at place) []byte {
	if request, paid := r.PaidRequest(); paid && !request.IsLasting() {
		entries = indexrow.AppendRequest(entries, chain.PrintOf(request.ID()))
	}
	return indexrow.AppendEntry(entries, &r.ID, uint64(at))
}

// searchPurchases looks for a purchase that the ledger has forgotten.
func (ps *Payments) searchPurchases(v *view, id chain.ID) (*api.Receipt, error) {
	places, err := ps.indexed(&id)
	if err != nil {
		return nil, err
	}
	// The latest view counts here: the row may have been pruned since v was taken.
	certain := ps.blocks.published.Load().history.covers(id.Expiry())
	for _, at := range places {
		receipt, err := ps.receiptAt(v, place(at))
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

// indexed returns the places at which a purchase may have been settled. In an overload thousands of sends
// arrive just after their expiry, so it goes by a second that proofs of absence have brought into memory, and reads the whole row only if its pages cannot say.
func (ps *Payments) indexed(id *chain.ID) (places []uint64, err error) {
	if second := ps.checked.find(id.Expiry()); second != nil && !second.set.Has(chain.PrintOf(*id)) {
		return nil, nil
	}
	var searched bool
	ps.store.Browse(store.Purchases, uint64(id.Expiry()), func(row *io.SectionReader) { places, searched = indexrow.Search(row, id) })
	if searched {
		return places, nil
	}
	row, err := ps.store.Get(store.Purchases, uint64(id.Expiry()))
	return indexrow.Scan(nil, row, id), err
}
