package replica

import "kestrel/chain"

// Owned returns each account's balance with its held money at the latest final block, and that block's last partial block.
func (r *Reader) Owned(accounts []chain.Address) ([]chain.Amount, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip, owned := r.published.Load().tip(chain.Final), make([]chain.Amount, len(accounts))
	for i, account := range accounts {
		balance, _ := r.ledger.Balance(tip.layer, account)
		owned[i] = balance + r.ledger.Standing(tip.layer, account).Held
	}
	return owned, tip.Header.Position()
}
