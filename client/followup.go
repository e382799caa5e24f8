package client

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A node that is over a source's rate asks for a pause of about a second at most. followUpPatience leaves room for other
// callers to get in first, and is all that a node gains by refusing for ever.
const leastFollowUpPause, followUpPatience = 25 * time.Millisecond, 3 * time.Second

// followUp is call for one that follows another at the same node, in one step of an operation.
func (p *pool) followUp(ctx context.Context, l *link, held time.Duration, method string, params, result any) error {
	ask := func() error { return l.call(ctx, method, params, result, p.dropAfterSilence(l, held, method)) }
	return p.checked(ctx, l, result, func() error { return l.waitOutRate(ctx, ask) })
}

// proveTimeIsUp has the node show a final block that is past the expiry. A halt expires a crowd of purchases together, and they share one question.
func (p *pool) proveTimeIsUp(ctx context.Context, l *link, expiry chain.Expiry) error {
	ask := func(ctx context.Context) error {
		var latest api.Block
		err := p.followUp(ctx, l, 0, api.MethodBlock, api.BlockParams{}, &latest)
		if err == nil {
			l.final.Store(latest.Anchor)
		}
		return err
	}
	for began := uptime(); ; {
		asking := l.askingFinal.join(p.open, ask)
		if err := asking.wait(ctx); err != nil {
			return err
		}
		if err := p.known.checkTimeIsUp(expiry, l.final.Load()); err == nil || asking.began >= began {
			return err
		}
	}
}

func isRateLimited(err error) bool { return hasCode(err, api.CodeRateLimited) }

// waitOutRate repeats a call that is rate_limited, after the pause that the node asks for. The call before it
// may have overdrawn the rate, and would do so again each time if the step began afresh.
func (l *link) waitOutRate(ctx context.Context, call func() error) error {
	giveUp := time.Now().Add(followUpPatience)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	for least := leastFollowUpPause; ; least *= 2 {
		err := call()
		refusal, ok := errors.AsType[*api.Error](err)
		if !ok || refusal.Code != api.CodeRateLimited {
			return err
		}
		hint := min(refusal.Data.RetryAfterMS, followUpPatience.Milliseconds()) + 1 // It was rounded down.
		pause := max(time.Duration(hint)*time.Millisecond, least)
		if pause >= time.Until(giveUp) {
			return err
		}
		select {
		case <-time.After(pause):
		case <-l.Done():
			return l.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
