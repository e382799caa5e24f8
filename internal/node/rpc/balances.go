package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

func checkBalances(p *api.BalancesParams) *api.Error {
	if len(p.Accounts) == 0 || len(p.Accounts) > api.MaxBalances {
		return api.Errorf(api.CodeInvalidParams, "params/accounts: want 1 to %d accounts", api.MaxBalances)
	}
	return nil
}

func (c *call) mayReadBalances(p *api.BalancesParams) *api.Error {
	refusal, sight := checkBalances(p), c.sight(nil)
	for i := 0; i < len(p.Accounts) && refusal == nil; i++ {
		refusal = sight.check(p.Accounts[i])
	}
	return refusal
}

func (c *call) balances(p *api.BalancesParams) *api.Error {
	if refusal := checkBalances(p); refusal != nil {
		return refusal
	}
	c.charge(len(p.Accounts) / api.BalancesPerCall)
	if c.server.Sliced != nil {
		return c.askParent(upwardCall{params: p})
	}
	return c.notBefore(p.NotBefore, chain.Final, func() *api.Error {
		owned, position := c.server.full.Owned(p.Accounts)
		return c.reply(api.Balances{Owned: owned, AsOf: c.asOf(position)})
	})
}
