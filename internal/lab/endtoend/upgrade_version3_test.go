package endtoend

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A network of 0.2.0 is rolled to this build under that release's load, and then switched under this build's.
func TestUpgradeFromVersion3(t *testing.T) {
	old := os.Getenv("KESTREL_TEST_VERSION_3")
	if old == "" {
		t.Skip("KESTREL_TEST_VERSION_3 must name the kestrel of 0.2.0, as in 'scripts/test upgrade'")
	}
	n := prepareNetwork(t, old)
	n.startAll()
	n.await("", old, "resume", "--first", "--data", "v0")
	n.awaitAll()
	n.firstLoad = []string{"--mix", "retail"} // It leaves standings behind. It can run only once, since it needs accounts without added keys.
	n.underLoad(func() { n.rollFrom(3) }, n.switchVersion)

	n.await("program is too old", program, "status", "--node", n.urls("r1"))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	sale := n.sell(program, "r1")
	n.expectRefusals(n.urls("r1"), sale)
	n.expectRefusal("balance", upgradeShop.String(), "--prove", "--node", n.urls("r1"))
	n.expectRefusal("verify", "--genesis", "genesis", "--node", n.urls("v0"))
	// Receipts keep their form, so the old index is right for as long as its stream lasts.
	n.await("Paid "+salePrice.String(), old, "paid", sale, "--level", "final", "--index", n.urls("index"))
	n.stop("index", syscall.SIGTERM)
	n.start("index", program)
	for _, build := range []string{old, program} {
		n.await("", build, "paid", sale, "--level", "final", "--index", n.urls("index"))
	}

	n.stop("v0", syscall.SIGTERM)
	n.expectFolderRefused("v0")
	n.restart("v0", program, syscall.SIGTERM, history.DoKill)
	n.restart("v1", program, syscall.SIGKILL, history.DoWipe)
	n.mustRun(program, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "7", "--hold", "1h", "--node", n.urls("v1"))
	var balance api.Balance
	output := n.mustRun(program, "balance", "keys/account-0.key", "--prove", "--json", "--node", n.urls("v1"))
	if err := json.Unmarshal([]byte(output), &balance); err != nil || balance.Held < 7*chain.Unit || !balance.Proof.State.MarksStandings {
		t.Errorf("the proven balance is %s (%v)", output, err)
	}
	for _, name := range []string{"v0", "v2"} {
		n.await("", program, "verify", "--genesis", "genesis", "--node", n.urls(name))
	}
}

// expectFolderRefused starts the previous release on the folder of a validator that is stopped.
func (n *releasedNetwork) expectFolderRefused(name string) {
	var log strings.Builder
	c := n.command(n.previous, "validator", "--config", name+".toml", "--listen", n.addresses[name])
	c.Stderr = &log
	if err := c.Start(); err != nil {
		n.t.Fatal(err)
	}
	defer time.AfterFunc(time.Minute, func() { _ = c.Process.Kill() }).Stop()
	if err := c.Wait(); err == nil || !strings.Contains(log.String(), "written by a newer version") {
		n.t.Errorf("on a folder of the new version, the previous release gives %v:\n%s", err, &log)
	}
}
