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
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

// Health is what a node thinks of itself.
type Health struct {
	// CaughtUp says that the node has been current at least once since it started.
	// Until then it answers only api.MethodNetwork and api.MethodStatus.
	CaughtUp bool
	// Stale says that the chain may have moved on without the node, and Reason why.
	Stale  bool
	Reason string
	// CurrentFor is how long the node expects to stay current without news, or zero if it cannot say.
	CurrentFor time.Duration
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

// Config is what Serve needs. Log, Metrics, Limits, Mount, SubBlocks and NextNonce are optional.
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
	// NextNonce returns the nonce that follows an account's transfers in the node's own lane.
	NextNonce func(context.Context, chain.Address) uint64
}

// Limits bound what clients can cost the node. A zero field takes its default.
// The defaults allow for a processor's gateway that carries 100,000 sends a
// second on one connection. A source is an IPv4 address or an IPv6 /64.
//
// The tags describe the nodes' flags.
type Limits struct {
	Connections             int           `help:"Open connections (16,000)."`
	SourceConnections       int           `help:"Open connections from one source (as many as in all)."`
	Subscriptions           int           `help:"Subscriptions over the whole node (50,000)."`
	Accounts                int           `help:"Accounts that all subscriptions filter by (1,000,000)."`
	ConnectionSubscriptions int           `help:"Subscriptions on one connection (256)."`
	Waits                   int           `help:"Calls that wait for a payment, over the whole node (400,000)."`
	ConnectionCalls         int           `help:"Calls in flight on one connection (200,000)."`
	RequestBytes            int           `help:"The size of a request (1 MiB)."`
	BatchCalls              int           `help:"Calls in a batch (1,000)."`
	SourceRate              int           `help:"Calls a second from one source; costly ones count as several (500,000)."`
	BadSignatureRate        int           `help:"Bad signatures a second from one source (500)."`
	BacklogBytes            int           `help:"How far one WebSocket client may fall behind (16 MiB)."`
	TotalBacklogBytes       int           `help:"How far all of them together may (512 MiB)."`
	ReadPatience            time.Duration `help:"How long a client may take to send a request (10s)."`
	WritePatience           time.Duration `help:"How long a client may take to take in one write (1m)."`
}

// Check refuses a negative limit.
func (l Limits) Check() error {
	for field, value := range reflect.ValueOf(l).Fields() {
		if value.Int() < 0 {
			return fmt.Errorf("the limit on %s is negative", field.Name)
		}
	}
	return nil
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
	// longestRest replaces healthPoll once after each change of the chain, if Health.CurrentFor allows.
	longestRest = 150 * time.Millisecond
	// heartbeatAfter is the longest silence on a subscription.
	heartbeatAfter = 400 * time.Millisecond
	defaultWait    = 5 * time.Second
	longestWait    = 30 * time.Second
	// briefWait is for what a healthy node has within a block or two: a position, or a certified root.
	briefWait = 1500 * time.Millisecond
	// retryHint goes with errors that have no better idea of when they will pass.
	retryHint = 100 * time.Millisecond
)
