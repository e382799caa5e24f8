package replica

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

func TestASlicedNodeForgetsAFloodAndNoLongerCoversItsTime(t *testing.T) {
	const generation, each, slots = 100, 10, 100
	shop := chain.Address{1}
	s := &Sliced{Slices: slicing.Set{slicing.ByAddress(shop)}, index: newSlicedIndex(generation)}
	s.members.begin(new(chain.Header), slicing.NewRoster(s.Slices, func(func(chain.Address, chain.Address) bool) {}))
	idOf := func(slot chain.Slot, n int) chain.ID { return chain.ID{byte(slot), byte(n)} }
	for slot := chain.Slot(1); slot <= slots; slot++ {
		cut := &slicing.Cut{Header: chain.Header{Seq: uint64(slot), Slot: slot}, Receipts: make([]chain.Receipt, each)}
		for n := range cut.Receipts {
			cut.Receipts[n].ID, cut.Receipts[n].Outcome = idOf(slot, n), chain.Declined
		}
		s.remember(cut)
	}
	held := 0
	for slot := chain.Slot(1); slot <= slots; slot++ {
		at, found := s.index.place(idOf(slot, 3))
		if found != s.Covers(shop, slot) || found && at != placeOf(uint64(slot), 3) {
			t.Errorf("slot %d: found %t at %v, and covered %t", slot, found, at, s.Covers(shop, slot))
		}
		if found {
			held += each
		}
	}
	if held < generation || held > 2*generation {
		t.Errorf("it holds %d receipts", held)
	}
}
