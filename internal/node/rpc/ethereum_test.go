package rpc_test

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

func TestAHashThatSharesATransfersIDDoesNotGetItsReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize(f.Fund(0, 10))
		transfer := f.Transfer(0, 0, 1, 1)
		f.node.LockAt(f.node.ProposeTransfers(true, transfer).Header.Seq)
		hash := transfer.Transfer.Hash
		wantState(t, f.ask(api.PaymentParams{Transaction: hash}), api.StateFinal)
		hash[0]++
		for _, wait := range []chain.Level{0, chain.Final} {
			got := f.ask(api.PaymentParams{Transaction: hash, Proof: true, Wait: wait})
			wantState(t, got, api.StatePending)
			equal(t, got.Receipt == nil && got.Proof == nil, true)
		}
	})
}

func TestNewHeadsEndsRatherThanSkipWhatASnapshotLeftOut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		watcher := f.rawSocket()
		var heard string
		hear := func() error { return watcher.Read(func(message []byte, _ bool) { heard = string(message) }) }
		watcher.Send(nil, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["newHeads"]}`))
		must(t, hear())
		f.node.Finalize()
		must(t, hear())
		equal(t, strings.Contains(heard, `"number":"0x1"`), true)

		source := f.NewNode(replica.Options{})
		source.Follow(f.node.Node)
		for range 200 {
			source.Finalize()
		}
		must(t, f.node.RestoreFrom(source))
		f.node.Follow(source)
		if hear() == nil {
			t.Errorf("the next head is %s", heard)
		}
	})
}

func TestNewHeadsWaitsForARestartToBegin(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.FirstProtocol)
		f.node.Finalize()
		watcher, heard := f.rawSocket(), make(chan string, 10)
		go func() {
			for watcher.Read(func(message []byte, _ bool) { heard <- string(message) }) == nil {
			}
		}()
		time.Sleep(time.Second)
		watcher.Send(nil, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["newHeads"]}`))
		receive(t, heard)
		f.node.CloseBlock()
		must(t, f.node.RestartAfterHead(8))
		time.Sleep(time.Second)
		equal(t, len(heard), 0)
		f.node.EnterEpoch()
		f.node.Finalize()
		equal(t, strings.Contains(receive(t, heard), `"number":"0x2"`), true)
	})
}

func TestOneClientCannotTakeEverySubscriptionToNewHeads(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{ConnectionSubscriptions: 20_000})
		watch := func(on *socket.Socket, count int) (refused bool) {
			on.Send(nil, []byte(batchOf(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["newHeads"]}`, count)))
			must(t, on.Read(func(message []byte, _ bool) { refused = strings.Contains(string(message), "too_many_subscriptions") }))
			return refused
		}
		for greedy := f.rawSocket(); !watch(greedy, 1000); {
		}
		equal(t, watch(f.rawSocket(), 1), false)
	})
}

func TestANodeWithoutTheWholeHistoryPassesATransferOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node = f.Serve(f.NewNode(replica.Options{Retain: 2}), rpc.Limits{})
		f.conn = f.dial(f.node)
		for range 400 {
			f.node.Finalize()
		}
		transfer := f.Transfer(0, 0, 1, 1)
		wantError(t, f.ask(api.PaymentParams{ID: transfer.ID}).err, api.CodePruned, "")
		wantState(t, f.send(transfer), api.StateAccepted)
	})
}

func TestEthersGetsItsFeesAtAModestRate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 200})
		f.node.Finalize()
		_, body := f.http("POST", "/", `[{"jsonrpc":"2.0","id":1,"method":"eth_getBlockByNumber","params":["latest",false]},
			{"jsonrpc":"2.0","id":2,"method":"eth_gasPrice"},{"jsonrpc":"2.0","id":3,"method":"eth_maxPriorityFeePerGas"}]`)
		equal(t, strings.Count(body, `"result"`), 3)
	})
}
