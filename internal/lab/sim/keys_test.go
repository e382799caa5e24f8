package sim

import "testing"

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
