package index

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// sealsFrom is a node that has joined by a snapshot, and can prove no seal before that seq.
type sealsFrom uint64

func (sealsFrom) Network() *chain.Network {
	network := chain.Network{Committee: new(chain.Committee)}
	network.Protocol = chain.LatestProtocol
	return &network
}

func (first sealsFrom) AwaitSeal(ctx context.Context, at chain.Position) (*chain.SealProof, error) {
	if at.Seq < uint64(first) {
		<-ctx.Done()
	}
	return new(chain.SealProof), ctx.Err()
}

func (sealsFrom) Status(context.Context) (api.Status, error) {
	return api.Status{Sealed: chain.Position{Seq: 1}}, nil
}

func storesAll(_ context.Context, seq uint64) (chain.Position, bool) {
	return chain.Position{Seq: seq}, true
}

func TestANodesStatusAloneSealsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch, events := make(sealWatch, 1), make(chan api.Event)
		go func() { _ = watch.run(t.Context(), sealsFrom(9), storesAll, events, func(error) {}) }()
		watch <- chain.Position{Seq: 2}
		select {
		case event := <-events:
			t.Errorf("it calls %d sealed", event.Position.Seq)
		case <-time.After(time.Minute):
		}
	})
}

func TestASealThatNobodyCanProveDoesNotHoldUpLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch, events := make(sealWatch, 1), make(chan api.Event)
		go func() { _ = watch.run(t.Context(), sealsFrom(2), storesAll, events, func(error) {}) }()
		watch <- chain.Position{Seq: 1}
		watch <- chain.Position{Seq: 2}
		select {
		case event := <-events:
			if event.Position.Seq != 2 {
				t.Errorf("it calls %d sealed", event.Position.Seq)
			}
		case <-time.After(time.Minute):
			t.Error("it still waits for the first")
		}
	})
}
