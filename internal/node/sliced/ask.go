package sliced

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// answerPatience is how long a parent has for a question beyond its wait, if there is another to ask.
const answerPatience = 2500 * time.Millisecond

// overtakingPoll is how often a wait at a stale parent looks for a current one.
const overtakingPoll = 250 * time.Millisecond

// Ask implements rpc.Parents.
func (n *node) Ask(ctx context.Context, params any, wait time.Duration) (any, *api.Error) {
	_, isSend := params.(*api.SendParams)
	var shown *api.Payment // An earlier parent's receipt says more than a later one's `unknown`.
	return askInTurn(ctx, n, inquiry[any]{
		isSend: isSend, wait: wait,
		ask: func(ctx context.Context, q *question) (any, error) {
			answer, err := q.ask(ctx, params)
			switch payment, ok := answer.(*api.Payment); {
			case !ok || err != nil:
			case payment.Receipt != nil:
				shown = payment
			case payment.State == api.StateUnknown && shown != nil:
				return shown, nil
			}
			return answer, err
		},
		isWeak: func(answer any, q *question) bool {
			return q.othersKeepUp && isStale(answer, awaited(params)) || q.unprovenAbsence && q.hasSeconder
		},
	})
}

// awaited returns the level that a question waits for, or zero.
func awaited(params any) chain.Level {
	switch p := params.(type) {
	case *api.PaymentParams:
		return p.Wait
	case *api.RequestParams:
		return p.Wait
	}
	return 0
}

// isStale reports whether a parent that keeps up might have said more.
func isStale(answer any, awaited chain.Level) bool {
	switch a := answer.(type) {
	case *api.Payment:
		return a.State == api.StateUnknown || a.AsOf.Stale && a.Receipt != nil && !a.Revoked && a.State.Level() < awaited
	case *api.Balance:
		return a.AsOf.Stale
	case *api.Balances:
		return a.AsOf.Stale
	case *api.Records:
		return a.AsOf.Stale
	case *api.Governance:
		return a.AsOf.Stale
	}
	return false
}

// kept is as in rpc.Config.
func (n *node) kept(ctx context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
	return askInTurn(ctx, n, inquiry[*chain.Ancestor]{
		ask:    func(ctx context.Context, q *question) (*chain.Ancestor, error) { return q.kept(ctx, seq, top) },
		isWeak: func(path *chain.Ancestor, _ *question) bool { return path == nil },
	})
}

// An inquiry is one call, for whichever parent will answer it.
type inquiry[Answer any] struct {
	isSend bool
	// wait is how long the parents may wait in all.
	wait time.Duration
	ask  func(context.Context, *question) (Answer, error)
	// isWeak reports whether an answer should stand only if no other parent has a better one.
	isWeak func(Answer, *question) bool
}

// goesOnAfter reports whether to ask the next parent. A send goes on only from one that has surely refused it: the next one's refusal
// or verdict would say nothing of the copy that the first may still pass on. Nor does it from an overloaded lane, which is the same for all.
func (i *inquiry[Answer]) goesOnAfter(refusal *api.Error) bool {
	elsewhere := refusal.Data.Retry == api.RetryElsewhere || refusal.Code == api.CodeRateLimited
	if i.isSend {
		return elsewhere && refusal.Refused()
	}
	return elsewhere || refusal.Code == api.CodeOverloaded
}

func askInTurn[Answer any](ctx context.Context, n *node, i inquiry[Answer]) (none Answer, refusal *api.Error) {
	refusal = api.Refusef(api.CodeCutOff, "this node reaches none of its parents")
	var weak *Answer
	for parents, until := n.inTurn(), time.Now().Add(i.wait); len(parents) > 0; {
		p, q := parents[0], n.newQuestion()
		parents = parents[1:]
		q.lastResort = !slices.ContainsFunc(parents, (*parent).mayAnswer)
		q.hasOthers = !i.isSend && !q.lastResort
		q.othersKeepUp = !i.isSend && slices.ContainsFunc(parents, (*parent).isCurrent)
		q.hasSeconder = q.othersKeepUp && maySecond(ctx, parents[0])
		if i.wait > 0 {
			q.wait = max(time.Until(until), time.Millisecond)
		}
		asking, stop := n.untilOvertaken(ctx, p, i.wait > 0 && !i.isSend)
		answer, err := askOne(asking, p, q, i.ask)
		overtaken := err != nil && asking.Err() != nil && ctx.Err() == nil
		if stop(); overtaken {
			parents = append(slices.DeleteFunc(n.inTurn(), func(other *parent) bool { return other == p }), p)
			continue
		} else if err == nil && !i.isWeak(answer, q) {
			return answer, nil
		} else if err == nil {
			weak = &answer
			continue
		}
		if told, ok := errors.AsType[lie](err); ok {
			n.lied(p, told)
		}
		if refusal = explain(err); !i.goesOnAfter(refusal) || ctx.Err() != nil {
			break
		}
	}
	if weak != nil {
		return *weak, nil
	}
	return none, refusal
}

// maySecond reports whether to ask a parent what another has answered. A hub asks no hub, or those that name each other would multiply the call.
func maySecond(ctx context.Context, p *parent) bool {
	hops, _ := p.hopsFor(ctx) // Zero comes with a refusal, which asking then brings again.
	return hops <= 1
}

// untilOvertaken ends a wait at a parent that lags, once another is current.
func (n *node) untilOvertaken(ctx context.Context, p *parent, waits bool) (context.Context, context.CancelFunc) {
	if !waits || len(n.parents) == 1 {
		return ctx, func() {}
	}
	return wait.WithCondition(ctx, overtakingPoll, func() bool {
		return !p.keepsUp() && slices.ContainsFunc(n.inTurn(), (*parent).isCurrent)
	})
}

// inTurn returns the parents that have not lately lied, the best first.
func (n *node) inTurn() []*parent {
	parents, ranks := slices.DeleteFunc(slices.Clone(n.parents), (*parent).isShunned), map[*parent]int{}
	for _, p := range parents {
		ranks[p] = p.rank(n.outlook.Load().Upstream, parents)
	}
	slices.SortStableFunc(parents, func(a, b *parent) int { return ranks[a] - ranks[b] })
	return parents
}

func (n *node) newQuestion() *question {
	return &question{chain: n.chain, current: func() bool { return !n.Health().Stale }, private: n.dialling.GetToken != nil, lastResort: true}
}

func askOne[Answer any](ctx context.Context, p *parent, q *question, ask func(context.Context, *question) (Answer, error)) (none Answer, _ error) {
	ctx, cancel := wait.WithCondition(ctx, silentAfter, p.isSilent)
	defer cancel()
	if q.hasOthers {
		ctx, cancel = context.WithTimeout(ctx, q.wait+answerPatience)
		defer cancel()
	}
	hops, refusal := p.hopsFor(ctx)
	if refusal != nil {
		return none, refusal
	}
	l, refusal := p.connection(ctx, hops, q.lastResort)
	if refusal != nil {
		return none, refusal
	}
	q.call = l.call
	answer, err := ask(ctx, q)
	if errors.Is(err, context.DeadlineExceeded) {
		p.failed.Note()
	}
	return answer, err
}

// explain returns what to tell a client of a parent's failure.
func explain(err error) *api.Error {
	refusal, ok := errors.AsType[*api.Error](err)
	if _, lied := errors.AsType[lie](err); lied {
		return api.Errorf(api.CodeOutcomeUnknown, "this node's parent gave a false answer")
	} else if !ok {
		return api.Errorf(api.CodeOutcomeUnknown, "this node's parent did not answer")
	}
	told := *refusal
	if told.Code == api.CodeUnauthorized || told.Code == api.CodeForbidden { // That is about this node's token, and not the client's.
		told = *api.Errorf(api.CodePruned, "this node may not ask its parent that: %s", refusal.Message)
	}
	// Within a node only the scope says so, and a parent speaks only of this send.
	if told.Data.Refused, told.Data.AsOf = false, nil; refusal.Refused() {
		told.Data.Scope = api.ScopeSend
	}
	return &told
}
