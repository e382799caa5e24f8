package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
)

// A wallet runs commands against a make-believe network, with account 0's key.
type wallet struct {
	*rpctest.Cluster
	t   *testing.T
	key string
	// patientUntil is set on the real clock, where a pause of the machine makes an index stale for a moment. A command that meets that is run again.
	patientUntil time.Time
}

func newWallet(t *testing.T) *wallet {
	t.Parallel()
	return walletOf(t, rpctest.Start(1, rpc.Limits{}))
}

// onVirtualClock makes a test whose nodes and commands share a network in memory, so that a starved machine ends no command's patience.
func onVirtualClock(t *testing.T, test func(*testing.T, *wallet)) {
	memnet.Test(t, func(t *testing.T) { test(t, walletOf(t, rpctest.StartOn(memnet.New(), 1, rpc.Limits{}))) })
}

func walletOf(t *testing.T, cluster *rpctest.Cluster) *wallet {
	w := &wallet{Cluster: cluster, t: t, key: filepath.Join(t.TempDir(), "key")}
	t.Cleanup(w.Close)
	if err := keyfile.Save(w.key, w.AccountKeys[0]); err != nil {
		t.Fatal(err)
	}
	return w
}

// context has commands connect on the nodes' network.
func (w *wallet) context() context.Context {
	return context.WithValue(w.t.Context(), dialerKey{}, w.DialContext)
}

func (w *wallet) args(line string) []string {
	values := map[string]string{"KEY": w.key, "SHOP": w.Address(1).String(), "ME": w.Address(0).String()}
	return strings.Fields(placeholder.ReplaceAllStringFunc(line, func(name string) string { return values[name] }) + " --node " + w.Nodes[0].URL)
}

// placeholder matches only whole words, since a request's random reference may hold the same letters.
var placeholder = regexp.MustCompile(`\b(KEY|SHOP|ME)\b`)

// expect runs a command line, and checks its exit code and its output against a pattern.
func (w *wallet) expect(line string, code int, pattern string) {
	w.t.Helper()
	w.expectOf(w.args(line), code, pattern)
}

// expectOf is expect for arguments that need no change. It returns the output.
func (w *wallet) expectOf(args []string, code int, pattern string) string {
	w.t.Helper()
	var out strings.Builder
	got, err := 0, run(w.context(), args, &out)
	if exit, ok := errors.AsType[exitError](err); ok {
		got = exit.code
	} else if err != nil {
		got = exitFailure
	}
	if got == exitStale && code != exitStale && time.Now().Before(w.patientUntil) {
		time.Sleep(100 * time.Millisecond)
		return w.expectOf(args, code, pattern)
	}
	if got != code || !regexp.MustCompile("(?s)"+pattern).MatchString(out.String()) {
		w.t.Fatalf("%s: exit %d (%v), want %d and %s in:\n%s", args, got, err, code, pattern, out.String())
	}
	return out.String()
}

func TestPayingAndReconciling(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.Run()
		const pay = "pay --key KEY --to SHOP --purchase KEY.purchase --reference =1+1 --amount "
		w.expect(pay+"1.50", 0, `Paying 1.50 .*paid +\d+ ms.*locked +\d+ ms.*final +\d+ ms`)
		w.expect(pay+"1.50 --json", 0, `^\{.*"outcome":"paid".*"proof".*\}\n$`)
		w.expect(pay+"2.50", exitUsage, `^$`)
		w.expect("pay --key KEY --purchase KEY.purchase", 0, `Paying 1.50 .*final`)
		w.expect("pay --key KEY --purchase KEY.purchase --amount 2.50", exitUsage, `^$`)
		w.expect("pay --key KEY --purchase KEY.missing", exitUsage, `^$`)
		w.expect("pay --key KEY --amount 1 --to "+chain.Address{}.String(), exitUsage, `^$`)
		w.expect("pay --key KEY --to SHOP --amount 100 --json", exitDeclined, `"outcome":"declined","reason":"insufficient_funds"`)
		w.expect("pay --key KEY --to SHOP --amount 0.0000001", exitUsage, `^$`)
		w.expect("pay --key KEY --to 0xABcdef0000000000000000000000000000000000 --amount 1", exitUsage, `^$`)

		w.expect("balance SHOP --prove", 0, `^101.50 XTS \(final, with the amount proven.*Only the node says`)
		w.expect("balance KEY --level paid --json", 0, `"balance":"98500000"`)
		w.expect("statement SHOP", 0, `^time,block,id,payer,payee,amount,reference,refunds,currency\n[^\n]*,1.50,'=1\+1,,XTS\n$`)
		w.expect("statement ME", 0, `currency\n[^\n]*,-1.50,[^\n]*\n$`)
		w.expect("statement ME --from-block 999999", exitUsage, `^$`)
	})
}

func (w *wallet) request(flags string) string {
	w.t.Helper()
	var out strings.Builder
	if err := run(w.context(), w.args("request --to SHOP "+flags), &out); err != nil {
		w.t.Fatal(err)
	}
	return strings.TrimSuffix(out.String(), "\n")
}

func TestPayingARequest(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		other := " --node " + w.Serve(w.NewNode(replica.Options{}), rpc.Limits{}).URL // In this version an expiry takes two.
		w.Run()
		first, second := w.request("--amount 1.50 --reference café"), w.request("--amount 1.50 --reference café")
		const now, already = `final +\d+ ms[^\n]*\n$`, `already paid the request: 1.50 `
		for _, run := range [][2]string{{first, now}, {first, already}, {second, now}, {first, already}} {
			w.expect("pay --key KEY "+run[0], 0, `^Paying 1.50 XTS to 0x\w+ for "café"\n.*`+run[1])
		}
		w.expect("balance SHOP", 0, `^103.00 `)
		w.expect("receipt "+first, 0, `^final: 1.50 XTS from .* for "café"`)
		w.expect("request --to SHOP --amount 2 --json", 0, `^\{"uri":"kestrel:0x.*"amount":"2000000".*\}\n$`)

		unpaid := w.request("--amount 1 --lifetime 1s")
		w.expect("receipt --json "+unpaid, exitUndecided, `^\{"outcome":"undecided"\}`)
		w.expect("receipt --json "+unpaid+other, exitExpired, `^\{"outcome":"expired"\}`)
		w.expect("pay --key KEY "+unpaid+other, exitExpired, `^Paying`)

		w.expect("pay --key KEY --amount 1 "+first, exitUsage, `^$`)
		w.expect("pay --key KEY --amount 1", exitUsage, `^$`)
		w.expect("pay --key KEY "+first[:len(first)-1], exitUsage, `^$`)
		w.expect("pay --key KEY "+first[:len(first)-64]+strings.Repeat("1", 64), exitFailure, `^$`)
		w.expect("request --to SHOP --amount 1 --lifetime 2400h", exitUsage, `^$`)
	})
}

func TestReceiptTellsHowAPurchaseEnded(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		paid, declined, unsent := w.Purchase(0, 1, 1_500_000), w.Purchase(2, 1, chaintest.Funds+1), w.Purchase(0, 1, 1)
		w.Nodes[0].Finalize(paid, declined)
		w.expect("receipt "+w.ID(paid).String(), 0, `^final: 1.50 XTS from 0x\w+ to `+w.Address(1).String())
		w.expect("receipt --json "+w.ID(declined).String(), exitDeclined, `"outcome":"declined","reason":"insufficient_funds"`)
		w.expect("receipt 0x"+strings.Repeat("1", 64), exitUsage, `^$`)
		w.expect("receipt --timeout 3s "+w.ID(unsent).String(), exitUndecided, `^$`)
		w.Slot = unsent.Expiry.LastSlot()
		w.Nodes[0].Finalize()
		w.expect("receipt "+w.ID(unsent).String()+" --node "+w.Serve(w.Nodes[0].Node, rpc.Limits{}).URL, exitExpired, `^$`)
	})
}

func TestAStaleNodeLeavesThingsUndecided(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.expect("status", 0, `read node .* \d+\.\d+\.\d+-dev\+\w+ +current`)
		w.Nodes[0].SetHealth(true, true)
		w.expect("status --json", exitStale, `"stale":true`)
		saved := client.Purchase{ChainID: w.Genesis.Network.ID, Purchase: w.Purchase(0, 1, chain.Unit)}
		if err := savePurchase(w.key+".purchase", saved); err != nil {
			t.Fatal(err)
		}
		w.expect("pay --key KEY --to SHOP --amount 1 --purchase KEY.purchase --timeout 3s --json", exitUndecided, `"outcome":"undecided"`)
		// A new purchase needs the chain's time, which a stale node cannot tell.
		w.expect("pay --key KEY --to SHOP --amount 1 --timeout 3s --json", exitFailure, `^$`)
		w.expect("balance SHOP", exitStale, `^$`)
	})
}

func TestStatusFailsIfCurrentNodesStayInDifferentEpochs(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node := w.NewNode(replica.Options{})
		node.ChangeValidators(w.Rekey(0))
		w.expectOf([]string{"status", "--node", w.Nodes[0].URL + "," + w.Serve(node, rpc.Limits{}).URL}, exitStale, "current.*current")
	})
}

func TestPaySaysWhenPaidIsTakenBack(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node := w.Nodes[0]
		w.Slot += chain.Slot(7 * time.Minute / chain.SlotDuration) // The chain's time is far from the wall clock.
		node.Finalize()
		sent := make(chan chain.Purchase, 1)
		node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			select {
			case sent <- p.Purchase:
			default:
			}
			reply(api.Acceptance{LastSlot: p.Expiry.LastSlot()}, nil)
		})
		printed, out := io.Pipe()
		go func() { out.CloseWithError(run(w.context(), w.args("pay --key KEY --to SHOP --amount 1"), out)) }()
		var purchase chain.Purchase
		var words []string
		lines := bufio.NewScanner(printed)
		for lines.Scan() {
			switch words = append(words, strings.Fields(lines.Text())[0]); words[len(words)-1] {
			case "Purchase":
				purchase = <-sent
				node.Propose(purchase)
			case "paid":
				if len(words) == 3 {
					node.Fork(1)
				}
			case "revoked":
				node.Finalize(purchase)
			}
		}
		if got := strings.Join(words, " "); got != "Paying Purchase paid revoked paid locked final" || lines.Err() != nil {
			t.Fatalf("pay printed the steps %q, and ended with %v", got, lines.Err())
		}
	})
}

func TestWatchTellsAPaymentsStory(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		node, kept, lost := w.Nodes[0], w.Purchase(0, 1, 1_000_000), w.Purchase(0, 1, 2_000_000)
		node.Propose(kept)
		node.Propose(lost)
		ctx, cancel := context.WithTimeout(w.context(), 30*time.Second)
		defer cancel()
		output, out := io.Pipe()
		go func() { out.CloseWithError(run(ctx, w.args("watch SHOP"), out)) }()
		lines := bufio.NewScanner(output)
		hear := func(patterns ...string) {
			t.Helper()
			for _, pattern := range patterns {
				if !lines.Scan() || !regexp.MustCompile(pattern).MatchString(lines.Text()) {
					t.Fatalf("got %q (%v), want %s", lines.Text(), lines.Err(), pattern)
				}
			}
		}
		hear(`^Watching`, `1.1 +paid +1.00`, `1.2 +paid +2.00`)
		node.Fork(1)
		node.Finalize()
		hear(`revoked +2.00`, `locked +1.00`, `final +1.00`)
		cancel()
		hear(`^$`, `--cursor \S+`)
	})
}

func TestANewKeyIsShownAgainAndNeverReplaced(t *testing.T) {
	var made, shown strings.Builder
	file := filepath.Join(t.TempDir(), "key")
	err := errors.Join(run(t.Context(), []string{"key", "new", file}, &made), run(t.Context(), []string{"key", "show", file}, &shown))
	if err != nil || made.String() != shown.String() || !strings.HasPrefix(made.String(), "address") {
		t.Fatal(err, made.String(), shown.String())
	}
	if run(t.Context(), []string{"key", "new", file}, io.Discard) == nil {
		t.Fatal("the key was replaced")
	}
}

func TestBashCompletesCommandsAndFlags(t *testing.T) {
	var script strings.Builder
	if err := run(t.Context(), []string{"completion", "bash"}, &script); err != nil {
		t.Fatal(err)
	}
	for typed, want := range map[string]string{"bal": "balance", "key n": "new", "pay --to x --am": "--amount", "key show --j": "--json"} {
		probe := "COMP_WORDS=(kestrel " + typed + `); COMP_CWORD=$((${#COMP_WORDS[@]}-1)); _kestrel; echo -n "${COMPREPLY[@]}"`
		got, err := exec.CommandContext(t.Context(), "bash", "-c", script.String()+probe).CombinedOutput()
		if errors.Is(err, exec.ErrNotFound) {
			t.Skip("bash is not installed")
		}
		if string(got) != want {
			t.Errorf("%q completes to %q (%v), want %q", typed, got, err, want)
		}
	}
}

func TestTextThatIsNotUTF8IsRefusedAndNeverAltered(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.Run()
		w.expectOf(append(w.args("pay --key KEY --to SHOP --amount 1"), "--reference", "caf\xe9"), exitUsage, `^$`)
	})
}

// The test's own program stands for kestrel, because only a real standard output brings the signal.
func TestPayOutlivesAClosedPipe(t *testing.T) {
	if args := os.Getenv("PAY_ARGUMENTS"); args != "" {
		os.Args = strings.Fields("kestrel " + args)
		Program{Name: "kestrel", Commands: &commands{}}.Main()
		return
	}
	w := newWallet(t)
	w.Run()
	reader, writer, err := os.Pipe()
	if err != nil || reader.Close() != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	pay := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestPayOutlivesAClosedPipe$")
	pay.Env, pay.Stdout = append(os.Environ(), "PAY_ARGUMENTS="+strings.Join(w.args("pay --key KEY --to SHOP --amount 1"), " ")), writer
	if err := pay.Run(); err != nil {
		t.Error(err)
	}
}

func TestAStatementIsNotCutShortByAnIndexThatIsBehind(t *testing.T) {
	w := newWallet(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		var answer any = api.PaymentPage{AsOf: api.IndexAsOf{Final: 3, Stale: true}}
		if r.URL.Path == "/v1/status" {
			answer = api.IndexStatus{AsOf: api.IndexAsOf{Final: 9}}
		} else if r.FormValue("not_before") == "9" {
			to.WriteHeader(http.StatusServiceUnavailable)
			answer = api.IndexFailure{Error: &api.IndexError{Reason: api.IndexBehind}}
		}
		_ = json.NewEncoder(to).Encode(answer)
	}))
	defer proxy.Close()
	w.expect("statement SHOP --timeout 1ms --index "+proxy.URL, exitStale, `^$`)
}

func TestAWalletGoesOnInASuccessorOnlyWhenItIsNamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 1, rpc.Limits{}))
		w.Run()
		const pay = "pay --key KEY --to SHOP --amount 1 --purchase KEY."
		chosen, old := w.NewNode(replica.Options{}), w.Nodes[0]
		w.expect(pay+"kept", 0, `final`)
		w.BetweenSteps(func() { chosen.Follow(old.Node) })
		w.expect(pay+"lost", 0, `final`)
		old.SetHealth(true, true) // which stops it
		time.Sleep(2 * time.Minute)
		w.BetweenSteps(func() {
			if err := old.EndChain(); err != nil {
				t.Fatal(err)
			}
		})
		w.expect(pay+"kept", exitUndecided, ``)

		w.BetweenSteps(func() { w.Cluster = w.Successor(chosen) })
		t.Cleanup(w.Close)
		w.Run()
		adopt := " --chain-id " + w.Network.Network.ID.String() + " --parent-node " + old.URL
		request := regexp.MustCompile(`kestrel:[^\s']+`).FindString(w.expectOf(w.args("request --to SHOP --amount 1"+adopt), 0, ``))
		w.expectOf(append(w.args("pay --key KEY"), request), exitFailure, `^$`)
		w.expectOf(append(w.args("pay --key KEY"+adopt), request), 0, `final`)
		w.expect("statement SHOP"+adopt, exitFailure, `^$`)
		w.expect("statement SHOP --from-block 1"+adopt, 0, `^time,block`)
		w.expect(pay+"kept --json"+adopt, 0, `"outcome":"paid".*"chain_id".*"proof"`)
		w.expect(pay+"lost --json"+adopt, exitExpired, `"lost":true`)
	})
}
