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
			ctx, crash := context.WithCancel(f.ctx)
			defer crash()
			heldUp := make(chan *chain.Payment, 1)
			f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
				heldUp <- p
				crash()
				rpctest.Lose(p, r)
			})
			_, _ = f.Capture(ctx, f.AccountKeys[1], nil, step, chain.Final)
			f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
				select {
				case first := <-heldUp:
					f.Accept(first, func(api.Acceptance, *api.Error) {})
				default:
				}
				fate(p, r)
			})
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
