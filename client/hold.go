package client

import (
	"context"
	"errors"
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

// ErrHoldClosed means that the ledger has no open hold with an id. It is wrapped by every [HoldClosedError].
var ErrHoldClosed = errors.New("the hold is not open")

// A HoldClosedError means that a call took and released nothing, because its hold had been closed or had expired. That is final.
type HoldClosedError struct {
	// Status is the index's account of the hold. If it is nil, Unknown says why, and an earlier call may have done the same as this one.
	Status  *api.HoldStatus
	Unknown error
}

func (e *HoldClosedError) Error() string {
	if e.Status != nil {
		return fmt.Sprintf("the hold is already %v", e.Status)
	}
	return fmt.Sprintf("the hold is no longer open, and nothing more was taken. Only an index can tell whether it was captured, released or expired: %v", e.Unknown)
}

func (e *HoldClosedError) Unwrap() error { return ErrHoldClosed }

func checkHoldID(id chain.ID) error {
	if !id.WellFormed() || id.Expiry() == chain.Never {
		return fmt.Errorf("%v is not the id of a hold", id)
	}
	return nil
}

// Hold returns an open hold as it stands at a level, or [ErrHoldClosed]. It is a current node's word, as [Client.Balance] is.
func (c *Client) Hold(ctx context.Context, id chain.ID, level chain.Level) (chain.Hold, error) {
	found, err := c.Records(ctx, level, chain.HoldKey(id))
	if err != nil {
		return chain.Hold{}, err
	}
	return holdIn(&found, id)
}

func isBrokenHold(record chain.Record) bool {
	if record.Key.Table() != chain.HoldsTable {
		return false
	}
	_, err := chain.ReadHold(record)
	return err != nil
}

func holdIn(found *api.Records, id chain.ID) (chain.Hold, error) {
	record, open := found.Find(chain.HoldKey(id))
	if !open {
		return chain.Hold{}, ErrHoldClosed
	}
	return chain.ReadHold(record)
}

// Hold returns what has become of a hold, with its captures. Unlike a node, an index also knows those that are closed.
func (x *Index) Hold(ctx context.Context, id chain.ID, level chain.Level) (api.HoldAnswer, error) {
	return x.hold(ctx, id, Query{Level: level})
}

func (x *Index) hold(ctx context.Context, id chain.ID, query Query) (api.HoldAnswer, error) {
	return ask[api.HoldAnswer](ctx, x, http.MethodGet, "/v1/holds/"+id.String()+query.parameters().String(), nil)
}
