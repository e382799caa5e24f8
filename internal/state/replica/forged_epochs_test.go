package replica_test

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Anyone may hand a node the proof of an epoch. These tests change the parts of a genuine proof that nobody has signed.

func TestARestartWithUnsignedExtrasIsRefused(t *testing.T) {
	for name, pad := range map[string]func(*chain.EpochProof){
		"a lane that cannot be decoded": func(p *chain.EpochProof) { p.Lane = 200 },
		"a path that cannot be decoded": func(p *chain.EpochProof) { p.Path = make([]chain.Hash, 100) },
		"an expiry":                     func(p *chain.EpochProof) { p.Expiry = 1 },
		"an index":                      func(p *chain.EpochProof) { p.Index = 1 },
	} {
		network, node := newNode(replica.Options{})
		grow(network, node, 1)
		restart := network.RestartProof(node.LatestLock(), 1)
		pad(restart)
		expectError(t, name, node.Epochs.Learn(restart), chain.ErrProof)
		node.Restart() // It panics if the node cannot read what it has stored.
	}
}

func TestTheSuccessionInAProofCannotBeSwapped(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.ChangeValidators(network.Rekey(0))
	node.ChangeValidators(network.Rekey(1))
	// An operator who signed neither change leaves, so those signatures would satisfy the new operators too.
	stayers := &chain.SetOperators{Operators: network.Network.Operators[:3]}
	node.FinalizeActs(network.Act(0, stayers))
	node.ChangeValidators(network.Rekey(2))
	grow(network, node, 1)

	newcomer := network.NewNode(replica.Options{})
	early := overTheWire(t, node.Network().ProofsAfter(0))[0]
	early.Succession = slices.Clone(node.Head().Governance().Succession)
	expectError(t, "a later succession", newcomer.Epochs.Learn(early), chain.ErrUnauthorized)
	expectError(t, "the genuine proofs afterwards", newcomer.Epochs.Learn(node.Network().ProofsAfter(0)...), nil)

	// Without its succession, a proof would leave its reader open to the former operators.
	stripped := overTheWire(t, node.Network().ProofsAfter(0))
	stripped[2].Succession = nil
	_, err := network.Network.Follow(stripped...)
	expectError(t, "no succession", err, chain.ErrUnauthorized)
}

func TestAChangeOfValidatorsThatWasDraftedUnderOtherOperatorsIsDeclined(t *testing.T) {
	network, node := newNode(replica.Options{})
	drafted := node.ValidatorsAct(network.Rekey(0))
	stayers := network.Act(0, &chain.SetOperators{Operators: network.Network.Operators[:3]})
	expectOutcomes(t, node.FinalizeActs(stayers, drafted), chain.Paid, chain.Declined)
}

func TestKeysFromAnAbandonedActCannotRestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	candidate := chain.NewKey([32]byte{'c'})
	// The operators sign, think better of it, and let the deadline pass.
	abandoned := network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{candidate.Public()}})
	network.Slot = abandoned.Deadline.LastSlot() + 1
	grow(network, node, 1)

	coup := network.RestartProof(node.LatestLock(), 1)
	network.Reapprove(coup, []*chain.Act{abandoned}, candidate)
	expectError(t, "learning", node.Epochs.Learn(coup), chain.ErrActLate)
}

func TestRetiredKeysCannotProveALaterPurchase(t *testing.T) {
	network, node := newNode(replica.Options{})
	then, earlier := network.Slot, network.Purchase(0, 1, 5)
	grow(network, node, 1)
	node.ChangeValidators(network.Rekey(0))
	network.Slot += 1_000_000
	later := network.Purchase(0, 1, 5)
	for name, c := range map[string]struct {
		purchase  chain.Purchase
		slot      chain.Slot
		signer    chain.Validator
		certified bool
		want      error
	}{
		"one retired key":                       {earlier, then, 0, false, chain.ErrEpochEnded},
		"a key that is still in use":            {earlier, then, 1, false, nil},
		"a majority, with today's date":         {later, network.Slot, 0, true, chain.ErrEpochEnded},
		"a majority, with a date of its epoch":  {later, then, 0, true, chain.ErrProof},
		"a majority, on a purchase of its time": {earlier, then, 0, true, nil},
	} {
		receipt := chain.Receipt{ID: network.ID(c.purchase), Purchase: c.purchase, Outcome: chain.Paid}
		header := chain.Header{Seq: 1, Block: 1, Part: 1, Slot: c.slot, Term: chain.Round(1).Term(c.signer), Count: 1, Receipts: receipt.Leaf()}
		header.Sign(network.Network.ID, network.ValidatorKeys[c.signer])
		proof := chain.ReceiptProof{Anchor: chain.Anchor{Headers: []chain.Header{header}}}
		if c.certified {
			proof.Certificate = network.CertifyAs(network.Network.Committee, &header)
		}
		_, err := proof.Verify(node.Network(), &receipt)
		expectError(t, name, err, c.want)
	}
}

func TestRetiredKeysCannotCertifyAHeaderOfALaterEpoch(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	node.ChangeValidators(network.Rekey(0), network.Rekey(1), network.Rekey(2))
	grow(network, node, 1)
	// The made-up child has a seq within the retired committee's epoch.
	present := node.LatestLock().Headers[0]
	child := chain.Header{Seq: 1, Block: 1, Part: 1, Closes: true, Term: chain.Round(1).Term(0), Parent: present.Hash}
	child.Sign(network.Network.ID, network.ValidatorKeys[0])
	anchor := chain.Anchor{Headers: []chain.Header{present, child}, Certificate: network.CertifyAs(network.Network.Committee, &child)}
	_, err := anchor.Verify(node.Network())
	expectError(t, "the anchor", err, chain.ErrProof)
}
