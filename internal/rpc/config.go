// Package rpc serves the public API of validators and read nodes: JSON-RPC 2.0
// over HTTP and WebSocket, subscriptions, metrics and health checks.
//
// It owns the clients' connections and the limits on them. It only reads the
// replica, and changes nothing but through Node.Submit. Two goroutines pull the
// replica's feed on behalf of all clients: the hub for subscriptions, and the
// waiting room for calls that wait for a payment.
package rpc

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/genesis"
	"kestrel/internal/replica"
)

// Health is what a node thinks of itself.
type Health struct {
	// CaughtUp says that the node has been current at least once since it started.
	// Until then it answers only api.MethodNetwork and api.MethodStatus.
	CaughtUp bool
	// Stale says that the chain may have moved on without the node, and Reason why.
	Stale  bool
	Reason string
	// Lane, Voting and Upstream are as in api.Status.
	Lane     chain.Validator
	Voting   bool
	Upstream string
}

func (h *Health) current() bool { return h.CaughtUp && !h.Stale }

// A Node is the validator or read node behind the API.
type Node interface {
	// Health is cheap, and computed from the clock at the call, so that it is right just after a pause.
	Health() Health
	// Submit takes a payment that decoded, is for this chain and an existing lane, and has a
	// sane amount. Its signature, expiry and nonce are the lane owner's to check; another
	// lane's payment is forwarded. Submit never blocks. It calls reply once, from any
	// goroutine. reply does not block, call the Node, or change the error.
	Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error))
	Evidence() []api.Evidence
}

// Config is what Serve needs. Log, Metrics, Limits, Mount and SubBlocks are optional.
type Config struct {
	Role    api.Role
	Genesis *genesis.Genesis
	Replica *replica.Replica
	Node    Node
	Log     *slog.Logger
	// Metrics gains the API's own metrics, and is served at /metrics.
	Metrics *prometheus.Registry
	Limits  Limits
	// Mount adds handlers by path. They keep their own limits.
	Mount map[string]http.Handler
	// SubBlocks fetches a block whose sub-blocks the replica does not hold.
	SubBlocks func(context.Context, api.BlockParams) (api.Block, error)
}

// Limits bound what clients can cost the node. A zero field takes its default.
// The defaults allow for a processor's gateway that carries 100,000 sends a
// second on one connection. A source is an IPv4 address or an IPv6 /64.
type Limits struct {
	Connections       int // 16,000
	SourceConnections int // as many as Connections
	// Subscriptions and the Accounts that they filter by are counted over the whole node.
	Subscriptions           int // 50,000
	Accounts                int // 1,000,000
	ConnectionSubscriptions int // 256
	// Waits counts the calls that wait for a payment, over the whole node.
	Waits int // 400,000
	// ConnectionCalls counts the calls that one connection has in flight.
	ConnectionCalls int // 200,000
	RequestBytes    int // 1 MiB
	BatchCalls      int // 1,000
	// SourceRate is in calls a second. Costly calls count as several.
	SourceRate int // 500,000
	// BadSignatureRate is how many bad signatures a source may send in a second.
	BadSignatureRate int // 500
	// BacklogBytes is how far a WebSocket client may fall behind, and TotalBacklogBytes all together.
	BacklogBytes      int // 16 MiB
	TotalBacklogBytes int // 512 MiB
	// ReadPatience is how long a client may take to send a request, and WritePatience to take in one write.
	ReadPatience  time.Duration // 10 s
	WritePatience time.Duration // 1 min
}

func (l Limits) withDefaults() Limits {
	l.Connections = cmp.Or(l.Connections, 16_000)
	l.SourceConnections = cmp.Or(l.SourceConnections, l.Connections)
	l.Subscriptions = cmp.Or(l.Subscriptions, 50_000)
	l.Accounts = cmp.Or(l.Accounts, 1_000_000)
	l.ConnectionSubscriptions = cmp.Or(l.ConnectionSubscriptions, 256)
	l.Waits = cmp.Or(l.Waits, 400_000)
	l.ConnectionCalls = cmp.Or(l.ConnectionCalls, 200_000)
	l.RequestBytes = cmp.Or(l.RequestBytes, 1<<20)
	l.BatchCalls = cmp.Or(l.BatchCalls, 1_000)
	l.SourceRate = cmp.Or(l.SourceRate, 500_000)
	l.BadSignatureRate = cmp.Or(l.BadSignatureRate, 500)
	l.BacklogBytes = cmp.Or(l.BacklogBytes, 16<<20)
	l.TotalBacklogBytes = cmp.Or(l.TotalBacklogBytes, 512<<20)
	l.ReadPatience = cmp.Or(l.ReadPatience, 10*time.Second)
	l.WritePatience = cmp.Or(l.WritePatience, time.Minute)
	return l
}

// The API's timing.
const (
	// healthPoll is how often waiting calls and subscriptions look at the node's health and the clock.
	healthPoll = 50 * time.Millisecond
	// heartbeatAfter is the longest silence on a subscription.
	heartbeatAfter = 400 * time.Millisecond
	defaultWait    = 5 * time.Second
	longestWait    = 30 * time.Second
	// briefWait is for what a healthy node has within a block or two: a position, or a certified root.
	briefWait = 1500 * time.Millisecond
	// retryHint goes with errors that have no better idea of when they will pass.
	retryHint = 100 * time.Millisecond
)
