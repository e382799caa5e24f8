package check

import (
	"kestrel/chain"
)

var operatorKey = chain.NewKey([32]byte{'o'})

// acts puts acts in place of partial block 33's payments, after one that lets payer 1 issue 10. The first has index 1.
func (r *run) acts(acts ...func(issuer chain.Address) (chain.Change, uint64, chain.PrivateKey)) {
	r.spoil(true, func(sub *chain.SubBlock) {
		issuer, expiry := r.payers[1].Public().Address(), sub.Payments[ordinary].Expiry
		wrap := func(change chain.Change, version uint64, key chain.PrivateKey) chain.Payment {
			act := &chain.Act{Chain: sub.Chain, Version: version, Deadline: expiry, Change: change}
			act.Approve(key)
			return *act.Payment(sub.Lane, expiry)
		}
		sub.Payments = []chain.Payment{wrap(&chain.SetCap{Issuer: issuer, Cap: 10}, 0, operatorKey)}
		for _, act := range acts {
			sub.Payments = append(sub.Payments, wrap(act(issuer)))
		}
	})
}

func issue(amount chain.Amount, version uint64, key chain.PrivateKey) func(chain.Address) (chain.Change, uint64, chain.PrivateKey) {
	return func(issuer chain.Address) (chain.Change, uint64, chain.PrivateKey) {
		return &chain.Issue{Issuer: issuer, To: chain.Address{7}, Amount: amount}, version, key
	}
}

var moneyPlants = []plant{
	{name: "payment to the zero address paid", promise: SoundLedger, rule: "an outcome differs from the model's", also: Verdicts, inChain: func(r *run) {
		r.spoil(true, func(sub *chain.SubBlock) {
			lost := sub.Payments[ordinary].Purchase
			lost.Payee = chain.Address{}
			sub.Payments = []chain.Payment{lost.Sign(sub.Chain, sub.Lane, 0, r.payers[1])}
		})
		r.misexecute(0, chain.Paid)
	}},
	{name: "issue repeated", promise: AtMostOnce, rule: "two acts took effect on one version", also: SoundLedger, inChain: func(r *run) {
		r.acts(issue(4, 0, r.payers[1]), issue(4, 0, r.payers[1]))
		r.misexecute(2, chain.Paid)
	}},
	{name: "issue above the cap", promise: SoundLedger, rule: "an issuer exceeded its cap", inChain: func(r *run) {
		r.acts(issue(6, 0, r.payers[1]), issue(6, 1, r.payers[1]))
		r.misexecute(2, chain.Paid)
	}},
	{name: "issue by a stranger", promise: SoundLedger, rule: "the total is not the genesis plus issued minus redeemed", also: Verdicts, inChain: func(r *run) {
		r.acts(issue(6, 0, r.payers[2]))
		r.misexecute(1, chain.Paid)
	}},
}
