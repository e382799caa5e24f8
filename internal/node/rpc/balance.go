package rpc

import (
	"cmp"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// balanceParams tells a missing account from the zero address.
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
	if p.Proof {
		c.charge(proofCost)
	}
	if c.server.Sliced != nil {
		p.BalanceParams.Account = *p.Account
		return c.askParent(upwardCall{params: &p.BalanceParams, extra: addedProof(p.Proof, level == chain.Final)})
	}
	return c.notBefore(p.NotBefore, level, func() *api.Error {
		standing, amount, position := c.server.full.Standing(*p.Account, level)
		balance := api.Balance{Account: *p.Account, Balance: amount, Held: standing.Held, Flags: standing.Flags, Level: level, AsOf: c.asOf(position)}
		if p.Proof {
			return c.prove(balance)
		}
		return c.reply(balance)
	})
}

func (c *call) prove(unproven api.Balance) *api.Error {
	pending, err := c.server.full.ProveBalance(unproven.Account)
	if errors.Is(err, replica.ErrNotFound) {
		return c.reply(unproven) // The state tree cannot show that an account is absent.
	} else if err != nil {
		return c.unreadable(err)
	}
	return replyWhenProven(c, pending, func(proven *api.Balance) *api.AsOf { return &proven.AsOf })
}
