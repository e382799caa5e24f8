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

// afterFreeze puts a freeze of payer 1 in place of partial block 33's payments, and then one from payer to payee, which the chain pays.
func (r *run) afterFreeze(payer, payee int) {
	r.spoil(true, func(sub *chain.SubBlock) {
		next, about := sub.Payments[ordinary].Purchase, chain.Case{Account: r.payers[1].Account(), Reference: "1"}
		sub.Payments, next.Payee = nil, r.payers[payee].Account()
		for _, change := range []chain.Change{&chain.SetCompliance{Keys: []chain.PublicKey{operatorKey.Public()}}, &chain.Freeze{Case: about, Receiving: true}} {
			act := &chain.Act{Chain: sub.Chain, Deadline: next.Expiry, Change: change}
			act.Approve(operatorKey)
			sub.Payments = append(sub.Payments, *act.Payment(sub.Lane, next.Expiry))
		}
		sub.Payments = append(sub.Payments, next.Sign(sub.Chain, sub.Lane, 0, r.payers[payer]))
	})
	for i := range 3 {
		r.misexecute(i, chain.Paid)
	}
}

var moneyPlants = []plant{
	{name: "frozen account pays", promise: SoundLedger, rule: "money left a frozen account", also: Verdicts, inChain: func(r *run) { r.afterFreeze(1, 2) }},
	{name: "frozen account is paid", promise: SoundLedger, rule: "money reached an account that is frozen for receiving", also: Verdicts, inChain: func(r *run) { r.afterFreeze(2, 1) }},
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
