package chain

import (
	"errors"
	"testing"
)

func TestWhichHeadersMayFollow(t *testing.T) {
	for _, c := range []struct {
		name   string
		part   uint8 // of the parent, which closes its block if this is 5
		change func(h *Header)
		good   bool
	}{
		{"the next part", 2, func(*Header) {}, true},
		{"an early close", 2, func(h *Header) { h.Closes = true }, true},
		{"a new proposer within a block", 2, func(h *Header) { h.Term += 256 }, true},
		{"the next state root", 2, func(h *Header) { h.StateBlock, h.StateRoot = 8, Hash{8} }, true},
		{"the next block", 5, func(*Header) {}, true},
		{"skipped slots", 5, func(h *Header) { h.Slot += 9 }, true},
		{"another parent", 2, func(h *Header) { h.Parent[0]++ }, false},
		{"a skipped seq", 2, func(h *Header) { h.Seq++ }, false},
		{"a skipped part", 2, func(h *Header) { h.Part++ }, false},
		{"a skipped block", 5, func(h *Header) { h.Block++ }, false},
		{"an open fifth part", 4, func(*Header) {}, false},
		{"a new slot within a block", 2, func(h *Header) { h.Slot++ }, false},
		{"two blocks in a slot", 5, func(h *Header) { h.Slot-- }, false},
		{"a lower term", 2, func(h *Header) { h.Term-- }, false},
		{"the same index", 2, func(h *Header) { h.Index-- }, false},
		{"a changed state root", 2, func(h *Header) { h.StateRoot[0]++ }, false},
		{"a skipped state root", 5, func(h *Header) { h.StateBlock += 2 }, false},
		{"an earlier state root", 2, func(h *Header) { h.StateBlock-- }, false},
	} {
		parent := Header{Seq: 42, Block: 9, Part: c.part, Closes: c.part == 5, Slot: 100, Term: 770, Index: 50, StateBlock: 7, Hash: Hash{1}}
		child := parent.Child()
		child.Term, child.Index = parent.Term, parent.Index+1
		c.change(&child)
		if err := child.Follows(&parent); (err == nil) != c.good || err != nil && !errors.Is(err, ErrLink) {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestABlockCannotSignItsOwnStateRoot(t *testing.T) {
	s := newSample()
	child := s.headers[1]
	if err := child.Follows(&s.headers[0]); err != nil {
		t.Fatal(err)
	}
	if child.StateBlock = child.Block; child.Follows(&s.headers[0]) == nil {
		t.Fatal("it was accepted")
	}
}

func TestWhichMarksFollow(t *testing.T) {
	previous := Mark{Epoch: 2, Number: 5}
	for mark, want := range map[Mark]bool{{2, 6}: true, {3, 1}: true, {9, 1}: true, {2, 5}: false, {2, 7}: false, {3, 6}: false, {1, 1}: false} {
		if mark.Follows(previous) != want || want && mark.Compare(previous) <= 0 {
			t.Errorf("%v after %v: want %v", mark, previous, want)
		}
	}
}
