package slicefeed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

// A cut with over smallCut receipts takes its turn with the others of that size, so that they cannot hold up the shops' nodes.
const smallCut = 256

// turnPatience is how long a start or a large cut waits for its turn.
const turnPatience = 20 * time.Second

// Full is the Source of a node that has the ledger.
type Full struct {
	replica       *replica.Reader
	status        func() Status
	starts, large limit.Semaphore
}

// NewFull returns the Source of a replica. It takes status for [Source.Status].
func NewFull(r *replica.Reader, status func() Status) *Full {
	return &Full{r, status, limit.PerProcessors(4), limit.PerProcessors(4)}
}

// Status implements Source.
func (s *Full) Status() Status { return s.status() }

func tooBusy() error {
	return api.Errorf(api.CodeOverloaded, "this node is too busy with its other sliced nodes").After(retryHint)
}

// AppendCut implements Source.
func (s *Full) AppendCut(ctx context.Context, b []byte, f *chain.Frame, set slicing.Set) ([]byte, error) {
	whole, err := s.replica.Slices.Cut(f)
	if err != nil {
		return nil, err
	}
	size := len(set)
	for _, id := range set {
		size += len(whole.Of(id))
	}
	if size > smallCut {
		if !s.large.Acquire(ctx, turnPatience) {
			return nil, tooBusy()
		}
		defer s.large.Release()
	}
	return whole.Append(b, set), nil
}

// Start implements Source.
func (s *Full) Start(ctx context.Context, set slicing.Set, back uint64) (*Start, error) {
	if !s.starts.Acquire(ctx, turnPatience) {
		return nil, tooBusy()
	}
	defer s.starts.Release()
	final := s.replica.Tip(chain.Final).Seq
	for back = min(back, final-min(final, s.replica.Slices.Oldest())); ; back /= 2 {
		start, err := s.startAt(final-back, set)
		if back == 0 || !errors.Is(err, replica.ErrPruned) && !errors.Is(err, slicing.ErrNoSlices) {
			return start, err
		}
	}
}

// startAt returns the Start at the end of the final block that has a partial block.
func (s *Full) startAt(seq uint64, set slicing.Set) (*Start, error) {
	if seq == 0 {
		return nil, fmt.Errorf("%w, and a final block", slicing.ErrNoSlices)
	}
	anchor, err := s.replica.Slices.Closing(seq)
	if err != nil {
		return nil, err
	}
	start, closing := &Start{Anchor: anchor, Succession: s.replica.Epochs.Succession()}, anchor.Headers[0].Seq
	var known bool
	if start.Edge, known = s.replica.Ancestry().EdgeAt(closing); !known {
		return nil, fmt.Errorf("the hashes before partial block %d: %w", closing, replica.ErrPruned)
	}
	frame, err := s.replica.Frame(closing)
	if err == nil {
		start.Roster, err = s.replica.Slices.Roster(frame, set, MaxMembers)
	}
	return start, err
}
