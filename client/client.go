// Package client is Kestrel's library for wallets and shops.
//
// A [Client] knows several nodes, and moves between them by itself. A [Conn] is the bare connection underneath.
//
// A shop calls [Client.NewRequest] for each order, shows the request as a QR code, and waits with [Client.AwaitRequest].
// A wallet reads it with [chain.ParseRequest], and calls [Client.PayRequest] as often as it likes: the money moves at most once.
// A reusable code is the exception, since each call pays it anew.
// For a payment that nobody requested, it calls [Client.Prepare] once, and then [Client.Pay].
//
// Beyond that:
//
//   - [Client.Follow] streams an account's payments.
//   - [Client.Refund] gives a payment back, and [Client.Capture] and [Client.Release] end a hold.
//   - [Client.PayOut] pays many accounts, each at most once.
//   - [Client.AuthorizeKey] adds a limited key, which then signs through [OnBehalfOf].
//   - An [Index] has the history and the books, and manages webhooks.
//
// Receipts, and balances from [Client.ProvenBalance], are checked against the validators' keys. Set [Config.ChainID],
// and no node can forge them. Events and other balances are a node's word, so a shop confirms with [Client.Await]
// before it hands over goods. docs/goods.md explains the levels, and what to do after each error.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"kestrel/chain"
)

// Config says which nodes a Client uses.
type Config struct {
	// URLs are those of validators or read nodes, the nearest first. Put
	// one from another region among the first few, since neighbours tend to fail together.
	URLs []string
	// ChainID pins the chain. If it is zero, the first node that answers decides, but the successor of an ended chain is refused.
	ChainID chain.Hash
	// ParentURLs are nodes of the ended chains that this one goes on from, if any. Only they have the receipts of those.
	ParentURLs []string
	// Waivers are the digests of the operators' waivers that the client accepts. Across a waiver, seals withstand only
	// about a sixth of the validators, so behind any other a wait for a seal ends with [ErrNotSealed] and [chain.ErrWaived].
	Waivers []chain.Hash
	// TLS, if not nil, replaces the default settings for https and wss URLs.
	TLS *tls.Config
	// Token is shown to every node, for those that keep strangers out. Use it only with https URLs.
	Token string
	// GetToken, if not nil, is asked for the token of each new connection, in place of Token.
	GetToken func() string
	// Keys let the client read their accounts at nodes that keep accounts private. Paying, and following a payment or a request, needs none.
	// A key signs only when such a node is asked about its account, and a P-256 key only once in six hours. See also [ReadAs].
	Keys []Signer
	// DialContext, if not nil, opens the TCP connections. The default obeys HTTP_PROXY, HTTPS_PROXY and NO_PROXY.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Patience is how long a node may keep silent before the client gives up its connection. The default is 1.5 s.
	Patience time.Duration
	// OnFollow, if not nil, is told when [Client.Follow] has subscribed at a node, with a nil error, and why it left
	// or could not reach one. Follow itself only says that it is stale, so this is what a program can log. The URL has no token.
	OnFollow func(url string, err error)
	// NoHedging makes Pay and Track send a purchase again only after a failure, and never because a node is slow.
	NoHedging bool
	// HasIndex says that the caller asks an index about what the nodes have pruned. A call then ends
	// with [api.CodePruned] once the nodes in reach have said so, and does not wait for one that is down.
	HasIndex bool

	// ofParent says that the nodes may be on any side of a fork, so that the epochs of one must not be held against another.
	ofParent bool
	// ahead is the payment that Tap sends to each node in the race for the first link.
	ahead *chain.Payment
}

// ErrWrongChain means that a node, an index or a saved purchase belongs to another chain.
var ErrWrongChain = errors.New("wrong chain")

// ErrStale means that the nodes in reach have reason to think that the chain has moved on without them.
var ErrStale = errors.New("the node is not current")

// A Client talks to a Kestrel network through whichever of its nodes works. It is safe for concurrent use.
type Client struct {
	nodes   *pool
	known   *verifier
	time    *timekeeper
	parents parents

	authorizations turns
}

// ErrUnreachable matches the error of [Connect] if no node let the client in, and none serves another chain. A later try may succeed.
var ErrUnreachable = errors.New("no node is in reach")

// unreachableError says why each node failed.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() []error { return []error{ErrUnreachable, e.error} }

// Connect returns a client once one of the nodes has answered. Each has a head start of 100 ms over the next.
// While a node or its proxy says to try later, Connect does so until the context's deadline, or without one for 10 s.
func Connect(ctx context.Context, config Config) (*Client, error) {
	return connect(ctx, config, newChainClock(readDeviceClocks))
}

func connect(ctx context.Context, config Config, clock *chainClock) (*Client, error) {
	nodes, err := newPool(ctx, config, clock)
	if err != nil {
		return nil, err
	}
	return &Client{nodes: nodes, known: nodes.known, time: &timekeeper{nodes: nodes}, parents: parentsOf(nodes)}, nil
}

// Close ends the client's connections. Each Follow has one of its own, which ends with its loop.
func (c *Client) Close() { c.nodes.shut() }

// Network returns the chain's id, and the validators of every epoch that the client has verified. It learns of
// epochs whenever it connects to a node, and when a proof needs them. LastRestart says whether the operators have
// ever restarted the chain. Proofs of what a restart has undone then fail with [chain.ErrEpochEnded].
func (c *Client) Network() *chain.Network { return c.known.network() }
