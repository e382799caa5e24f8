package rpc

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/requests"
	"kestrel/internal/state/replica"
)

// holdings are what the server needs of any node. Only a full one also has a ledger.
type holdings struct {
	*replica.Chain
	blockReader
	Feed     *replica.Feed
	Payments paymentFinder
}

type blockReader interface {
	Block(api.BlockParams) (api.Block, error)
	Kept() (*replica.Kept, error)
}

type paymentFinder interface {
	PaymentSince(shown replica.Cursor, id chain.ID, lastSlot chain.Slot, proof bool) (api.Payment, error)
	CheckParents(id chain.ID, lastSlot chain.Slot) error
}

func (c *Config) holdings() (holdings, *requests.Index) {
	if s := c.Sliced; s != nil {
		return holdings{s.Chain, s, s.Feed, s}, requests.NewIndex(s, s, s)
	}
	r := c.Replica
	return holdings{r.Chain, r, r.Feed, r.Payments}, requests.NewIndex(r.Blocks, r.Payments, r)
}
