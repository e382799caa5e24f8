package cli

import (
	"regexp"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestTraceSaysWhyAPurchaseWasSlowOrNeverPaid(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		pay := func(code int, refusals int) string {
			w.Nodes[0].Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				if refusals--; refusals >= 0 {
					time.AfterFunc(120*time.Millisecond, func() { reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "no")) })
				} else {
					w.Accept(p, reply)
				}
			})
			return regexp.MustCompile("0x[0-9a-f]{64}").FindString(w.expectOf(w.args("pay --key KEY --to SHOP --amount 1"), code, ""))
		}
		slow := pay(0, 1)
		w.expect("trace "+slow, 0, `^By the nodes' word, 0x\w+ was paid in block \d+.*is final.*\n +0 ms .*a client's send for lane 0, and answered cut_off after 120 ms\n`+
			`.*and accepted after 0 ms\n.*showed it\n.*had it locked\n.*had it final\n`)
		w.expect("trace --json "+slow, 0, `^\{"id":"0x.*"error":"cut_off".*\}\n$`)

		never := pay(exitExpired, 1000)
		w.expect("trace "+never, 0, `is expired\.\n.*answered cut_off.*answered cut_off`)

		w.expect("trace 0x12", exitUsage, "^$")
		w.expect("trace --node http://127.0.0.1:1 "+slow, 0, `had it final\nhttp://127.0.0.1:1: .*refused`)
		w.expectOf([]string{"trace", "--node", "http://127.0.0.1:1", slow}, exitFailure, `^No node says what became of.*\nhttp://127.0.0.1:1: `)
	})
}
