package client

import (
	"context"
	"errors"
	"fmt"

	"kestrel/chain"
)

// Home returns the keeper of an account's home at a level, or zero if it has none. It is a current node's word, as [Client.Balance] is.
func (c *Client) Home(ctx context.Context, account chain.Address, level chain.Level) (keeper chain.Address, _ error) {
	key := chain.HomeKey(account)
	found, err := c.Records(ctx, level, key)
	if record, exists := found.Find(key); exists {
		copy(keeper[:], record.Value)
	}
	return keeper, err
}

// SetHome moves the key's account to the home that another keeps, or out of its home if the keeper is zero. That home's nodes
// see all its payments from the next partial block on. It is declined with [chain.NotAdmitted] unless the keeper has called [Client.AdmitToHome].
//
// Like the other two changes to a home, it needs version 5 of the protocol and the right to manage. It is safe to repeat, and its errors are [Client.Pay]'s.
func (c *Client) SetHome(ctx context.Context, key Signer, keeper chain.Address, level chain.Level) (Receipt, error) {
	return c.changeHome(ctx, key, keeper, chain.Purchase.SettingHome, level)
}

// AdmitToHome lets an account join the home that the key's account keeps, once and within seven days.
func (c *Client) AdmitToHome(ctx context.Context, key Signer, account chain.Address, level chain.Level) (Receipt, error) {
	return c.changeHome(ctx, key, account, chain.Purchase.AdmittingToHome, level)
}

// RemoveFromHome takes that back, whether or not the account has joined. An account in another home stays there.
func (c *Client) RemoveFromHome(ctx context.Context, key Signer, account chain.Address, level chain.Level) (Receipt, error) {
	return c.changeHome(ctx, key, account, chain.Purchase.RemovingFromHome, level)
}

func (c *Client) changeHome(ctx context.Context, key Signer, other chain.Address, change func(chain.Purchase) (chain.Purchase, error), level chain.Level) (Receipt, error) {
	now, err := c.Time(ctx) // Its answer also tells of a switch.
	if err != nil {
		return Receipt{}, err
	} else if !c.nodes.checkedProtocol(ctx).Rules().Slices {
		return Receipt{}, fmt.Errorf("%w: there are no homes before version 5", ErrOldProtocol)
	}
	terms, err := change(chain.Purchase{Payer: key.Account(), Payee: other, Expiry: chain.ExpiryAt(now.Add(lifetimeFor(key))), Salt: newSalt()})
	if err != nil {
		return Receipt{}, err
	}
	receipt, err := c.Pay(ctx, key, Purchase{ChainID: c.Network().ID, Purchase: terms}, level)
	if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Reason == chain.InsufficientFunds {
		err = fmt.Errorf("%w: %v has never received money, so pay it any amount first", err, key.Account())
	}
	return receipt, err
}
