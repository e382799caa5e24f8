package check

import (
	"math/big"

	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// contextOf leaves the rules for changing the operators and the validators to package chain, as the checker does the proofs of epochs.
func contextOf(at chain.Place) reference.Context {
	var version chain.Protocol
	var guardedFrom, countedFrom chain.Slot
	if at.Committee != nil {
		version, guardedFrom, countedFrom = at.Committee.Protocol, at.Committee.GuardedFrom, at.Committee.CountedFrom
	}
	return reference.Context{Seq: at.Seq, Slot: at.Slot, Protocol: version, GuardedFrom: guardedFrom, CountedFrom: countedFrom, Enact: func(act *chain.Act, before, _ *chain.Governance) *chain.Governance {
		if next, outcome, _ := before.Execute(act, at); outcome == chain.Paid {
			return next
		}
		return nil
	}}
}

// A moneyTally counts what the chain's receipts say was issued and redeemed, apart from any ledger.
type moneyTally struct {
	used        map[subjectVersion]bool
	caps        map[chain.Address]chain.Amount
	outstanding map[chain.Address]chain.Amount
}

type subjectVersion struct {
	subject string
	version uint64
}

func newMoneyTally() moneyTally {
	return moneyTally{used: map[subjectVersion]bool{}, caps: map[chain.Address]chain.Amount{}, outstanding: map[chain.Address]chain.Amount{}}
}

// tallyAct checks an act that took effect.
func (c *checker) tallyAct(act *chain.Act, seq uint64) {
	t, name := &c.money, subjectVersion{act.Change.Subject(), act.Version}
	if t.used[name] {
		c.violate(AtMostOnce, "two acts took effect on one version", "version %d of %q, again in partial block %d", name.version, name.subject, seq)
	}
	t.used[name] = true
	switch change := act.Change.(type) {
	case *chain.SetCap:
		t.caps[change.Issuer] = change.Cap
	case *chain.Issue:
		if t.outstanding[change.Issuer] += change.Amount; t.outstanding[change.Issuer] > t.caps[change.Issuer] || change.Amount > t.caps[change.Issuer] {
			c.violate(SoundLedger, "an issuer exceeded its cap", "%v in partial block %d", change.Issuer, seq)
		}
	case *chain.Redeem:
		if change.Amount > t.outstanding[change.Issuer] {
			c.violate(SoundLedger, "an issuer redeemed more than it had issued", "%v in partial block %d", change.Issuer, seq)
		}
		t.outstanding[change.Issuer] -= change.Amount
	}
}

// checkTotal holds the balances at the end of the chain to the genesis, plus what was issued, minus what was redeemed.
func (c *checker) checkTotal() {
	want, total, term := new(big.Int).SetUint64(uint64(c.network.Supply)), new(big.Int), new(big.Int)
	for _, outstanding := range c.money.outstanding {
		want.Add(want, term.SetUint64(uint64(outstanding)))
	}
	for _, number := range c.model.Opened() {
		total.Add(total, term.SetUint64(uint64(c.model.Balance(number)+c.model.Held(number))))
	}
	if supply := c.model.Governance.Supply; total.Cmp(want) != 0 || want.Cmp(term.SetUint64(uint64(supply))) != 0 {
		c.violate(SoundLedger, "the total is not the genesis plus issued minus redeemed",
			"the balances add up to %v millionths and the state's supply is %d, but should be %v", total, supply, want)
	}
}
