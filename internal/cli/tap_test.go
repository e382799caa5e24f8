package cli

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"
	"time"

	"kestrel/chain"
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
