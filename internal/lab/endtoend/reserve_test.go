package endtoend

import (
	"path/filepath"
	"testing"

	"kestrel/chain"
	lab "kestrel/internal/lab/devnet"
)

func TestADevnetHasTheReserveOfARealNetwork(t *testing.T) {
	dir := t.TempDir()
	run(t, "devnet", "--init-only", "--dir", dir, "--accounts", "2")
	devnet := must(lab.Existing(dir)).Network.Genesis
	accounts := write(t, dir, "accounts.csv", "address,balance\n"+chain.Address{1}.String()+",1\n")
	built := lastLine[struct{ Genesis chain.Genesis }](t, run(t, "genesis", filepath.Join(dir, "real"), "--json",
		"--name", "real", "--accounts", accounts, "--validators", string(must(devnet.Validators[0].MarshalText())))).Genesis
	if devnet.Reserve == 0 || devnet.Reserve != built.Reserve || devnet.FreeAccountsPerDay != built.FreeAccountsPerDay {
		t.Errorf("the devnet has %+v, and a real network %+v", devnet, built)
	}
}
