package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kestrel/api"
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

// Hold returns what has become of a hold, with its captures. Unlike a node, an index also knows those that are closed.
func (x *Index) Hold(ctx context.Context, id chain.ID, level chain.Level) (api.HoldAnswer, error) {
	return x.hold(ctx, id, Query{Level: level})
}

func (x *Index) hold(ctx context.Context, id chain.ID, query Query) (api.HoldAnswer, error) {
	return ask[api.HoldAnswer](ctx, x, http.MethodGet, "/v1/holds/"+id.String()+query.parameters().String(), nil)
}
