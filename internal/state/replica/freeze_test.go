package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestNoKindOfPaymentEmptiesAFrozenAccount(t *testing.T) {
	const debtor, friend, customer = 0, 1, 2
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 4, 1000)
	node, officers := network.NewNode(replica.Options{CheckpointEvery: 2}), network.OperatorKeys[:2]
	valid := func(p chain.Purchase, err error) chain.Purchase {
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	expect := func(want chain.Reason, executed *replica.Executed) {
		t.Helper()
		for _, r := range executed.Receipts {
			if r.Reason != want || !r.Outcome.Settles() {
				t.Errorf("a %s is %v for %v, want %v", r.Kind().Name, r.Outcome, r.Reason, want)
			}
		}
	}
	until, gift := chain.Sale{HoldUntil: 100_000}, []chain.Part{{Payee: network.Address(friend), Amount: 4}}
	owes, isOwed := valid(network.Purchase(debtor, friend, 5).WithSale(until)), valid(network.Purchase(customer, debtor, 5).WithSale(until))
	capture := func(by int, hold chain.Purchase, parts ...chain.Part) chain.Purchase {
		return valid(network.Purchase(by, by, 5).WithCapture(chain.Capture{Hold: network.ID(hold), From: hold.Payer, Parts: parts, Raised: len(parts)}))
	}
	about := chain.Case{Account: network.Address(debtor), Reference: "17"}
	expect(0, node.Finalize(owes, isOwed, network.Fund(0, 100)))
	expect(0, node.FinalizeActs(
		network.Act(0, &chain.SetCap{Issuer: about.Account, Cap: 10}),
		network.Act(0, &chain.Issue{Issuer: about.Account, To: about.Account, Amount: 10}, network.AccountKeys[debtor]),
		network.Act(0, &chain.SetCompliance{Keys: []chain.PublicKey{officers[0].Public(), officers[1].Public()}}),
		network.Act(0, &chain.Freeze{Case: about}, officers[0]),
		network.Act(0, &chain.Freeze{Case: chain.Case{Account: chaintest.EthereumAddress(0), Reference: "17"}}, officers[0]),
	))

	refund := network.Refund(network.Purchase(debtor, friend, 5), network.Purchase(friend, debtor, 5))
	expect(chain.PayerFrozen, node.Finalize(
		network.Purchase(debtor, friend, 5), refund, valid(network.Purchase(debtor, friend, 5).WithSale(until)),
		valid(network.Purchase(debtor, customer, 5).WithSale(chain.Sale{Parts: gift})), capture(friend, owes), capture(debtor, isOwed, gift...),
	))
	expect(chain.PayerFrozen, node.ProposeTransfers(true, network.Transfer(0, 0, 1, 5)))
	expect(chain.PayerFrozen, node.FinalizeActs(network.Act(1, &chain.Redeem{Issuer: about.Account, Amount: 5}, network.AccountKeys[debtor])))
	expect(0, node.Finalize(capture(debtor, isOwed), valid(network.Purchase(friend, friend, 0).WithRelease(network.ID(owes), about.Account))))

	for range 6 {
		node.Finalize()
	}
	restored := network.NewNode(replica.Options{})
	if err := restored.RestoreFrom(node); err != nil {
		t.Fatal(err)
	}
	restored.Follow(node)
	expect(chain.PayerFrozen, restored.Finalize(network.Purchase(debtor, friend, 5)))

	network = node.Successor()
	node = network.NewNode(replica.Options{})
	expect(chain.PayerFrozen, node.Finalize(network.Purchase(debtor, friend, 5)))
	expect(0, node.FinalizeActs(network.Act(1, &chain.Seize{Case: about, To: network.Address(3), Amount: chaintest.Funds - 100 + 10 + 5}, officers...)))
}
