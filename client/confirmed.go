package client

// A dry run and the refusal of a payout send nothing, so they cannot ask the ledger, and the absence of a record has no proof.
// They compare nodes instead. No call says on these grounds that a purchase is paid, or safe to pay afresh.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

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
	poll := c.newAgreement()
	for some := range slices.Chunk(keys, api.MaxRecordKeys) {
		c.expectFinal()
		var found []chain.Record
		err := poll.reach(ctx, func(l *link) (_ string, err error) {
			found, err = c.recordsAt(ctx, l, api.RecordsParams{Keys: some, Level: chain.Final, Owner: owner})
			var answer []byte
			for _, record := range found {
				answer = record.Append(answer)
			}
			return string(answer), err
		})
		if err != nil {
			return api.Records{}, err
		}
		all.Records = append(all.Records, found...)
	}
	return all, nil
}

// agreedThat reports whether a final record exists and meets a condition, on the word of two nodes, or alone on that of the client's only one.
func (c *Client) agreedThat(ctx context.Context, key chain.RecordKey, holds func(chain.Record) bool) (met, alone bool, err error) {
	c.expectFinal()
	poll := c.newAgreement()
	err = poll.reach(ctx, func(l *link) (string, error) {
		found, err := c.recordsAt(ctx, l, api.RecordsParams{Keys: []chain.RecordKey{key}, Level: chain.Final})
		met = slices.ContainsFunc(found, holds)
		return strconv.FormatBool(met), err
	})
	return met, poll.isAlone(), err
}

// An agreement puts questions to a client's nodes until two give the same answer. A node that fails is asked last from then on.
type agreement struct {
	client *Client
	order  []int
	// witnesses names each node's word. All sliced nodes share a name, since they may repeat one parent. One that refuses the caller has none.
	witnesses []string
}

const slicedWitness, noWitness = "sliced", ""

// isAlone reports whether the client has no two nodes whose word is independent.
func (a *agreement) isAlone() bool {
	able := slices.DeleteFunc(slices.Clone(a.witnesses), func(name string) bool { return name == noWitness })
	return len(slices.Compact(able)) == 1
}

// allGave reports whether an answer is the latest of each node that has not refused the caller. The map is by their names.
func (a *agreement) allGave(answer string, latest map[string]string) bool {
	for node, witness := range a.witnesses {
		if its, gave := latest[a.client.nodes.name(node)]; witness != noWitness && (!gave || its != answer) {
			return false
		}
	}
	return true
}

func (c *Client) newAgreement() *agreement {
	a, first := &agreement{client: c, witnesses: c.NodeNames()}, c.nodes.tour().Node
	for turn := range c.nodes.links {
		a.order = append(a.order, (first+turn)%len(c.nodes.links))
	}
	return a
}

// reach returns nil as soon as the latest answer is also another witness's, or is that of the client's only one.
// The sliced nodes that make up such a one must all give it.
func (a *agreement) reach(ctx context.Context, ask func(*link) (answer string, _ error)) error {
	const laps = 3
	saidBy, latest, failure := map[string]string{}, map[string]string{}, errors.New("they differ")
	for _, node := range slices.Repeat(a.order, laps) {
		var answer string
		l, err := a.client.nodes.link(ctx, node)
		if err == nil {
			answer, err = ask(l)
		}
		if stop := cmp.Or(ctx.Err(), a.client.known.stopped()); stop != nil {
			return stop
		} else if err != nil {
			if IsForbidden(err) {
				a.witnesses[node] = noWitness
			}
			failure, a.order = err, append(slices.DeleteFunc(a.order, func(other int) bool { return other == node }), node)
			continue
		}
		if a.witnesses[node] = a.client.nodes.name(node); l.status.Role == api.RoleSliced {
			a.witnesses[node] = slicedWitness
		}
		latest[a.client.nodes.name(node)] = answer
		if other, said := saidBy[answer]; a.isAlone() && a.allGave(answer, latest) || said && other != a.witnesses[node] {
			return nil
		}
		saidBy[answer] = a.witnesses[node]
	}
	return fmt.Errorf("without a proof, it takes the word of two nodes: %w", failure)
}

func (c *Client) recordsAt(ctx context.Context, l *link, params api.RecordsParams) (_ []chain.Record, err error) {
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
	return found.Records, checkListed(params.Keys, found.Records)
}
