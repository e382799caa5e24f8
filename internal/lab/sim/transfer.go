package sim

import (
	"crypto/ecdsa"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ethtx"
)

// transfer sends a few transfers in a row, through one lane or several, or an old one again. It takes
// the nonce from any lane, and now and then is off by one, so nonces collide and leave gaps.
func (ws *wallets) transfer() {
	w, lane := ws.w, chain.Validator(ws.w.IntN(ws.w.size))
	adviser := w.validators[lane].process
	if w.now >= w.healAt || adviser == nil {
		return
	}
	if len(ws.transfers) > 0 && w.chance(0.3) {
		again := ws.transfers[len(ws.transfers)-1-w.IntN(min(len(ws.transfers), pick(w.dice, 2, 6, 1000)))]
		again.Lane = lane
		ws.submit(again)
		return
	}
	payer := w.IntN(ethereumAccounts)
	nonce := adviser.core.Lane().NextNonce(w.addresses[accountCount+payer]) + pick[uint64](w.dice, 0, 0, 0, 0, 1)
	for i := range pick[uint64](w.dice, 1, 1, 3) {
		if w.chance(0.2) {
			lane = chain.Validator(w.IntN(w.size))
		}
		payment := ws.signTransfer(w.ethereumKeys[payer], nonce+i, lane)
		ws.transfers = append(ws.transfers, payment)
		ws.submit(payment)
	}
}

func (ws *wallets) signTransfer(key *ecdsa.PrivateKey, nonce uint64, lane chain.Validator) chain.Payment {
	w := ws.w
	to, amount := common.Address(pick(w.dice, w.addresses...)), chain.Amount(w.IntN(pick(w.dice, 2, 10, openingBalance)))
	terms := &types.DynamicFeeTx{Nonce: nonce, To: &to, Value: amount.Wei(), Gas: chain.TransferGas}
	raw, _ := types.MustSignNewTx(key, ethtx.Signer(w.genesis.Network.ID), terms).MarshalBinary() // NewTransfer would tell.
	payment, err := chain.NewTransfer(w.genesis.Network.ID, lane, raw)
	if err != nil {
		w.fail("a transfer does not decode: %v", err)
	}
	return *payment
}

// outOfTurn reports whether a refusal is about a transfer's nonce or its payer's balance, which these wallets only guess.
// A lane that trails the chain says "behind" in place of the others, and of nothing else.
func outOfTurn(payment *chain.Payment, refusal *api.Error) bool {
	return payment.Transfer != nil &&
		slices.Contains([]api.Code{api.CodeNonceTooLow, api.CodeNonceTooHigh, api.CodeUnsettled, api.CodeInsufficientFunds, api.CodeBehind}, refusal.Code)
}
