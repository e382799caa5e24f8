package client

import (
	"context"
	"errors"
	"time"

	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

var errHedged = errors.New("the node was unusually slow")

// uptime is the clock that package retry goes by.
func uptime() time.Duration { return time.Since(processStart) }

// orHedge waits for a stage that began at the given uptime. If that takes unusually long and
// the budget allows, it ends the wait with errHedged, and the pursuit is then at its next node.
func (p *pursuit) orHedge(ctx context.Context, stage retry.Stage, began time.Duration, await func(context.Context) error) error {
	limit, _ := p.HedgeAfter(stage)
	return p.orHedgeAt(ctx, stage, began+limit, func(context.Context) bool { return true }, await)
}

// linkOrHedge returns the link to the pursuit's node. Only a new connection can be overdue.
func (p *pursuit) linkOrHedge(ctx context.Context) (*link, error) {
	node := p.Node
	if l := p.nodes.openLink(node); l != nil {
		return l.useFor(ctx), nil
	}
	var l *link
	err := p.orHedge(ctx, retry.Connection, uptime(), func(ctx context.Context) (err error) {
		l, err = p.nodes.link(ctx, node)
		return err
	})
	return l, err
}

// orHedgeSend is orHedge for an acceptance. It leaves a node sooner if that does not even tell its status, unless a hedge would cost a prompt.
func (p *pursuit) orHedgeSend(ctx context.Context, l *link, await func(context.Context) error) error {
	sentAt, answered := p.sentAt, l.traffic().answered
	ask, limit, sooner := p.HedgeSilenceAfter(l.roundTrip)
	if _, signed := p.key.(presigned); !sooner || !signed && mayPrompt(p.key) {
		return p.orHedge(ctx, retry.Acceptance, sentAt, await)
	}
	usual, _ := p.HedgeAfter(retry.Acceptance)
	isOverdue := func(ctx context.Context) bool {
		p.nodes.glanceAt(l, uptime())
		return wait.For(ctx, limit-ask) && (l.traffic().answered == answered || wait.For(ctx, sentAt+usual-uptime()))
	}
	return p.orHedgeAt(ctx, retry.Acceptance, sentAt+ask, isOverdue, await)
}

// orHedgeAt calls isOverdue at an uptime, if the wait has not ended. That may take its time, until its context ends with the wait.
func (p *pursuit) orHedgeAt(ctx context.Context, stage retry.Stage, at time.Duration, isOverdue func(context.Context) bool, await func(context.Context) error) error {
	if _, hedging := p.HedgeAfter(stage); !hedging || p.tooLate {
		return await(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	hedged := make(chan bool, 1)
	overdue := time.AfterFunc(at-uptime(), func() {
		moved := isOverdue(ctx) && p.Hedge(stage, uptime())
		if hedged <- moved; moved {
			cancel(errHedged)
		}
	})
	err := await(ctx)
	if cancel(nil); overdue.Stop() || !<-hedged {
		return err
	}
	return errHedged // Whatever came of the wait, the pursuit has moved on.
}
