package check

import (
	"math/big"

	"kestrel/chain"
)

// governanceAfter returns the state after an act, with the outcome that the accounts allow.
// The rules of versions, signatures and caps are package chain's; moneyTally holds them to the promises.
func (m *model) governanceAfter(p *payment, at chain.Place) (*chain.Governance, chain.Outcome, chain.Reason) {
	next, outcome, err := m.governance.Execute(p.act.Act, at)
	if reason := m.obstacle(p, at.Seq); outcome == chain.Paid && reason != 0 {
		return m.governance.Decline(p.act.Act), chain.Declined, reason
	}
	return next, outcome, chain.ReasonFor(outcome, err)
}

// An executedAct is an act with the state that it left.
type executedAct struct {
	*chain.Act
	after *chain.Governance
}

func (p *payment) debits() bool  { return p.act == nil || p.act.Kind() == "redeem" }
func (p *payment) credits() bool { return p.act == nil || p.act.Kind() == "issue" }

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
	for _, balance := range c.model.balances {
		total.Add(total, term.SetUint64(uint64(balance)))
	}
	if supply := c.model.governance.Supply; total.Cmp(want) != 0 || want.Cmp(term.SetUint64(uint64(supply))) != 0 {
		c.violate(SoundLedger, "the total is not the genesis plus issued minus redeemed",
			"the balances add up to %v millionths and the state's supply is %d, but should be %v", total, supply, want)
	}
}
