package sliced

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/slicing"
)

// A hub is a node as the slicefeed.Source of its own children.
type hub struct{ *node }

func (h hub) check(set slicing.Set) error {
	if !h.chain.Slices.Covers(set) {
		return api.Errorf(api.CodePruned, "this hub does not follow all of those slices")
	}
	return nil
}

// AppendCut implements slicefeed.Source.
func (h hub) AppendCut(_ context.Context, b []byte, f *chain.Frame, set slicing.Set) ([]byte, error) {
	if err := h.check(set); err != nil {
		return nil, err
	}
	cut, err := h.chain.Cut(&f.Header)
	if err != nil {
		return nil, err
	}
	return cut.Append(b, set), nil
}

// Status implements slicefeed.Source.
func (h hub) Status() slicefeed.Status {
	now := h.now() // first, so that a pause in the middle makes the word look older
	outlook := h.outlook.Load()
	status := slicefeed.Status{Clock: now, Age: outlook.Age(now), Lane: outlook.Lane, Header: outlook.head}
	if h.chain.Forks().Open() != nil || h.chain.Epochs.Obstacle() != nil {
		status.Age = tree.MaxAge
	}
	return status
}

// Start implements slicefeed.Source. It asks a parent, since the proof of a home's members rests on all other homes.
func (h hub) Start(ctx context.Context, set slicing.Set, back uint64) (start *slicefeed.Start, err error) {
	if err := h.check(set); err != nil {
		return nil, err
	}
	tips := h.chain.Tips()
	back = min(back, tips.Final.Seq+1-tips.Oldest)
	err = api.Errorf(api.CodeBehind, "this hub has no parent to ask")
	for _, p := range h.inTurn() {
		if start, err = h.startFrom(ctx, p, set, back); err == nil && start.Anchor.Headers[0].Seq+1 < h.chain.Tips().Oldest {
			start, err = h.startFrom(ctx, p, set, back/2) // That parent lags, or the hub has pruned meanwhile.
		}
		if err == nil {
			break
		} else if told, ok := errors.AsType[lie](err); ok {
			h.lied(p, told)
		}
	}
	return start, err
}

func (h hub) startFrom(ctx context.Context, p *parent, set slicing.Set, back uint64) (*slicefeed.Start, error) {
	hops, refusal := p.hopsFor(ctx)
	if refusal != nil {
		return nil, refusal
	}
	conn, err := h.dial(ctx, slicefeed.StatingHops(p.url, hops), slicefeed.Request{Slices: set, Epoch: chain.MaxEpoch, Back: back})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	for {
		message, err := conn.Next()
		if err != nil {
			return nil, err
		}
		if start, ok := message.(*slicefeed.Start); ok { // If it were false, the child would blame the hub.
			if _, err = start.Anchor.Verify(h.chain.Network()); err == nil {
				_, err = slicing.VerifyRoster(start.Roster, &start.Anchor.Headers[0], set)
			}
			return start, judge(err)
		}
	}
}
