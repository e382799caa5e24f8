package client

import (
	"context"
	"time"

	"kestrel/chain"
)

// ConnectWithClocks is Connect on a device whose wall and monotonic clocks the test controls.
func ConnectWithClocks(ctx context.Context, config Config, read func() (time.Time, time.Duration)) (*Client, error) {
	return connect(ctx, config, newChainClock(func() instant {
		wall, monotonic := read()
		return instant{wall, monotonic}
	}))
}

// WaitOutRate is that of a connection which stays open.
var WaitOutRate = (&link{Conn: new(Conn)}).waitOutRate

// PayRefund is the step in which Refund pays.
func (c *Client) PayRefund(ctx context.Context, key Signer, refund Purchase, level chain.Level) (Receipt, error) {
	return c.paying(key, refund).reach(ctx, level)
}
