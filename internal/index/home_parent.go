package index

import (
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/slicing"
)

// followParent is [client.Parent.Follow] with the home's receipts. They come as on a running chain, so a keeper's token will do.
func (h *homeFeed) followParent(ctx context.Context, parent *client.Parent, rest api.SubscribeParams) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for rest.FromSeq <= parent.Base.Seq {
			rest.NoReceipts = h.whole == nil
			err := h.visitParent(ctx, parent, rest, func(event api.Event) bool {
				rest.FromSeq++
				return yield(event, nil) && rest.FromSeq <= parent.Base.Seq
			})
			if err == nil {
				h.whole = nil
				return
			} else if !errors.Is(err, errOtherFeed) {
				yield(api.Event{}, h.explain(err))
				return
			}
		}
	}
}

// visitParent reads one subscription. It returns nil once take wants no more.
func (h *homeFeed) visitParent(ctx context.Context, parent *client.Parent, rest api.SubscribeParams, take func(api.Event) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	bare, complete := make(chan api.Event), make(chan api.Event)
	group.Go(func() error {
		for event, err := range parent.Follow(ctx, rest) {
			if err == nil {
				err = send(ctx, bare, event)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(complete)
		return h.fill(ctx, h.cutsOfParent(parent), bare, complete)
	})
	for event := range complete {
		if !take(event) {
			cancel()
			_ = group.Wait()
			return nil
		}
	}
	return group.Wait()
}

func (h *homeFeed) cutsOfParent(parent *client.Parent) cutSource {
	return func(ctx context.Context, at chain.Position) (cut *slicing.Cut, err error) {
		var answer api.Slice
		params := api.SliceParams{Home: h.keeper, Seq: at.Seq, Hash: at.Hash}
		err = parent.Call(ctx, api.MethodSlice, params, &answer, func() (err error) {
			cut, _, err = verifySlice(parent.ChainID, params, &answer)
			return err
		})
		return cut, err
	}
}
