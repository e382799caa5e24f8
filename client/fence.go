package client

import (
	"context"
	"errors"
	"time"

	"kestrel/chain"
)

// FenceFor returns the fence that a payer's next attempt at a request should name, for a wallet that calls [chain.Request.Attempt] itself.
// It is a node's word, or a guess if none answers: a wrong one only gets the attempt declined as [chain.Overtaken].
func (c *Client) FenceFor(ctx context.Context, request chain.Request, payer chain.Address) chain.Fence {
	if !request.Salt.MarksRequest() {
		return 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := request.FenceKey(payer)
	fence, _ := promptly(c.nodes, func() (chain.Fence, error) { return c.readFence(ctx, key), nil }) // A card may be waiting.
	if fence == chain.NoFence {
		now, _ := c.nodes.clock.now()
		return c.nodes.declines.codeFence(key, now)
	}
	return fence
}

// firstFence returns what an attempt names while no fence is known of. That is zero on a chain that seems to have none,
// which only a recent block proves: see awaitProof.
func (c *Client) firstFence() chain.Fence {
	if !c.nodes.hasFences() {
		return 0
	}
	return chain.NoFence
}

func (c *Client) readFence(ctx context.Context, key chain.RecordKey) chain.Fence {
	ctx, cancel := context.WithTimeout(ctx, 2*c.nodes.config.Patience)
	defer cancel()
	if c.firstFence() == 0 && c.time.awaitProof(ctx) == nil && c.firstFence() == 0 {
		return 0
	}
	found, _ := c.Records(ctx, chain.Provisional, key) // Without an answer there is no record.
	record, _ := found.Find(key)
	return chain.FenceIn(record)
}

// timeFor returns the chain's time for an attempt that names a fence, or zero. By too late a time, the attempt could outlast a fence.
func (c *Client) timeFor(ctx context.Context, named chain.Fence) (time.Time, error) {
	now, err := c.Time(ctx)
	if err == nil && named != 0 {
		err = c.time.awaitProof(ctx)
		now, _ = c.nodes.clock.now()
	}
	return now, err
}

// patience counts the attempts of one call that have decided nothing.
type patience struct{ expired, overtaken int }

const mostExpired, mostOvertaken = 3, 8

var (
	errOwnAttemptExpired = errors.New("this call's attempt has expired, but another call may have done the same")
	errAlwaysOvertaken   = errors.New("other attempts keep being declined first, or the nodes do not tell their fence")
)

// bearExpiry returns nil if it is worth another attempt.
func (p *patience) bearExpiry() error {
	if p.expired++; p.expired == mostExpired {
		return &UndecidedError{Cause: errOwnAttemptExpired}
	}
	return nil
}

// bearOvertaking is like bearExpiry. It has later reads see the fence that the attempt has met.
func (p *patience) bearOvertaking(c *Client, decline *Receipt) error {
	c.known.sawProven(chain.Final, decline.Seq)
	if p.overtaken++; p.overtaken == mostOvertaken {
		return &UndecidedError{Cause: errAlwaysOvertaken}
	}
	return nil
}
