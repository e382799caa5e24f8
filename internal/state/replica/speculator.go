package replica

import (
	"slices"
	"sync/atomic"

	"kestrel/chain"
)

// speculationStep is about the most payments of one step, and so bounds how long the Writer waits for it.
const speculationStep = 8 * shareLength

// A Speculator executes the beginning of the head's child before that has a header, so that little is left to do at the beat.
// The Writer says what it expects, and any goroutine takes the steps.
//
// The result is only a cache. Nothing of it is shown or stored, though [Ahead] passes it on, and it serves only a partial block that begins with the very same payments.
type Speculator struct {
	writer   *Writer
	expected atomic.Pointer[expectation]
	// assembly has the work so far, or is nil. Writer.executing guards it.
	assembly *assembly
}

// An expectation is the likely beginning of a partial block. It never changes.
type expectation struct {
	site
	// room is a guess at the size of the whole.
	room     int
	subs     []*chain.SubBlock
	prepared []Prepared
}

// Expect takes what ExecuteSubBlocks will probably be given first for a child of the head. It keeps the lists, and does no work.
func (r *Writer) Expect(epoch chain.Epoch, slot chain.Slot, subs []*chain.SubBlock, prepared []Prepared) {
	r.Speculator.expected.Store(&expectation{site: r.siteOf(r.Head(), epoch, slot), room: r.likelyRoom(), subs: subs, prepared: prepared})
}

// likelyRoom guesses how many payments the head's child will have.
func (r *Writer) likelyRoom() (room int) {
	for _, e := range r.draft.entries[max(len(r.draft.entries)-chain.PartialsPerBlock, 0):] {
		room = max(room, len(e.Receipts))
	}
	return room + room/8
}

// Cancel says that nothing is expected any more.
func (s *Speculator) Cancel() { s.expected.Store(nil) }

// Busy reports whether there is a step to take.
func (s *Speculator) Busy() bool { return s.expected.Load() != nil }

// Step executes some of what is expected, and returns how many payments that were.
func (s *Speculator) Step() (payments int) {
	s.writer.executing.Lock()
	defer s.writer.executing.Unlock()
	e := s.expected.Load()
	if e == nil || e.parent != s.writer.head.Load() { // The ledger may have left any other parent behind.
		s.expected.CompareAndSwap(e, nil)
		return 0
	}
	a := s.assemblyFor(e.site, e.subs, e.room)
	first, end := len(a.subs), len(a.subs)
	for ; end < len(e.subs) && payments < speculationStep; end++ {
		payments += len(e.subs[end].Payments)
	}
	a.addSubBlocks(e.subs[first:end], e.prepared[first:end])
	if settled := len(a.runs); len(a.receipts) >= settled*runLength+shareLength {
		a.settleShares(len(a.receipts) / shareLength * shareLength)
		a.offer()
	}
	if end == len(e.subs) {
		s.expected.CompareAndSwap(e, nil)
	}
	return payments
}

// assemblyFor returns the work so far if a partial block begins with it, and otherwise begins anew.
func (s *Speculator) assemblyFor(at site, subs []*chain.SubBlock, room int) *assembly {
	if a := s.assembly; a == nil || a.site != at || len(a.subs) > len(subs) || !slices.Equal(a.subs, subs[:len(a.subs)]) {
		s.assembly = s.writer.assemble(at, room)
	}
	return s.assembly
}
