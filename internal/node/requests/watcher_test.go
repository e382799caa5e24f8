package requests

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestADeclineWakesOnlyTheWaitsThatAskedForDeclines(t *testing.T) {
	network := chaintest.NewNetwork(3, 3, 1000)
	node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, chaintest.Funds+1)
	defer node.Store.Close()
	node.Finalize()
	request := chain.Request{ChainID: network.Network.ID, Payee: purchase.Payee, Amount: purchase.Amount, Expiry: purchase.Expiry, Salt: chain.Salt{1}}
	index := NewIndex(node.Blocks, node.Payments, node)
	watcher, woken := NewWatcher(index, func() bool { return true }), map[bool]bool{}
	for _, declines := range []bool{false, true} {
		search := index.Search(request, declines)
		if _, err := search.Look(t.Context()); err != nil {
			t.Fatal(err)
		}
		watcher.Add(Wait{Search: search, Deadline: chain.Expiry(1 << 31).Time(), Abandoned: func() bool { return false }, Wake: func() { woken[declines] = true }})
	}
	node.Finalize(request.Purchase(network.Address(0)))
	if watcher.sweep(node.Blocks.Changed()); !woken[true] || woken[false] {
		t.Fatalf("a decline woke %v", woken)
	}
	node.Finalize(network.Purchase(0, 2, 1), request.Purchase(network.Address(2)))
	if watcher.sweep(node.Blocks.Changed()); !woken[false] {
		t.Error("the payment did not wake the other")
	}
}
