package rpc

import (
	"cmp"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// keysPerCall is how many records cost as much to read as a plain call.
const keysPerCall = 4

func errRecordKeys() *api.Error {
	return api.Errorf(api.CodeInvalidParams, "params/keys: want 1 to %d keys", api.MaxRecordKeys)
}

func (c *call) records(p *api.RecordsParams) *api.Error {
	level := cmp.Or(p.Level, chain.Final)
	switch {
	case len(p.Keys) == 0 || len(p.Keys) > api.MaxRecordKeys:
		return errRecordKeys()
	case p.Proof && (level != chain.Final || len(p.Keys) > 1):
		return api.Errorf(api.CodeInvalidParams, "only a single final record has a proof")
	case p.Proof:
		c.charge(proofCost)
	}
	c.charge(len(p.Keys) / keysPerCall)
	if c.server.Sliced != nil {
		return c.askParent(upwardCall{params: p, extra: addedProof(p.Proof, level == chain.Final && len(p.Keys) == 1)})
	}
	return c.notBefore(p.NotBefore, level, func() *api.Error {
		records, position := c.server.full.Records(p.Keys, level)
		records = slices.DeleteFunc(records, func(r chain.Record) bool {
			return r.Key.Table() == chain.PayoutRowTable && p.Owner != chain.Address{} && r.Owner != p.Owner
		})
		if !p.Proof || len(records) == 0 {
			return c.reply(api.Records{Records: records, Level: level, AsOf: c.asOf(position)})
		}
		pending, err := c.server.full.ProveRecord(p.Keys[0])
		if err != nil {
			return c.unreadable(err)
		}
		return replyWhenProven(c, pending, func(proven *api.Records) *api.AsOf { return &proven.AsOf })
	})
}
