package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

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

func TestAPhoneThatTopsUpAndTapsAgainPays(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		phone, request := chain.NewKey([32]byte{7, 7}), f.sell(client.Sale{Amount: 10})
		tap := func() error {
			purchase, err := f.PurchaseFor(f.ctx, request, phone.Account())
			must(t, err)
			signed, err := client.SignOffline(f.ctx, phone, purchase, f.Client.Lanes()...)
			must(t, err)
			return errorOf(f.Relay(f.ctx, signed, chain.Locked))
		}
		_, undecided := errors.AsType[*client.UndecidedError](tap()) // Anybody may have made the first attempt before.
		equal(t, undecided, true)
		equal(t, errors.Is(tap(), client.ErrDeclined), true)
		topUp, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: phone.Account(), Amount: 100})
		must(t, err)
		must(t, errorOf(f.pay(topUp, chain.Locked)))
		must(t, tap())
		must(t, tap())
		equal(t, f.has(cafe), 10)
	})
}

func TestAGateOffersTheLanesThatItsNodeSeesAtWork(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var live atomic.Int32
		url := f.alteringAt(f.URLs()[0], api.MethodStatus, func(result any) any {
			status := result.(map[string]any)
			status["lane"], status["proposer"], status["next_proposer"] = live.Load(), 0, 0
			return status
		})
		gate, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{url}})
		must(t, err)
		defer gate.Close()
		for lane := 1; lane < 20; lane++ {
			live.Store(int32(1 + lane%2))
			time.Sleep(3 * time.Second)
			equal(t, [2]chain.Validator(gate.Lanes()), [2]chain.Validator{chain.Validator(live.Load()), 0})
		}
	})
}
