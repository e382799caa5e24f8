package lane

import (
	"kestrel/api"
	"kestrel/chain"
)

const (
	// usualSize is what admission allows for in a payment. A refund with its evidence can take twelve times as much.
	usualSize = 2 * chain.BytesPerPayment
	// excessRoom is how many bytes beyond that all lanes together may have accepted, and not yet seen in the chain.
	// It is what two partial blocks carry, and every payment has at least five in which to be included.
	excessRoom = 2 * chain.ProposedPayments * chain.BytesPerPayment
)

// excess counts the bytes beyond usualSize of a lane's payments that are on their way into the chain. The zero value has none.
type excess struct {
	pending []longPayment // by rising mark
	total   int
	byPayer map[chain.Address]int
}

type longPayment struct {
	payer    chain.Address
	mark     chain.Mark
	lastSlot chain.Slot
	excess   int
}

func (e *excess) add(p longPayment) {
	if e.byPayer == nil {
		e.byPayer = map[chain.Address]int{}
	}
	e.pending, e.total = append(e.pending, p), e.total+p.excess
	e.byPayer[p.payer] += p.excess
}

// forget drops the payments that are included, or never will be.
func (e *excess) forget(included chain.Mark, slot chain.Slot) {
	for ; len(e.pending) > 0 && (e.pending[0].mark.Compare(included) <= 0 || e.pending[0].lastSlot < slot); e.pending = e.pending[1:] {
		p := &e.pending[0]
		e.total -= p.excess
		if e.byPayer[p.payer] -= p.excess; e.byPayer[p.payer] == 0 {
			delete(e.byPayer, p.payer)
		}
	}
}

// CheckLength refuses a long payment while this one of so many lanes has used its share of excessRoom, given its latest mark in the chain.
// The last half of a share is only for payers who have none of it.
func (l *Lane) CheckLength(p *chain.Payment, slot chain.Slot, included chain.Mark, lanes int) *api.Error {
	l.excess.forget(included, slot)
	share := excessRoom / lanes
	if l.excess.total < share/2 || l.excess.total < share && l.excess.byPayer[p.Payer] == 0 || l.measure(p) <= usualSize {
		return nil
	}
	return api.Refusef(api.CodeOverloaded, "the lane has no room for another payment of this length").After(chain.SlotDuration)
}
