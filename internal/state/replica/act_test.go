package replica_test

import (
	"errors"
	"reflect"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func expectOutcomes(t *testing.T, executed *replica.Executed, want ...chain.Outcome) {
	t.Helper()
	for i, receipt := range executed.Receipts {
		if receipt.Outcome != want[i] {
			t.Fatalf("receipt %d is %v, want %v", i, receipt.Outcome, want[i])
		}
	}
}

func TestAnIssueIsNeverRepeatedByANodeThatGotItsStateAnyWay(t *testing.T) {
	n := chaintest.NewNetwork(3, 2, firstSlot)
	source, issuer, key := n.NewNode(replica.Options{CheckpointEvery: 2}), n.Address(0), n.AccountKeys[0]
	issue := n.Act(0, &chain.Issue{Issuer: issuer, To: n.Address(1), Amount: 300 * chain.Unit, Reference: "wire 1"}, key)
	executed := source.FinalizeActs(
		n.Act(0, &chain.SetCap{Issuer: issuer, Cap: 1000 * chain.Unit}), issue, issue,
		n.Act(1, &chain.Redeem{Issuer: issuer, Amount: chaintest.Funds + 1}, key),
		n.Act(2, &chain.Redeem{Issuer: issuer, Amount: 40 * chain.Unit}, key),
	)
	expectOutcomes(t, executed, chain.Paid, chain.Paid, chain.Duplicate, chain.Declined, chain.Paid)
	if reason := executed.Receipts[3].Reason; reason != chain.InsufficientFunds {
		t.Errorf("the redemption was declined for %v", reason)
	}
	frame, err := source.DecodeFrame(source.AppendFrame(nil, &executed.Frame))
	if err != nil || !reflect.DeepEqual(frame.Receipts, executed.Receipts) {
		t.Fatalf("the acts do not survive a frame: %v", err)
	}
	n.Slot += 1000 // The replay memory forgets.
	for range 6 {
		source.Finalize()
	}
	follower, restored := n.NewNode(replica.Options{}), n.NewNode(replica.Options{})
	follower.Follow(source)
	if err := restored.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	restored.Follow(source)
	source.Restart()
	for name, node := range map[string]*chaintest.Node{"restarted": source, "following": follower, "restored": restored} {
		expectOutcomes(t, node.FinalizeActs(issue), chain.Void)
		state, _ := node.Governance(chain.Final)
		first, _ := node.Balance(issuer, chain.Final)
		second, _ := node.Balance(n.Address(1), chain.Final)
		if first != 60*chain.Unit || second != 400*chain.Unit || state.Supply != first+second {
			t.Errorf("the %s node has balances of %v and %v, and a supply of %v", name, first, second, state.Supply)
		}
	}
}

func TestOneFundedKeyOpensOnlyAsManyAccountsAsItHasReserves(t *testing.T) {
	n := chaintest.NewNetwork(3, 1, firstSlot)
	node, reserve := n.NewNode(replica.Options{}), 40*chain.Unit
	node.FinalizeActs(n.Act(0, &chain.SetReserve{Reserve: reserve}))
	pay := func(payer chain.Address, payee byte, amount chain.Amount) chain.Purchase {
		p := n.Purchase(0, 0, amount)
		p.Payer, p.Payee = payer, chain.Address{payee}
		return p
	}
	funded, first := n.Address(0), chain.Address{1}
	expectOutcomes(t, node.Finalize(
		pay(funded, 1, reserve-1), // too little to open an account
		pay(funded, 1, reserve),
		pay(first, 2, reserve), // The same money cannot open the next.
		pay(funded, 2, reserve),
		pay(funded, 1, 20*chain.Unit), // An account of the genesis may be emptied.
		pay(first, 2, 20*chain.Unit+1),
		pay(first, 2, 20*chain.Unit),
	), chain.Declined, chain.Paid, chain.Declined, chain.Paid, chain.Paid, chain.Declined, chain.Paid)
}

func TestANodeNamesOnlyTheFinalActOnAVersion(t *testing.T) {
	n := chaintest.NewNetwork(3, 2, firstSlot)
	node := n.NewNode(replica.Options{CheckpointEvery: 2})
	revoked, first, second := n.Act(0, &chain.SetReserve{Reserve: 1}), n.Act(0, &chain.SetReserve{Reserve: 2}), n.Act(1, &chain.SetReserve{})
	node.LockAt(node.Seal(true, nil).Seq)
	node.Seal(false, nil, *n.Wrap(revoked))
	restored := n.NewNode(replica.Options{})
	restored.Follow(node)
	if _, err := node.Payments.Act("reserve", 0); !errors.Is(err, replica.ErrNotFound) {
		t.Errorf("while the act is provisional: %v", err)
	}
	node.Fork(node.Tips().Locked.Seq)
	node.Finalize()
	node.FinalizeActs(first, revoked) // The second of these is void.
	node.FinalizeActs(second)
	for range 6 {
		node.Finalize()
	}
	node.Restart()
	for version, want := range []*chain.Act{first, second} {
		answer, err := node.Payments.Act("reserve", uint64(version))
		if err != nil {
			t.Fatal(err)
		}
		if level, err := answer.Proof.Verify(n.Network, &answer.Receipt.Receipt); level != chain.Final || answer.Receipt.Act.Digest() != want.Digest() {
			t.Errorf("version %d was used by %+v, at %v: %v", version, answer.Receipt.Act, level, err)
		}
	}
	if err := restored.RestoreFrom(node); err != nil {
		t.Fatal(err)
	}
	if _, err := restored.Payments.Act("reserve", 0); !errors.Is(err, replica.ErrPruned) {
		t.Errorf("a node that saw the revoked act, and then jumped to a snapshot: %v", err)
	}
}
