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
	return c.proveIn(ctx, limit.Nested{Own: c.caller.source.proofs, All: c.server.proofs}, work)
}

// proveInCommonTurn is proveInTurn for work that other sources wait for too.
func (c *call) proveInCommonTurn(ctx context.Context, work func() error) error {
	return c.proveIn(ctx, limit.Nested{Own: make(limit.Semaphore, 1), All: c.server.proofs}, work)
}

func (c *call) proveIn(ctx context.Context, turn limit.Nested, work func() error) error {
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

// awaitProof asks for a pending proof's result, in a turn, after each change to the replica. It has not arrived if the context ends first.
func awaitProof[Answer any](ctx context.Context, c *call, inTurn func(context.Context, func() error) error, result func() (Answer, bool, error)) (proven Answer, arrived bool, err error) {
	arrived = c.await(ctx, func() (done bool) {
		err = inTurn(ctx, func() (err error) {
			proven, done, err = result()
			return err
		})
		return done || err != nil
	})
	return proven, arrived, err
}

func errNoRoot() *api.Error {
	return api.Errorf(api.CodeBehind, "no certified state root reached this node in time")
}

func replyWhenProven[Answer any](c *call, pending pendingProof[Answer], asOf func(*Answer) *api.AsOf) *api.Error {
	return c.detachProof(func(ctx context.Context) *api.Error {
		proven, arrived, err := awaitProof(ctx, c, c.proveInTurn, pending.Result)
		if !arrived {
			return errNoRoot()
		} else if err != nil {
			return c.unreadable(err)
		} else if refusal := c.authorizeAgain(); refusal != nil {
			return refusal
		}
		*asOf(&proven) = c.asOf(asOf(&proven).Position)
		if absence, is := any(&proven).(*api.Absence); is && c.proveInRecord(absence) {
			return nil
		}
		return c.reply(proven)
	})
}
