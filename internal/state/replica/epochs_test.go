package replica_test

import (
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func expectError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func rekeyAll(network *chaintest.Network) (edits []chain.Edit) {
	for _, v := range network.Network.Voters() {
		edits = append(edits, network.Rekey(v))
	}
	return edits
}

// overTheWire returns proofs as another node would decode them.
func overTheWire(t *testing.T, proofs chain.EpochProofs) chain.EpochProofs {
	t.Helper()
	decoded, err := chain.Decode[chain.EpochProofs](proofs.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	return *decoded
}

func TestTheGenesisAndTheProofsOfEpochsVerifyOldAndNewReceipts(t *testing.T) {
	network, node := newNode(replica.Options{})
	before := network.Purchase(0, 1, 1)
	node.Finalize(before)
	node.ChangeValidators(rekeyAll(network)...)
	joiner := chain.Edit{Kind: chain.AddValidator, Validator: chain.Validator(network.Network.Size()), Key: network.NewValidatorKey().Public(), Address: "joiner:7500"}
	node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator}, joiner)
	after := network.Purchase(0, 1, 1)
	node.Finalize(after)
	node.Restart()

	followed, err := network.Network.Follow(overTheWire(t, node.Network().ProofsAfter(0))...)
	if err != nil || followed.Epoch != 2 || followed.Has(0) || followed.Members() != network.Network.Members() || followed.Seats[joiner.Validator].Address != joiner.Address {
		t.Fatalf("got %+v, %v", followed, err)
	}
	for purchase, byGenesisAlone := range map[chain.Purchase]error{before: nil, after: chain.ErrUnknownEpoch} {
		answer, err := node.Payments.Payment(network.ID(purchase), 0, true)
		if err != nil {
			t.Fatal(err)
		}
		if level, err := answer.Proof.Verify(followed, &answer.Receipt.Receipt); level != chain.Final {
			t.Errorf("%s is %v: %v", purchase.Reference, level, err)
		}
		_, err = answer.Proof.Verify(network.Network, &answer.Receipt.Receipt)
		expectError(t, purchase.Reference, err, byGenesisAlone)
	}
}

func TestANodeLearnsEpochsFromBlocksOrFromProofs(t *testing.T) {
	network, source := newNode(replica.Options{CheckpointEvery: 4})
	source.ChangeValidators(rekeyAll(network)...)
	grow(network, source, 8)

	follower := network.NewNode(replica.Options{})
	if follower.Follow(source); follower.Network().Epoch != 1 {
		t.Errorf("the follower is in epoch %d", follower.Network().Epoch)
	}
	newcomer := network.NewNode(replica.Options{})
	expectError(t, "a snapshot before the proof", newcomer.RestoreFrom(source), chain.ErrUnknownEpoch)
	expectError(t, "the proof", newcomer.Epochs.Learn(source.Network().ProofsAfter(0)...), nil)
	expectError(t, "a snapshot after the proof", newcomer.RestoreFrom(source), nil)
}

func TestAnEpochEndsOnceAndNothingOfItFollows(t *testing.T) {
	network, node := newNode(replica.Options{})
	first, second := node.ValidatorsAct(network.Rekey(0)), node.ValidatorsAct(network.Rekey(1))
	expectOutcomes(t, node.FinalizeActs(first, network.Act(1, second.Change)), chain.Paid, chain.Declined)

	overrun := node.Build(true)
	expectError(t, "a header", node.Network().VerifyHeader(&overrun.Header), chain.ErrEpochEnded)
	expectError(t, "a certificate", node.Network().VerifyCertificate(network.Certify(&overrun.Header)), chain.ErrEpochEnded)
	_, err := node.Verify(node.Head(), &overrun.Frame)
	expectError(t, "a frame", err, chain.ErrLink)

	node.EnterEpoch()
	next := node.Build(true)
	expectError(t, "the new key's header", node.Network().VerifyHeader(&next.Header), nil)
	next.Header.Sign(network.Network.ID, network.ValidatorKeys[0])
	expectError(t, "the old key's header", node.Network().VerifyHeader(&next.Header), chain.ErrSignature)
	expectError(t, "the old key's vote", node.Network().VerifyCertificate(network.Certify(&next.Header)), chain.ErrSignature)
}

func TestARetiredKeysSubBlocksCountOnlyForAMoment(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.ChangeValidators(network.Rekey(0))
	end := node.Network().Base.Slot
	for _, test := range []struct {
		lane     chain.Validator
		issued   chain.Epoch
		lastSlot chain.Slot
		admitted bool
	}{{0, 0, end + 3, true}, {0, 0, end + 5, false}, {0, 1, end + 5, true}, {1, 0, end + 5, true}, {1, 2, end, false}} {
		sub := &chain.SubBlock{Chain: network.Network.ID, Lane: test.lane, Mark: chain.Mark{Epoch: uint64(test.issued.FirstRound())}, LastSlot: test.lastSlot}
		if node.Network().Admits(sub, 1) != test.admitted {
			t.Errorf("%+v", test)
		}
	}
}

func TestAChangeCanSkipEpochs(t *testing.T) {
	network, node := newNode(replica.Options{})
	expectOutcomes(t, node.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 8, Protocol: 1}})), chain.Paid)
	node.EnterEpoch()
	grow(network, node, 1)
	follower := network.NewNode(replica.Options{})
	if follower.Follow(node); follower.Network().Epoch != 8 || follower.Tips().Final != node.Tips().Final {
		t.Errorf("a new node ends in epoch %d", follower.Network().Epoch)
	}
}

func TestChangesThatWouldBreakTheChainAreDeclined(t *testing.T) {
	network := chaintest.NewNetwork(5, 2, 1000)
	remove := func(v chain.Validator) chain.Edit { return chain.Edit{Kind: chain.RemoveValidator, Validator: v} }
	add := func(v chain.Validator) chain.Edit {
		return chain.Edit{Kind: chain.AddValidator, Validator: v, Key: network.NewValidatorKey().Public(), Address: "joiner:7500"}
	}
	for name, next := range map[string]chain.NewEpoch{
		"a majority removed":    {Epoch: 1, Protocol: 1, Edits: []chain.Edit{remove(0), remove(1), remove(2)}},
		"a majority replaced":   {Epoch: 1, Protocol: 1, Edits: []chain.Edit{remove(0), add(0), remove(1), add(1), remove(2), add(2)}},
		"a key twice":           {Epoch: 1, Protocol: 1, Edits: []chain.Edit{{Kind: chain.RekeyValidator, Key: network.Network.Key(1)}}},
		"a key of zeros":        {Epoch: 1, Protocol: 1, Edits: []chain.Edit{{Kind: chain.RekeyValidator}}},
		"a seat that is filled": {Epoch: 1, Protocol: 1, Edits: []chain.Edit{add(4)}},
		"a gap in the seats":    {Epoch: 1, Protocol: 1, Edits: []chain.Edit{add(6)}},
		"no such validator":     {Epoch: 1, Protocol: 1, Edits: []chain.Edit{remove(5)}},
		"an epoch too late":     {Epoch: 0, Protocol: 1},
		"an older protocol":     {Epoch: 1},
	} {
		t.Run(name, func(t *testing.T) {
			node := network.NewNode(replica.Options{})
			if expectOutcomes(t, node.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: next})), chain.Declined); node.Network().Epoch != 0 {
				t.Error("an epoch began")
			}
		})
	}
}

func TestFalseProofsOfAnEpochAreRefused(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.ChangeValidators(network.Rekey(0))
	// Validators can sign any receipt, so the forger's headers are as good as the true ones.
	recertify := func(p *chain.EpochProof) {
		receipt, h := p.Act.Payment(p.Lane, p.Expiry).Unexecuted(), &p.Headers[0]
		receipt.Outcome = chain.Paid
		h.Receipts = receipt.Leaf()
		h.Sign(network.Network.ID, network.ValidatorKeys[h.Proposer()])
		p.Certificate = network.Certify(h)
	}
	for name, test := range map[string]struct {
		forge func(*chain.EpochProof)
		want  error
	}{
		"as it is":          {recertify, nil},
		"too few operators": {func(p *chain.EpochProof) { p.Act.Approvals = p.Act.Approvals[1:]; recertify(p) }, chain.ErrUnauthorized},
		"signed by validators": {func(p *chain.EpochProof) {
			p.Act = network.Act(0, p.Act.Change, network.ValidatorKeys...)
			recertify(p)
		}, chain.ErrUnauthorized},
		"an act that never ran": {func(p *chain.EpochProof) {
			p.Act = network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1}})
		}, chain.ErrProof},
		"a block that is open": {func(p *chain.EpochProof) { p.Headers[0].Closes = false; recertify(p) }, chain.ErrProof},
		"too few votes":        {func(p *chain.EpochProof) { p.Certificate.Votes = p.Certificate.Votes[1:] }, chain.ErrSignature},
		"no certificate":       {func(p *chain.EpochProof) { p.Certificate = nil }, chain.ErrProof},
		"another kind of act":  {func(p *chain.EpochProof) { p.Act = network.Act(0, &chain.SetReserve{}); recertify(p) }, chain.ErrProof},
	} {
		proof := overTheWire(t, node.Network().ProofsAfter(0))[0]
		test.forge(proof)
		expectError(t, name, network.NewNode(replica.Options{}).Epochs.Learn(proof), test.want)
	}
}

// forkOf returns evidence that two nodes have locked different partial blocks at a seq.
func forkOf(t *testing.T, a, b *chaintest.Node, seq uint64) *chain.Fork {
	t.Helper()
	first, ok := a.Forks().Prove(seq)
	second, also := b.Forks().Prove(seq)
	if !ok || !also {
		t.Fatal("a node cannot prove its lock")
	}
	return &chain.Fork{First: *first, Second: *second}
}

func TestRetiredKeysCannotHaltANode(t *testing.T) {
	network, node := newNode(replica.Options{})
	forger, bystander := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	grow(network, node, 1)
	grow(network, forger, 1)
	evidence := forkOf(t, node, forger, 1)
	if err := bystander.Forks().Record(evidence); err != nil || bystander.Forks().Open() == nil {
		t.Fatalf("the evidence halts nobody, even in its own epoch: %v", err)
	}
	node.ChangeValidators(rekeyAll(network)...)
	grow(network, node, 1)
	_ = node.Forks().Record(evidence)
	_ = node.Forks().Record(forkOf(t, node, forger, 1))
	_ = node.Forks().Check(&evidence.Second)
	if node.Forks().Open() != nil {
		t.Error("the node has halted")
	}
}

func TestTheLosingSideOfAPastForcedRestartHaltsOnlyItself(t *testing.T) {
	network, kept := newNode(replica.Options{})
	lost := network.NewNode(replica.Options{})
	grow(network, lost, 1)
	grow(network, kept, 3)
	restart := network.RestartProof(kept.LatestLock(), 1)
	expectError(t, "learning", errors.Join(kept.Epochs.Learn(restart), lost.Epochs.Learn(restart)), nil)
	expectError(t, "before it can tell", lost.Epochs.Obstacle(), nil)
	kept.EnterEpoch()
	grow(network, kept, 1)

	theirs, _ := kept.Forks().Prove(lost.Tips().Locked.Seq)
	expectError(t, "the restarted chain", lost.Forks().Check(theirs), replica.ErrFork)
	if _ = kept.Forks().Record(lost.Forks().Open()); kept.Forks().Open() != nil {
		t.Error("the losing side has halted the restarted chain")
	}
}

func TestNoRestartUndoesALockOrAnEpoch(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	restart, forced := network.OrdinaryRestartProof(node.LatestLock(), 8), network.RestartProof(node.LatestLock(), 8)
	grow(network, node, 1)
	expectError(t, "a later lock", node.Epochs.Learn(restart), chain.ErrEpochEnded)
	node.ChangeValidators(network.Rekey(0))
	expectError(t, "a later epoch", node.Epochs.Learn(forced), chain.ErrEpochEnded)
	expectError(t, "the obstacle", node.Epochs.Obstacle(), nil)
}

func TestAForcedRestartVerifiesOnlyBeforeVersionThree(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	restart := network.RestartProof(node.LatestLock(), 8)
	expectError(t, "version 3", node.Epochs.Learn(network.InVersion(3, restart)), chain.ErrForced)
	expectError(t, "version 2", node.Epochs.Learn(network.InVersion(2, restart)), nil)
}

func TestARestartCountsOnlyWithTheConsentOfItsValidators(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	other, base := network.RestartProof(node.LatestLock(), 2), node.LatestLock()
	node.ChangeValidators(network.Rekey(0))
	for name, forge := range map[string]func([]chain.Vote) []chain.Vote{
		"none":             func([]chain.Vote) []chain.Vote { return nil },
		"all but one":      func(votes []chain.Vote) []chain.Vote { return votes[1:] },
		"one repeated":     func(votes []chain.Vote) []chain.Vote { return slices.Repeat(votes[:1], len(votes)) },
		"another act's":    func([]chain.Vote) []chain.Vote { return other.Consents },
		"a lock's instead": func([]chain.Vote) []chain.Vote { return base.Certificate.Votes },
	} {
		unused, newcomer := network.RestartProof(base, 1), network.NewNode(replica.Options{})
		unused.Consents = forge(unused.Consents)
		if unused.Submit(chaintest.Submitter); newcomer.Epochs.Learn(unused) == nil {
			t.Errorf("%s: a new node took the restart", name)
		}
		if newcomer.Follow(node); newcomer.Tips().Final != node.Tips().Final {
			t.Errorf("%s: it does not follow the real epoch afterwards", name)
		}
	}
	// Those with new keys need not consent, as long as a majority does.
	for rekeyed, want := range map[int]error{2: chain.ErrUnauthorized, 1: nil} {
		restart := network.RestartProof(base, 2, []chain.Edit{network.Rekey(0), network.Rekey(1)}[:rekeyed]...)
		restart.Consents = restart.Consents[rekeyed:]
		restart.Submit(chaintest.Submitter)
		_, err := node.Network().Until(0).Follow(restart)
		expectError(t, "with new keys", err, want)
	}
}

func TestHalfOfItsValidatorsCannotBeginARestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	added := chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: network.NewValidatorKey().Public(), Address: "v3:7401"}
	for _, prove := range []func(*chain.Anchor, chain.Epoch, ...chain.Edit) *chain.EpochProof{network.RestartProof, network.OrdinaryRestartProof} {
		for consents, want := range map[int]error{2: chain.ErrUnauthorized, 3: nil} {
			restart := prove(node.LatestLock(), 8, network.Rekey(2), added)
			restart.Consents = restart.Consents[:consents]
			restart.Submit(chaintest.Submitter)
			_, err := node.Network().Follow(restart)
			expectError(t, "four validators", err, want)
		}
	}
}

func TestOnlyItsSubmitterCanUseARestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	restart := network.OrdinaryRestartProof(node.LatestLock(), 8)
	restart.Submit(network.AccountKeys[0])
	expectError(t, "a stranger completes it", node.Epochs.Learn(restart), chain.ErrUnauthorized)
	expectError(t, "the obstacle", node.Epochs.Obstacle(), nil)
}

func TestAnOrdinaryRestartUndoesNothingThatANodeHasLocked(t *testing.T) {
	for name, goOn := range map[string]func(*chaintest.Network, *chaintest.Node){
		"a later lock":  func(_ *chaintest.Network, node *chaintest.Node) { node.Finalize() },
		"a later epoch": func(n *chaintest.Network, node *chaintest.Node) { node.ChangeValidators(n.Rekey(0)) },
		"an epoch that it has only heard of": func(n *chaintest.Network, node *chaintest.Node) {
			ahead := n.NewNode(replica.Options{})
			ahead.Follow(node)
			ahead.ChangeValidators(n.Rekey(0))
			_ = node.Epochs.Learn(ahead.Network().Proof)
		},
		"a forced restart": func(n *chaintest.Network, node *chaintest.Node) {
			_ = node.Epochs.Learn(n.RestartProof(node.LatestLock(), 2))
		},
	} {
		for _, epoch := range []chain.Epoch{1, 8} {
			network, node := newNode(replica.Options{})
			grow(network, node, 1)
			restart, atBase := network.OrdinaryRestartProof(node.LatestLock(), epoch), network.NewNode(replica.Options{})
			atBase.Follow(node)
			goOn(network, node)
			before := node.Network()
			_ = node.Epochs.Learn(restart)
			if node.Network() != before || node.Epochs.Obstacle() != nil {
				t.Errorf("%s: it is in epoch %d after a restart into %d, and says %v", name, node.Network().Epoch, epoch, node.Epochs.Obstacle())
			}
			if err := atBase.Epochs.Learn(restart); err != nil || atBase.Network().Epoch != epoch {
				t.Errorf("%s: a node at the base answers %v", name, err)
			}
		}
	}
}

func TestANodeKnowsOfPartialBlocksThatItHoldsAndHasNotShown(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	ahead := network.NewNode(replica.Options{})
	ahead.Follow(node)
	ahead.ChangeValidators(network.Rekey(0))
	end, err := node.Verify(node.Head(), &ahead.Final().Frame)
	if err != nil {
		t.Fatal(err)
	}
	node.Adopt(end)
	node.Store.Commit()
	for _, when := range []string{"as it runs", "after a start"} {
		if head := node.Epochs.LogEnd(); head.Header.Hash != end.Header.Hash {
			t.Errorf("%s, its log ends at %d", when, head.Header.Seq)
		}
		node.Restart()
	}
}

func TestAnActThatSaysSoOverrulesARestartForGood(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	restart := network.RestartProof(node.LatestLock(), 8)
	node.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 8, Protocol: 1}, Overrules: 8}))
	node.EnterEpoch()
	grow(network, node, 1)
	for range 2 {
		before := node.Tips().Final
		expectError(t, "learning", errors.Join(node.Epochs.Learn(restart), node.Epochs.Obstacle()), nil)
		follower := network.NewNode(replica.Options{})
		if follower.Follow(node); follower.Network().LastRestart() != nil || follower.Tips().Final != before {
			t.Errorf("a new node ends at %v in epoch %d", follower.Tips().Final, follower.Network().Epoch)
		}
		node.ChangeValidators(network.Rekey(0))
	}
}

// Verifying an epoch allocates, so allocations stand for the work that a stranger can cause.
func TestAFalseRestartCostsNoCheckOfTheKnownEpochs(t *testing.T) {
	cost := func(epochs int) float64 {
		network, node := newNode(replica.Options{})
		grow(network, node, 1)
		restart := network.RestartProof(node.LatestLock(), chain.Epoch(epochs))
		restart.Act.Approvals = nil
		for range epochs {
			node.ChangeValidators(network.Rekey(0))
		}
		proofs := append(node.Network().ProofsAfter(0)[:epochs-1], restart)
		return testing.AllocsPerRun(3, func() {
			expectError(t, "learning", errors.Join(node.Epochs.Learn(proofs...), node.Epochs.Obstacle()), nil)
		})
	}
	if few, many := cost(2), cost(20); many > few+20 {
		t.Errorf("it takes %v allocations after 2 epochs, and %v after 20", few, many)
	}
}

func TestAChangeThatWasSignedBeforeARestartIsDeclinedAfterIt(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	late := node.ValidatorsAct(network.Rekey(0))
	expectError(t, "learning", node.Epochs.Learn(network.RestartProof(node.LatestLock(), 1)), nil)
	node.EnterEpoch()
	expectOutcomes(t, node.FinalizeActs(late), chain.Declined)
}

func TestOnlyThePresentOperatorsCanChangeOrRestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	successor := chain.NewKey([32]byte{'o'})
	handOver := network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}})
	// The old operators' last change comes first, in the very partial block that replaces them.
	expectOutcomes(t, node.FinalizeActs(node.ValidatorsAct(network.Rekey(0)), handOver), chain.Paid, chain.Paid)
	node.EnterEpoch()
	grow(network, node, 1)

	restart := network.RestartProof(node.LatestLock(), 2)
	expectError(t, "the former operators", node.Epochs.Learn(restart), chain.ErrUnauthorized)
	network.Reapprove(restart, slices.Clone(node.Head().Governance().Succession), successor)
	if expectError(t, "the present operators", node.Epochs.Learn(restart), nil); node.Network().Epoch != 2 {
		t.Errorf("the node is in epoch %d", node.Network().Epoch)
	}
}

func TestFormerOperatorsCannotRestartThroughASuccessionOfTheirOwn(t *testing.T) {
	network, node := newNode(replica.Options{})
	successor, thief := chain.NewKey([32]byte{'o'}), chain.NewKey([32]byte{'t'})
	handTo := func(key chain.PrivateKey) *chain.Act {
		return network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{key.Public()}})
	}
	grow(network, node, 1)
	beforeHandOver := node.LatestLock()
	coup := func(after *chain.Anchor) *chain.EpochProof {
		restart := network.RestartProof(after, 9)
		network.Reapprove(restart, []*chain.Act{handTo(thief)}, thief)
		return restart
	}
	node.FinalizeActs(handTo(successor))
	expectError(t, "a node that has locked the true succession", node.Epochs.Learn(coup(node.LatestLock())), chain.ErrUnauthorized)

	// A client has no state, but learns the true succession with the next epoch.
	node.FinalizeActs(network.Act(0, node.ValidatorsAct(network.Rekey(0)).Change, successor))
	node.EnterEpoch()
	grow(network, node, 1)
	for name, proof := range map[string]*chain.EpochProof{
		"in the latest epoch": coup(node.LatestLock()), "in an earlier epoch": coup(beforeHandOver), "with no succession": network.RestartProof(beforeHandOver, 9),
	} {
		if _, err := node.Network().Follow(proof); err == nil {
			t.Errorf("a client takes a restart %s", name)
		}
	}
	_, err := node.Network().Follow(coup(node.LatestLock()))
	expectError(t, "the reason, where no epoch would be undone", err, chain.ErrUnauthorized)
}

func TestOperatorsWhoRestartFromBeforeTheirAppointmentStayInOffice(t *testing.T) {
	network, node := newNode(replica.Options{})
	successor, thief := chain.NewKey([32]byte{'o'}), chain.NewKey([32]byte{'t'})
	handTo := func(key chain.PrivateKey) *chain.Act {
		return network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{key.Public()}})
	}
	grow(network, node, 1)
	// The operators were replaced on a branch that the new ones then abandon.
	restart := network.RestartProof(node.LatestLock(), 1)
	network.Reapprove(restart, []*chain.Act{handTo(successor)}, successor)
	expectError(t, "the restart", node.Epochs.Learn(restart), nil)
	node.EnterEpoch()

	// If the former operators could appoint others, no later proof would suit both the state and this restart.
	expectOutcomes(t, node.FinalizeActs(handTo(thief), node.ValidatorsAct(network.Rekey(0))), chain.Void, chain.Void)
	grow(network, node, 2)
	node.Restart()
	if node.FinalizeActs(network.Act(0, node.ValidatorsAct(network.Rekey(0)).Change, successor)); node.Network().Epoch != 2 {
		t.Errorf("the node is in epoch %d: %v", node.Network().Epoch, node.Store.Err())
	}
	follower := network.NewNode(replica.Options{})
	expectError(t, "the proofs", follower.Epochs.Learn(overTheWire(t, node.Network().ProofsAfter(0))...), nil)
	if follower.Follow(node); follower.Tips().Final != node.Tips().Final {
		t.Error("another node does not reach the same state")
	}
}

func TestANodeStopsAtAProtocolThatItDoesNotImplement(t *testing.T) {
	network, upgraded := newNode(replica.Options{Protocol: chain.LatestProtocol + 1})
	upgraded.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.LatestProtocol + 1}}))
	old := network.NewNode(replica.Options{})
	old.Follow(upgraded)
	upgraded.EnterEpoch()
	_, err := old.Verify(old.Head(), &upgraded.Finalize().Frame)
	expectError(t, "a frame", err, replica.ErrOutdated)
	expectError(t, "the old build", old.Epochs.Obstacle(), replica.ErrOutdated)
	expectError(t, "the new build", upgraded.Epochs.Obstacle(), nil)

	old.Options.Protocol = chain.LatestProtocol + 1
	old.Restart()
	if old.Follow(upgraded); old.Tips().Final != upgraded.Tips().Final {
		t.Error("the node does not follow after its upgrade")
	}
}

func FuzzEpochProofs(f *testing.F) {
	network, node := newNode(replica.Options{})
	node.ChangeValidators(network.Rekey(0), chain.Edit{Kind: chain.MoveValidator, Address: "elsewhere:7500"})
	grow(network, node, 1)
	f.Add(append(node.Network().ProofsAfter(0), network.RestartProof(node.LatestLock(), 5)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if proofs, err := chain.Decode[chain.EpochProofs](data); err == nil {
			if !slices.Equal(proofs.Append(nil), data) {
				t.Error("the proofs have two encodings")
			}
			_, _ = network.Network.Follow(*proofs...) // It must not panic.
		}
		if packed, err := chain.Decode[chain.PackedProofs](data); err == nil {
			_, _ = network.Network.Follow(packed.Proofs...)
		}
	})
}

func TestAMessageHoldsEachActOfTheSuccessionOnce(t *testing.T) {
	network, node := newNode(replica.Options{})
	operators := network.OperatorKeys
	for i := range 30 { // a company changes, and so do its keys
		successor := chain.NewKey([32]byte{'o', byte(i)})
		node.FinalizeActs(network.Act(uint64(i), &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}}, operators...))
		operators = []chain.PrivateKey{successor}
		change := node.ValidatorsAct(network.Rekey(0))
		node.FinalizeActs(network.Act(change.Version, change.Change, successor))
		node.EnterEpoch()
	}
	all := node.Network().ProofsAfter(0)
	if young := all[:10]; !slices.Equal(young.Pack(nil), young.Append(nil)) {
		t.Error("an earlier build cannot read the proofs of a young chain")
	}
	if early, late := len(all[:25].Pack(nil))/25, len(all.Pack(nil))/len(all); late > early {
		t.Errorf("a proof takes %d bytes among 25, and %d among %d", early, late, len(all))
	}
	for name, proofs := range map[string]chain.EpochProofs{"all": all, "the later ones": all[15:], "a succession that shrinks": append(all[1:], all[0])} {
		decoded, err := chain.Decode[chain.PackedProofs](proofs.Pack(nil))
		if err != nil || !slices.Equal(decoded.Proofs.Append(nil), proofs.Append(nil)) {
			t.Fatalf("%s: the proofs have changed on their way: %v", name, err)
		}
	}
	decoded, _ := chain.Decode[chain.PackedProofs](all.Pack(nil))
	follower := network.NewNode(replica.Options{})
	if expectError(t, "learning", follower.Epochs.Learn(decoded.Proofs...), nil); follower.Network().Epoch != 30 {
		t.Errorf("a new node reaches epoch %d", follower.Network().Epoch)
	}
}

// Rival proofs could otherwise undo each other in turn, and be verified thousands of times in one list.
func TestProofsOfEpochsMustRise(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.ChangeValidators(network.Rekey(0))
	proof := node.Network().ProofsAfter(0)[0]
	expectError(t, "one proof twice", network.NewNode(replica.Options{}).Epochs.Learn(proof, proof), chain.ErrProof)
}

// Validators on backups can also begin their fork with an ordinary change. Its proof is taken, but a later lock is not given up for it.
func TestANodeStopsIfAnOrdinaryChangeLeavesOutItsLock(t *testing.T) {
	network, node := newNode(replica.Options{})
	fork := network.NewNode(replica.Options{})
	fork.ChangeValidators(network.Rekey(0))
	for node.Tips().Locked.Seq <= fork.Network().Base.Seq {
		node.Finalize()
	}
	expectError(t, "learning", node.Epochs.Learn(fork.Network().Proof), nil)
	expectError(t, "the obstacle", node.Epochs.Obstacle(), replica.ErrAbandoned)
}
