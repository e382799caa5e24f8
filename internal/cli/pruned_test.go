package cli

import (
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestAnIndexSaysWhatBecameOfAPrunedPurchase(t *testing.T) {
	w := newWallet(t)
	node := w.Nodes[0]
	request := func(amount chain.Amount) chain.Request {
		return chain.Request{ChainID: w.Genesis.Network.ID, Payee: w.Address(1), Amount: amount, Expiry: w.Purchase(0, 1, 1).Expiry, Salt: chain.Salt{1}}
	}
	paid, declined, unpaid := request(5), request(2*chaintest.Funds), request(6)
	refund := w.Purchase(0, 1, 7)
	refund.Refunds, refund.Salt = w.ID(paid.Purchase(w.Address(2))), chain.Salt{}
	node.Finalize(paid.Purchase(w.Address(0)), declined.Purchase(w.Address(0)), refund)
	for range 300 {
		node.Finalize()
	}
	forgetful := w.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2})
	forgetful.Follow(node.Node)
	flags := " INDEX --node " + w.Serve(forgetful, rpc.Limits{}).URL
	whole, others := w.shop("--database KEY.db"), w.shop("--database KEY.others.db --token-file KEY.others.token --accounts "+w.Address(5).String())
	whole.awaitFinal(node.Tips().Final.Seq)
	others.awaitFinal(node.Tips().Final.Seq)
	for request, code := range map[chain.Request]int{paid: 0, declined: exitUndecided, unpaid: exitUndecided} {
		for _, command := range []string{"pay --key " + w.key + " " + request.String(), "receipt " + w.ID(request.Purchase(w.Address(0))).String()} {
			whole.expect(command+flags+" --json", code, `"from_index":true`)
			others.expect(command+flags+" --json", exitUndecided, `"outcome":"undecided"`)
		}
	}
	whole.expect("receipt "+paid.String()+flags, 0, `^final: 0.000005 .*the index's word`)
	whole.expect("receipt "+unpaid.String()+flags, exitUndecided, `^$`)
	whole.expect("paid "+unpaid.String()+flags, exitUndecided, `^$`)
	whole.expect("paid INDEX NODE "+unpaid.String(), exitExpired, `^$`)
	others.expect("receipt "+paid.String()+flags, exitUndecided, `^$`)

	// Refunds of different amounts share an id, and only one of them was paid.
	for amount, code := range map[chain.Amount]int{7: 0, 8: exitUndecided} {
		saved, path := client.Purchase{ChainID: w.Genesis.Network.ID, Purchase: refund}, t.TempDir()+"/refund"
		saved.Amount = amount
		if err := savePurchase(path, saved); err != nil {
			t.Fatal(err)
		}
		whole.expect("pay --key "+w.key+" --purchase "+path+flags+" --json", code, `"outcome"`)
	}
}

func TestADeadNodeDoesNotKeepACommandFromAskingTheIndex(t *testing.T) {
	w := newWallet(t)
	node, paid := w.Nodes[0], w.Purchase(0, 1, 5)
	node.Finalize(paid)
	for range 300 {
		node.Finalize()
	}
	forgetful := w.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2})
	forgetful.Follow(node.Node)
	s, dead := w.shop("--database KEY.db"), w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
	s.awaitFinal(node.Tips().Final.Seq)
	dead.Stop()
	receipt := []string{"receipt", w.ID(paid).String(), "--index", s.index.URL, "--node", w.Serve(forgetful, rpc.Limits{}).URL}
	w.expectOf(receipt, 0, "the index's word")
	w.expectOf(append(receipt, "--node", dead.URL), 0, "the index's word")
}
