package validator

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// refuseRestricted keeps out of the lane what [chain.CheckRestrictions] objects to. The payment's signature has been checked.
func (n *node) refuseRestricted(payment *chain.Payment) *api.Error {
	broken := n.replica.Restriction(payment)
	if broken == nil {
		return nil
	}
	known, err := n.replica.Payments.Payment(payment.ID, 0, false)
	denial, byState := errors.AsType[chain.Denial](broken)
	switch {
	case err == nil && known.Receipt != nil: // An earlier send has executed, and this one's caller may be waiting for that receipt.
		return nil
	case !byState:
		return api.Refusef(api.CodeMalformed, "%v", broken)
	case n.Health().Stale || err != nil && !errors.Is(err, replica.ErrOfParent):
		return errLaneBehind(broken)
	}
	return api.Refusef(api.Deny(denial).Code, "%v", broken)
}
