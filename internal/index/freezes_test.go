package index_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"kestrel/chain"
)

func TestFreezesAndSeizuresShowInHistoriesAndWebhooks(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		const debtor, court = 0, 1
		f.inLatestProtocol()
		s, owner, payee := f.start().catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(owner, f.Address(debtor), chain.Final)
		s.addEndpoint(payee, f.Address(court), chain.Final)
		about, keys := chain.Case{Account: f.Address(debtor), Reference: "17"}, f.OperatorKeys[:2]
		f.node.FinalizeActs(
			f.Act(0, &chain.SetCompliance{Keys: []chain.PublicKey{keys[0].Public(), keys[1].Public()}}),
			f.Act(0, &chain.Freeze{Case: about}, keys...),
			f.Act(1, &chain.Seize{Case: about, To: f.Address(court), Amount: 70}, keys...),
			f.Act(2, &chain.Unfreeze{Case: about}, keys...),
			f.Act(3, &chain.Unfreeze{Case: about}, keys...),
		)
		s.catchUp()
		for account, want := range map[int]string{debtor: "[0 70 0]", court: "[70]"} {
			if got := amountsOf(s.list("/v1/accounts/%s/payments?reference=17", f.Address(account))); got != want {
				t.Errorf("account %d has the history %s, not %s", account, got, want)
			}
		}
		for r, want := range map[*receiver]string{owner: "[account.frozen payment.sent account.unfrozen]", payee: "[payment.received]"} {
			s.drain(r)
			var types []string
			for _, m := range slices.SortedFunc(slices.Values(r.messages()), func(a, b request) int { return cmp.Compare(a.Sequence, b.Sequence) }) {
				types = append(types, m.Type)
			}
			if fmt.Sprint(types) != want {
				t.Errorf("the webhooks are %s, not %s", types, want)
			}
		}
	})
}
