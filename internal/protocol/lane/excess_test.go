package lane

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

// longRefunds returns a source of refunds, each with evidence of over 4 KB.
func longRefunds(t *testing.T) func(payer int) *chain.Payment {
	evidence := &chain.RefundEvidence{Path: chain.TallyPath{Siblings: make([]chain.Hash, 64)}}
	evidence.Original.Purchase = chain.Purchase{Payer: chain.Address{1}, Payee: chain.Address{2}, Amount: 1}
	evidence.Original.ID = evidence.Original.Purchase.ID(chain.Hash{})
	model := payment(2, 0, 0, chain.DefaultLifetime)
	model.Payee, model.Amount = chain.Address{1}, 1
	var err error
	if model.Purchase, err = evidence.Refund(model.Purchase, chain.FirstRefundBook); err != nil {
		t.Fatal(err)
	}
	evidence.Paid = &chain.PaidProof{Climb: make([]chain.Hash, 64)}
	model.Attach(evidence)
	return func(payer int) *chain.Payment {
		model.Nonce++
		p := *model
		p.Payer = chain.Address{byte(payer), byte(payer >> 8), 1}
		return &p
	}
}

// admitUntilRefused offers a lane, which is one of so many, more than a block could carry.
func admitUntilRefused(t *testing.T, l *Lane, lanes int, next func(i int) *chain.Payment) (admitted int) {
	for ; admitted < 25_000/lanes; admitted++ {
		p := next(admitted)
		if refusal := l.CheckLength(p, now, chain.Mark{}, lanes); refusal != nil {
			if refusal.Code != api.CodeOverloaded {
				t.Fatal(refusal)
			}
			break
		}
		if _, refusal := l.Admit(p, now); refusal != nil {
			t.Fatal(refusal)
		}
	}
	return admitted
}

func TestOneBlockCarriesAllTheLongRefundsThatLanesAccept(t *testing.T) {
	const lanes = 40
	pool, marks, refund, accepted := NewPool(lanes), make([]chain.Mark, lanes), longRefunds(t), 0
	for owner := range chain.Validator(lanes) {
		l := New(chain.Hash{}, owner, chain.NewKey([32]byte{1}), 1)
		accepted += admitUntilRefused(t, l, lanes, refund)
		for _, sub := range l.Cut(chain.Hash{}) {
			pool.Add(sub, 0)
		}
	}
	included := 0
	for part := range chain.PartialsPerBlock {
		for _, sub := range pool.Select(marks, Selection{Slot: now + 1, Closes: part == chain.PartialsPerBlock-1, Enough: chain.ProposedPayments}, 0) {
			marks[sub.Lane], included = sub.Mark, included+len(sub.Payments)
		}
	}
	if included != accepted || accepted < 5000 {
		t.Errorf("lanes have accepted %d, and the block has %d", accepted, included)
	}
}

func TestALanesRoomForLongPaymentsIsSharedAndComesBack(t *testing.T) {
	const lanes = 40
	l, _ := newLane()
	refund := longRefunds(t)
	byOne := admitUntilRefused(t, l, lanes, func(int) *chain.Payment { return refund(0) })
	byOthers := admitUntilRefused(t, l, lanes, func(i int) *chain.Payment { return refund(1 + i) })
	if byOne == 0 || byOthers < byOne-1 || byOthers > byOne {
		t.Errorf("one payer has had %d places, and others %d", byOne, byOthers)
	}
	if refusal := l.CheckLength(payment(1, 1, 1, chain.DefaultLifetime), now, chain.Mark{}, lanes); refusal != nil {
		t.Errorf("a plain payment gets %v", refusal)
	}
	if l.CheckLength(refund(0), now+1, mark(7, 1), lanes) == nil || l.CheckLength(refund(999), now+1, mark(7, 1), lanes) != nil {
		t.Error("the inclusion of one sub-block does not free just its own room")
	}
	if refusal := l.CheckLength(refund(0), now+2, mark(7, 1), lanes); refusal != nil || l.excess.total != 0 || len(l.excess.byPayer) != 0 {
		t.Errorf("after their last slot, the lane still counts %d bytes: %v", l.excess.total, refusal)
	}
}
