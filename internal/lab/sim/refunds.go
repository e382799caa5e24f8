package sim

import (
	"slices"

	"kestrel/chain"
)

// stormyRefunds is a retail storm whose shops also refund. It runs only if asked for.
const stormyRefunds Weather = "storm-refunds"

// The moments of that weather.
const (
	Refund          Moment = "refund"
	OvertakenRefund Moment = "overtaken refund"
)

func (p plan) withRefunds(dice) plan {
	p.hasRefunds = true
	return p
}

// refund gives back part of a recent payment, as an index would have it that has got to some recent proposal. That may be stale, or revoked.
func (w *world) refund() {
	proposals := w.record.proposals
	if w.now >= w.healAt || len(proposals) == 0 {
		return
	}
	paid := w.record.paidUpTo(proposals[len(proposals)-1-w.IntN(min(len(proposals), pick(w.dice, 1, 1, 8)))])
	if len(paid) == 0 {
		return
	}
	original, plain := paid[len(paid)-1-w.IntN(min(len(paid), pick(w.dice, 3, 30)))], w.wallets.newPurchase()
	legs := slices.Collect(original.Legs())
	leg, tallies := pick(w.dice, legs...), new(chain.Tallies)
	plain.Payer, plain.Payee, plain.Amount = leg.To, leg.From, leg.Amount/pick[chain.Amount](w.dice, 1, 2, 3)
	for _, r := range paid {
		if book := chain.FirstRefundBook; r.IsRefund() && book.RootKey(r.Payer, r.Refunds) == book.RootKey(plain.Payer, original.ID) {
			tallies.Add(r.Refunds, r.Amount, r.Reference)
		}
	}
	evidence := chain.RefundEvidence{Chain: w.genesis.Network.ID, Original: *original, Path: tallies.Path(original.ID)}
	refund, err := evidence.Refund(plain, chain.FirstRefundBook)
	if account := slices.Index(w.addresses, plain.Payer); err != nil || account < 0 || account >= accountCount {
		return
	}
	if w.wallets.evidence == nil {
		w.wallets.evidence = map[chain.Purchase]*chain.RefundEvidence{}
	}
	w.wallets.evidence[refund] = &evidence
	for range pick(w.dice, 1, 1, 2) {
		w.wallets.submit(w.wallets.sign(refund, chain.Validator(w.IntN(w.size))))
	}
}

// paidUpTo returns the receipts of what has been paid on the way to a partial block, in order.
func (r *record) paidUpTo(tip *partial) (paid []*chain.Receipt) {
	for p := tip; p != nil; p = p.parent {
		for _, receipt := range slices.Backward(p.paid) {
			paid = append(paid, receipt)
		}
	}
	slices.Reverse(paid)
	return paid
}
