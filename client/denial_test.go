package client_test

import (
	"fmt"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestANodeThatPassesAPaymentOnCannotCallItDenied(t *testing.T) {
	for nodes := 1; nodes <= 2; nodes++ {
		memnet.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			liar := f.altering(api.MethodSend, func(any) any { return api.Deny(chain.KeyUnknown) })
			if nodes == 2 { // Beside an honest node it may hide the receipt too.
				liar = f.alteringAt(liar, api.MethodPayment, func(any) any { return api.Errorf(api.CodePruned, "") })
			}
			f.connectTo([]string{liar, f.Nodes[0].URL}[:nodes]...)
			_, err := f.PayRequest(f.ctx, f.AccountKeys[0], f.sell(client.Sale{Amount: 10, Reusable: true}), client.PayOptions{})
			must(t, err)
			equal(t, f.has(cafe), 10)
		})
	}
}
