package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
	"kestrel/internal/wait"
)

// startPrivateReader returns a devnet, and the URL of a further read node that is open only to payers.
// The devnet's folder has shop.token, which is for its account 1.
func startPrivateReader(t *testing.T) (*devnet, string) {
	takeTurn(t)
	network, claims := startDevnet(t, "--validators", "1", "--readers", "1", "--accounts", "10"), ports.From(0)
	t.Cleanup(claims.Release)
	entry := run(t, "token", "new", filepath.Join(network.Dir, "shop.token"), "--name", "shop", "--accounts", filepath.Join(network.Dir, "keys", "account-1.key"))
	address := must(claims.Addresses(1))[0]
	reader := command(t, "reader", "--genesis", filepath.Join(network.Dir, "genesis"), "--data", t.TempDir(), "--seeds", network.Validators[0],
		"--listen", address, "--access", write(t, t.TempDir(), "access.toml", entry), "--open-to", "payers")
	if err := reader.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reader.Wait() })
	for giveUp := time.Now().Add(2 * time.Minute); command(t, "status", "--node", "http://"+address).Run() != nil; {
		if !wait.For(t.Context(), 100*time.Millisecond) || time.Now().After(giveUp) {
			t.Fatal("the read node did not become current")
		}
	}
	return network, "http://" + address
}

func TestStockClientsFromNpmPayAtAPrivateNode(t *testing.T) {
	if os.Getenv("KESTREL_TEST_NPM") == "" {
		t.Skip("scripts/test ethereum installs the clients and runs this")
	}
	network, url := startPrivateReader(t)
	wallets := exec.CommandContext(t.Context(), "node", "private.js", url, network.EthKey)
	wallets.Dir = "ethereum"
	if output, err := wallets.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
