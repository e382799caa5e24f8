package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/state/keyfile"
)

func (w *wallet) newRequest(flags string) string {
	return strings.TrimSpace(w.expectOf(w.args("request --to SHOP "+flags), 0, "^kestrel:"))
}

// expectAt is expect for a command about a request, whose URI must not be rewritten.
func (w *wallet) expectAt(uri, line string, code int, pattern string) {
	w.t.Helper()
	w.expectOf(append(w.args(line), uri), code, pattern)
}

func TestAShopCancelsARequest(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		succeed(t, keyfile.Save(w.key+".shop", w.AccountKeys[1]))
		link, paid := w.newRequest("--amount 1 --lifetime 7d"), w.newRequest("--amount 1")
		w.expectAt(link, "cancel --key KEY", exitUsage, "^$")
		for range 2 {
			w.expectAt(link, "cancel --key KEY.shop", 0, "^Cancelled in block")
		}
		w.expectAt(link, "pay --key KEY --json", exitDeclined, "request_cancelled")
		w.expectAt(link, "receipt --json", exitExpired, "expired")
		w.expectAt(paid, "pay --key KEY", 0, "")
		w.expectAt(paid, "cancel --key KEY.shop --json", exitDeclined, `"outcome": *"paid"`)
	})
}

func TestAPayerCallsOffAnUndecidedRun(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		link, code := w.newRequest("--open --lifetime 7d"), w.newRequest("--amount 1 --reusable")
		w.Nodes[0].Intercept(rpctest.Lose)
		w.expectAt(link, "pay --key KEY --amount 2 --timeout 1s", exitUndecided, "")
		w.expectAt(code, "pay --key KEY --purchase KEY.saved --timeout 1s", exitUndecided, "")
		w.Nodes[0].Intercept(w.Accept)
		w.expectAt(link, "pay --key KEY --cancel --json", exitDeclined, "withdrawn")
		w.expectAt(code, "pay --key KEY --purchase KEY.missing --cancel", exitFailure, "^$")
		w.expectAt(code, "pay --key KEY --purchase KEY.saved --cancel --json", exitDeclined, "overtaken")
		w.expectAt(code, "pay --key KEY --purchase KEY.next", 0, "final")
		w.expectAt(link, "pay --key KEY --amount 2", 0, "final")
		w.expectAt(link, "pay --key KEY --cancel", 0, "has already paid")
	})
}

func TestTheReceiptOfAnAttemptThatCameSecondIsNoNo(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		uri := w.newRequest("--amount 1")
		w.expectAt(uri, "pay --key KEY", 0, "final")
		request, _ := chain.ParseRequest(uri)
		second, _ := request.Attempt(chain.Attempt{Payer: w.Address(0), Retry: 1})
		w.BetweenSteps(func() { w.Proposer.Finalize(second) })
		w.expect("receipt --json "+w.ID(second).String(), exitUndecided, `"outcome":"undecided","reason":"already_paid"`)
	})
}

func TestASavedAttemptSpeaksOfItsRequest(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		uri := w.newRequest("--amount 1 --lifetime 1h")
		link, _ := chain.ParseRequest(uri)
		attempt, err := link.Attempt(chain.Attempt{Payer: w.Address(0), Retry: 1, Fence: chain.NoFence, Expiry: link.Since + 10})
		succeed(t, err)
		succeed(t, savePurchase(w.key+".saved", client.Purchase{ChainID: link.ChainID, Purchase: attempt}))
		time.Sleep(25 * time.Second)
		w.expect("pay --key KEY --purchase KEY.saved", exitUndecided, "")
		w.expectAt(uri, "pay --key KEY", 0, "final")
		w.expect("pay --key KEY --purchase KEY.saved", 0, "has already paid")
	})
}

func TestADeniedKeyIsWarnedAndCallsOffItsUseOfACode(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		if err := keyfile.Save(w.key+".phone", w.AccountKeys[2]); err != nil {
			t.Fatal(err)
		}
		w.expect("key authorize KEY.phone --key KEY --may pay --limit 1", 0, "")
		code, use := w.newRequest("--amount 2 --reusable"), "pay --key KEY.phone --from ME --purchase KEY.saved"
		w.expectAt(code, use, exitDenied, "")
		if _, err := w.answering("", use+" "+code); !strings.Contains(err.Error(), "may still execute") {
			t.Errorf("the denial says %v", err)
		}
		w.expectAt(code, use+" --cancel", exitExpired, "")
		w.expect("key revoke KEY.phone --key KEY", 0, "")
		w.expectAt(code, use+"2", exitDenied, "")
		w.expectAt(code, use+"2 --cancel", exitExpired, "")
	})
}

func TestKeepOnlyRemovesWhatIsNotNamed(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		till, thief := chain.Address{7}.String(), chain.Address{8}.String()
		w.expect("key authorize --key KEY --may capture "+till, 0, "")
		w.expect("key authorize --key KEY --may all "+thief, 0, "")
		w.expect("key guardian --key KEY --delay 24h SHOP", 0, "")
		w.expect("key keep-only --key KEY "+chain.Address{9}.String(), exitUsage, "^$")
		w.expect("key keep-only --key KEY --guardian "+thief, exitUsage, "^$")
		w.expect("key keep-only --key KEY --guardian SHOP "+till, 0, `everything\nkey +`+till+`  may capture\nguardian `)
		w.expect("key keep-only --key KEY", 0, `\naccount +\w+\nkey +\w+  may do everything\n$`)
	})
}

func TestTheReceiptOfADeclinedAttemptIsNoNoWhileItsRequestMayBePaid(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		for _, later := range []struct {
			pays bool
			code int
		}{{true, exitUndecided}, {false, exitDeclined}} {
			uri := w.newRequest("--amount 1 --open --lifetime 10s")
			var attempt payReport
			out := w.expectOf(append(w.args("pay --json --key KEY --tip 150"), uri), exitDeclined, "insufficient_funds")
			succeed(t, json.Unmarshal([]byte(out), &attempt))
			w.expect("receipt "+attempt.ID.String(), exitUndecided, "^$")
			if later.pays {
				w.expectAt(uri, "pay --key KEY ", 0, "final")
			}
			time.Sleep(12 * time.Second)
			w.expect("receipt --json "+attempt.ID.String(), later.code, "insufficient_funds")
		}
	})
}
