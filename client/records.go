package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// ErrNoRecord means that a node knows no such record, or that it has expired. Absence has no proof.
var ErrNoRecord = errors.New("the ledger has no such record")

// Records returns those of some records that exist at a level, such as holds or keys. It is a current node's word, as
// [Client.Balance] is. Many keys take several calls, and AsOf is then that of the first.
func (c *Client) Records(ctx context.Context, level chain.Level, keys ...chain.RecordKey) (api.Records, error) {
	return c.recordsOf(ctx, chain.Address{}, level, keys)
}

// recordsOf takes an owner as [api.RecordsParams] does.
func (c *Client) recordsOf(ctx context.Context, owner chain.Address, level chain.Level, keys []chain.RecordKey) (api.Records, error) {
	all := api.Records{Level: level}
	if err := checkLevel(level); err != nil {
		return api.Records{}, err
	}
	for some := range slices.Chunk(keys, api.MaxRecordKeys) {
		found, err := c.records(ctx, api.RecordsParams{Keys: some, Level: min(level, chain.Final), Owner: owner})
		if err == nil && level == chain.Sealed {
			err = c.nodes.sealAnswer(ctx, found.AsOf)
		}
		if err != nil {
			return api.Records{}, err
		}
		if all.Records = append(all.Records, found.Records...); all.AsOf == (api.AsOf{}) {
			all.AsOf = found.AsOf
		}
	}
	return all, nil
}

// ProvenRecord returns a final record, checked against the validators' keys. Like [Client.ProvenBalance] it takes about half a second.
func (c *Client) ProvenRecord(ctx context.Context, key chain.RecordKey) (api.Records, error) {
	found, err := c.records(ctx, api.RecordsParams{Keys: []chain.RecordKey{key}, Level: chain.Final, Proof: true})
	if err == nil && len(found.Records) == 0 {
		return api.Records{}, ErrNoRecord
	}
	return found, err
}

func (c *Client) records(ctx context.Context, params api.RecordsParams) (found api.Records, err error) {
	err = c.readLedger(ctx, params.Level, func(l *link, notBefore uint64) (api.AsOf, error) {
		found, params.NotBefore = api.Records{}, notBefore
		question, err := c.nodes.recordsQuestion(ctx, l, params)
		if err == nil {
			err = c.nodes.call(ctx, l, 2*briefly, api.MethodRecords, question, &found)
		}
		if err == nil {
			err = checkListed(params.Keys, found.Records)
		}
		if err == nil && params.Proof && len(found.Records) > 0 {
			err = c.known.checkRecord(params.Keys[0], &found)
		}
		return found.AsOf, err
	})
	if err != nil {
		return api.Records{}, err
	}
	if found.Level = params.Level; !params.Proof {
		found.Proof = nil
	}
	return found, nil
}

func checkListed(keys []chain.RecordKey, records []chain.Record) error {
	unasked := func(record chain.Record) bool { return !slices.Contains(keys, record.Key) || isBrokenHold(record) }
	if records == nil || slices.ContainsFunc(records, unasked) {
		return fmt.Errorf("%w: the answer is no list of the records that were asked for", chain.ErrProof)
	}
	return nil
}

func (v *verifier) checkRecord(key chain.RecordKey, claim *api.Records) error {
	if claim.Proof == nil {
		return fmt.Errorf("%w: the node gave none", chain.ErrProof)
	}
	record, block, err := claim.Proof.VerifyBy(v.network(), key, v.anchors.verify)
	if err != nil {
		return err
	}
	same := len(claim.Records) == 1 && bytes.Equal(record.Append(nil), claim.Records[0].Append(nil))
	if v.noteLock(&claim.Proof.Anchor); !same || !fitsProof(claim.AsOf, block, &claim.Proof.State, &claim.Proof.Anchor) {
		return fmt.Errorf("%w: it is for another record or block", chain.ErrProof)
	}
	v.sawProven(chain.Final, claim.AsOf.Seq)
	if record.Expired(claim.Proof.Headers[0].Slot) { // The ledger has it until it is swept.
		claim.Records = nil
	}
	return nil
}
