package client_test

import (
	"context"
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// crashIn ends a call as it sends. Its payment executes only as the next is sent, and all later ones meet the fate.
func (f *fixture) crashIn(call func(context.Context), fate rpctest.Interceptor) {
	ctx, crash := context.WithCancel(f.ctx)
	defer crash()
	heldUp := make(chan *chain.Payment, 1)
	f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
		heldUp <- p
		crash()
		rpctest.Lose(p, r)
	})
	call(ctx)
	f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
		select {
		case first := <-heldUp:
			f.Accept(first, func(api.Acceptance, *api.Error) {})
		default:
		}
		fate(p, r)
	})
}

func TestARepeatedCaptureGetsTheFirstReceiptWhateverBecomesOfItsOwnAttempt(t *testing.T) {
	for name, fate := range map[string]rpctest.Interceptor{
		"expired": rpctest.Lose,
		"denied": func(_ *chain.Payment, r reply) {
			r(api.Acceptance{}, api.Deny(chain.KeyExpired))
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			step := client.Capture{Hold: f.placeHold(), Amount: 40, KeepOpen: true, Reference: "night 1"}
			f.crashIn(func(ctx context.Context) { _, _ = f.Capture(ctx, f.AccountKeys[1], nil, step, chain.Final) }, fate)
			receipt, err := f.anotherClient().Capture(f.ctx, f.AccountKeys[1], nil, step, chain.Final)
			must(t, err)
			equal(t, receipt.Amount, 40)
			equal(t, f.has(f.Address(1)), chaintest.Funds+40)
		})
	}
}

func TestAnExpiredAttemptLeavesACaptureOrAChangeOfKeysUndecided(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		hold := f.placeHold()
		f.Nodes[0].Intercept(rpctest.Lose)
		for _, err := range []error{
			errorOf(f.Release(f.ctx, f.AccountKeys[1], nil, hold, chain.Final)),
			errorOf(f.RevokeKey(f.ctx, f.AccountKeys[1], f.Address(2), chain.Final)),
		} {
			if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided || client.SafeToPayAfresh(err) || f.ctx.Err() != nil {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAChangeOfKeysThatItsOwnFirstCallOvertakesSucceeds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var last error
		authorize := func(ctx context.Context) {
			_, last = f.AuthorizeKey(ctx, f.AccountKeys[0], f.Address(2), chain.Grant{Rights: chain.MayPay}, chain.Final)
		}
		f.crashIn(authorize, f.Accept)
		authorize(f.ctx)
		keys, err := f.Keys(f.ctx, f.Address(0), chain.Final)
		must(t, err)
		_, listed := keys.Find(f.Address(2))
		must(t, last)
		equal(t, listed, true)
	})
}
