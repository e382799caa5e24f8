package indexbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

// A WebhookRun says which webhooks to measure.
type WebhookRun struct {
	// Node is the one that the index follows.
	Node *client.Client
	// Listener is where the endpoints are served. The index must be able to reach its address.
	Listener net.Listener
	Level    chain.Level
	// Rate is how many deliveries a second to aim for, by choosing the shops.
	Rate     float64
	Duration time.Duration
	// Delay is how long the receiver takes to answer, and Patience how long a webhook may take after the run.
	Delay, Patience time.Duration
	// Groups, unless it is empty, is the index's folder of them. There is then one endpoint, for a group of so many Members.
	Groups  string
	Members int
}

// Webhooks says how long after its level each webhook arrived. A payment reaches
// its level when the node's event says so to a subscriber beside the endpoints.
type Webhooks struct {
	Level     chain.Level `json:"level"`
	Endpoints int         `json:"endpoints"`
	Accounts  int         `json:"accounts"`
	PerSecond int         `json:"per_second"`
	MS        Spread      `json:"ms"`
	// Missing counts the webhooks that had not arrived when the patience ran out.
	Missing int `json:"missing"`
}

// A delivery names a webhook by its payment and its account.
type delivery struct {
	id      chain.ID
	account chain.Address
}

// TimeWebhooks adds endpoints for some shops that are being paid now, measures, and removes them.
func (x Index) TimeWebhooks(ctx context.Context, run WebhookRun) (Webhooks, error) {
	shops, err := x.chooseShops(ctx, run.Rate)
	if err != nil {
		return Webhooks{}, err
	}
	endpoints, url := []api.WebhookEndpoint{}, "http://"+run.Listener.Addr().String()+"/?"
	for _, shop := range shops {
		endpoints = append(endpoints, api.WebhookEndpoint{URL: url + shop.String(), Account: shop, Level: run.Level})
	}
	if run.Groups != "" {
		if shops, err = x.makeGroup(ctx, run, shops); err != nil {
			return Webhooks{}, err
		}
		endpoints = []api.WebhookEndpoint{{URL: url, Group: benchGroup, Level: run.Level}}
	}
	var arrivals sync.Map // from delivery to time.Time
	server := &http.Server{ReadTimeout: time.Minute, Handler: receiver(&arrivals, run.Delay)}
	go func() { _ = server.Serve(run.Listener) }()
	defer server.Close()
	for _, endpoint := range endpoints {
		if err := x.Call(ctx, http.MethodPost, "/v1/webhooks", endpoint, &endpoint); err != nil {
			return Webhooks{}, err
		}
		defer func() {
			_ = x.Call(context.WithoutCancel(ctx), http.MethodDelete, "/v1/webhooks/"+endpoint.ID, nil, new(any))
		}()
	}
	reached, err := watchLevel(ctx, run, shops)
	if err != nil {
		return Webhooks{}, err
	}
	report := Webhooks{Level: run.Level, Endpoints: len(endpoints), Accounts: len(shops), PerSecond: int(float64(len(reached)) / run.Duration.Seconds())}
	var samples []float64
	for end := time.Now().Add(run.Patience); len(reached) > 0 && time.Now().Before(end) && wait.For(ctx, time.Second); {
		for name, at := range reached {
			if arrived, ok := arrivals.Load(name); ok {
				samples = append(samples, arrived.(time.Time).Sub(at).Seconds()*1000)
				delete(reached, name)
			}
		}
	}
	report.MS, report.Missing = spreadOf(samples), len(reached)
	return report, nil
}

// receiver notes when each webhook first arrives. One whose sender is gone before the answer does not count.
func receiver(arrivals *sync.Map, delay time.Duration) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var message api.Webhook
		if now := time.Now(); json.Unmarshal(body, &message) == nil && (delay == 0 || wait.For(r.Context(), delay)) {
			if r.URL.RawQuery != "" {
				_ = message.Account.UnmarshalText([]byte(r.URL.RawQuery))
			}
			arrivals.LoadOrStore(delivery{message.PaymentID(), message.Account}, now)
		}
	}
}

const benchGroup = "index-bench"

// makeGroup writes the file of a group that has the shops and recent payers, and gives the index time to read it.
func (x Index) makeGroup(ctx context.Context, run WebhookRun, shops []chain.Address) ([]chain.Address, error) {
	members := map[chain.Address]bool{}
	for _, shop := range shops {
		members[shop] = true
	}
	for next, more := "", true; more && len(members) < run.Members; {
		var page api.PaymentPage
		if err := x.Get(ctx, "/v1/payments?limit=1000"+next, &page); err != nil {
			return nil, err
		}
		for i := 0; i < len(page.Payments) && len(members) < run.Members; i++ {
			if p := &page.Payments[i]; p.Payer != p.Payee && !p.Purchase.IsRefund() { // Those payers are shops.
				members[p.Payer] = true
			}
		}
		next, more = "&page="+page.Next, page.Next != ""
	}
	text := []byte("address\n")
	for member := range members {
		text = fmt.Appendln(text, member)
	}
	defer wait.For(ctx, 3*time.Second)
	return slices.Collect(maps.Keys(members)), os.WriteFile(filepath.Join(run.Groups, benchGroup+".csv"), text, 0o600)
}

// chooseShops picks from the busiest shops, as long as their payments do not exceed the rate by much.
func (x Index) chooseShops(ctx context.Context, rate float64) (shops []chain.Address, err error) {
	var blocks api.BlockPage
	if err := x.Get(ctx, "/v1/blocks?level=final&limit=1", &blocks); err != nil {
		return nil, err
	}
	var recent []api.IndexedPayment
	for _, block := range blocks.Blocks {
		for next, more := "0", true; more; {
			var page api.PaymentPage
			if err := x.Get(ctx, fmt.Sprintf("/v1/blocks/%d/payments?outcome=paid&limit=1000&page=%s", block.Number, next), &page); err != nil {
				return nil, err
			}
			recent, next, more = append(recent, page.Payments...), page.Next, page.Next != ""
		}
	}
	rates, left := map[chain.Address]float64{}, rate
	for _, p := range recent {
		rates[p.Payee] += 1 / (float64(len(blocks.Blocks)) * chain.SlotDuration.Seconds())
	}
	for _, shop := range busiestShops(recent, 100) {
		if left > 0 && rates[shop] <= left+rate/4 {
			shops, left = append(shops, shop), left-rates[shop]
		}
	}
	if len(shops) == 0 {
		return nil, errors.New("no shop is being paid: start the load first")
	}
	return shops, nil
}

// watchLevel returns when each of the shops' payments reached the level.
func watchLevel(ctx context.Context, run WebhookRun, shops []chain.Address) (map[delivery]time.Time, error) {
	reached := map[delivery]time.Time{}
	trigger := map[chain.Level]api.EventType{chain.Provisional: api.EventPartial, chain.Locked: api.EventLocked, chain.Final: api.EventFinal}[run.Level]
	// The subscription opens with a backlog, which is older than the endpoints.
	begin := time.Now().Add(2 * time.Second)
	var waiting []api.Receipt
	watched := map[chain.Address]bool{}
	for _, shop := range shops {
		watched[shop] = true
	}
	var filter api.SubscribeParams
	if run.Groups == "" {
		filter.Accounts = shops
	}
	for event, err := range run.Node.Follow(ctx, filter) {
		now := time.Now()
		switch {
		case err != nil:
			return nil, err
		case event.Type == api.EventRevoked:
			return nil, errors.New("the chain revoked a partial block, which this measurement does not allow for")
		case now.Sub(begin) > run.Duration:
			return reached, nil
		case now.After(begin):
			waiting = append(waiting, event.Receipts...)
		}
		for ; event.Type == trigger && len(waiting) > 0 && waiting[0].Seq <= event.Position.Seq; waiting = waiting[1:] {
			r := &waiting[0]
			for leg := range r.Legs() {
				for _, account := range []chain.Address{leg.From, leg.To} {
					if r.Outcome == chain.Paid && watched[account] {
						reached[delivery{r.ID, account}] = now
					}
				}
			}
		}
	}
	return reached, nil
}
