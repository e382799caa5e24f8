// Package kindtest adds a kind of payment with two payees to the program that imports it. The protocol has no such kind:
// it lets tests show that the rest of the system needs to know nothing of a new one. Only tests may import it.
package kindtest

import (
	"cmp"
	"encoding/binary"
	"errors"

	"kestrel/chain"
)

// A tipped purchase gives part of its amount to a waiter, and the rest to its payee. Its details are the waiter and the tip.
var tipped = chain.Kind{
	Name: "tipped", Code: 255, MaxDetails: detailsSize,
	WellFormed: func(details string) bool { return len(details) == detailsSize },
	Check:      check,
	Leg:        leg,
}

const detailsSize = len(chain.Address{}) + 8

func init() { chain.RegisterKind(&tipped) }

// Tip returns the details of a purchase that gives so much of its amount to the waiter.
func Tip(waiter chain.Address, tip chain.Amount) chain.Details {
	details, _ := chain.NewDetails(&tipped, binary.BigEndian.AppendUint64(waiter[:], uint64(tip))) // They have the right size.
	return details
}

func read(p *chain.Purchase) (waiter chain.Address, tip chain.Amount) {
	details := p.Details.Data()
	at := copy(waiter[:], details)
	return waiter, chain.Amount(binary.BigEndian.Uint64([]byte(details[at:])))
}

func check(p *chain.Purchase) error {
	waiter, tip := read(p)
	if tip == 0 || tip >= p.Amount {
		return errors.New("a tip must be more than nothing, and less than the amount")
	}
	return cmp.Or(chain.CheckPurchase(p), chain.CheckPayee(waiter, tip))
}

func leg(r *chain.Receipt, i int) (chain.Posting, bool) {
	waiter, tip := read(&r.Purchase)
	if i == 0 {
		return chain.Posting{From: r.Payer, To: r.Payee, Amount: r.Amount - min(tip, r.Amount)}, true
	}
	return chain.Posting{From: r.Payer, To: waiter, Amount: tip}, i == 1
}
