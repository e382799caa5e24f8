package rpc

import (
	"cmp"
	"context"
	"errors"

	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/openrpc"
	"kestrel/internal/state/replica"
)

// A method serves calls on the goroutine of their connection, so a client that
// asks for much only slows itself. It returns an error to answer with, or nil
// once it has answered or arranged for the answer.
type method struct {
	serve func(*call) *api.Error
	// cost is how many calls it counts as against a source's rate, if more than one.
	cost int
	// early says that it is answered before the node has caught up.
	early bool
}

var methods = map[string]method{
	api.MethodNetwork:     {serve: named((*call).network), cost: 5, early: true},
	api.MethodStatus:      {serve: named((*call).status), early: true},
	api.MethodSend:        {serve: named((*call).send)},
	api.MethodPayment:     {serve: named((*call).payment)},
	api.MethodBalance:     {serve: named((*call).balance)},
	api.MethodBlock:       {serve: named((*call).block), cost: 20},
	api.MethodEvidence:    {serve: named((*call).evidence), cost: 20},
	api.MethodSubscribe:   {serve: named((*call).subscribe), cost: 20},
	api.MethodUnsubscribe: {serve: named((*call).unsubscribe)},
	api.MethodDiscover:    {serve: named((*call).discover), cost: 50, early: true},
}

// What the costly options add to a call's cost.
const (
	historyCost = 20
	proofCost   = 50
	bodiesCost  = 2000
)

func (c *call) discover(*struct{}) *api.Error { return c.reply(jsontext.Value(openrpc.Document())) }

func (c *call) network(*struct{}) *api.Error {
	return c.reply(api.Network{ChainID: c.server.network.ID, Genesis: c.server.network.Genesis, AsOf: c.server.asOf(&c.health)})
}

func (c *call) status(*struct{}) *api.Error {
	tips, health := c.server.Replica.Tips(), &c.health
	return c.reply(api.Status{
		Role: c.server.Role, Lane: health.Lane, Voting: health.Voting, Upstream: health.Upstream, Reason: health.Reason,
		Proposer: tips.Shown.Proposer(), NextProposer: tips.Shown.Next, Slot: tips.Shown.Slot,
		Locked: tips.Locked.Position(), Final: tips.Final.Position(), Oldest: tips.Oldest,
		AsOf: api.AsOf{Position: tips.Shown.Position(), Stale: !health.current()},
	})
}

func (c *call) evidence(*struct{}) *api.Error {
	// A read node may have to ask its upstream.
	return c.detach(defaultWait, func(context.Context) *api.Error {
		return c.reply(api.EvidenceList{Evidence: c.server.Node.Evidence(), AsOf: c.server.asOf(&c.health)})
	})
}

// balanceParams tells a missing account from the zero address, which can hold money.
type balanceParams struct {
	api.BalanceParams
	Account *chain.Address `json:"account"`
}

func (c *call) balance(p *balanceParams) *api.Error {
	if p.Account == nil {
		return api.Errorf(api.CodeInvalidParams, "params/account: missing")
	}
	level := cmp.Or(p.Level, chain.Final)
	if p.Proof && level != chain.Final {
		return api.Errorf(api.CodeInvalidParams, "only a final balance has a proof")
	}
	if p.Proof && !c.charge(proofCost) {
		return c.rateLimited()
	}
	return c.notBefore(p.NotBefore, level, func() *api.Error {
		amount, position := c.server.Replica.Balance(*p.Account, level)
		balance := api.Balance{Account: *p.Account, Balance: amount, Level: level, AsOf: api.AsOf{Position: position, Stale: !c.health.current()}}
		if p.Proof {
			return c.prove(balance)
		}
		return c.reply(balance)
	})
}

func (c *call) prove(unproven api.Balance) *api.Error {
	pending, err := c.server.Replica.ProveBalance(unproven.Account)
	if errors.Is(err, replica.ErrNotFound) {
		return c.reply(unproven) // The state tree cannot show that an account is absent.
	} else if err != nil {
		return c.unreadable(err)
	}
	return c.detach(briefWait, func(ctx context.Context) *api.Error {
		var proven api.Balance
		if !c.await(ctx, func() (done bool) {
			proven, done, err = pending.Result()
			return done || err != nil
		}) {
			return api.Errorf(api.CodeBehind, "no certified state root reached this node in time")
		} else if err != nil {
			return c.unreadable(err)
		}
		proven.AsOf.Stale = !c.health.current()
		return c.reply(proven)
	})
}

func (c *call) block(p *api.BlockParams) *api.Error {
	if (p.Receipts || p.SubBlocks) && !c.charge(bodiesCost) {
		return c.rateLimited()
	}
	block, err := c.server.Replica.Block(*p)
	if errors.Is(err, replica.ErrNoBodies) && c.server.SubBlocks != nil {
		return c.detach(defaultWait, func(ctx context.Context) *api.Error { return c.blockFromUpstream(ctx, *p) })
	} else if err != nil {
		return c.unreadable(err)
	}
	block.AsOf.Stale = !c.health.current()
	return c.reply(block)
}

func (c *call) blockFromUpstream(ctx context.Context, p api.BlockParams) *api.Error {
	block, err := c.server.SubBlocks(ctx, p)
	c.health = c.server.Node.Health()
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	} else if err != nil {
		return api.Errorf(api.CodeCutOff, "this node holds no sub-blocks, and could not fetch them: %v", err)
	}
	block.AsOf.Stale = block.AsOf.Stale || !c.health.current()
	return c.reply(block)
}

// notBefore carries on once the node has the partial block at the level.
func (c *call) notBefore(seq uint64, level chain.Level, then func() *api.Error) *api.Error {
	reached := func() bool {
		tips := c.server.Replica.Tips()
		return seq <= tips.At(level).Seq
	}
	if seq == 0 || reached() {
		return then()
	}
	return c.detach(briefWait, func(ctx context.Context) *api.Error {
		if !c.await(ctx, reached) {
			return api.Errorf(api.CodeBehind, "partial block %d is not %v at this node", seq, level).After(retryHint)
		}
		return then()
	})
}

// await tries the condition after each change to the replica, and reports whether it came to hold.
func (c *call) await(ctx context.Context, condition func() bool) bool {
	defer func() { c.health = c.server.Node.Health() }()
	for {
		changed := c.server.Replica.Changed()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// unreadable explains why the replica had no answer.
func (c *call) unreadable(err error) *api.Error {
	switch {
	case errors.Is(err, replica.ErrPruned), errors.Is(err, replica.ErrNoBodies):
		return api.Errorf(api.CodePruned, "%v", err)
	case errors.Is(err, replica.ErrNotFound) && !c.health.current():
		return api.Errorf(api.CodeBehind, "%v, but this node is not current", err)
	case errors.Is(err, replica.ErrNotFound):
		return api.Errorf(api.CodeNotFound, "%v", err).After(retryHint)
	case errors.Is(err, replica.ErrBusy):
		return api.Errorf(api.CodeOverloaded, "%v", err).After(retryHint)
	}
	c.server.Log.Error("reading the replica failed", "method", c.Method, "error", err)
	return api.Errorf(api.CodeInternal, "this node could not read its own records")
}
