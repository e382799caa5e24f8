// A shop with a token for its one account has eight endpoints whose server is down, and 6,000 payments. It replays them, six calls at a time, for 30 s.
// Another shop makes a sale each second. CONTROL=1 leaves the replays out. CALLS changes the six, and LIVE=1 keeps the server up.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func main() {
	n := newNet(1, 3)
	entry := must1(exec.Command(K, "token", "new", "shop.token", "--name", "shop", "--accounts", addrOf("shop0").String()).Output())
	must(os.WriteFile("access.toml", entry, 0o600))
	x := startIndex(0, "index.db", vURL(0), "--access", "access.toml").Ready()
	tenant := &client.Index{URL: x.URL, Token: strings.TrimSpace(string(must1(os.ReadFile("shop.token")))), HTTP: web}
	other, url := newShop(), "http://127.0.0.1:9"
	if os.Getenv("LIVE") != "" {
		url = newShop().URL
	}
	x.Hook(other.URL+"/", addrOf("shop1"), chain.Final)
	var endpoints []string
	for i := range 8 {
		endpoints = append(endpoints, must1(tenant.CreateWebhook(bg, api.WebhookEndpoint{URL: fmt.Sprint(url, "/", i), Account: addrOf("shop0")})).ID)
	}
	stop := n.Load(400, func(int) chain.Purchase { return chain.Purchase{Payee: addrOf("shop0"), Amount: 1} })
	sleep(15)
	stop()
	sleep(3)

	ctx, cancel := context.WithTimeout(bg, 30*time.Second)
	defer cancel()
	for i := range must1(strconv.Atoi(cmp.Or(os.Getenv("CALLS"), "6"))) {
		go func() {
			for ; !control && ctx.Err() == nil; i++ {
				tenant.ReplayWebhooks(ctx, endpoints[i%8], api.WebhookReplay{From: new(api.Timestamp(0))})
			}
		}()
	}
	sold, done := map[chain.ID]time.Time{}, make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; sleep(0.3) {
			_, receipt := n.Pay(keyOf("shop2"), addrOf("shop1"), 1000, "sale")
			sold[receipt.ID] = time.Now()
		}
	}()
	var looks, stale, behind int64
	for ; ctx.Err() == nil; sleep(0.1) {
		status := must1(x.Status(bg))
		if looks, behind = looks+1, max(behind, *status.AsOf.BehindMS); status.AsOf.Stale {
			stale++
		}
	}
	<-done
	need("the other shop has its webhooks", time.Minute, func() bool { return len(other.Heard("/")) == len(sold) })
	var slowest time.Duration
	for _, got := range other.Got("/") {
		slowest = max(slowest, got.At.Sub(sold[got.Hook.PaymentID()]))
	}
	summary := fmt.Sprintf("the index was stale in %d of %d looks, and up to %d ms behind. The other shop's slowest webhook took %d ms", stale, looks, behind, slowest.Milliseconds())
	if stale > 0 {
		verdict(1, "BUG: %s", summary)
	}
	verdict(0, "OK: %s", summary)
}
