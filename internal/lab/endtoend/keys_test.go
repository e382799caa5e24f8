package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/ethtx"
)

func TestTheExamplesOfKeys(t *testing.T) {
	takeTurn(t)
	network := startDevnet(t, "--validators", "3", "--readers", "1")
	var examples sync.WaitGroup
	for name, story := range map[string][]string{
		"lost-phone":      {"denied: the account's guardian has stopped", "all her money.\npaid\n[^\n]*denied: the key is not authorized", "\n96.00 "},
		"subscription":    {"once.\npaid\npaid\n", "budget", "may not pay this payee", "revoked", "not authorized", "\n75.00 "},
		"stolen-till-key": {"Refunded 20.00", "no right", "no right", "budget", "Refunded 30.00", "not authorized", "revoke_key", "-30.00 +final refund by key", "\n150.00 "},
	} {
		examples.Go(func() {
			script := exec.CommandContext(t.Context(), filepath.Join("../../../examples", name, "run.sh"), network.Dir)
			script.Env = append(command(t).Env, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"), "TMPDIR="+t.TempDir(), "KESTREL_NODE="+network.Readers[0], "KESTREL_INDEX="+network.Index)
			if output, err := script.CombinedOutput(); err != nil || !regexp.MustCompile("(?s)"+strings.Join(story, ".*")).Match(output) {
				t.Errorf("%s: %v:\n%s", name, err, output)
			}
		})
	}
	examples.Wait()
}

func TestARevokedEthereumKeyCannotTransfer(t *testing.T) {
	n, laptop := startEthereumNet(t), chain.NewKey([32]byte{1})
	wallet := ethtx.Wallet{Key: n.fund(10 * chain.Unit)}
	c := must(client.Connect(n.ctx, client.Config{URLs: n.Validators}))
	defer c.Close()
	must(c.AuthorizeKey(n.ctx, wallet, laptop.Account(), chain.Grant{Rights: chain.AllRights}, chain.Final))
	must(c.RevokeKey(n.ctx, client.OnBehalfOf(wallet.Account(), laptop), wallet.Account(), chain.Final))
	must(c.ProvenBalance(n.ctx, wallet.Account())) // This takes a block, so even a slow lane has the revocation.
	n.refused(n.nodes[0], n.sign(wallet.Key, 0, addressOf(n.rich), chain.Unit), "revoked")
}
