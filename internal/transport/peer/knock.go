package peer

import (
	"context"
	"net"
	"time"

	"kestrel/internal/transport"
)

// knockInterval is how long an attempt to connect goes unanswered before another joins it.
const knockInterval = 150 * time.Millisecond

// knock connects to an address, and returns the first answer to any of its attempts.
// The kernel repeats a lost attempt only after one second and then two more,
// which is how long a healed network would go unused.
func knock(ctx context.Context, address string, dial transport.DialFunc) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		conn net.Conn
		err  error
	}
	answers := make(chan answer)
	attempt := func() {
		conn, err := dial(ctx, "tcp", address)
		select {
		case answers <- answer{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close() // another was first
			}
		}
	}
	again := time.NewTicker(knockInterval)
	defer again.Stop()
	for {
		go attempt()
		select {
		case first := <-answers:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-again.C:
		}
	}
}
