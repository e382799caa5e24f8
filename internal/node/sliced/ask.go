package sliced

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/wait"
)

// silentAfter is how long a parent's feed may say nothing, before the questions that wait there go to another.
const silentAfter = 3 * tree.Heartbeat

// Ask implements rpc.Parents. A question goes from parent to parent until one has answered. A send goes on only from one that
// has surely refused it: the next one's refusal or verdict would say nothing of the copy that the first may still pass on.
func (n *node) Ask(ctx context.Context, params any) (any, *api.Error) {
	_, isSend := params.(*api.SendParams)
	return askInTurn(ctx, n, isSend, func(ctx context.Context, q *question) (any, error) { return q.ask(ctx, params) })
}

// kept is as in rpc.Config.
func (n *node) kept(ctx context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
	return askInTurn(ctx, n, false, func(ctx context.Context, q *question) (*chain.Ancestor, error) { return q.kept(ctx, seq, top) })
}

func askInTurn[Answer any](ctx context.Context, n *node, isSend bool, ask func(context.Context, *question) (Answer, error)) (none Answer, refusal *api.Error) {
	refusal = api.Refusef(api.CodeCutOff, "this node reaches none of its parents")
	for _, p := range n.inTurn() {
		answer, err := askOne(ctx, n, p, ask)
		if err == nil {
			return answer, nil
		}
		if told, ok := errors.AsType[lie](err); ok {
			n.lied(p, told)
		}
		if refusal = explain(err); isSend && !refusal.Refused() || refusal.Data.Retry != api.RetryElsewhere || ctx.Err() != nil {
			break
		}
	}
	return none, refusal
}

// inTurn returns the parents that have not lately lied, with those that keep up first.
func (n *node) inTurn() []*parent {
	witness := n.outlook.Load().Upstream
	rank := func(p *parent) int {
		switch {
		case !p.heard.Within(silentAfter):
			return 2
		case p.url != witness:
			return 1
		}
		return 0
	}
	parents := slices.DeleteFunc(slices.Clone(n.parents), (*parent).isShunned)
	ranks := map[*parent]int{}
	for _, p := range parents {
		ranks[p] = rank(p)
	}
	slices.SortStableFunc(parents, func(a, b *parent) int { return ranks[a] - ranks[b] })
	return parents
}

func askOne[Answer any](ctx context.Context, n *node, p *parent, ask func(context.Context, *question) (Answer, error)) (none Answer, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.For(ctx, silentAfter) && p.heard.Within(silentAfter) {
		}
	}()
	conn, err := p.connection(ctx, n.dialling)
	if err != nil {
		return none, api.Refusef(api.CodeCutOff, "this node cannot reach its parent")
	}
	current := func() bool { return !n.Health().Stale }
	return ask(ctx, &question{chain: n.chain, call: conn.Call, current: current, private: n.dialling.Token != ""})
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

// connection returns the one on which the parent is asked. It is opened at the first question, since most nodes seldom have any.
func (p *parent) connection(ctx context.Context, config client.Config) (*client.Conn, error) {
	select {
	case p.dialling <- struct{}{}:
		defer func() { <-p.dialling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if conn := p.conn.Load(); conn != nil && conn.Err() == nil {
		return conn, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := client.DialWith(ctx, p.url, config)
	if err == nil {
		p.conn.Store(conn)
	}
	return conn, err
}

// hangUp closes that connection, which may be as dead as the feed's.
func (p *parent) hangUp() {
	if conn := p.conn.Swap(nil); conn != nil {
		conn.Close()
	}
}
