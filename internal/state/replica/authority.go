package replica

import "kestrel/chain"

// Authority returns why a payment's key would have no authority for it after the latest partial block, or zero.
func (r *Reader) Authority(p *chain.Payment) chain.Denial {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(chain.Provisional)
	state := r.ledger.StateAfter(tip.layer)
	if !p.HasSigner() && !p.IsKeyChange() && state.Flags(p.Payer)&chain.NeedsKeyring == 0 {
		return 0 // This spares nearly every payment an allocation.
	}
	return chain.CheckAuthority(state, new(p.Unexecuted()), tip.Header.Slot.Second(), r.Network().Committee)
}

// Restriction is [chain.CheckRestrictions] after the latest partial block.
func (r *Reader) Restriction(p *chain.Payment) error {
	if !p.MayBeRestricted() {
		return nil
	}
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(chain.Provisional)
	return chain.CheckRestrictions(r.ledger.StateAfter(tip.layer), new(p.Unexecuted()), tip.Header.Slot.Second(), r.Network().Committee)
}

// CheckReader returns why a key may not read an account now, as the provisional chain stands, or zero.
func (r *Reader) CheckReader(account, key chain.Address, now chain.Expiry) chain.Denial {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(chain.Provisional)
	return chain.CheckLaterReader(r.ledger.StateAfter(tip.layer), tip.Header.Slot.Second(), account, key, now)
}

// MayReadFence is [chain.MayReadFence], as the provisional chain stands.
func (r *Reader) MayReadFence(fence chain.RecordKey, key chain.Address, now chain.Expiry) bool {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(chain.Provisional)
	return chain.MayReadFence(r.ledger.StateAfter(tip.layer), tip.Header.Slot.Second(), fence, key, now)
}
