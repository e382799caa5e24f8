// Package stream carries the replica's feed to the API's subscribers: partial blocks with
// the receipts that pass a filter, locks, finality and revocations, in order and without gaps.
//
// It owns the subscriptions and the limits on them. It only reads the replica, and only
// writes to the sockets that it is given. Most of its tests are in package rpc, which sees it as clients do.
package stream

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// Config is what a Hub needs.
type Config struct {
	Replica Replica
	Feed    *replica.Feed
	// Health says whether the node is current, and how long it expects to stay so without news, if it can say.
	Health func() (current bool, currentFor time.Duration)
	// Slow, if not nil, says whether the live events are to call the node so.
	Slow   func() bool
	Limits Limits
	// Backlogs is what the subscribers' sockets share.
	Backlogs *socket.Budget
	// Publishing takes the seconds spent on each event, and Evictions counts the subscriptions that were too slow.
	Publishing prometheus.Observer
	Evictions  prometheus.Counter
	Trace      monitor.Tracer
}

// Limits bound the subscriptions and the accounts that they follow over the whole node, and the subscriptions of one Subscriber.
type Limits struct{ Subscriptions, Accounts, ConnectionSubscriptions int }

const (
	// healthPoll is how often the hub looks at the node's health and the clock.
	healthPoll = 50 * time.Millisecond
	// longestRest replaces healthPoll once after each change of the chain, if the node will stay current for so long.
	longestRest = 150 * time.Millisecond
	// heartbeatAfter is the longest silence on a subscription.
	heartbeatAfter = 400 * time.Millisecond
	stalledAfter   = 5 * heartbeatAfter
	// mostLag is how many partial blocks a stream may be behind its node, and still count as current.
	mostLag = chain.PartialsPerBlock
	// mostAhead is how far a cursor's lock may be beyond a current node's head, and still be of its chain. That is five seconds, and such a node is at most one behind.
	mostAhead = 10 * chain.PartialsPerBlock
	// A subscriber with no more than these is a shop or a till. The last quarter of the node's limits is kept for such, and the last eighth for those that are in no crowd.
	fewSubscriptions, fewAccounts = 8, 100
	// resumeHint is how long an evicted subscriber is asked to stay away.
	resumeHint = 100 * time.Millisecond
)

// A Replica is what a hub asks of the node's chain, beside its feed.
type Replica interface {
	Changed() <-chan struct{}
	Tips() replica.Tips
	Header(seq uint64) (*chain.Header, error)
	Ending() *replica.Ending
	Kept() (*replica.Kept, error)
}
