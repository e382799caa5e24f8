package client_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestANodeThatPassesAPaymentOnCannotCallItDenied(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		f.Nodes[0].Intercept(func(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			f.Accept(payment, func(api.Acceptance, *api.Error) {})
			reply(api.Acceptance{}, api.Deny(chain.KeyUnknown))
		})
		_, err := f.PayRequest(f.ctx, f.AccountKeys[0], f.sell(client.Sale{Amount: 10, Reusable: true}), client.PayOptions{})
		must(t, err)
		equal(t, f.has(cafe), 10)
	})
}
