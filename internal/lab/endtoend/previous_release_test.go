package endtoend

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/wait"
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

func TestAChainThatBeganInThisReleaseRefusesThePreviousRelease(t *testing.T) {
	previous := previousRelease(t)
	network := startWithASplit(t)
	n := &releasedNetwork{t: t, previous: previous, dir: network.Dir}
	request := n.mustRun(program, "request", "--to", upgradeShop.String(), "--amount", "1", "--node", network.Readers[0])
	n.expectRefusals(network.Readers[0], strings.TrimSpace(request))
	n.await(",99.00,", previous, "statement", "keys/account-2.key", "--index", network.Index)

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

func TestTheSwitchGivesThePreviousReleasesWalletsNoFalseVerdict(t *testing.T) {
	n := startReleasedNetwork(t)
	for _, name := range founders {
		n.restart(name, program, syscall.SIGTERM, history.DoKill)
	}
	n.draft(program, "act", "draft", "validators", "--protocol", fmt.Sprint(chain.LatestProtocol), "--out", "change.act", "--node", n.urls(founders...))
	results := n.payAcross(func() { n.await("", program, n.submission()...) })

	// Whatever a lane had accepted before this is final too.
	n.mustRun(program, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "3", "--wait", "final", "--node", n.urls("v0"))
	statement := n.mustRun(program, "statement", upgradeShop.String(), "--node", n.urls("v0"))
	counts := map[string]int{}
	for reference, r := range results {
		paid, told := strings.Count(statement, reference), strings.Contains(r.output, tooOld)
		counts[fmt.Sprintf("exit %d, paid %d", r.exit, paid)]++
		if right := r.exit == 0 && paid == 1 || told && (r.exit == 1 && paid == 0 || r.exit == 5 && paid <= 1); !right {
			t.Errorf("%s was paid %d times, and its wallet exits with %d: %s", reference, paid, r.exit, r.output)
		}
	}
	t.Log(counts)
}

type payResult struct {
	exit   int
	output string
}

// payAcross has wallets of the previous release pay from before a step until each fails. It returns the results by their references.
func (n *releasedNetwork) payAcross(step func()) map[string]payResult {
	results := map[string]payResult{}
	var mu sync.Mutex
	var begun, wallets sync.WaitGroup
	defer wallets.Wait()
	ctx, stop := context.WithCancel(n.t.Context())
	defer stop()
	for wallet := range 12 {
		begun.Add(1)
		wallets.Go(func() {
			for round := 0; ; round++ {
				reference := fmt.Sprintf("wallet-%d-round-%d-end", wallet, round)
				pay := n.command(n.previous, "pay", "--key", "keys/account-0.key", "--to", upgradeShop.String(), "--amount", "0.01", "--reference", reference, "--node", n.urls("v0", "v1"))
				output, err := pay.CombinedOutput()
				mu.Lock()
				results[reference] = payResult{pay.ProcessState.ExitCode(), string(output)}
				mu.Unlock()
				if round == 0 {
					begun.Done()
				}
				// Payments end together, with their block. These pauses spread the next ones over a whole block.
				if err != nil || !wait.For(ctx, time.Duration(wallet+1)*40*time.Millisecond) {
					return
				}
			}
		})
	}
	begun.Wait()
	step()
	defer time.AfterFunc(time.Minute, stop).Stop()
	if wallets.Wait(); ctx.Err() != nil {
		n.t.Error("a wallet was never stopped")
	}
	return results
}

func TestThePreviousReleasePaysAtAPrivateNodeBeforeTheSwitch(t *testing.T) {
	n := startReleasedNetwork(t)
	write(t, n.dir, "access.toml", n.mustRun(program, "token", "new", "shop.token", "--name", "shop", "--accounts", upgradeShop.String()))
	write(t, n.dir, "r1.toml", fmt.Sprintf("genesis = 'genesis'\ndata = 'r1'\nseeds = [%q]\naccess = 'access.toml'\nopen-to = ['payers']", n.urls("v0")))
	n.restart("r1", program, syscall.SIGTERM, history.DoKill)
	old := func(want string, arguments ...string) string {
		output, err := n.run(n.previous, append(arguments, "--node", n.urls("r1"))...)
		if !strings.Contains(output, want) {
			t.Fatalf("%v gives %v, and does not say %q:\n%s", arguments, err, want, output)
		}
		return output
	}
	request := strings.TrimSpace(old("kestrel:", "request", "--to", upgradeShop.String(), "--amount", "2"))
	old("final", "pay", request, "--key", "keys/account-0.key")
	old("is private", "statement", upgradeShop.String())
	old("final: 2.00", "receipt", request, "--node-token", "shop.token")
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
