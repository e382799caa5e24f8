// Package omit is the fault that makes a parent lie to its sliced children. No node imports it: a devnet or a test passes it in.
package omit

import (
	"context"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/slicing"
)

// A Fault falsifies every cut that has a receipt, while it is on. In turn it hides one, or changes its amount, its outcome or its signer.
type Fault struct {
	Chain chain.Hash
	On    atomic.Bool
	// While, if not nil, also turns it on.
	While func() bool
	// Lies counts the cuts that it has falsified.
	Lies atomic.Int64
}

// Wrap returns the source that suffers from the fault.
func (f *Fault) Wrap(honest slicefeed.Source) slicefeed.Source { return liar{honest, f} }

type liar struct {
	slicefeed.Source
	*Fault
}

func (l liar) AppendCut(ctx context.Context, b []byte, frame *chain.Frame, set slicing.Set) ([]byte, error) {
	truth, err := l.Source.AppendCut(ctx, b, frame, set)
	if err != nil || !l.On.Load() && (l.While == nil || !l.While()) {
		return truth, err
	}
	cut, err := slicing.Verify(truth[len(b):], l.Chain, set)
	if err != nil {
		return nil, err
	}
	// Only the terms of a purchase can be changed without signing anew.
	victim := slices.IndexFunc(cut.Receipts, func(r chain.Receipt) bool { return r.Enclosure() == nil })
	if victim < 0 {
		return truth, nil
	}
	switch r := &cut.Receipts[victim]; l.Lies.Add(1) % 4 {
	case 1:
		cut = cut.Without(victim)
	case 2:
		r.Amount++
	case 3:
		r.Outcome, r.Reason = r.Outcome%chain.Void+1, 0
	default:
		r.Signer[0]++
	}
	return cut.Append(b, set), nil
}
