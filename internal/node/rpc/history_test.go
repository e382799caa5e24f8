package rpc_test

import (
	"sync/atomic"
	"testing"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestANodeThatHasYetToReadItsHistoryBackClaimsNoneOfIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var checked atomic.Bool
		f := start(t, rpc.Limits{})
		f.Checked = checked.Load
		node := f.NewNode(replica.Options{})
		for range 3 {
			node.LockAt(node.Seal(true, nil).Seq)
		}
		node.Store.Commit()
		conn := f.dial(f.Serve(node, rpc.Limits{}))
		for _, read := range []bool{false, true} {
			checked.Store(read)
			var answer api.Epochs
			must(t, conn.Call(t.Context(), api.MethodEpochs, api.EpochsParams{History: true}, &answer))
			equal(t, answer.History.Blocks.Any, 1)
			equal(t, answer.History.Blocks.All == 1, read)
		}
	})
}
