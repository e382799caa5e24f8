package rpc

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/transport/socket"
)

const (
	// longestHold is how long a message may wait for its source's rate. It outlasts any overdraft that nobody adds to.
	longestHold = 2 * time.Second
	// smallMessage is the size up to which the cost of a call covers the parsing.
	smallMessage = 2 << 10
)

// A caller is one connection, HTTP or WebSocket, or one request on it that came with a token.
type caller struct {
	conn      net.Conn
	source    *source
	overdraft limit.Overdraft
	// backlogs is its share of its source's. serving is the caller of a connection's latest request.
	backlogs socket.Budget
	serving  atomic.Pointer[caller]
	// held counts the answers that wait outside a socket. As in one, an allowance of them is not charged to backlogs.
	held socket.Budget
	// refusal is set if the connection is over a limit, and is only open to be told so.
	refusal  *api.Error
	inFlight atomic.Int64
	flood    floodGate
	// A lane checks signatures in batches, and one bad signature more than doubles the cost of its batch.
	// So during a probation the caller's payments are checked singly, on its own goroutine, before the lane sees them.
	probation *limit.Probation
	// connection is the caller of the connection, if this one is a request with a token.
	connection *caller
	// wasteful says that a connection has wasted a call since it last waited for that.
	wasteful atomic.Bool
	// answering makes large answers ask for room one at a time.
	answering sync.Mutex
	// adopted says that the connection became one of our WebSockets, whose session will see it out.
	adopted atomic.Bool
	// release is set if it came with a token, and gives back the holder's place.
	release func()
	// placeless says that it has given its place back, or was spare and has lost it. The guard's lock covers it.
	placeless bool
}

func newCaller(conn net.Conn, from *source) *caller {
	c := &caller{conn: conn, source: from, overdraft: from.overdrafts.Open(), backlogs: socket.Budget{Whole: &from.backlogs}, probation: from.badSignatures.NewProbation()}
	c.held.Whole, c.held.Spared = &c.backlogs, socket.Allowance
	return c
}

type callerKey struct{}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

func (c *caller) itsConnection() *caller { return cmp.Or(c.connection, c) }

func (c *caller) finish() {
	if c.release != nil {
		c.release()
	}
}

// waste counts calls that were unreadable, or over the rate.
func (c *caller) waste(calls int) {
	c.itsConnection().wasteful.Store(true)
	c.source.waste.Spend(calls)
}

// wasteCheck counts a transfer that was refused. Its signature was dear to check, and took no room that would mark its payer as a bulk one.
// So a source may have as many of them as of bad signatures.
func (c *caller) wasteCheck() { c.waste(max(c.source.waste.Size()/c.source.limits.badSignatures, 1)) }

// slowDown holds back a connection that has wasted a call, while its source has wasted too many.
// It spares the others, which may be other clients behind the same proxy.
func (c *caller) slowDown(ctx context.Context) {
	if wasteful := &c.itsConnection().wasteful; wasteful.Load() {
		wasteful.Store(false)
		c.source.waste.Wait(ctx, 0, longestHold)
	}
}

// afford waits until the source can pay for parsing a message, and reports whether it came to that. A batch needs a source
// that has not wasted too many calls, or each new connection could waste a thousand.
func (c *caller) afford(ctx context.Context, size int, batch bool) bool {
	return (!batch || c.source.waste.Wait(ctx, 0, longestHold)) && (size <= smallMessage || c.source.kibibytes.Wait(ctx, size>>10, longestHold))
}

// verify checks one signature. The call has paid for that from its source's rate.
func (c *caller) verify(payment *chain.Payment) *api.Error {
	if !payment.Verify() {
		c.probation.Offend()
		return api.Refusef(api.CodeBadSignature, "the payer's key did not sign this payment")
	}
	c.probation.Pass()
	return nil
}
