package client

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// readerBefore returns the link to the nearest read node, if that is nearer than the node: see [retry.Nearby].
func (p *pool) readerBefore(node int) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links[:node] {
		if l != nil && l.status.Role == api.RoleReader && l.Err() == nil {
			return l
		}
	}
	return nil
}

// considerNearby decides where to ask about the send that has just been answered. The read node was asked for its status beside that.
func (p *pursuit) considerNearby(reader *link) {
	if reader == nil || p.stay.best != 0 { // It may be the one that replays an old receipt.
		return
	}
	if g := reader.glanceSince(p.sentAt - glanceLife); g != nil && p.nearby.Takes(g.asOf, g.roundTrip, uptime()-p.sentAt, uptime()) {
		p.askingNearby = reader
	}
}

// stepNearby asks the read node once. If that cannot help, the next step asks the node that took the send, and no failure is held against either.
func (p *pursuit) stepNearby(ctx context.Context, level chain.Level) (receipt Receipt, err error) {
	l := p.askingNearby
	answer, err := p.askNearby(ctx, l, level)
	if err == nil {
		receipt, err = p.take(ctx, l, answer, level)
	}
	switch {
	case err == nil && receipt.Level >= level, errors.Is(err, errHedged), ctx.Err() != nil:
		return receipt, err
	case (err == nil || answer.AsOf.Stale && errors.Is(err, ErrStale)) && p.nearby.Keeps(answer.AsOf, uptime()):
		return receipt, nil
	}
	p.nearby.Failed()
	p.sentAt = uptime() // The other node gets its time before a hedge.
	if p.askingNearby = nil; errors.Is(err, errDropped) || errors.Is(err, errRevoked) || errors.Is(err, ErrExpired) {
		return Receipt{}, err
	}
	return receipt, nil
}

// askNearby fetches each proof at once, since that costs nothing here. It first waits for any receipt, if the lack of one would call for a hedge.
func (p *pursuit) askNearby(ctx context.Context, l *link, level chain.Level) (answer *api.Payment, err error) {
	question := p.question(level, true)
	question.WhileStale, question.TimeoutMS = p.nearby.CatchesUp(), int(holdFor/time.Millisecond)
	ask := func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, holdFor+2*(retry.HeadStart+l.roundTrip))
		defer cancel()
		answer, err = p.ask(ctx, l, question)
		return err
	}
	if p.executed != 0 || p.sent == nil || p.shown != nil || p.nearby.CatchesUp() {
		err = ask(ctx)
	} else {
		question.Wait = chain.Provisional
		err = p.orHedge(ctx, retry.Receipt, p.sentAt, ask)
	}
	return answer, err
}
