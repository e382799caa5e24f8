package replica

import (
	"cmp"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

// Slices cuts the shown chain for the nodes that follow only some accounts.
type Slices struct {
	blocks *Blocks
	cuts   recall[sliced]
	past   pastHomes
}

// sliced is a partial block in slices, with the homes after it.
type sliced struct {
	slicing.Cut
	homes *slicing.Directory
}

// Oldest returns the first seq after which every partial block can be cut, unless the history is shorter.
func (s *Slices) Oldest() uint64 {
	head := s.blocks.published.Load().tip(chain.Provisional)
	return max(head.homes.Since(), head.Header.Seq-min(head.Header.Seq, slicing.HistoryPartials))
}

// Cut returns every slice of a partial block that is shown or has just been revoked. Callers that want the same one share the work.
// It fails with slicing.ErrNoSlices before version 5, and with ErrPruned if the node no longer knows the homes of that time.
func (s *Slices) Cut(f *chain.Frame) (*slicing.Cut, error) {
	whole, err := s.slice(f)
	if err != nil {
		return nil, err
	}
	return &whole.Cut, nil
}

// Roster returns what [slicing.VerifyRoster] reads for the time after such a partial block. It fails if there are more members than most.
func (s *Slices) Roster(f *chain.Frame, set slicing.Set, most int) ([]byte, error) {
	whole, err := s.slice(f)
	if err != nil {
		return nil, err
	} else if count := whole.homes.Members(set); count > most {
		return nil, fmt.Errorf("%w: these have %d, and the limit is %d", ErrTooManyMembers, count, most)
	}
	return whole.homes.AppendRoster(nil, &whole.Cut, set), nil
}

func (s *Slices) slice(f *chain.Frame) (*sliced, error) {
	return s.cuts.get(&f.Header, func() (*sliced, error) {
		before, err := s.homesBefore(&f.Header)
		if err != nil {
			return nil, err
		}
		cut, after, err := before.Cut(f, s.blocks.sideBySide)
		if err != nil {
			return nil, err
		}
		if f.Header.Seq >= s.blocks.published.Load().first() {
			s.past.forgetBefore(s.Oldest())
		} else if final, err := s.blocks.Header(f.Header.Seq); err == nil && final.Hash == f.Header.Hash { // It may have been revoked.
			s.past.keep(f.Header.Seq, after)
		}
		return &sliced{*cut, after}, nil
	})
}

func (s *Slices) homesBefore(h *chain.Header) (*slicing.Directory, error) {
	v := s.blocks.published.Load()
	switch parent := h.Seq - 1; {
	case !chain.Protocol(h.Version).Rules().Slices:
		return nil, slicing.ErrNoSlices
	case parent > v.shown || parent >= v.first() && v.entry(parent).Header.Hash != h.Parent:
		return nil, fmt.Errorf("the parent of partial block %d: %w", h.Seq, ErrNotFound)
	case parent >= v.first():
		return v.entry(parent).homes, nil
	}
	if homes, known := cmp.Or(s.past.nearest(h.Seq-1), v.entry(v.first()).homes).Before(h.Seq-1, s.blocks.sideBySide); known {
		return homes, nil
	}
	return nil, fmt.Errorf("the homes before partial block %d: %w", h.Seq, ErrPruned)
}

// Closing returns the anchor of the header that closes the final block which has a partial block.
func (s *Slices) Closing(seq uint64) (chain.Anchor, error) {
	v := s.blocks.published.Load()
	closing, err := s.blocks.seek(v, min(seq, v.final), func(h *chain.Header) bool { return h.Closes })
	if err != nil {
		return chain.Anchor{}, err
	}
	return s.blocks.anchor(v, closing, closing)
}
