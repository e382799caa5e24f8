package client

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// Freezes returns an account's open cases at the latest final block. It is frozen if there are any.
// That is one current node's word. The flags of [Client.ProvenBalance] can prove that it is frozen, but nothing proves that it is not.
func (c *Client) Freezes(ctx context.Context, account chain.Address) (freezes chain.Freezes, err error) {
	found, err := c.Records(ctx, chain.Final, chain.FreezesTable.Key(account[:]))
	if err != nil {
		return chain.Freezes{}, err
	}
	return freezesIn(found, account)
}

func freezesIn(found api.Records, account chain.Address) (chain.Freezes, error) {
	record, _ := found.Find(chain.FreezesTable.Key(account[:]))
	return chain.ParseFreezes(account, record.Value)
}

// stateFor is governanceAt, with the version of a change's subject even if a record holds that.
func (c *Client) stateFor(ctx context.Context, l *link, change chain.Change) (*chain.Governance, error) {
	state, err := c.governanceAt(ctx, l)
	about, onCase := chain.CaseOf(change)
	if err != nil || !onCase {
		return state.Governance, err
	}
	var found api.Records
	params := api.RecordsParams{Keys: []chain.RecordKey{chain.FreezesTable.Key(about.Account[:])}, NotBefore: state.AsOf.Seq}
	if err := c.nodes.followUp(ctx, l, 0, api.MethodRecords, params, &found); err != nil {
		return nil, err
	}
	if found.AsOf.Stale || found.AsOf.Seq < state.AsOf.Seq {
		return nil, ErrStale
	}
	freezes, err := freezesIn(found, about.Account)
	return state.Governance.WithFreezes(freezes), err
}
