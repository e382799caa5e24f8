package verify

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestNodesAreAskedForTheirOwnSubBlocksAndOneFullBlockAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var underWay atomic.Int32
		block := Remote(func(_ context.Context, params api.BlockParams) (api.Block, error) {
			if params.SubBlocks {
				defer underWay.Add(-1)
				if n := underWay.Add(1); n > 1 || !params.Local {
					t.Errorf("%d calls are under way, with %+v", n, params)
				}
				time.Sleep(time.Second)
			}
			return api.Block{Partials: []api.Partial{{Header: chain.Header{Count: 12_500}}}}, nil
		}, 16)
		var calls sync.WaitGroup
		for number := range uint64(16) {
			calls.Go(func() { _, _ = block(t.Context(), api.BlockParams{Number: number + 1, SubBlocks: true}) })
		}
		calls.Wait()
	})
}

func TestARateLimitIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		block := Remote(func(context.Context, api.BlockParams) (api.Block, error) {
			if calls++; calls%20 != 0 {
				return api.Block{}, api.Errorf(api.CodeRateLimited, "too many")
			}
			return api.Block{}, nil
		}, 1)
		if _, err := block(t.Context(), api.BlockParams{Number: 1, SubBlocks: true}); err != nil {
			t.Error(err)
		}
	})
}
