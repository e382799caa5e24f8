package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// briefly is how long a node may hold a query for a position or a proof.
const briefly = 1500 * time.Millisecond

// ErrNoAccount means that a node knows no such account. Its balance is zero, but absence has no proof.
var ErrNoAccount = errors.New("the account has never held money")

// Status describes the node that the client is using. That is a stale one only if no current one is in reach.
func (c *Client) Status(ctx context.Context) (status api.Status, err error) {
	err = c.nodes.readFurthest(ctx, func(l *link) (api.AsOf, error) {
		status = api.Status{}
		err := c.nodes.call(ctx, l, 0, api.MethodStatus, nil, &status)
		return status.AsOf, err
	})
	return status, err
}

// StatusOf asks one node, by its place in [Config.URLs]. The whole client learns of any restart that the node has.
func (c *Client) StatusOf(ctx context.Context, node int) (api.Status, error) {
	return c.nodes.status(ctx, node)
}

func (p *pool) status(ctx context.Context, node int) (status api.Status, err error) {
	l, err := p.link(ctx, node)
	if err == nil {
		err = p.call(ctx, l, 0, api.MethodStatus, nil, &status)
	}
	return status, err
}

// NodeNames returns [Config.URLs] without their tokens.
func (c *Client) NodeNames() []string {
	names := make([]string, len(c.nodes.config.URLs))
	for node := range names {
		names[node] = c.nodes.name(node)
	}
	return names
}

// CallNode makes any call at one node, by its place in [Config.URLs]. The node may hold it for so long. No receipt or balance in the result is verified.
func (c *Client) CallNode(ctx context.Context, node int, held time.Duration, method string, params, result any) error {
	l, err := c.nodes.link(ctx, node)
	if err != nil {
		return err
	}
	return c.nodes.followUp(ctx, l, held, method, params, result)
}

// Block returns a block, or as much of it as has been streamed. Unless it is asked
// for by its number and is final, it is a stale node's only if no current one is in reach.
// It is never one that a restart has undone, as far as the client knows of restarts.
// An ended chain gives blocks only by their numbers, and only [Parent.Keeps] tells whether one still counts.
func (c *Client) Block(ctx context.Context, params api.BlockParams) (block api.Block, err error) {
	err = c.nodes.readFurthest(ctx, func(l *link) (api.AsOf, error) {
		block = api.Block{}
		if err := c.nodes.call(ctx, l, briefly, api.MethodBlock, params, &block); err != nil || params.Number != 0 && block.Level == chain.Final {
			return api.AsOf{}, err
		}
		return block.AsOf, nil
	})
	if end := c.known.ended(); end != nil && (params.Number == 0 || end.Successor != (chain.Hash{}) && params.Number > end.Base.Block) {
		return api.Block{}, end
	}
	return block, err
}

// Balance returns an account's balance at a level. The answer comes from a current
// node, and reflects every receipt and balance that this client has returned at that level.
func (c *Client) Balance(ctx context.Context, account chain.Address, level chain.Level) (api.Balance, error) {
	if err := checkLevel(level); err != nil {
		return api.Balance{}, err
	}
	balance, err := c.balance(ctx, api.BalanceParams{Account: account, Level: min(level, chain.Final)})
	if err != nil || level < chain.Sealed {
		return balance, err
	}
	if err := c.nodes.sealAnswer(ctx, balance.AsOf); err != nil {
		return api.Balance{}, err
	}
	balance.Level = level
	return balance, nil
}

// ProvenBalance returns an account's final balance, checked against the validators'
// keys. It takes about half a second, because a block's state root is signed after it.
// Held and Flags are proven too, unless Proof.Standing is nil and Proof.State.MarksStandings false, as in a block from before version 4.
// The proof shows other accounts too, so a node that keeps those private refuses it: see [IsForbidden].
func (c *Client) ProvenBalance(ctx context.Context, account chain.Address) (api.Balance, error) {
	balance, err := c.balance(ctx, api.BalanceParams{Account: account, Level: chain.Final, Proof: true})
	if err == nil && balance.Proof == nil {
		return api.Balance{}, ErrNoAccount
	}
	return balance, err
}

func (c *Client) balance(ctx context.Context, params api.BalanceParams) (balance api.Balance, err error) {
	err = c.readLedger(ctx, params.Level, func(l *link, notBefore uint64) (_ api.AsOf, err error) {
		balance, params.NotBefore = api.Balance{}, notBefore
		if params.Logins, err = c.nodes.logins(ctx, l, params.Account); err != nil {
			return api.AsOf{}, err
		}
		err = c.nodes.call(ctx, l, 2*briefly, api.MethodBalance, params, &balance)
		if err == nil && balance.Level < params.Level {
			err = errors.New("the node gave no balance at that level")
		}
		if err == nil && params.Proof && (balance.Proof != nil || balance.Balance != 0) {
			err = c.known.checkBalance(params.Account, &balance)
		}
		return balance.AsOf, err
	})
	if err != nil {
		return api.Balance{}, err
	}
	if balance.Account, balance.Level = params.Account, params.Level; !params.Proof {
		balance.Proof = nil
	}
	return balance, nil
}

// readLedger asks nodes until a current one answers. The answer reflects all that this client has returned at the level.
func (c *Client) readLedger(ctx context.Context, level chain.Level, ask func(l *link, notBefore uint64) (api.AsOf, error)) error {
	return c.nodes.read(ctx, func(l *link) error {
		notBefore := c.known.saw(level, 0) // after connecting, which may tell of a restart
		asOf, err := ask(l, notBefore)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeBehind && refusal.Data.AsOf != nil {
			c.known.doubtSeen(*refusal.Data.AsOf)
		} else if err == nil && asOf.Seq < notBefore {
			c.known.doubtSeen(asOf)
		}
		if asOf.Stale || err == nil && asOf.Seq < notBefore {
			return ErrStale
		}
		if err == nil {
			c.known.saw(level, asOf.Seq)
		}
		return err
	})
}

func checkLevel(level chain.Level) error {
	if level < chain.Provisional || level > chain.Sealed {
		return fmt.Errorf("there is no %v", level)
	}
	return nil
}
