package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

// checkAuthority refuses a payment that would be void for its key, so that the key's holder learns why. Only execution enforces anything.
func (c *call) checkAuthority(payment *chain.Payment) *api.Error {
	if payment.Act != nil && !c.viewer.seesAll {
		return c.checkCaseSigners(payment.Act)
	}
	denial := c.server.Replica.Authority(payment)
	if denial == 0 {
		return nil
	}
	// An earlier send of this very purchase may be what has used up the budget, or changed the keys.
	if known, err := c.server.Replica.Payments.Payment(payment.ID, 0, false); err == nil && known.Receipt != nil {
		return nil
	}
	// A denial tells of the account's keys and budgets, so only the key's holder may hear it.
	// A forgery goes on just as if its key were allowed, since refusing it here would tell as much.
	if !c.caller.probation.AllowCheck() || !payment.Verify() {
		return nil
	}
	return api.Deny(denial)
}

// checkCaseSigners comes before the lane's check of an act's version, which would tell anybody how often an account has been frozen.
func (c *call) checkCaseSigners(act *chain.Act) *api.Error {
	if _, onCase := chain.CaseOf(act.Change); !onCase {
		return nil
	}
	state, _ := c.server.Replica.Governance(chain.Provisional)
	if err := state.Authorize(act); err != nil {
		return api.Refusef(api.CodeActUnauthorized, "%v", err)
	}
	return nil
}
