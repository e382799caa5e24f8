package sim

import (
	"testing"

	"kestrel/chain"
)

// keyPlants are bugs in the authority of keys.
var keyPlants = []plant{
	{"a budget that is never charged", "are not the model's|state root", []edit{
		{"chain/authority.go", "k.Spent += total", "k.Spent += 0"},
	}},
	{"a revoked first key that takes the plain payment's path", "are not the model's|state root", []edit{
		{"chain/kind_keys.go", "ring.Root != ring.Account || ", ""},
	}},
	{"an old authorization that follows a revocation", "are not the model's", []edit{
		{"chain/kind_keys.go", "change.Version != ring.Version", "change.Version > ring.Version"},
	}},
	{"a key without authority that uses up the id", "are not the model's", []edit{
		{"internal/state/ledger/execute.go", "denial != 0:\n\t\treturn chain.Void, 0", "denial != 0:\n\t\treturn chain.Declined, chain.NotAllowed"},
	}},
}

func TestNoKeyExceedsItsBudgetOrOutlivesItsRevocation(t *testing.T) {
	sweepReaching(t, stormyKeys, 120, AddedKeyPaid, LostBudgetRace, AfterRevocation, RecoveredAccount, Restore, Revocation)
}

func TestTheJudgeKnowsWhichKeysGoWithARevokedOne(t *testing.T) {
	first, laptop, phone := chain.Address{1}, laptopKey.Account(), phoneKey.Account()
	change := func(action chain.KeyAction) func(by, key chain.Address) chain.Receipt {
		return func(by, key chain.Address) chain.Receipt {
			purchase, err := chain.Purchase{Payer: first, Payee: first}.WithKeyChange(chain.KeyChange{Action: action, Key: key, Grant: chain.Grant{Rights: chain.AllRights}})
			if err != nil {
				t.Fatal(err)
			}
			return chain.Receipt{Purchase: purchase, Signer: by}
		}
	}
	adds, revokes := change(chain.AuthorizeKey), change(chain.RevokeKey)
	pays := chain.Receipt{Purchase: chain.Purchase{Payer: first, Amount: 3}, Signer: phone}
	for name, c := range map[string]struct {
		story []chain.Receipt
		stays bool
	}{
		"its sponsor is revoked":        {[]chain.Receipt{adds(first, laptop), adds(laptop, phone), pays, revokes(first, laptop)}, false},
		"its sponsor revokes itself":    {[]chain.Receipt{adds(first, laptop), adds(laptop, phone), pays, revokes(laptop, laptop)}, true},
		"it was added before the heir":  {[]chain.Receipt{adds(first, phone), adds(first, laptop), pays, revokes(laptop, first)}, true},
		"it was added after the heir":   {[]chain.Receipt{adds(first, laptop), adds(first, phone), pays, revokes(laptop, first)}, false},
		"another key has taken it over": {[]chain.Receipt{adds(first, laptop), adds(laptop, phone), pays, adds(first, phone), revokes(first, laptop)}, true},
	} {
		p := &partial{committee: &committee{protocol: chain.LatestProtocol}}
		var trail keyTrail
		for _, r := range append(c.story, adds(first, phone)) {
			paid := settlement{in: p}
			paid.receipt.Receipt = r
			trail = append(trail, paid)
		}
		if revoked, authorized, _ := trail[:len(c.story)].standing(p, &pays); authorized != c.stays || revoked == c.stays {
			t.Errorf("%s: authorized is %v, and revoked %v", name, authorized, revoked)
		}
		if _, _, spent := trail.standing(p, &pays); (spent == pays.Amount) != c.stays {
			t.Errorf("%s: once authorized again, it has spent %d", name, spent)
		}
	}
}
