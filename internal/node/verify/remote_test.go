package verify

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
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

// The headers claim full partial blocks, whose receipts or sub-blocks each fill an answer.
func TestABlockThatIsTooLargeForOneAnswerComesInPieces(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	node := network.NewNode(replica.Options{})
	node.Seal(false, nil, network.Signed(network.Purchase(0, 1, 1))...)
	last := node.Seal(true, nil, network.Signed(network.Purchase(0, 1, 2))...)
	node.LockAt(node.Seal(false, nil).Seq)
	inflated := func(params api.BlockParams) (api.Block, error) {
		block, err := node.Block(params)
		for i := range block.Partials {
			block.Partials[i].Header.Count = chain.MaxPartialPayments
		}
		return block, err
	}
	everything := api.BlockParams{Number: last.Block, Receipts: true, SubBlocks: true}
	got, err := Remote(func(_ context.Context, params api.BlockParams) (api.Block, error) {
		block, err := inflated(params)
		pieces := 0
		for _, partial := range block.Partials {
			pieces += len(partial.Receipts) + len(partial.SubBlocks)
		}
		if pieces > 1 {
			return api.Block{}, errors.New("the answer is too large")
		}
		return block, err
	}, last.Block)(t.Context(), everything)
	want, failure := inflated(everything)
	if check(t, errors.Join(err, failure)); len(got.Partials) != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
