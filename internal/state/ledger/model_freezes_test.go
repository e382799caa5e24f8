package ledger_test

import (
	"cmp"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// drawCase returns an act against a purchase's payer, once there are compliance keys.
func (m *model) drawCase(t *rapid.T, p *chain.Purchase, early uint64) chain.Payment {
	about := chain.Case{Account: cmp.Or(p.Payer, issuerAddress), Reference: rapid.SampledFrom([]string{"a", "a", "b"}).Draw(t, "case")}
	signers := rapid.SampledFrom([][]chain.PrivateKey{{operator, issuer}, {operator, issuer}, {issuer}}).Draw(t, "signers")
	change := rapid.SampledFrom([]chain.Change{
		&chain.Freeze{Case: about}, &chain.Seize{Case: about, To: cmp.Or(p.Payee, issuerAddress), Amount: p.Amount + 1},
		&chain.Unfreeze{Case: about}, &chain.Freeze{Case: about, Receiving: true},
	}).Draw(t, "change")
	if len(m.Governance.Compliance) == 0 {
		change, signers = &chain.SetCompliance{Keys: []chain.PublicKey{operator.Public(), issuer.Public()}}, signers[:1]
	}
	state := m.Governance.For(change.Subject(), func(key chain.RecordKey) (chain.Record, bool) { return m.Record(key, m.slot) })
	act := &chain.Act{Version: state.Version(change.Subject()) + early, Deadline: p.Expiry, Change: change}
	for _, key := range signers {
		act.Approve(key)
	}
	return *act.Payment(0, p.Expiry)
}
