package genesis_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

var validators = []chain.PublicKey{chain.NewKey([32]byte{1}).Public(), chain.NewKey([32]byte{2}).Public()}

func TestGenesisSurvivesTheDiskAndNoticesAChange(t *testing.T) {
	built, err := genesis.Build(chain.Genesis{Name: "test", Validators: validators}, []chain.Account{{Address: chain.Address{9}, Balance: 5}, {Address: chain.Address{3}, Balance: 7}})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := built.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := genesis.Load(dir)
	if err != nil || loaded.Network.ID != built.Network.ID || loaded.Network.Supply != 12 || loaded.Opening.Balance(0) != 7 {
		t.Fatalf("got %+v, %v", loaded, err)
	}
	rows := built.Opening.Rows()
	rows[1]++
	if err := os.WriteFile(filepath.Join(dir, "accounts.bin"), rows, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := genesis.Load(dir); err == nil {
		t.Fatal("a changed address went unnoticed")
	}
}

func TestBuildRejects(t *testing.T) {
	for name, accounts := range map[string][]chain.Account{
		"a repeat":         {{Address: chain.Address{1}, Balance: 1}, {Address: chain.Address{1}, Balance: 2}},
		"the zero address": {{Balance: 1}},
		"an overflow":      {{Address: chain.Address{2}, Balance: 1 << 63}, {Address: chain.Address{1}, Balance: 1 << 63}},
		"a nonce":          {{Address: chain.Address{1}, Nonce: 1}},
	} {
		if _, err := genesis.Build(chain.Genesis{Name: "test", Validators: validators}, accounts); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzReadAccounts(f *testing.F) {
	f.Add("address,balance\n" + chain.Address{1}.String() + ",12.50\n")
	f.Fuzz(func(t *testing.T, text string) {
		if accounts, err := genesis.ReadAccounts(strings.NewReader(text), "EUR"); err == nil && (len(accounts) == 0 || len(accounts) > strings.Count(strings.ToLower(text), "x")) {
			t.Fatalf("read %d accounts", len(accounts))
		}
	})
}

func TestALoadedGenesisDoesNotDependOnItsFile(t *testing.T) {
	built, err := genesis.Build(chain.Genesis{Name: "test", Validators: validators}, []chain.Account{{Address: chain.Address{3}, Balance: 7}})
	dir := t.TempDir()
	if err != nil || built.Save(dir) != nil {
		t.Fatal(err)
	}
	loaded, err := genesis.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "accounts.bin"), make([]byte, len(built.Opening.Rows())), 0o644); err != nil || loaded.Opening.Balance(0) != 7 {
		t.Errorf("after the file was written over, the balance is %v: %v", loaded.Opening.Balance(0), err)
	}
}
