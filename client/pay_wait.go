package client

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/clienttrace"
	"kestrel/internal/retry"
)

// holdFor is how long a node is asked to hold a question about a purchase without a receipt. A paused one is only noticed afterwards.
const holdFor = 500 * time.Millisecond

// awaitAnswer asks about the purchase, and fetches one proof if all goes well. After a send it first waits for any receipt, since that
// rules out a hedge. If the caller wants more, the node's word does for that, once, and the proof comes with one wait for the level.
func (p *pursuit) awaitAnswer(ctx context.Context, l *link, level chain.Level) (answer *api.Payment, err error) {
	if p.executed == 0 && (p.sent == nil || p.shown != nil) {
		return p.ask(ctx, l, p.question(level, true))
	}
	if p.executed == 0 {
		onWord := level > chain.Provisional && p.wordAfter == 0 && !p.unproven
		question := p.question(chain.Provisional, !onWord)
		err = p.orHedge(ctx, retry.Receipt, p.sentAt, func(ctx context.Context) (err error) {
			answer, err = p.ask(ctx, l, question)
			return err
		})
		if err != nil || !onWord || answer.State.Level() == 0 {
			return answer, err
		}
		p.wordAfter, p.onWord = max(uptime()-p.sentAt, 1), true
		defer func() { p.onWord = false }()
	}
	p.Node, err = p.nodes.watches[p.Node].during(ctx, retry.UsualFinality, func(ctx context.Context) (err error) {
		answer, err = p.ask(ctx, l, p.question(level, true))
		return err
	})
	return answer, err
}

func (p *pursuit) question(level chain.Level, proof bool) api.PaymentParams {
	question, hold := api.PaymentParams{ID: p.id, Wait: level, Proof: proof && !p.unproven, IgnoreParents: p.nodes.known.network().Parent != nil}, holdFor
	if p.sent != nil {
		question.LastSlot = p.sent.LastSlot
	}
	if p.shown != nil {
		question.Cursor = p.shown.cursor
	}
	if p.executed != 0 || p.onWord {
		hold = retry.FinalityHold
	}
	if grace := p.staleGrace(); grace > 0 {
		question.WhileStale, hold = true, min(hold, grace)
	} else if p.shown != nil && p.Laps() > 0 {
		// No node is current. Waiting at them, in place of pausing between laps, brings a revocation sooner.
		question.WhileStale, hold = true, holdFor/time.Duration(len(p.nodes.links))
	}
	if p.denials.running() && p.executed == 0 && !p.tooLate {
		hold = 0
	}
	question.TimeoutMS = max(int(hold.Milliseconds()), 1)
	return question
}

func (p *pursuit) ask(ctx context.Context, l *link, question api.PaymentParams) (*api.Payment, error) {
	if question.WhileStale && p.shown != nil {
		defer func(since time.Time) { p.Waited += time.Since(since) }(time.Now())
	}
	answer, report := new(api.Payment), clienttrace.Ask(ctx, l.node, question)
	err := p.nodes.call(ctx, l, time.Duration(question.TimeoutMS)*time.Millisecond, api.MethodPayment, question, answer)
	report(answer, err)
	return answer, err
}
