package client

import (
	"context"

	"kestrel/chain"
)

// Standing returns what the ledger knows of an account beyond its balance, such as how many reserves
// it must keep for its records. It is a current node's word, as [Client.Balance] is.
func (c *Client) Standing(ctx context.Context, account chain.Address, level chain.Level) (standing chain.Standing, _ error) {
	key := chain.StandingTable.Key(account[:])
	found, err := c.Records(ctx, level, key)
	if record, exists := found.Find(key); exists {
		standing.Read(chain.NewDecoder(record.Value))
	}
	return standing, err
}
