package check

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/state/ethtx"
)

var ethereumKey = crypto.ToECDSAUnsafe([]byte{31: 1})

// transfers puts transfers with these nonces in place of partial block 33's payments,
// after a purchase that funds their payer. The first has index 1.
func (r *run) transfers(change func(*chain.Payment), nonces ...uint64) {
	r.spoil(true, func(sub *chain.SubBlock) {
		funding := sub.Payments[ordinary].Purchase
		funding.Payee = chain.Address(crypto.PubkeyToAddress(ethereumKey.PublicKey))
		sub.Payments = []chain.Payment{funding.Sign(sub.Chain, sub.Lane, 0, r.payers[1])}
		for _, nonce := range nonces {
			terms := &types.LegacyTx{Nonce: nonce, To: &common.Address{7}, Value: chain.Amount(2).Wei(), Gas: chain.TransferGas}
			raw := must(types.MustSignNewTx(ethereumKey, ethtx.Signer(sub.Chain), terms).MarshalBinary())
			payment := must(chain.NewTransfer(sub.Chain, sub.Lane, raw))
			if change != nil {
				change(payment)
			}
			sub.Payments = append(sub.Payments, *payment)
		}
	})
}

var transferPlants = []plant{
	{name: "transfer paid twice", promise: AtMostOnce, rule: "a transfer was settled out of its turn", also: SoundLedger, inChain: func(r *run) {
		r.transfers(nil, 0, 0)
		r.misexecute(2, chain.Paid)
	}},
	{name: "overdrawn transfer paid", promise: SoundLedger, rule: "an outcome differs from the model's", inChain: func(r *run) {
		r.transfers(nil, 0, 1)
		r.misexecute(2, chain.Paid)
	}},
	{name: "transfer from another's account", promise: SoundLedger, rule: "a payment is not signed by its payer", inChain: func(r *run) {
		r.transfers(func(p *chain.Payment) { p.Payer = r.payers[2].Public().Address() }, 0)
	}},
	{name: "overtaking transfer", promise: Included, rule: "a transfer came before its turn, without a fault", also: Verdicts, inChain: func(r *run) {
		r.transfers(nil, 1, 0)
	}},
	{
		name: "expired transfer", promise: Verdicts, rule: "a purchase reported expired took effect",
		inChain: func(r *run) { r.transfers(nil, 0) },
		inRecords: func(r *run) {
			r.answer(80, 0, history.Reply{ID: r.receipts[33][1].ID, State: api.StateExpired, Scope: api.ScopePurchase})
		},
	},
}
