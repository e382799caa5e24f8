package endtoend

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// switchStep is the one step of the runbook that TestRunbook leaves to this file.
const switchStep = "Switch to a new version of the protocol"

// previousProtocol is the version in which the previous release's chains begin.
const previousProtocol = 4

// A network of the previous release with an archive, a bucket and an index is rolled to this build under that release's load, and then switched under this build's.
func TestUpgradeFromThePreviousRelease(t *testing.T) {
	n := startReleasedNetwork(t)
	old, bucket, hooks := n.previous, n.startArchive(), n.addWebhooks()
	n.firstLoad = []string{"--mix", "retail"} // It leaves standings behind. It can run only once, since it needs accounts without added keys.
	n.underLoad(func() {
		n.offload(old, bucket)
		n.offload(program, bucket)
		n.restart("a0", old, syscall.SIGKILL, history.DoWipe) // It must be able to start from what this build has saved.
		n.roll(5)
		n.restart("a0", program, syscall.SIGKILL, history.DoKill)
		n.await("from the genesis", old, "verify", "--genesis", "genesis", "--node", n.urls("v0"))
	}, func() {
		n.switchVersion(5)
		n.restart("v3", program, syscall.SIGKILL, history.DoKill) // It replays the switch.
		n.draftSwitch(5, chain.LatestProtocol)
		n.switchVersion(chain.LatestProtocol)
		n.offload(program, bucket)
	})

	n.await("program is too old", program, "status", "--node", n.urls("r1"))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	sale := n.sell(program, "r1")
	n.expectRefusals(n.urls("r1"), sale)
	n.expectRefusal("balance", upgradeShop.String(), "--prove", "--node", n.urls("r1"))
	n.expectRefusal("verify", "--genesis", "genesis", "--node", n.urls("v0"))
	n.expectTooOldIndex(sale)
	n.restart("r0", program, syscall.SIGKILL, history.DoKill)
	sale = n.sell(program, "r0")
	n.expectTooOldIndex(sale)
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
func TestUpgradeFromThePreviousReleaseWithWalletsInFlight(t *testing.T) {
	n := startReleasedNetwork(t)
	hooks := n.addWebhooks()
	loads := n.loadDuring(program, func() {
		n.sell(n.previous, "r0")
		n.roll(chain.LatestProtocol)
		n.sell(n.previous, "r0")
		wallets := n.holdWallets()
		n.switchVersion(chain.LatestProtocol)
		n.finishWallets(wallets)
		n.stop("index", syscall.SIGKILL)
		n.start("index", program)
		n.checkBooks(hooks, 2+len(wallets))
	})
	for _, load := range loads {
		n.finishLoad(load)
	}
}

// expectTooOldIndex asks the old index about a sale after the switch, which has ended its stream.
func (n *releasedNetwork) expectTooOldIndex(sale string) {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		output, err := n.run(n.previous, "paid", sale, "--level", "final", "--index", n.urls("index"))
		if err != nil && strings.Contains(output, tooOld) {
			return
		}
		if err == nil || err.Error() == "exit status 4" || time.Since(began) > 5*time.Minute {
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

// roll moves all but r1 and the index to this build, with crashes, lost disks and steps back. It drafts the switch to a version on the way.
func (n *releasedNetwork) roll(version chain.Protocol) {
	for _, name := range []string{"r0", "v0", "v1"} {
		n.restart(name, program, syscall.SIGTERM, history.DoKill)
	}
	n.restart("v3", n.previous, syscall.SIGKILL, history.DoKill)
	n.restart("v0", program, syscall.SIGKILL, history.DoKill)
	n.restart("v1", program, syscall.SIGKILL, history.DoWipe)
	n.restart("v4", n.previous, syscall.SIGKILL, history.DoWipe)

	n.draftSwitch(previousProtocol, version)
	n.expectSwitchRefused(version)

	for _, build := range []string{n.previous, program} {
		for _, name := range []string{"r0", "v0", "v1"} {
			n.restart(name, build, syscall.SIGTERM, history.DoKill)
		}
	}
	for _, name := range founders[2:] {
		n.restart(name, program, syscall.SIGTERM, history.DoKill)
	}
}

// draftSwitch follows the runbook, which names the latest version.
func (n *releasedNetwork) draftSwitch(from, to chain.Protocol) {
	adapt := strings.NewReplacer(`"$VALIDATORS"`, n.urls(founders...), fmt.Sprint("--protocol ", chain.LatestProtocol), fmt.Sprint("--protocol ", to))
	draft := strings.Fields(adapt.Replace(readRunbook().steps[switchStep]))
	if shown := n.draft(program, draft[1:]...); !strings.Contains(shown, fmt.Sprintf("SWITCH THE PROTOCOL from version %d to %d", from, to)) {
		n.t.Errorf("the draft says %q", shown)
	}
}

func (n *releasedNetwork) expectSwitchRefused(version chain.Protocol) {
	output, err := n.run(program, n.submission()...)
	if err == nil || err.Error() != "exit status 3" || !strings.Contains(output, fmt.Sprintf("must first run a build with version %d of the protocol", version)) {
		n.t.Fatalf("a switch with most validators left behind gave %v: %s", err, output)
	}
}

func (n *releasedNetwork) switchVersion(version chain.Protocol) {
	// The checker expects the operators' act only in a run that changes the validators.
	n.faults = append(n.faults, history.Fault{Do: "rekey", From: time.Now(), Until: time.Now()})
	n.mustRun(program, n.submission()...)
	n.await(fmt.Sprint("protocol version ", version), program, "validators", "--node", n.urls("v4"))
}

func TestThisBuildsClientsWorkAtThePreviousReleasesNodes(t *testing.T) {
	n := startReleasedNetwork(t)
	request := n.sell(program, "r0")
	n.await("", program, "paid", request, "--level", "final", "--index", n.urls("index"))
	n.stop("index", syscall.SIGTERM)
	n.start("index", program)
	n.await("", program, "paid", n.sell(program, "v0"), "--level", "final", "--index", n.urls("index"))

	// Until the switch, the reverse holds too.
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	n.await("", n.previous, "paid", n.sell(n.previous, "r1"), "--level", "final", "--index", n.urls("index"))
}

var upgradeShop = chain.Address{2}

const salePrice = 3 * chain.Unit

// sell has one build's till make a request and get its receipt, and that build's wallet pay it.
func (n *releasedNetwork) sell(build, node string) (request string) {
	request = strings.TrimSpace(n.mustRun(build, "request", "--to", upgradeShop.String(), "--amount", salePrice.String(), "--node", n.urls(node)))
	n.mustRun(build, "pay", request, "--key", "keys/account-0.key", "--node", n.urls(node))
	n.mustRun(build, "receipt", request, "--node", n.urls(node))
	return request
}

// draft drafts change.act, has the operators sign it, and returns what the draft showed.
func (n *releasedNetwork) draft(build string, draft ...string) string {
	_ = os.Remove(n.dir + "/change.act")
	shown := n.mustRun(build, draft...)
	for i := range 3 {
		n.mustRun(build, "act", "sign", "change.act", "--yes", "--key", fmt.Sprintf("keys/operator-%d.key", i))
	}
	return shown
}

func (n *releasedNetwork) submission() []string {
	return []string{"act", "submit", "change.act", "--node", n.urls(founders...)}
}
