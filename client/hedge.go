package client

import (
	"context"
	"errors"
	"time"

	"kestrel/internal/retry"
)

var errHedged = errors.New("the node was unusually slow")

// uptime is the clock that package retry goes by.
func uptime() time.Duration { return time.Since(processStart) }

// orHedge waits for a stage that began at the given uptime. If that takes unusually long and
// the budget allows, it ends the wait with errHedged, and the pursuit is then at its next node.
func (p *pursuit) orHedge(ctx context.Context, stage retry.Stage, began time.Duration, await func(context.Context) error) error {
	limit, hedging := p.HedgeAfter(stage)
	if !hedging || p.tooLate {
		return await(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hedged := make(chan bool, 1)
	overdue := time.AfterFunc(began+limit-uptime(), func() {
		moved := p.Hedge(stage, uptime())
		if hedged <- moved; moved {
			cancel(errHedged)
		}
	})
	if err := await(ctx); overdue.Stop() || !<-hedged {
		return err
	}
	return errHedged // Whatever came of the wait, the pursuit has moved on.
}
