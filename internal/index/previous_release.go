package index

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// Nodes of the previous release tell one balance at a time. Beside those, a page of a group's statements has one account.

func lacksBalances(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return refused && refusal.Code == api.CodeNoMethod
}

func firstBalance(ctx context.Context, nodes *client.Client, account chain.Address) (api.Balances, error) {
	balance, err := nodes.Balance(ctx, account, chain.Final)
	return api.Balances{Owned: []chain.Amount{balance.Balance + balance.Held}, AsOf: balance.AsOf}, err
}
