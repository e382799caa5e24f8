package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

func latestRelease(t *testing.T) string {
	release := os.Getenv("KESTREL_TEST_LATEST")
	if release == "" {
		t.Skip("KESTREL_TEST_LATEST must name the kestrel of 0.4.0, as in 'scripts/test upgrade'")
	}
	return release
}

// startLatestRelease returns a network of 0.4.0, in version 5, whose validators have anchors.
func startLatestRelease(t *testing.T) *releasedNetwork {
	release := latestRelease(t)
	n := prepareNetwork(t, release)
	anchors := map[string]string{}
	for i, name := range founders {
		anchors[name] = otherVolume(t)
		n.mustRun(release, "anchor", "new", anchors[name], "--key", fmt.Sprintf("keys/validator-%d.key", i))
		write(t, n.dir, name+".toml", fmt.Sprintf("%s\nanchor = %q\nanchor-anywhere = true", must(os.ReadFile(filepath.Join(n.dir, name+".toml"))), anchors[name]))
	}
	n.begin()
	for _, name := range founders {
		n.await("in force", release, "anchor", "show", anchors[name])
	}
	return n
}

// The release's load adds keys and refunds, so that any changed rule of version 5 parts the two builds' state roots.
// That load pays on across the switch to version 6, and the release's index and commands work after it.
func TestUpgradeFromTheLatestRelease(t *testing.T) {
	n := startLatestRelease(t)
	old, bucket := n.previous, n.startArchive()
	n.firstLoad = []string{"--mix", "retail"}
	n.underLoad(func() {
		n.offload(old, bucket)
		n.offload(program, bucket)
		for _, build := range []string{program, old, program} {
			for _, name := range []string{"r0", "v0", "v1"} {
				n.restart(name, build, syscall.SIGTERM, history.DoKill)
			}
		}
		n.restart("v1", program, syscall.SIGKILL, history.DoWipe)
		n.restart("v4", old, syscall.SIGKILL, history.DoWipe)
		n.draftSwitch(5, chain.LatestProtocol)
		n.expectSwitchRefused(chain.LatestProtocol)
		for _, name := range founders[2:] {
			n.restart(name, program, syscall.SIGKILL, history.DoKill)
		}
		n.await("from the genesis", old, "verify", "--genesis", "genesis", "--node", n.urls("v0"))
		n.switchVersion(chain.LatestProtocol)
	}, func() {
		n.restart("v3", program, syscall.SIGKILL, history.DoKill) // It replays the switch.
	})
	n.await("program is too old", program, "status", "--node", n.urls("r1"))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	n.await("from the genesis", program, "verify", "--genesis", "genesis", "--node", n.urls("v0"))
	for _, build := range []string{old, program} {
		n.await("sealed", build, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "1", "--wait", "sealed", "--node", n.urls("r1"))
		n.await("Paid "+salePrice.String(), build, "paid", n.sell(build, "r0"), "--level", "final", "--index", n.urls("index"))
	}
	n.verifyArchive(bucket)
}

// All stop at once, and come back in this build. Only the anchors let them go on.
func TestWhatTheLatestReleaseStoredOpensWhole(t *testing.T) {
	n := startLatestRelease(t)
	old, hooks := n.previous, n.addWebhooks()
	write(t, n.dir, "s0.toml", fmt.Sprintf("genesis = 'genesis'\ndata = 's0'\nslices = [%q]\nparents = [%q, %q]", upgradeShop, n.urls("r0"), n.urls("r1")))
	n.start("s0", old)
	n.await("", old, "status", "--node", n.urls("s0"))
	saved := []string{"pay", "--key", "keys/account-0.key", "--purchase", "saved.json", "--to", upgradeShop.String(), "--amount", "5", "--split", "keys/account-2.key=2", "--wait", "final", "--node", n.urls("v0")}
	n.mustRun(old, saved...)
	sale := n.sell(old, "r0")
	n.checkBooks(hooks, 2)
	n.await("final", old, "receipt", sale, "--wait", "final", "--node", n.urls("s0"))

	all := append([]string{"index", "s0", "r0", "r1"}, founders...)
	for _, name := range all {
		n.stop(name, syscall.SIGKILL)
		succeed(t, os.RemoveAll(filepath.Join(n.dir, name+"-run")))
	}
	for _, name := range all {
		n.start(name, program)
	}
	n.awaitAll()
	n.await("final", program, "receipt", sale, "--wait", "final", "--node", n.urls("s0"))
	n.mustRun(program, saved...)
	n.sell(old, "r0")
	n.sell(program, "r0")
	n.checkBooks(hooks, 4)
	if output := n.mustRun(old, "balance", upgradeShop.String(), "--prove", "--node", n.urls("v0")); !strings.Contains(output, (3*salePrice + 3*chain.Unit).String()) {
		t.Errorf("the shop has %s", output)
	}
}

func TestAChainThatBeganInThisReleaseServesTheLatestRelease(t *testing.T) {
	old, network := latestRelease(t), startWithASplit(t)
	n := &releasedNetwork{t: t, dir: network.Dir, addresses: map[string]string{"r0": strings.TrimPrefix(network.Readers[0], "http://")}}
	n.await("Paid "+salePrice.String(), old, "paid", n.sell(old, "r0"), "--level", "final", "--index", network.Index)
	n.await("", old, "balance", upgradeShop.String(), "--prove", "--node", n.urls("r0"))
}
