package rpc

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
)

// usualProof is about what a proof costs a processor if all that it needs is in memory.
const usualProof = 300 * time.Microsecond

// detachProof is detach for a call that makes a proof. A flood pays the usual price at once, or it could begin thousands before the first was charged.
func (c *call) detachProof(work func(context.Context) *api.Error) *api.Error {
	if c.flooding {
		c.server.floods.Charge(usualProof)
	}
	return c.detach(briefWait, work)
}

// proveInTurn does work that may read and hash a second of the history, on one of a few processors. A flood pays for all that it takes.
func (c *call) proveInTurn(ctx context.Context, work func() error) error {
	turn := limit.Nested{Own: c.caller.source.proofs, All: c.server.proofs}
	if !turn.Acquire(ctx, briefWait) {
		return replica.ErrBusy
	}
	defer turn.Release()
	began := time.Now()
	err := work()
	if beyond := time.Since(began) - usualProof; c.flooding && beyond > 0 {
		c.server.floods.Charge(beyond)
	}
	return err
}

// A pendingProof is as [replica.PendingProof].
type pendingProof[Answer any] interface {
	Result() (answer Answer, done bool, err error)
}

func replyWhenProven[Answer any](c *call, pending pendingProof[Answer], asOf func(*Answer) *api.AsOf) *api.Error {
	return c.detachProof(func(ctx context.Context) *api.Error {
		var proven Answer
		var err error
		if !c.await(ctx, func() (done bool) {
			err = c.proveInTurn(ctx, func() (err error) {
				proven, done, err = pending.Result()
				return err
			})
			return done || err != nil
		}) {
			return api.Errorf(api.CodeBehind, "no certified state root reached this node in time")
		} else if err != nil {
			return c.unreadable(err)
		} else if refusal := c.authorizeAgain(); refusal != nil {
			return refusal
		}
		*asOf(&proven) = c.asOf(asOf(&proven).Position)
		return c.reply(proven)
	})
}
