package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	accounts "kestrel/internal/lab/devnet"
)

func TestTheCommandThatADevnetSuggestsWorks(t *testing.T) {
	takeTurn(t)
	suggestion := strings.Fields(start(t, command(t, "devnet"), " pay "))
	if output := run(t, suggestion[1:]...); !strings.Contains(strings.ToLower(output), "paid") {
		t.Errorf("%v printed\n%s", suggestion, output)
	}
}

func TestADevnetCarriesOnFromItsFolder(t *testing.T) {
	takeTurn(t)
	dir, shop := t.TempDir(), accounts.AccountKey(1).Public().Address().String()
	first := startDevnet(t, "--dir", dir, "--validators", "3", "--readers", "1", "--accounts", "10")
	run(t, "pay", "--node", first.Validators[0], "--key", filepath.Join(dir, "keys", "account-0.key"), "--to", shop, "--amount", "1.50", "--wait", "final")
	if err := command(t, "devnet", "--json", "--dir", dir).Run(); err == nil {
		t.Error("two devnets ran in one folder")
	}
	if err := first.stop(t, syscall.SIGINT); err != nil {
		t.Fatal(err)
	}

	second := startDevnet(t, "--dir", dir)
	if balance := run(t, "balance", "--node", second.Readers[1], shop); len(second.Validators) != 3 || !strings.Contains(balance, "1001.50") {
		t.Errorf("%d validators came back, and the shop has %s", len(second.Validators), balance)
	}
	if _, err := os.Stat(filepath.Join(dir, "logs", "v2.log")); err != nil {
		t.Error(err)
	}
}
