package sliced

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

const (
	// gapPatience is how long the other parents have to show that they can bring what one lacks. It outlasts a dial that hangs, and the pause after that.
	gapPatience = deadAfter + 2*longestPause
	// gapHorizon is within what time a parent must promise to close a gap, unless it gains on the chain.
	gapHorizon = time.Minute
)

var errGap = errors.New("it lacks the history that this node needs, which another parent may have")

// A gap is history that a parent has offered to skip. It is open while the node's lock is before its end.
type gap struct {
	// end is the seq of the first offer's base, and opened when that came.
	end    uint64
	opened time.Time
	// The others' present trial began at this time, with this lock.
	tried     time.Time
	triedFrom uint64
}

// hopeless takes an offer to go on after a base, and reports whether the other parents have had their trial, and are not closing the gap.
func (g *gap) hopeless(base, locked uint64) bool {
	now := time.Now()
	if locked >= g.end {
		g.end, g.opened, g.tried, g.triedFrom = base, now, now, locked
	}
	trial := now.Sub(g.tried)
	if trial < gapPatience {
		return false
	}
	pace := float64(locked-g.triedFrom) / trial.Seconds()
	if gains, closes := pace*chain.PartialInterval.Seconds() >= 1.5, pace*gapHorizon.Seconds() >= float64(g.end-locked); !gains && !closes {
		return true
	}
	g.tried, g.triedFrom = now, locked
	return false
}

// waited returns for how many partial blocks the node has turned offers down. It asks for so many more, or waiting would widen the gap.
func (g *gap) waited(locked uint64) uint64 {
	if locked >= g.end {
		return 0
	}
	return uint64(time.Since(g.opened) / chain.PartialInterval)
}

// maySkip reports whether to take a parent's offer to go on after a base. Nothing that the parent itself says can bring that about.
func (f *feed) maySkip(base, locked uint64) bool {
	f.parent.lacksAfter.Store(locked)
	mayHaveIt := func(p *parent) bool { return p.lacksAfter.Load() != locked && !p.isShunned() }
	return f.parent.gap.hopeless(base, locked) || !slices.ContainsFunc(f.parents, mayHaveIt)
}

// start takes a parent's offer to begin at a final block. If the node has begun, that leaves a gap in its history.
func (f *feed) start(ctx context.Context, s *slicefeed.Start) error {
	base := &s.Anchor.Headers[0]
	roster, err := slicing.VerifyRoster(s.Roster, base, f.chain.Slices)
	if err != nil {
		return err
	}
	var path *chain.Ancestor
	if locked := f.chain.Tip(chain.Locked); f.chain.HasBegun() && base.Seq > locked.Seq {
		if path, err = f.pathTo(ctx, s, locked); err != nil {
			return err
		}
	}
	return f.extend(func() error {
		skipped := f.chain.Tip(chain.Locked).Seq
		err := f.writer.Begin(&replica.SlicedStart{Anchor: s.Anchor, Ancestors: s.Edge, Roster: roster}, path)
		if err == nil && skipped > 0 {
			f.store.Commit() // Until then, headers that it has given up could be read as if they were final.
			f.log.Warn("no parent has the history that this node has missed, so its subscribers get a reset", "had", skipped, "goes_on_after", base.Seq)
		}
		return err
	})
}

// pathTo returns the path from the node's lock to the base of an offer, if the node may skip to that or the path shows a fork.
func (f *feed) pathTo(ctx context.Context, s *slicefeed.Start, locked *chain.Header) (*chain.Ancestor, error) {
	base := &s.Anchor.Headers[0]
	if _, err := s.Anchor.Verify(f.chain.Network()); err != nil {
		return nil, err
	}
	if !s.Conflict && !f.maySkip(base.Seq, locked.Seq) {
		return nil, errGap
	}
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	switch path, refusal := f.kept(ctx, locked.Seq, base); {
	case refusal != nil:
		return nil, refusal
	case s.Conflict && path != nil && path.Hash == locked.Hash:
		return nil, lief("it says that its chain contradicts this node's, which it goes on from")
	default:
		return path, nil
	}
}
