package client_test

import (
	"context"
	"testing"
	"time"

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
			network := chaintest.NewNetwork(retrytest.NodeCount, 2, chain.SlotAt(time.Now()))
			purchase := client.Purchase{ChainID: network.Network.ID, Purchase: network.Purchase(0, 1, 1)}
			purchase.Expiry = chain.ExpiryAt(time.Now().Add(retrytest.Lifetime))
			proposer, nodes := network.NewNode(replica.Options{}), retrytest.StartNodes(t, network.Network.Genesis)
			proposer.Propose(purchase.Purchase)
			var err error
			nodes.Receipt, err = proposer.PaymentSince(replica.Cursor{}, purchase.ID(), 0, true)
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
