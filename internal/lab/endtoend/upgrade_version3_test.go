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

func startInVersion3(t *testing.T) *releasedNetwork {
	old := os.Getenv("KESTREL_TEST_VERSION_3")
	if old == "" {
		t.Skip("KESTREL_TEST_VERSION_3 must name the kestrel of 0.2.0, as in 'scripts/test upgrade'")
	}
	n := prepareNetwork(t, old)
	n.startAll()
	n.await("", old, "resume", "--first", "--data", "v0")
	n.awaitAll()
	return n
}

// A network of 0.2.0 with an archive, a bucket and an index is rolled to this build under that release's load, and then switched under this build's.
func TestUpgradeFromVersion3(t *testing.T) {
	n := startInVersion3(t)
	old, bucket, hooks := n.previous, n.startArchive(), n.addWebhooks()
	n.firstLoad = []string{"--mix", "retail"} // It leaves standings behind. It can run only once, since it needs accounts without added keys.
	n.underLoad(func() {
		n.offload(old, bucket)
		n.offload(program, bucket)
		n.restart("a0", old, syscall.SIGKILL, history.DoWipe) // It must be able to start from what this build has saved.
		n.rollFrom(3)
		n.restart("a0", program, syscall.SIGKILL, history.DoKill)
		n.await("from the genesis", old, "verify", "--genesis", "genesis", "--node", n.urls("v0"))
	}, func() {
		n.switchVersion()
		n.restart("v3", program, syscall.SIGKILL, history.DoKill) // It replays the switch.
		n.offload(program, bucket)
	})

	n.await("program is too old", program, "status", "--node", n.urls("r1"))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	sale := n.sell(program, "r1")
	n.expectRefusals(n.urls("r1"), sale)
	n.expectRefusal("balance", upgradeShop.String(), "--prove", "--node", n.urls("r1"))
	n.expectRefusal("verify", "--genesis", "genesis", "--node", n.urls("v0"))
	// Receipts keep their form, so the old index is right for as long as its stream lasts. Then it says why it has stopped.
	n.expectPaidOrTooOld(sale)
	n.restart("r0", program, syscall.SIGKILL, history.DoKill)
	sale = n.sell(program, "r0")
	n.await(tooOld, old, "paid", sale, "--level", "final", "--index", n.urls("index"))
	n.stop("index", syscall.SIGKILL)
	n.start("index", program)
	n.checkBooks(hooks, 2)
	for _, build := range []string{old, program} {
		n.await("Paid "+salePrice.String(), build, "paid", sale, "--level", "final", "--index", n.urls("index"))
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
	n.verifyArchive(bucket)
}

// This needs a network of its own, since the checker allows only the payments of the load.
func TestUpgradeFromVersion3WithWalletsInFlight(t *testing.T) {
	n := startInVersion3(t)
	hooks := n.addWebhooks()
	loads := n.loadDuring(program, func() {
		n.sell(n.previous, "r0")
		n.rollFrom(3)
		n.sell(n.previous, "r0")
		wallets := n.holdWallets()
		n.switchVersion()
		n.finishWallets(wallets)
		n.stop("index", syscall.SIGKILL)
		n.start("index", program)
		n.checkBooks(hooks, 2+len(wallets))
	})
	for _, load := range loads {
		n.finishLoad(load)
	}
}

// expectPaidOrTooOld asks the old index about a sale after the switch. Any pause may have ended its stream, which it cannot open again.
func (n *releasedNetwork) expectPaidOrTooOld(sale string) {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		output, err := n.run(n.previous, "paid", sale, "--level", "final", "--index", n.urls("index"))
		if strings.Contains(output, "Paid "+salePrice.String()) || err != nil && strings.Contains(output, tooOld) {
			return
		}
		if err == nil || err.Error() == "exit status 4" || time.Since(began) > 90*time.Second {
			n.t.Fatalf("about a paid sale, the old index gives %v: %s", err, output)
		}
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
