package client_test

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestAGateRelaysAnOfflinePaymentPastADeadLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request, lanes := f.sell(client.Sale{Amount: 10}), f.Client.Lanes()
		f.Nodes[0].Intercept(func(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if payment.Lane == lanes[0] {
				rpctest.Lose(payment, reply)
			} else {
				f.Accept(payment, reply)
			}
		})
		signed, err := client.SignOffline(f.ctx, f.AccountKeys[0], client.Purchase{ChainID: request.ChainID, Purchase: request.Purchase(f.Address(0))}, lanes...)
		must(t, err)
		for range 2 {
			receipt, err := f.Relay(f.ctx, signed, chain.Locked)
			must(t, err)
			equal(t, request.PaidBy(&receipt.Receipt.Receipt), true)
		}
		equal(t, f.has(cafe), 10)
		signed.Purchase.Amount++
		_, err = f.Relay(f.ctx, signed, chain.Locked)
		equal(t, errors.Is(err, chain.ErrMalformed), true)
	})
}
