package replica

import (
	"kestrel/chain"
	"kestrel/internal/state/ancestry"
)

// A view is the chain at one moment. A published view never changes, and
// neither does a locked partial block on the disk, so readers need no lock.
//
// first ≤ final ≤ locked ≤ shown ≤ the last entry's seq.
type view struct {
	// entries are the latest partial blocks. Only the header of the first
	// can be relied on, because it may have come from a snapshot.
	entries              []entry
	final, locked, shown uint64
	// term is the latest whose proposer is known to build on the shown chain.
	term    chain.Term
	revoked []revokedFrame // the oldest first
	history history
	// lockAnchor leads from the locked partial block to a certificate, unless that is the origin.
	lockAnchor chain.Anchor
	// ancestry has the hashes up to the locked partial block's. It is set when the view is published.
	ancestry ancestry.Tree
	changed  chan struct{}
}

type entry struct {
	*Executed
	certificate *chain.Certificate // if one names this very partial block
}

// A revokedFrame is one that a proposer of a later term replaced.
type revokedFrame struct {
	*chain.Frame
	by chain.Term
}

func (v *view) first() uint64 { return v.entries[0].Header.Seq }

func (v *view) entry(seq uint64) *entry { return &v.entries[seq-v.first()] }

func (v *view) show(seq uint64) {
	v.shown = max(v.shown, seq)
	v.term = max(v.term, v.entry(v.shown).Header.Term)
}

// tip returns the latest partial block at a level.
func (v *view) tip(level chain.Level) *Executed {
	switch level {
	case chain.Provisional:
		return v.entry(v.shown).Executed
	case chain.Locked:
		return v.entry(v.locked).Executed
	}
	return v.entry(v.final).Executed
}

func (v *view) level(seq uint64) chain.Level {
	switch {
	case seq <= v.final:
		return chain.Final
	case seq <= v.locked:
		return chain.Locked
	}
	return chain.Provisional
}

// Tips are the ends of the chain at one moment.
type Tips struct {
	Shown, Locked, Final chain.Header
	// Oldest is the seq from which every frame is held.
	Oldest uint64
}

// At returns the end of the chain at a level.
func (t *Tips) At(level chain.Level) *chain.Header {
	return [...]*chain.Header{chain.Provisional: &t.Shown, chain.Locked: &t.Locked, chain.Final: &t.Final}[level]
}

// Tip returns one end of the chain, which must not be changed. Unlike Tips, it copies nothing.
func (c *Chain) Tip(level chain.Level) *chain.Header { return &c.published.Load().tip(level).Header }

// Tips returns the ends of the chain.
func (c *Chain) Tips() Tips {
	v := c.published.Load()
	return Tips{
		Shown: v.entry(v.shown).Header, Locked: v.entry(v.locked).Header, Final: v.entry(v.final).Header,
		Oldest: v.history.latest().after + 1,
	}
}
