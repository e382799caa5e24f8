package replica

import "kestrel/chain"

// Balance returns an account's balance at the latest partial block of a level, and that partial block.
// An account that does not exist has nothing.
func (r *Reader) Balance(a chain.Address, level chain.Level) (chain.Amount, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	balance, _ := r.ledger.Balance(tip.layer, a)
	return balance, tip.Header.Position()
}

// Account returns an account at the latest partial block of a level, and that partial block.
func (r *Reader) Account(a chain.Address, level chain.Level) (account chain.Account, exists bool, at chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	account, exists = r.ledger.Account(tip.layer, a)
	return account, exists, tip.Header.Position()
}

// Record returns a record at the latest partial block of a level, unless it is absent or expired there, and that partial block.
func (r *Reader) Record(key chain.RecordKey, level chain.Level) (record chain.Record, exists bool, at chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	record, exists = r.ledger.Record(tip.layer, key)
	return record, exists, tip.Header.Position()
}

// Records is like Record for several keys. It leaves out those without a record.
func (r *Reader) Records(keys []chain.RecordKey, level chain.Level) ([]chain.Record, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip, records := r.published.Load().tip(level), []chain.Record{}
	for _, key := range keys {
		if record, exists := r.ledger.Record(tip.layer, key); exists {
			records = append(records, record)
		}
	}
	return records, tip.Header.Position()
}

// Standing returns an account's standing and balance at the latest partial block of a level, and that partial block.
func (r *Reader) Standing(a chain.Address, level chain.Level) (chain.Standing, chain.Amount, chain.Position) {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	tip := r.published.Load().tip(level)
	balance, _ := r.ledger.Balance(tip.layer, a)
	return r.ledger.Standing(tip.layer, a), balance, tip.Header.Position()
}

// RecordsSize returns the bytes of all accounts' records at the latest partial block of a level.
func (r *Reader) RecordsSize(level chain.Level) uint64 {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	return r.ledger.StateAfter(r.published.Load().tip(level).layer).RecordsSize()
}

// Governance returns the state that acts have left at the latest partial block of a level, and that partial block.
func (r *Reader) Governance(level chain.Level) (*chain.Governance, chain.Position) {
	tip := r.published.Load().tip(level)
	return tip.Governance(), tip.Header.Position()
}
