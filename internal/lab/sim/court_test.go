package sim

import "testing"

// freezePlants are bugs in freezing and seizing.
var freezePlants = []plant{
	{"a plain payment that skips the freeze", "are not the model's", []edit{
		{"internal/state/ledger/post.go", "x.Flags(leg.From)&chain.FrozenPaying != 0 &&", "x.Flags(leg.From)&chain.FrozenPaying != 0 && !x.receipt.IsPlain() &&"},
	}},
	{"one case that lifts another", "are not the model's|state root", []edit{
		{"chain/freeze.go", "g.cases[:at], g.cases[at+1:])", "g.cases[:at])"},
	}},
	{"a seizure by one key", "are not the model's", []edit{
		{"chain/compliance.go", "needed = 2", "needed = 1"},
	}},
}

func TestNothingExecutesAfterItsAccountsFreeze(t *testing.T) {
	sweepReaching(t, stormyFreezes, 200, FrozenPayer, FrozenPayee, Seizure, InheritedCases, Restore, Revocation)
}
