package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestAKeysAddressHasItsChecksumInJSON(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		w.expectOf([]string{"key", "show", w.key, "--json"}, 0, `"address":"`+w.Address(0).String()+`"`)
	})
}

// answering runs a command at a terminal, and returns what it asked there.
func (w *wallet) answering(answer, line string) (asked string, _ error) {
	var questions strings.Builder
	ctx := w.context()
	err := run(context.WithValue(ctx, terminalKey{}, &terminal{strings.NewReader(answer), &questions}), w.args(line), io.Discard)
	return questions.String(), err
}

func TestNoMoneyGoesUnconfirmedToAnUnusedAddressWithoutAChecksum(t *testing.T) {
	t.Parallel()
	w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{}))
	w.Run()
	unused := chain.Address{0xab, 0xcd, 0xef, 0xab, 0xcd, 0xef}
	typo, used := strings.ToLower(unused.String()), strings.ToLower(w.Address(1).String())
	for name, address := range map[string]string{"typo": typo, "sound": unused.String()} {
		if err := os.WriteFile(w.key+"."+name, fmt.Appendf(nil, "address,amount,reference\n%s,1,a\n%s,1,b\n", used, address), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, line := range []string{
		"pay --key KEY --amount 2 --to " + typo,
		"pay --key KEY --amount 2 --to " + used + " --split " + typo + "=1",
		"pay --key KEY " + strings.Replace(w.request("--amount 2"), used, typo, 1),
		"request --amount 2 --to " + typo,
		"capture " + chain.ID{1}.String() + " --key KEY --amount 2 --split " + typo + "=1",
		"payout KEY.typo --key KEY --id wages",
		"act draft issue 1 --issuer KEY --out KEY.act --to " + typo,
		"act draft seize SHOP --no-payment --case a --amount 1 --out KEY.act --to " + typo,
	} {
		if asked, err := w.answering("\n", line); !errors.Is(err, errNotConfirmed) || !strings.Contains(asked, typo) || strings.Contains(asked, used) {
			t.Errorf("%s asks %q, and ends with %v", line, asked, err)
		}
		if !strings.Contains(line, "kestrel:") { // A script is refused.
			w.expect(line, exitUsage, `^$`)
		}
	}
	w.expect("balance "+typo, 0, `^0.00 `)
	for _, line := range []string{"pay --key KEY --amount 1 --to " + used, "request --amount 1 --to " + unused.String(), "payout KEY.sound --key KEY --dry-run --id wages-" + time.Now().Format("2006-01")} {
		if asked, err := w.answering("", line); err != nil || asked != "" {
			t.Errorf("%s asks %q, and ends with %v", line, asked, err)
		}
	}
	w.expect("request --amount 1 --new-payees --to "+typo, 0, `^kestrel:`)
	w.expect("pay --key KEY --amount 1 --to "+used, 0, `final`)
	if _, err := w.answering("Y\r\n", "pay --key KEY --amount 2 --to "+typo); err != nil {
		t.Fatal(err)
	}
	w.expect("balance "+typo, 0, `^2.00 `)
}

func TestAScriptPaysNoAddressWithoutAChecksumThatTheNodesSayNothingOf(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 1, rpc.Limits{}))
		noTokens, err := access.Open(os.DevNull, nil)
		succeed(t, err)
		w.Access = rpc.Access{List: noTokens, OpenToPayers: true}
		private := w.Serve(w.NewNode(replica.Options{}), rpc.Limits{}).URL
		w.Run()
		payee := chain.Address{0xab, 0xcd, 0xef, 0xab, 0xcd, 0xef}.String()
		pay := []string{"pay", "--node", private, "--key", w.key, "--amount", "2", "--to"}
		w.expectOf(append(pay, strings.ToLower(payee)), exitUsage, `^$`)
		w.expectOf(append(pay, strings.ToLower(payee), "--new-payees"), 0, `final`)
		w.expectOf(append(pay, payee), 0, `final`)
	})
}
