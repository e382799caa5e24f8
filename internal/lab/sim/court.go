package sim

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// stormyFreezes is a storm, at times with a successor, in which accounts are frozen and their money is seized. It runs only if asked for.
const stormyFreezes Weather = "storm-freezes"

// The moments of that weather.
const (
	FrozenPayer    Moment = "payment from a frozen account"
	FrozenPayee    Moment = "payment to a frozen account"
	Seizure        Moment = "seizure"
	InheritedCases Moment = "successor with frozen accounts"
)

var complianceKeys = []chain.PrivateKey{chain.NewKey([32]byte{'c', 1}), chain.NewKey([32]byte{'c', 2})}

// draftCase is the draft of compliance officers who are as careless as an issuer. Some of their seizures lack a signer.
func (w *world) draftCase(state *chain.Governance, lookUp func(chain.RecordKey) (chain.Record, bool)) *chain.Act {
	act, keys := &chain.Act{Chain: w.genesis.Network.ID, Deadline: chain.Never - 1}, complianceKeys[:pick(w.dice, 1, 2, 2, 2)]
	about := chain.Case{Account: pick(w.dice, w.addresses...), Reference: pick(w.dice, "court", "court", "tax")}
	switch kind := w.IntN(10); {
	case len(state.Compliance) == 0:
		act.Change, keys = &chain.SetCompliance{Keys: []chain.PublicKey{complianceKeys[0].Public(), complianceKeys[1].Public()}}, []chain.PrivateKey{operatorKey}
	case kind < 3:
		act.Change = &chain.Freeze{Case: about, Receiving: w.chance(0.4)}
	case kind < 7:
		act.Change = &chain.Unfreeze{Case: about}
	default:
		next := w.addresses[(slices.Index(w.addresses, about.Account)+1)%len(w.addresses)]
		act.Change = &chain.Seize{Case: about, To: next, Amount: 1 + chain.Amount(w.IntN(openingBalance))}
	}
	act.Version = state.For(act.Change.Subject(), lookUp).Version(act.Change.Subject())
	for _, key := range keys {
		act.Approve(key)
	}
	return act
}

func (w *world) countFreezes(p *chain.Payment, effect *reference.Effect) {
	w.reachIf(FrozenPayer, effect.Reason == chain.PayerFrozen)
	w.reachIf(FrozenPayee, effect.Reason == chain.PayeeFrozen)
	w.reachIf(Seizure, effect.Outcome == chain.Paid && p.Act != nil && p.Act.Kind() == "seize")
}

// checkInheritedFreezes compares the flags with which a successor begins with the model's.
func (n *node) checkInheritedFreezes() {
	for i, address := range n.w.addresses {
		standing, _, _ := n.replica.Standing(address, chain.Final)
		if want := n.w.record.origin().ledger.Flags(reference.Account(i)); standing.Flags != want {
			n.w.fail("the successor gives %v the flags %d, not %d", address, standing.Flags, want)
		}
		n.w.reachIf(InheritedCases, standing.Flags&chain.FrozenPaying != 0)
	}
}
