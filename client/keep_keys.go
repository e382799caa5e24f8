package client

import (
	"context"
	"errors"
	"fmt"

	"kestrel/chain"
)

// KeepOnlyKeys removes all that a thief may have added to the owner's account, in one change that no other can fend off. It keeps
// the owner key that signs, those of the keys whose grants are still as given, and the guardian if that is still the account's.
// It cancels any pending recovery or change of guardian. Take the keys from [Client.Keys], and check their grants first.
//
// While the account is stopped, a guardian that is not kept goes only after its delay. It needs version 5 of the protocol.
func (c *Client) KeepOnlyKeys(ctx context.Context, owner Signer, keys []chain.AccountKey, guardian chain.Guardian, level chain.Level) (Receipt, error) {
	if _, err := c.Time(ctx); err != nil { // Its answer also tells of a switch.
		return Receipt{}, err
	}
	if !c.nodes.checkedProtocol(ctx).Rules().KeepsOnlyKeys {
		return Receipt{}, fmt.Errorf("%w: revoke each key by itself", ErrOldProtocol)
	}
	change := chain.KeyChange{Action: chain.KeepOnlyKeys, Guardian: guardian}
	for i := range keys {
		change.Keep = append(change.Keep, keys[i].Tag())
	}
	return c.changeKeys(ctx, owner, owner.Account(), change, level)
}

// ErrOldProtocol means that the chain has not yet switched to the version of the protocol that a call needs. Nothing was sent.
var ErrOldProtocol = errors.New("the chain's version of the protocol is too old for this")
