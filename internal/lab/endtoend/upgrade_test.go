package endtoend

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// switchStep is the one step of the runbook that TestRunbook leaves to this file.
const switchStep = "Switch to a new version of the protocol"

// A network of the previous release is rolled to this build under load. The load is the previous release's too, until the switch shuts that out.
func TestUpgradeFromThePreviousRelease(t *testing.T) {
	n := startReleasedNetwork(t)
	previous := n.previous
	n.underLoad(func() { n.rollFrom(2) }, n.switchVersion)

	n.await("program is too old", program, "status", "--node", n.urls("r1"))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	sales := []string{n.sell(program, "r0"), n.sell(program, "r1")}
	n.expectRefusals(n.urls("r1"), sales[0])
	n.expectRefusal("verify", "--genesis", "genesis", "--node", n.urls("v0"))
	// The old index has run past the switch. It must have stored neither sale, and must find both once it is upgraded.
	for _, request := range sales {
		n.await(tooOld, previous, "paid", request, "--level", "final", "--index", n.urls("index"))
	}
	n.stop("index", syscall.SIGTERM)
	n.start("index", program)
	for _, request := range sales {
		n.await("", previous, "paid", request, "--level", "final", "--index", n.urls("index"))
		n.await("", program, "paid", request, "--level", "final", "--index", n.urls("index"))
	}
	if balance := n.mustRun(program, "balance", upgradeShop.String(), "--prove", "--node", n.urls("r1")); !strings.HasPrefix(balance, (chain.Amount(len(sales))*salePrice).String()+" ") {
		t.Errorf("after %d sales the shop has %s", len(sales), balance)
	}
	for _, name := range []string{"v0", "v1", "v4"} {
		n.await("", program, "verify", "--genesis", "genesis", "--node", n.urls(name))
	}
}

// rollFrom moves all but r1 and the index to this build, with crashes, lost disks and steps back. It drafts the switch on the way.
func (n *releasedNetwork) rollFrom(from chain.Protocol) {
	t := n.t
	for _, name := range []string{"r0", "v0", "v1"} {
		n.restart(name, program, syscall.SIGTERM, history.DoKill)
	}
	n.restart("v3", n.previous, syscall.SIGKILL, history.DoKill)
	n.restart("v0", program, syscall.SIGKILL, history.DoKill)
	n.restart("v1", program, syscall.SIGKILL, history.DoWipe)
	n.restart("v4", n.previous, syscall.SIGKILL, history.DoWipe)

	draft := strings.Fields(strings.ReplaceAll(readRunbook().steps[switchStep], `"$VALIDATORS"`, n.urls(founders...)))
	version := fmt.Sprintf("version %d of the protocol", chain.LatestProtocol)
	if shown := n.draft(program, draft[1:]...); !strings.Contains(shown, fmt.Sprintf("SWITCH THE PROTOCOL from version %d to %d", from, chain.LatestProtocol)) {
		t.Errorf("the draft says %q", shown)
	}
	if output, err := n.run(program, n.submission()...); err == nil || err.Error() != "exit status 3" || !strings.Contains(output, "must first run a build with "+version) {
		t.Fatalf("a switch with most validators left behind gave %v: %s", err, output)
	}

	for _, build := range []string{n.previous, program} {
		for _, name := range []string{"r0", "v0", "v1"} {
			n.restart(name, build, syscall.SIGTERM, history.DoKill)
		}
	}
	for _, name := range founders[2:] {
		n.restart(name, program, syscall.SIGTERM, history.DoKill)
	}
}

func (n *releasedNetwork) switchVersion() {
	// The checker expects the operators' act only in a run that changes the validators.
	n.faults = append(n.faults, history.Fault{Do: "rekey", From: time.Now(), Until: time.Now()})
	n.mustRun(program, n.submission()...)
	n.await(fmt.Sprint("protocol version ", chain.LatestProtocol), program, "validators", "--node", n.urls("v4"))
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
