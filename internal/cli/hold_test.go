package cli

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/state/keyfile"
)

func TestACaptureThatExitsAsDeclinedIsNotMadeByAnEarlierRun(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		succeed(t, keyfile.Save(w.key+".shop", w.AccountKeys[1]))
		c, err := client.Connect(t.Context(), client.Config{URLs: w.URLs(), DialContext: w.DialContext})
		succeed(t, err)
		defer c.Close()
		_, err = c.Submit(t.Context(), w.Act(0, &chain.SetReserve{Reserve: 5 * chain.Unit}))
		succeed(t, err)
		hold := decode[payReport](t, w.expectOf(w.args("pay --key KEY --to SHOP --amount 10 --hold 1h --json"), 0, ""))
		newcomer := chain.Address{9}.String()
		capture := "capture --key KEY.shop --amount 7 --split " + newcomer + "=1 " + hold.ID.String()

		heldUp := make(chan *chain.Payment, 100)
		w.Nodes[0].Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			heldUp <- p
			rpctest.Lose(p, reply)
		})
		w.expect(capture+" --timeout 1s", exitUndecided, "")
		w.Nodes[0].Intercept(w.Accept)
		w.expect(capture, exitDeclined, "")
		w.expect("pay --key KEY --amount 5 --to "+newcomer, 0, "")
		w.Accept(<-heldUp, func(api.Acceptance, *api.Error) {})
		time.Sleep(time.Second)
		shop, err := c.Balance(t.Context(), w.Address(1), chain.Provisional)
		succeed(t, err)
		if shop.Balance != chaintest.Funds {
			t.Error("the first run's attempt has taken the money")
		}
		w.expect(capture, 0, "Captured")
	})
}
