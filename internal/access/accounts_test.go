package access

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
)

func TestAListOfAccountsOutlivesAFileThatIsBrokenOrGone(t *testing.T) {
	// The last two share their bits of the sieve.
	first, second, stranger := chain.Address{19: 1}, chain.Address{1, 19: 2}, chain.Address{2, 19: 2}
	path := filepath.Join(t.TempDir(), "list.csv")
	if _, err := OpenAccounts(path); err == nil {
		t.Fatal("a missing file opens")
	}
	save := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save("address\n" + first.String())
	list, err := OpenAccounts(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, spoil := range []func(){func() { save("") }, func() { save("address\n0x12") }, func() { _ = os.Remove(path) }} {
		spoil()
		if changed, err := list.reload(); changed || err == nil || !list.Has(first) {
			t.Errorf("changed is %v, and the error %v", changed, err)
		}
	}
	save("Sanctions\r\n\r\nName;ADDRESS\r\nTwo;" + second.String() + "\r\n")
	if changed, err := list.reload(); !changed || err != nil || list.Has(first) || !list.Has(second) || list.Has(stranger) {
		t.Errorf("changed is %v, and the error %v", changed, err)
	}
}
