package client

import (
	"context"
	"fmt"
	"time"

	"kestrel/chain"
)

// holdUntil returns the deadline of a hold that begins now, or zero for no hold.
func (c *Client) holdUntil(ctx context.Context, period time.Duration) (chain.Expiry, error) {
	switch {
	case period == 0:
		return 0, nil
	case period < time.Second || period > chain.MaxHold:
		return 0, fmt.Errorf("a hold lasts from a second to %d days, not %v", chain.MaxHold/(24*time.Hour), period)
	}
	now, err := c.Time(ctx)
	return chain.ExpiryAt(now.Add(period)), err
}
