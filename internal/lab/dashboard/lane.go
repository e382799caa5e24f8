package dashboard

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

const probeInterval = 100 * time.Millisecond

// A lane is a connection to one validator.
type lane struct {
	// conn is nil while the validator does not answer, or says that it is stale.
	conn atomic.Pointer[client.Conn]
}

func (l *lane) keepOpen(ctx context.Context, url string) {
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		conn, err := client.Dial(ctx, url)
		if err != nil {
			continue
		}
		for ; conn.Err() == nil && ctx.Err() == nil; time.Sleep(probeInterval) {
			if current(ctx, conn) {
				l.conn.Store(conn)
			} else {
				l.conn.Store(nil)
			}
		}
		l.conn.Store(nil)
		conn.Close()
	}
}

func current(ctx context.Context, conn *client.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, chain.SlotDuration/2)
	defer cancel()
	var status api.Status
	return conn.Call(ctx, api.MethodStatus, nil, &status) == nil && !status.AsOf.Stale
}
