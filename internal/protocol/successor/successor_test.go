package successor_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/replica"
)

func newNode() (*chaintest.Network, *chaintest.Node) {
	network := chaintest.NewNetwork(3, 4, 1000)
	return network, network.NewNode(replica.Options{CheckpointEvery: 3})
}

func TestEveryGenerationKeepsTheWholeLedger(t *testing.T) {
	for seed := range uint64(8) {
		dice, network := rand.New(rand.NewPCG(seed, 0)), chaintest.NewNetwork(3, 4, 1000)
		network.Opening = network.Opening.WithSmallSections()
		node, issuer := network.NewNode(replica.Options{CheckpointEvery: 3}), network.Address(3)
		funding := network.Fund(0, 1000)
		addresses := []chain.Address{network.Address(0), network.Address(1), issuer, funding.Payee}
		node.Finalize(funding)
		node.FinalizeActs(network.Act(0, &chain.SetCap{Issuer: issuer, Cap: 500}))
		for generation := range uint64(3) {
			node.FinalizeActs(network.Act(generation, &chain.Issue{Issuer: issuer, To: issuer, Amount: 7}, network.AccountKeys[3]))
			if sent := node.ProposeTransfers(true, network.Transfer(0, generation, 1, 5)); sent.Receipts[0].Outcome != chain.Paid {
				t.Fatalf("seed %d: the transfer with nonce %d is %v", seed, generation, sent.Receipts[0].Outcome)
			}
			node.ChangeValidators(network.Rekey(1))
			for range 1 + dice.IntN(4) {
				openings := network.Openings(0, dice.IntN(200))
				for _, p := range openings {
					addresses = append(addresses, p.Payee)
				}
				node.LockAt(node.Propose(openings...).Header.Seq) // The base closes no block.
			}

			network = node.Successor()
			heir := network.NewNode(replica.Options{CheckpointEvery: 3})
			for _, address := range addresses {
				want, _ := node.Balance(address, chain.Locked)
				if got, _ := heir.Balance(address, chain.Final); got != want {
					t.Fatalf("seed %d: %v has %v, and had %v", seed, address, got, want)
				}
			}
			was, is := node.Head().Governance(), heir.Head().Governance()
			if is.Supply != was.Supply || is.Supply != network.NewLedger().Total() || !reflect.DeepEqual(is.Issuers, was.Issuers) || is.Issuers[0].Outstanding != chain.Amount(7*(generation+1)) {
				t.Fatalf("seed %d: %+v has become %+v", seed, was, is)
			}
			node = heir
		}
	}
}

func TestAccountsThatHadOutgrownTheReserveStayFree(t *testing.T) {
	network, node := newNode()
	opening := network.Fund(0, 5)
	node.Finalize(opening)
	for range 9 {
		node.Finalize()
	}
	parent := node.Successor()
	// One account a day is free, and the second has been so since the first day ended.
	node = parent.NewNode(replica.Options{})
	node.Finalize(parent.Fund(1, 5))
	node.FinalizeActs(parent.Act(0, &chain.SetReserve{Reserve: 5, FreeAccountsPerDay: 1}))
	for age, want := range map[uint64]chain.Outcome{0: chain.Declined, replica.PartialsPerDay: chain.Paid} {
		network := node.Successor()
		*network.Opening = *network.Opening.Aged(age)
		if got := network.NewNode(replica.Options{}).ProposeTransfers(true, network.Transfer(1, 0, 0, 5)).Receipts[0].Outcome; got != want {
			t.Errorf("after %d partial blocks, emptying the account is %v", age, got)
		}
		if got := network.Network.Age(); got != 12 {
			t.Errorf("its two parents had 12 partial blocks, and its age is %d", got)
		}
	}
}

func TestTheBaseIsTheLastVoteWhosePayersHaveAllSigned(t *testing.T) {
	network, validator := newNode()
	validator.LockAt(validator.Seal(false, nil).Seq)
	voted := validator.Seal(false, nil, network.Signed(network.Purchase(0, 1, 5))...)
	forged := network.Signed(network.Purchase(0, 1, 6))
	forged[0].Signature[0]++
	validator.Seal(false, nil, forged...)
	if base := successor.From(validator.Writer, validator.Store, 0).Base(); base.Hash != voted.Hash {
		t.Errorf("a validator's base is %d", base.Seq)
	}
	reader := network.NewNode(replica.Options{})
	reader.Follow(validator)
	if base := successor.From(reader.Writer, reader.Store, 0).Base(); base.Seq != 1 {
		t.Errorf("a read node's base is %d", base.Seq)
	}
}

func TestAValidatorThatHasHeardOfAnotherSidesEpochKeepsItsVotes(t *testing.T) {
	network, validator := newNode()
	other := network.NewNode(replica.Options{})
	for range 3 {
		validator.LockAt(validator.Seal(false, nil).Seq)
	}
	voted := validator.Seal(false, nil, network.Signed(network.Purchase(0, 1, 5))...)
	other.ChangeValidators(network.Rekey(1))
	if err := validator.Epochs.Learn(other.Network().ProofsAfter(0)...); err != nil || validator.Network().Epoch != 1 {
		t.Fatalf("it has not learned the epoch: %v", err)
	}
	if base := successor.From(validator.Writer, validator.Store, 0).Base(); base.Hash != voted.Hash {
		t.Errorf("its base is %d, and it has voted for %d", base.Seq, voted.Seq)
	}
}

func TestAFolderCoversOnlyTheNodesWhoseChainsItHolds(t *testing.T) {
	network, node := newNode()
	standing := func(n *chaintest.Node) successor.Standing {
		head := n.Head().Header
		s, err := successor.StandingOf(network.Network, &api.Epochs{Lock: n.LatestLock(), Log: &api.LogEnd{Header: head, Term: head.Term}})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	others := map[string]*chaintest.Node{}
	branch := func(name string) *chaintest.Node {
		others[name] = network.NewNode(replica.Options{})
		others[name].Follow(node)
		return others[name]
	}
	branch("empty")
	node.Finalize()
	branch("behind")
	branch("overruled").Propose(network.Purchase(0, 1, 1))
	branch("forked").Finalize(network.Purchase(0, 1, 2))
	node.Finalize()
	node.Finalize()
	branch("level")
	branch("voted more").Propose()
	branch("locked more").Finalize()
	for name, other := range others {
		loses := name == "forked" || name == "voted more" || name == "locked more"
		if err := successor.From(node.Writer, node.Store, 0).Covers(standing(other)); errors.Is(err, successor.ErrLoss) != loses {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASuccessorNeverCallsAPurchaseOfItsParentExpired(t *testing.T) {
	network, node := newNode()
	paid := network.Purchase(0, 1, 5)
	node.Finalize(paid)
	next := node.Successor()
	heir := next.NewNode(replica.Options{})
	next.Slot += 1000
	unpaid := next.Purchase(0, 1, 5)
	next.Slot += 1000
	heir.Finalize()
	if answer, err := heir.Payments.Payment(network.ID(paid), 0, false); !errors.Is(err, replica.ErrPruned) {
		t.Errorf("a purchase that the parent paid is %s: %v", answer.State, err)
	}
	if answer, err := heir.Payments.Payment(next.ID(unpaid), 0, false); answer.State != api.StateExpired {
		t.Errorf("a purchase of its own is %s: %v", answer.State, err)
	}
}

func FuzzInheritance(f *testing.F) {
	network, node := newNode()
	node.Finalize(network.Openings(0, 3)...)
	var genuine bytes.Buffer
	drafted, err := successor.From(node.Writer, node.Store, 0).Draft(successor.Terms{End: network.EndProof().Act, Validators: network.Network.Validators}, &genuine)
	if err != nil {
		f.Fatal(err)
	}
	for i := range genuine.Len() {
		spoilt := bytes.Clone(genuine.Bytes())
		spoilt[i]++
		f.Add(spoilt)
		f.Add(spoilt[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := network.Successor(drafted, data); (err == nil) != bytes.Equal(data, genuine.Bytes()) {
			t.Fatalf("got %v", err)
		}
	})
}
