package rpc

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// checkAuthority refuses a payment that would be void for its key, so that the key's holder learns why. Only execution enforces anything.
// A node that lags cannot leave it to execution: nothing tells a new key from a stranger who signs in another's name.
func (c *call) checkAuthority(payment *chain.Payment) *api.Error {
	if payment.Act != nil && !c.viewer.seesAll {
		return c.checkCaseSigners(payment.Act)
	}
	if c.verifiesFirst(payment) {
		if refusal := c.verifyOnce(payment); refusal != nil {
			return refusal
		}
	}
	denial := c.server.full.Authority(payment)
	if denial == 0 {
		return nil
	}
	// An earlier send of this very purchase may be what has used up the budget, or changed the keys.
	switch known, err := c.server.full.Payments.Payment(payment.ID, 0, false); {
	case err == nil && known.Receipt != nil:
		return nil
	case errors.Is(err, replica.ErrOfParent): // The payment names this chain, where it has not executed.
	case err != nil && payment.Kind().Expires():
		return refuse(c.unreadable(err))
	case err != nil:
		if payer, _, _ := c.server.full.Account(payment.Payer, chain.Provisional); payment.Nonce < payer.Nonce {
			return refuse(c.unreadable(err))
		}
	}
	if refusal := c.verifyOnce(payment); refusal != nil {
		return refusal
	}
	return api.Deny(denial)
}

// verifiesFirst reports whether the signature is checked before the account is read. Even the time that a forgery takes must not depend on a private account.
func (c *call) verifiesFirst(payment *chain.Payment) bool {
	return !c.viewer.seesAll && payment.Act == nil
}

// checkCaseSigners comes before the lane's check of an act's version, which would tell anybody how often an account has been frozen.
func (c *call) checkCaseSigners(act *chain.Act) *api.Error {
	if _, onCase := chain.CaseOf(act.Change); !onCase {
		return nil
	}
	state, _ := c.server.full.Governance(chain.Provisional)
	if err := state.Authorize(act); err != nil {
		return api.Refusef(api.CodeActUnauthorized, "%v", err)
	}
	return nil
}
