package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

// checkAuthority refuses a payment that would be void for its key, so that the key's holder learns why. Only execution enforces anything.
func (c *call) checkAuthority(payment *chain.Payment) *api.Error {
	denial := c.server.Replica.Authority(payment)
	if denial == 0 {
		return nil
	}
	// An earlier send of this very purchase may be what has used up the budget, or changed the keys.
	if known, err := c.server.Replica.Payments.Payment(payment.ID, 0, false); err == nil && known.Receipt != nil {
		return nil
	}
	return api.Deny(denial)
}
