package rpc_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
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
