package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// confirmedRecord reads a final record that one node cannot make up or hide. It is proven, unless it is
// absent or the proof is withheld. Then it is as good as agreedRecords.
func (c *Client) confirmedRecord(ctx context.Context, key chain.RecordKey) (api.Records, error) {
	c.expectFinal()
	found, err := c.ProvenRecord(ctx, key)
	if IsForbidden(err) || errors.Is(err, ErrNoRecord) {
		return c.agreedRecords(ctx, chain.Address{}, []chain.RecordKey{key})
	}
	return found, err
}

// expectFinal makes final reads wait for all that the client has seen locked.
func (c *Client) expectFinal() { c.known.saw(chain.Final, c.known.saw(chain.Locked, 0)) }

// agreedRecords returns final records on the word of two nodes, or of the client's only one. It takes an owner as [api.RecordsParams] does.
func (c *Client) agreedRecords(ctx context.Context, owner chain.Address, keys []chain.RecordKey) (all api.Records, _ error) {
	for some := range slices.Chunk(keys, api.MaxRecordKeys) {
		c.expectFinal()
		found, err := c.pollRecords(ctx, api.RecordsParams{Keys: some, Level: chain.Final, Owner: owner})
		if err != nil {
			return api.Records{}, err
		}
		all.Records = append(all.Records, found...)
	}
	return all, nil
}

func (c *Client) pollRecords(ctx context.Context, params api.RecordsParams) ([]chain.Record, error) {
	const laps = 3
	nodes, first, names := len(c.nodes.links), c.nodes.tour().Node, c.NodeNames()
	alone := len(slices.Compact(slices.Clone(names))) == 1
	saidBy, failure := map[string]string{}, errors.New("they differ")
	for turn := range laps * nodes {
		node := (first + turn) % nodes
		found, err := c.recordsAt(ctx, node, params)
		if stop := cmp.Or(ctx.Err(), c.known.stopped()); stop != nil {
			return nil, stop
		} else if err != nil {
			failure = err
			continue
		}
		var answer []byte
		for _, record := range found {
			answer = record.Append(answer)
		}
		if other, said := saidBy[string(answer)]; alone || said && other != names[node] {
			return found, nil
		}
		saidBy[string(answer)] = names[node]
	}
	return nil, fmt.Errorf("without a proof, it takes the word of two nodes: %w", failure)
}

func (c *Client) recordsAt(ctx context.Context, node int, params api.RecordsParams) ([]chain.Record, error) {
	l, err := c.nodes.link(ctx, node)
	if err != nil {
		return nil, err
	}
	params.NotBefore = c.known.saw(chain.Final, 0)
	if params, err = c.nodes.recordsQuestion(ctx, l, params); err != nil {
		return nil, err
	}
	var found api.Records
	if err := c.nodes.followUp(ctx, l, 2*briefly, api.MethodRecords, params, &found); err != nil {
		return nil, err
	} else if found.AsOf.Stale {
		return nil, ErrStale
	}
	return found.Records, nil
}
