package replica

import (
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

// members knows in which partial blocks of the history each account lay in a node's slices.
type members struct {
	// roster is that after the head. It is nil until the node has begun.
	roster *slicing.Roster
	// base is the partial block after which the history begins.
	base chain.Header
	// changes are the history's partial blocks that moved any account, the oldest first.
	changes []rosterChange
	// crossings has, for each account that has come or gone, the partial blocks in which it did.
	crossings map[chain.Address][]crossing
	// version rises whenever any answer may have changed.
	version uint64
}

type rosterChange struct {
	seq   uint64
	moves []slicing.Move
}

// A crossing holds from the partial block after its own.
type crossing struct {
	seq    uint64
	slot   chain.Slot
	joined bool
}

func (m *members) begin(base *chain.Header, roster *slicing.Roster) {
	*m = members{roster: roster, base: *base, crossings: map[chain.Address][]crossing{}, version: m.version + 1}
}

func (m *members) apply(cut *slicing.Cut) {
	moves := m.roster.Apply(cut)
	if moves == nil {
		return
	}
	m.changes, m.version = append(m.changes, rosterChange{cut.Header.Seq, moves}), m.version+1
	for _, move := range moves {
		if came, went := move.From == (chain.Address{}), move.To == (chain.Address{}); came || went {
			m.crossings[move.Account] = append(m.crossings[move.Account], crossing{cut.Header.Seq, cut.Header.Slot, came})
		}
	}
}

// undo takes back the head.
func (m *members) undo(seq uint64) {
	if last := len(m.changes) - 1; last >= 0 && m.changes[last].seq == seq {
		m.roster.Undo(m.changes[last].moves)
		m.dropCrossings(m.changes[last])
		m.changes, m.version = m.changes[:last], m.version+1
	}
}

func (m *members) dropCrossings(of rosterChange) {
	for _, move := range of.moves {
		left := slices.DeleteFunc(m.crossings[move.Account], func(c crossing) bool { return c.seq == of.seq })
		if m.crossings[move.Account] = left; len(left) == 0 {
			delete(m.crossings, move.Account)
		}
	}
}

// cut gives up the history up to a later base, and returns each member's home after that.
func (m *members) cut(base *chain.Header, set slicing.Set) map[chain.Address]chain.Address {
	for ; len(m.changes) > 0 && m.changes[0].seq <= base.Seq; m.changes = m.changes[1:] {
		m.dropCrossings(m.changes[0])
	}
	m.base = *base
	then := slicing.NewRoster(set, m.roster.Members())
	for _, change := range slices.Backward(m.changes) {
		then.Undo(change.moves)
	}
	return maps.Collect(then.Members())
}

// hasIn reports whether a partial block after the base has all of an account's receipts. Beyond the head it goes by the roster.
func (m *members) hasIn(account chain.Address, seq uint64) bool {
	for _, c := range m.crossings[account] {
		if c.seq >= seq {
			return !c.joined
		}
	}
	return m.roster != nil && m.roster.Has(account)
}

// Covers reports whether the node holds every receipt of an account from a slot on, and will hold those of the next partial block.
// To rely on a receipt's absence, ask after looking for it.
func (s *Sliced) Covers(account chain.Address, from chain.Slot) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	m := &s.members
	if m.roster == nil || from <= max(m.base.Slot, s.index.forgotten) {
		return false
	}
	crossings := m.crossings[account]
	return s.Slices.Has(slicing.ByAddress(account)) || m.roster.Has(account) && (len(crossings) == 0 || crossings[len(crossings)-1].slot < from)
}

// HasMoved reports whether an account has come or gone within the history.
func (s *Sliced) HasMoved(account chain.Address) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.members.crossings[account]) > 0
}

// Coverage returns a function that gives one of some accounts whose receipts a partial block's frame may lack, if there is one.
// That costs next to nothing while no account moves. One goroutine at a time may call it.
func (s *Sliced) Coverage(accounts []chain.Address) func(seq uint64) (lacking chain.Address, found bool) {
	var coveredAt uint64 // the version at which all were in the roster
	return func(seq uint64) (chain.Address, bool) {
		s.mu.RLock()
		defer s.mu.RUnlock()
		m := &s.members
		settled := m.roster != nil && (len(m.changes) == 0 || seq > m.changes[len(m.changes)-1].seq)
		if settled && coveredAt == m.version {
			return chain.Address{}, false
		}
		for _, account := range accounts {
			if !m.hasIn(account, seq) && !s.Slices.Has(slicing.ByAddress(account)) {
				return account, true
			}
		}
		if settled {
			coveredAt = m.version
		}
		return chain.Address{}, false
	}
}
