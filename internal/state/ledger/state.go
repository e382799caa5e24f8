package ledger

import "kestrel/chain"

// A State is the [chain.StorageView] after one layer.
type State struct {
	ledger *Ledger
	layer  *Layer
}

// StateAfter returns the state after a layer.
func (l *Ledger) StateAfter(at *Layer) State { return State{l, at} }

// Flags implements [chain.View].
func (s State) Flags(a chain.Address) chain.Flags { return s.Standing(a).Flags }

// Record implements [chain.View].
func (s State) Record(key chain.RecordKey) (chain.Record, bool) { return s.ledger.Record(s.layer, key) }

// Standing implements [chain.StorageView].
func (s State) Standing(a chain.Address) chain.Standing { return s.ledger.Standing(s.layer, a) }

// RecordsSize returns the bytes of all accounts' records.
func (s State) RecordsSize() uint64 { return s.layer.stored + s.ledger.opening.crowding }

// FreeBytes implements [chain.StorageView].
func (s State) FreeBytes() (free uint64, bounded bool) {
	g := s.layer.governance
	return chain.FreeBytes(s.RecordsSize(), g.RecordLimit), g.Reserve > 0
}
