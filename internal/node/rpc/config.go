// Package rpc serves the public API of validators and read nodes: JSON-RPC 2.0
// over HTTP and WebSocket, subscriptions, metrics and health checks.
//
// It owns the clients' connections, the limits on them, and the calls that wait. It only
// reads the replica, and changes nothing but through Node.Submit. Package stream serves
// the subscriptions, and package eth Ethereum's calls.
package rpc

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/sendlog"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

// Health is what a node thinks of itself.
type Health struct {
	// CaughtUp says that the node has been current at least once since it started, or as nearly so as its distance allows.
	// Until then it answers only api.MethodNetwork and api.MethodStatus.
	CaughtUp bool
	// Stale says that the chain may have moved on without the node, and Reason why.
	Stale  bool
	Reason string
	// Slow says that the node's own host or backlog delays it, so that clients would do better at another. It may still be current.
	Slow bool
	// CurrentFor is how long the node expects to stay current without news, or zero if it cannot say.
	CurrentFor time.Duration
	// Lane, Voting, AwaitsNote, WaitingFor and Upstream are as in api.Status.
	Lane       chain.Validator
	Voting     bool
	AwaitsNote bool
	WaitingFor []int
	Upstream   string
	// Key and NextKey are as in api.Status.
	Key, NextKey *chain.PublicKey
	// Fork is as in api.Status. The server sets it, from the replica.
	Fork uint64
	// abandoned says that the operators have left the node's branch, or may have.
	abandoned bool
	// ended says that they have ended the chain.
	ended bool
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

// Config is what Serve needs. Log, Metrics, Limits, Access, Mount, SubBlocks, Kept, Absent, Forwards, Shed, Lag, NextNonce, Voter, Checked and Now are optional.
type Config struct {
	Role    api.Role
	Genesis *genesis.Genesis
	// A node has either a Replica, or is Sliced and has Parents.
	Replica *replica.Reader
	Sliced  *replica.Sliced
	Parents Parents
	Node    Node
	Log     *slog.Logger
	// Metrics gains the API's own metrics, and is served at /metrics unless PrivateMetrics is set.
	Metrics        *prometheus.Registry
	PrivateMetrics bool
	Limits         Limits
	Access         Access
	// OldestProtocol is the lowest version in which the node takes any payment but a change of the validators. Tests leave it 0, to write old chains.
	OldestProtocol chain.Protocol
	// Mount adds handlers for followers, by path. They keep their own limits, and call ChargeSend.
	Mount map[string]http.Handler
	Trace monitor.Tracer
	// Slices, if not nil, feeds sliced nodes.
	Slices *slicefeed.Server
	// SubBlocks fetches a block whose sub-blocks the replica does not hold.
	SubBlocks func(context.Context, api.BlockParams) (api.Block, error)
	// Kept fetches the path from a partial block to a later header, if the replica lacks the hashes. It is nil if the upstream lacks them too, and fails if that is not known.
	Kept func(ctx context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error)
	// Absent is as in eth.Config.
	Absent func(ctx context.Context, transfer chain.Hash, before uint64) bool
	// Forwards says that Node.Submit passes a payment on to another node, unless it is for a validator's own lane.
	Forwards bool
	// Shed refuses a payment for which the node's own lane is overloaded, or returns nil.
	Shed func(*chain.Payment) *api.Error
	// Lag bounds how old the node's state is: it is known to have all that any node had locked so long ago. Without it, a current node has no lag.
	Lag func() time.Duration
	// NextNonce returns the nonce that follows an account's transfers in the node's own lane.
	NextNonce func(context.Context, chain.Address) uint64
	// Voter returns a validator's Keys, Term, Forgetful and Sure.
	Voter func() api.LogEnd
	// Reports returns a validator's, as in api.Seal.
	Reports func() []api.Report
	// Checked reports whether the node has read its history back.
	Checked func() bool
	// Step, unless it is nil, returns how long the node's main loop has been in its present step.
	Step func() time.Duration
	// SendLog remembers the sends for api.MethodTrace. If it is nil, the server keeps its own.
	SendLog *sendlog.Log
	// Now is the node's wall clock. Without it, only the head says what time it is.
	Now func() time.Time
}

// The API's timing.
const (
	// healthPoll is how often waiting calls look at the node's health and the clock.
	healthPoll  = 50 * time.Millisecond
	defaultWait = 5 * time.Second
	longestWait = 30 * time.Second
	// briefWait is for what a healthy node has within a block or two: a position, or a certified root.
	briefWait = 1500 * time.Millisecond
	// keptWait is for a path from the upstream. It is less than the silence after which a client gives its connection up.
	keptWait = time.Second
	// retryHint goes with errors that have no better idea of when they will pass.
	retryHint = 100 * time.Millisecond
)
