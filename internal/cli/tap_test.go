package cli

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/state/keyfile"
)

func TestTapShowsTheSceneAndALaterRunFinishesIt(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		succeed(t, err)
		succeed(t, keyfile.SaveP256(w.key+".card", key))
		public, _ := chain.NewP256Key(&key.PublicKey)
		const tap = "tap --taps KEY.taps --card KEY.card --to SHOP --amount "
		w.expect("pay --key KEY --amount 3 --to "+public.Address().String(), 0, "")
		w.expect(tap+"1", 0, "till > 00A40400.*card < 01.*till > 802A.*the card reads: .*1.00.*9000\nThe card has left.*final.*is paid\n$")
		w.expect(tap+"5 --json", exitDeclined, "insufficient_funds")
		w.expect("tap --taps KEY.taps --card KEY --to SHOP --amount 1", exitFailure, "^$")
		w.expect("tap --taps KEY.taps --amount 1", exitUsage, "^$")

		w.Nodes[0].Intercept(rpctest.Lose)
		w.expect(tap+"1 --timeout 3s", exitUndecided, "is undecided")
		w.Nodes[0].Intercept(w.Accept)
		w.expect("tap --taps KEY.taps", 0, "^Finishing a saved tap.*is paid\n$")
		w.expect("tap --taps KEY.taps", 0, "no tap to finish")
	})
}

func TestTapSpeaksOfTheSaleAndNotOfAnEarlierTap(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		succeed(t, err)
		succeed(t, keyfile.SaveP256(w.key+".card", key))
		public, _ := chain.NewP256Key(&key.PublicKey)
		const tap = "tap --taps KEY.taps --card KEY.card "
		topUp := "pay --key KEY --amount 2 --to " + public.Address().String()
		w.expect(topUp, 0, "")
		brief, link := w.newRequest("--amount 3"), w.newRequest("--amount 1 --lifetime 1h")
		w.expectAt(brief, tap, exitDeclined, "is declined")
		w.expect(topUp, 0, "")
		time.Sleep(2 * time.Second)
		w.expectAt(brief, tap, 0, "is paid\n$")
		w.expectAt(link, tap, 0, "is paid\n$")
		w.expectAt(link, tap, 0, "is paid\n$")

		w.expect(tap+"--from KEY --to SHOP --amount 1", exitDenied, "is denied\n$")
		w.expect("key authorize KEY.card --key KEY --may pay", 0, "")
		w.expect(tap+"--from KEY --to SHOP --amount 1", 0, "^till.*is paid\n$")
		time.Sleep(time.Minute)
		w.expect("tap --taps KEY.taps", exitExpired, "is expired\n$")
	})
}

// withCard gives the wallet a card that may spend 15 from its account, and returns the command that taps it.
func (w *wallet) withCard(t *testing.T) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	succeed(t, err)
	succeed(t, keyfile.SaveP256(w.key+".card", key))
	w.expect("key authorize KEY.card --key KEY --may pay --limit 15 --per 24h", 0, "")
	return "tap --taps KEY.taps --card KEY.card --from KEY "
}

func TestTapCallsARequestPaidThoughItsSecondTapIsDeniedAndExpires(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		tap, link := w.withCard(t), w.newRequest("--amount 10 --lifetime 2min")
		w.expectAt(link, tap, 0, "is paid\n$")
		w.expectAt(link, tap, 0, "is paid\n$")
		time.Sleep(time.Minute)
		w.expect("tap --taps KEY.taps", 0, "^Finishing a saved tap.*is paid\n$")
		w.expect(tap+"--to SHOP --amount 10", exitDenied, "is denied\n$")
	})
}

func TestTapFinishesASavedTapThoughTheCardCannotSign(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		tap, request := w.withCard(t), w.newRequest("--amount 1 --lifetime 20s --hold 1h")
		w.Nodes[0].Intercept(rpctest.Lose)
		w.expectAt(request, tap+"--timeout 8s ", exitUndecided, "is undecided")
		w.expect(tap+"--to SHOP --amount 1 --timeout 1s", exitUndecided, "is undecided")
		w.Nodes[0].Intercept(w.Accept)
		w.expectAt(request, tap, 0, "is held\n")
		w.expect("tap --taps KEY.taps", 0, "no tap to finish")
	})
}

func TestTapShowsALastEventThatComesAfterItHasGivenUp(t *testing.T) {
	var out strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	sale, paid := &cardSale{screen: newTillScreen(&out, false, "")}, client.TapEvent{Settled: true}
	paid.Level = chain.Final
	sale.screen.begin(paid.Tap.Purchase.ID(), paid.Tap.Purchase, "")
	cancel()
	sale.screen.giveUp(ctx.Err())
	if sale.hear(ctx, paid); !strings.HasSuffix(out.String(), "is paid\n") {
		t.Errorf("the till now forgets the tap, and the screen has only %q", out.String())
	}
}
