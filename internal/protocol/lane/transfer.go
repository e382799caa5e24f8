package lane

import (
	"maps"
	"math/big"

	"kestrel/api"
	"kestrel/chain"
)

// MaxTransfersAhead bounds one payer's transfers that are in the lane and have not executed.
const MaxTransfersAhead = 256

// A Payer is what the provisional chain knows of whoever signed a transfer.
type Payer struct {
	chain.Account
	Exists bool
	// RevocableNonces is how many of its latest nonces were used by transfers that are not locked yet.
	RevocableNonces uint64
	// Settled says that this very transfer has just executed. It is accepted again, in case that is revoked.
	Settled bool
}

type transferSend struct {
	purchase   chain.ID
	acceptance api.Acceptance
	amount     chain.Amount
}

// AdmitTransfer is Admit for a transfer. It takes a payer's transfers only in the order
// of their nonces, each once the one before is in this lane or in the chain, so that they
// execute in that order. Its refusals use go-ethereum's words, because clients match on them.
func (l *Lane) AdmitTransfer(p *chain.Payment, slot chain.Slot, payer Payer) (api.Acceptance, *api.Error) {
	l.forgetTransfers(slot)
	key := nonce{p.Payer, p.Nonce}
	earlier, taken := l.transfers[key]
	if taken && earlier.purchase == p.ID {
		return earlier.acceptance, nil
	}
	if refusal := l.checkTransfer(p, &payer); refusal != nil {
		return api.Acceptance{}, refusal
	}
	acceptance := l.place(p, slot)
	l.transfers[key] = transferSend{p.ID, acceptance, p.Amount}
	return acceptance, nil
}

func (l *Lane) checkTransfer(p *chain.Payment, payer *Payer) *api.Error {
	if err := p.Transfer.CheckFee(); err != nil {
		return api.Refusef(api.CodeMalformed, "%v", err)
	}
	switch next, left := l.afterWaiting(payer.Account); {
	case payer.Settled:
	case p.Nonce < payer.Nonce-payer.RevocableNonces:
		return api.Refusef(api.CodeNonceTooLow, "nonce too low: next nonce %d, tx nonce %d", payer.Nonce, p.Nonce)
	case p.Nonce < next: // Its rival may yet be dropped or revoked.
		return api.Unsettled("replacement transaction underpriced: no fee can replace a transfer", chain.PartialInterval)
	case !payer.Exists || p.Amount > left:
		return api.Refusef(api.CodeInsufficientFunds, "insufficient funds for gas * price + value: balance %d, tx cost %d, overshot %d",
			left.Wei(), p.Amount.Wei(), new(big.Int).Sub(p.Amount.Wei(), left.Wei()))
	case p.Nonce > next || p.Nonce >= payer.Nonce+MaxTransfersAhead:
		return api.Refusef(api.CodeNonceTooHigh, "nonce too high: next nonce %d, tx nonce %d", next, p.Nonce).After(chain.PartialInterval)
	}
	return nil
}

// afterWaiting returns the nonce and balance that an account will have after its transfers in the lane.
func (l *Lane) afterWaiting(account chain.Account) (next uint64, left chain.Amount) {
	for next, left = account.Nonce, account.Balance; ; next++ {
		waiting, ok := l.transfers[nonce{account.Address, next}]
		if !ok {
			return next, left
		}
		left -= min(waiting.amount, left)
	}
}

// NextNonce returns the nonce that follows an account's transfers in the lane.
func (l *Lane) NextNonce(account chain.Account, slot chain.Slot) uint64 {
	l.forgetTransfers(slot)
	next, _ := l.afterWaiting(account)
	return next
}

// forgetTransfers drops the sends whose last slot has passed. They have executed, or may be sent again.
func (l *Lane) forgetTransfers(slot chain.Slot) {
	if slot != l.transfersSlot {
		l.transfersSlot = slot
		maps.DeleteFunc(l.transfers, func(_ nonce, s transferSend) bool { return s.acceptance.LastSlot < slot })
	}
}
