package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/clienttrace"
)

// A requestAnswer is what one node said about a request.
type requestAnswer struct {
	api.Payment
	from *link
	err  error
}

// race asks the till's node, and during a sale the next best one too. It goes by the first node's answer,
// unless the second proves a receipt sooner. So a node that is slow, or has just failed, delays no sale.
func (t *till) race(ctx context.Context, question api.RequestParams) (Receipt, error) {
	second, exists := t.Second()
	if !exists || t.openAt != nil {
		return t.take(ctx, t.nodes.askRequest(ctx, t.Node, question))
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := func(node int) <-chan *requestAnswer {
		answers := make(chan *requestAnswer, 1)
		go func() { answers <- t.nodes.askRequest(asSpare(asking, node == second), node, question) }()
		return answers
	}
	for own, other := ask(t.Node), ask(second); ; {
		select {
		case answer := <-own:
			return t.take(ctx, answer)
		case answer := <-other:
			if answer.err != nil || answer.AsOf.Stale || answer.State.Level() == 0 {
				continue
			}
			if receipt, err := t.judge(answer.from, &answer.Payment); err == nil && t.isNews(&receipt) {
				return receipt, nil
			}
		}
	}
}

// isNews reports whether a receipt moves the sale on. Otherwise a second node could keep the first from ever being heard.
func (t *till) isNews(receipt *Receipt) bool {
	if receipt.Outcome == chain.Declined {
		return t.declined != nil && !t.told[receipt.ID]
	}
	return receipt.Level >= t.level
}

func (p *pool) askRequest(ctx context.Context, node int, question api.RequestParams) *requestAnswer {
	answer := new(requestAnswer)
	if answer.from, answer.err = p.link(ctx, node); answer.err != nil {
		return answer
	}
	report := clienttrace.AskRequest(ctx, node)
	answer.err = p.call(ctx, answer.from, time.Duration(question.TimeoutMS)*time.Millisecond, api.MethodRequest, question, &answer.Payment)
	report(&answer.Payment, answer.err)
	p.noteSlowness(node, answer.AsOf)
	return answer
}

// take returns what follows from the answer of the till's own node.
func (t *till) take(ctx context.Context, answer *requestAnswer) (Receipt, error) {
	if answer.err != nil {
		return Receipt{}, answer.err
	} else if answer.State == api.StateCancelled {
		return Receipt{}, t.judgeCancelled(ctx, &answer.Payment)
	}
	receipt, err := t.judge(answer.from, &answer.Payment)
	if errors.Is(err, ErrRequestExpired) {
		err = cmp.Or(t.confirmExpiry(ctx, answer.from, absentee{request: &t.request}, t.wanted), err)
	}
	return receipt, err
}
