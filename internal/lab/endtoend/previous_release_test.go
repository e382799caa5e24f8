package endtoend

import (
	"bufio"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

const tooOld = "this client is too old"

// startWithASplit returns a devnet on which upgradeShop has been paid 1.00 of a purchase of 100.00.
func startWithASplit(t *testing.T) *devnet {
	takeTurn(t)
	network := startDevnet(t, "--validators", "1", "--readers", "1")
	pay := command(t, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "100", "--split=keys/account-2.key=99", "--node", network.Readers[0])
	pay.Dir = network.Dir
	if output, err := pay.Output(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	(&releasedNetwork{t: t, dir: network.Dir}).await(",1.00,", program, "statement", upgradeShop.String(), "--index", network.Index)
	return network
}

func TestAChainThatBeganInVersion3RefusesThePreviousRelease(t *testing.T) {
	previous := previousRelease(t)
	network := startWithASplit(t)
	n := &releasedNetwork{t: t, previous: previous, dir: network.Dir}
	request := n.mustRun(program, "request", "--to", upgradeShop.String(), "--amount", "1", "--node", network.Readers[0])
	n.expectRefusals(network.Readers[0], strings.TrimSpace(request))
	n.expectRefusal("statement", "keys/account-2.key", "--index", network.Index)

	index := exec.CommandContext(t.Context(), previous, "index", "--listen", "127.0.0.1:0", "--database", filepath.Join(t.TempDir(), "index.db"), "--node", network.Readers[0])
	index.Dir = t.TempDir()
	log, _ := index.StderrPipe()
	if err := index.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = index.Wait() })
	defer time.AfterFunc(time.Minute, func() { _ = index.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), tooOld); t.Log(lines.Text()) {
		if !lines.Scan() {
			t.Fatal("the index was not told that it is too old")
		}
	}
}

// The SDKs of 0.1.0 and 0.2.0 send an index the same bytes, and only the later one reads `postings`.
func TestKnownIssueAnIndexListsASplitToAnOldSDK(t *testing.T) {
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, startWithASplit(t).Index+"/v1/accounts/"+upgradeShop.String()+"/payments", nil))
	request.Header = http.Header{"Accept": {"*/*"}, "User-Agent": {"node"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	knownissue.Expect(t, "the list has the split", strings.Contains(string(must(io.ReadAll(response.Body))), `"postings"`))
}

// expectRefusals has the previous release's wallet, till and bookkeeper try a node.
func (n *releasedNetwork) expectRefusals(url, request string) {
	n.t.Helper()
	for _, arguments := range [][]string{
		{"pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "1"},
		{"pay", request, "--key", "keys/account-0.key"},
		{"receipt", request},
		{"statement", upgradeShop.String()},
	} {
		n.expectRefusal(append(arguments, "--node", url)...)
	}
}

// expectRefusal demands an exit code that gives no verdict.
func (n *releasedNetwork) expectRefusal(arguments ...string) {
	n.t.Helper()
	if output, err := n.run(n.previous, arguments...); err == nil || err.Error() != "exit status 1" && err.Error() != "exit status 2" || !strings.Contains(output, tooOld) {
		n.t.Errorf("the previous release's %q gives %v:\n%s", arguments, err, output)
	}
}
