package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/state/replica"
)

func TestTheRecordedCases(t *testing.T) {
	for _, c := range retrytest.Cases() {
		memnet.Run(t, c.Name, func(t *testing.T) {
			network := chaintest.NewNetwork(c.Nodes, 2, chain.SlotAt(time.Now()))
			purchase := client.Purchase{ChainID: network.Network.ID, Purchase: network.Purchase(0, 1, 1)}
			purchase.Expiry = chain.ExpiryAt(time.Now().Add(retrytest.Lifetime))
			proposer, nodes := network.NewNode(replica.Options{}), retrytest.StartNodes(t, c.Nodes, network.Network.Genesis)
			proposer.Propose(purchase.Purchase)
			var err error
			nodes.Receipt, err = proposer.Payments.PaymentSince(replica.Cursor{}, purchase.ID(), 0, true)
			must(t, err)

			wallet, err := client.Connect(t.Context(), client.Config{URLs: nodes.URLs, DialContext: nodes.DialContext, NoHedging: c.NoHedging})
			must(t, err)
			defer wallet.Close()
			// The client does not remember purchases, so one can stand for them all.
			stopEarlier := make(chan context.CancelFunc, 1)
			stopEarlier <- func() {}
			nodes.Play(t, c, "go", 5*time.Millisecond, func(e retrytest.Event) {
				if e != retrytest.Buy {
					return
				}
				ctx, stop := context.WithCancel(t.Context())
				(<-stopEarlier)()
				stopEarlier <- stop
				go wallet.Track(ctx, network.AccountKeys[0], purchase)(func(client.Progress, error) bool { return true })
			})
		})
	}
}

func TestTheRecordedHistories(t *testing.T) {
	for _, h := range retrytest.Histories() {
		memnet.Run(t, h.Name, func(t *testing.T) {
			network := chaintest.NewNetwork(2, 2, chain.SlotAt(time.Now()))
			proposer, nodes, purchase := network.NewNode(replica.Options{}), retrytest.StartArchives(t, h.Nodes, network.Network.Genesis), network.Purchase(0, 1, 1)
			purchase.Salt = chain.Salt{1}
			proposer.Finalize(purchase)
			nodes.Restart = network.RestartProof(proposer.LatestLock(), 8)
			nodes.Beginning = network.BeginningOf(nodes.Restart)
			network.Slot = purchase.Expiry.LastSlot()
			proposer.Finalize()
			var err error
			nodes.Receipt, err = proposer.Payments.Payment(network.ID(purchase), 0, true)
			must(t, err)
			nodes.Block, err = proposer.Block(api.BlockParams{})
			must(t, err)

			shop, err := client.Connect(t.Context(), client.Config{URLs: nodes.URLs, DialContext: nodes.DialContext})
			must(t, err)
			defer shop.Close()
			nodes.Play(t, h, func(ctx context.Context, verb string, numbers []uint64) string {
				switch verb {
				case "status":
					return nodeInUse(ctx, shop)
				case "wake":
					_, err := shop.Time(ctx)
					return fmt.Sprint(cmp.Or[any](err, nodeInUse(ctx, shop)))
				case "connect":
					fresh, err := client.Connect(ctx, client.Config{URLs: nodes.URLs, DialContext: nodes.DialContext})
					if err != nil {
						return err.Error()
					}
					defer fresh.Close()
					return nodeInUse(ctx, fresh)
				case "till":
					p := &purchase
					request := chain.Request{ChainID: network.Network.ID, Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: p.Expiry, Salt: p.Salt}
					return outcomeOf(shop.AwaitRequest(ctx, request, chain.Provisional))
				case "sale":
					if _, err := shop.NewRequest(ctx, client.Sale{Payee: cafe, Amount: 1}); err != nil {
						return err.Error()
					}
				case "block":
					block, err := shop.Block(ctx, api.BlockParams{Number: 2})
					if errors.Is(err, client.ErrStale) {
						return "stale"
					}
					return fmt.Sprint(cmp.Or[any](err, fmt.Sprint("node ", block.Slot)))
				case "worry":
					for event, err := range shop.Follow(ctx, api.SubscribeParams{Cursor: api.Cursor(fmt.Sprint(numbers[0]))}) {
						if event.Stale || err != nil {
							return fmt.Sprint(cmp.Or[any](err, "stale"))
						}
					}
				case "wait":
					return outcomeOf(shop.Await(ctx, network.ID(purchase), chain.Provisional))
				case "final":
					return outcomeOf(shop.Await(ctx, network.ID(purchase), chain.Final))
				case "balance":
					balance, err := shop.Balance(ctx, purchase.Payer, chain.Final)
					return fmt.Sprint(cmp.Or[any](err, fmt.Sprint("node ", uint64(balance.Balance))))
				case "transfer":
					return outcomeOf(shop.Await(ctx, chain.TransferID(chain.Hash{9: 1}), chain.Provisional))
				}
				return followAsRecorded(ctx, shop, verb == "quiet" || verb == "sale", append(numbers, 0, 0, 0))
			})
		})
	}
}

func TestTheRecordedURLsShowNoToken(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		try := func(url, token string) {
			_, ofNode := client.Connect(t.Context(), client.Config{URLs: []string{url}, Token: token, DialContext: network.DialContext})
			_, ofIndex := (&client.Index{URL: url, Token: token, HTTP: network.Client()}).Status(t.Context())
			for _, err := range []error{ofNode, ofIndex} {
				if err == nil || strings.Contains(strings.ToLower(err.Error()), "secret") {
					t.Errorf("%q gave %v", url, err)
				}
			}
		}
		for _, url := range retrytest.URLs() {
			try(url, "")
		}
		try("http://127.0.0.1:1", "SECRET\n# for the till")
	})
}

func nodeInUse(ctx context.Context, c *client.Client) string {
	status, _ := c.Status(ctx)
	return fmt.Sprint("node ", status.Lane)
}

func outcomeOf(_ client.Receipt, err error) string {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Data.Reason
	} else if errors.Is(err, client.ErrExpired) {
		return "expired"
	} else if errors.Is(err, client.ErrUnproven) {
		return "unproven"
	} else if err != nil {
		return err.Error()
	}
	return "paid"
}

func followAsRecorded(ctx context.Context, shop *client.Client, quiet bool, numbers []uint64) string {
	params := api.SubscribeParams{Quiet: quiet}
	from, until, each := numbers[0], numbers[1], time.Duration(numbers[2])*time.Millisecond
	if from != 0 {
		params.Cursor = api.Cursor(fmt.Sprint(from))
	}
	for event, err := range shop.Follow(ctx, params) {
		switch seq := event.Position.Seq; {
		case errors.Is(err, client.ErrReset):
			return fmt.Sprint("reset ", seq)
		case err != nil:
			return err.Error()
		case event.Type == api.EventPartial && from == 0:
			return map[bool]string{false: "old", true: "new"}[seq > retrytest.StartSeq]
		case event.Type == api.EventPartial && seq == until:
			return "done"
		}
		time.Sleep(each)
	}
	return "nothing"
}
