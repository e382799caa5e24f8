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

// startLatestRelease returns a network of 0.4.0, in version 5, whose validators have anchors.
func startLatestRelease(t *testing.T) *releasedNetwork {
	release := os.Getenv("KESTREL_TEST_LATEST")
	if release == "" {
		t.Skip("KESTREL_TEST_LATEST must name the kestrel of 0.4.0, as in 'scripts/test upgrade'")
	}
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
	}, func() {
		for _, name := range founders[2:] {
			n.restart(name, program, syscall.SIGKILL, history.DoKill)
		}
	})
	for _, build := range []string{old, program} {
		n.await("from the genesis", build, "verify", "--genesis", "genesis", "--node", n.urls("v0"))
		n.await("sealed", build, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "1", "--wait", "sealed", "--node", n.urls("r1"))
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
