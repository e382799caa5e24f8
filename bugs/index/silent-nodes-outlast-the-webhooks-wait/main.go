// Four hosts of seven are lost, and a forced restart undoes five sales whose webhooks are pending. The index starts afterwards.
// The lost hosts come first in its list, and are silent. With CONTROL=1 they refuse connections instead.
package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func main() {
	n, shop, account := newNet(7, 1), newShop(), addrOf("shop0")
	var urls []string
	for i := range 7 {
		urls = append(urls, vURL(i))
	}
	lost, left := urls[:4], strings.Join(urls[4:], ",")
	x := startIndex(0, "index.db", strings.Join(urls, ","), "--webhooks-backoff", strings.Repeat("2s,", 40)+"2s").Ready()
	x.Hook(shop.URL+"/hooks", account, chain.Final)
	var up atomic.Bool
	shop.SetHandler(func(string, *api.Webhook) int {
		if up.Load() {
			return 200
		}
		return 503
	})
	for i := 4; i < 7; i++ {
		n.V[i].Stop()
	}
	n.Client = must1(client.Connect(bg, client.Config{URLs: lost}))
	for i := range 5 {
		n.Pay(n.Payers[i], account, chain.Unit, fmt.Sprint("order-", i))
	}
	sleep(2)
	x.Stop()
	for i := range lost {
		if control {
			n.V[i].Kill()
		} else {
			n.V[i].Signal(syscall.SIGSTOP)
		}
	}
	for i := 4; i < 7; i++ {
		n.StartValidator(i)
	}
	sleep(4)
	run(K, "act", "draft", "restart", "--accept-loss", "--remove", "0,1,2,3", "--out", "change.act", "--node", left)
	run(K, "act", "sign", "change.act", "--key", keyFile("op"), "--yes", "--chain-id", n.ID.String())
	run(K, "act", "submit", "change.act", "--submitter", "change.act.key", "--node", left)
	need("the chain runs again", 30*time.Second, func() bool { return isReady(vURL(4)) && isReady(vURL(5)) && isReady(vURL(6)) })
	n.Client = must1(client.Connect(bg, client.Config{URLs: urls[4:]}))
	up.Store(true)
	began := time.Now()
	x.Start()
	need("the conflict", 40*time.Second, func() bool { s, err := x.Status(bg); return err == nil && s.Conflict })
	say("the index found the conflict after %v", time.Since(began))
	until(12*time.Second, func() bool { return time.Since(began) > 12*time.Second })
	if receipts, _ := n.Receipts(); len(receipts) > 0 {
		verdict(2, "HARNESS: the restart kept sales")
	}
	if got := shop.Got("/hooks"); len(got) > 0 {
		verdict(1, "BUG: %v after its start the index sent %d final webhooks for undone payments, although three of its nodes were current", got[0].At.Sub(began), len(got))
	}
	verdict(0, "OK: the index sent no webhook for an undone payment")
}
