package devnet

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// ChainAhead asks a node how far chain time is ahead of this host's wall clock. It fails if the node is not current.
// A difference that the age of the node's latest partial block could explain counts as none.
func ChainAhead(ctx context.Context, conn *client.Conn) (time.Duration, error) {
	var status api.Status
	asked := time.Now()
	if err := conn.Call(ctx, api.MethodStatus, nil, &status); err != nil {
		return 0, err
	}
	if status.AsOf.Stale || status.Slot == 0 {
		return 0, client.ErrStale
	}
	due := (&chain.Header{Slot: status.Slot, Part: status.AsOf.Part}).Due()
	if due.After(asked.Add(-2*chain.SlotDuration)) && time.Until(due) < chain.SlotDuration {
		return 0, nil
	}
	return due.Add(chain.PartialInterval / 2).Sub(asked), nil
}
