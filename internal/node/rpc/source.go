package rpc

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/node/stream"
	"kestrel/internal/transport/socket"
)

const (
	// fewConnections is how many a source may have without being a crowd, and how many of a crowd's may be ready to run.
	fewConnections = 32
	// leastWaste is how many calls a second any source may have turned down before it is slowed.
	leastWaste = 1000
	// leastKibibytes is how much of large messages any source may send in a second.
	leastKibibytes = 1024
	// Reading more than freeRequestBytes of a request needs one of the permits for large ones.
	freeRequestBytes                          = 16 << 10
	mostLargeRequests, mostLargeRequestsOfOne = 256, 32
	// spareLargeRequests more are for when those are taken.
	spareLargeRequests = 256
)

// A source is everybody behind one address, or everybody who shows one token.
type source struct {
	limits sourceLimits
	// sends pays for the calls that send a payment, and questions for all others. A wallet needs both to make a payment.
	sends, questions *limit.Class
	overdrafts       limit.Overdrafts
	// waste pays for the calls that are unreadable or over the rate, which cost the node something too. kibibytes pays for parsing large messages.
	waste, kibibytes *limit.Bucket
	badSignatures    *limit.Offences
	wallets          wallets
	// backlogs is its share of the node's budget for unread answers.
	backlogs socket.Budget
	// These bound what it does at once. serving is for batches and large messages.
	serving, largeRequests, spareRequest, blocks, proofs, paths, bodies limit.Semaphore
	// These are its parts of the node's places for calls that have a goroutine.
	detached, upwardWaits, lagging, ethereumCalls heldPermits
	// turns is for its connections, while they are a crowd.
	turns *limit.Turns
	// woken is for its waits on payment requests, which may all need another look at once.
	woken limit.Workers[*caller]
	// catchUp is for its subscriptions, while they read a backlog.
	catchUp stream.Share
	// feedHistory is the same for its sliced nodes.
	feedHistory limit.Semaphore

	// These change only under the lock of its owner: the server's connections, or for a token its guard.
	connections atomic.Int64
	left        time.Time
	// spares are the connections of a token that give way to its others, the oldest first.
	spares []*caller
}

type sourceLimits struct {
	who                              string // for errors
	rate, badSignatures, connections int
}

func addressLimits(l Limits) sourceLimits {
	return sourceLimits{who: "one address", rate: l.SourceRate, badSignatures: l.BadSignatureRate, connections: l.SourceConnections}
}

func newSource(l sourceLimits, backlogs *socket.Budget) *source {
	calls := limit.NewBucket(l.rate)
	return &source{
		backlogs: socket.Budget{Whole: backlogs},
		limits:   l, questions: limit.NewClass(calls), sends: limit.NewClass(calls), overdrafts: limit.NewOverdrafts(l.rate),
		waste: limit.NewBucket(max(l.rate, leastWaste)), kibibytes: limit.NewBucket(max(l.rate, leastKibibytes)),
		turns: limit.NewTurns(fewConnections), serving: limit.PerProcessors(2), blocks: limit.PerProcessors(2), proofs: limit.PerProcessors(4),
		largeRequests: make(limit.Semaphore, mostLargeRequestsOfOne), spareRequest: make(limit.Semaphore, 1),
		paths: make(limit.Semaphore, mostPathsOfOne), bodies: make(limit.Semaphore, mostBodiesOfOne),
		badSignatures: limit.NewOffences(l.badSignatures), catchUp: stream.NewShare(), feedHistory: slicefeed.NewHistoryTurns(),
		woken: limit.Workers[*caller]{Most: max(runtime.GOMAXPROCS(0)/2, 2)},
	}
}

func (s *source) isCrowd() bool { return s.connections.Load() > fewConnections }

// rateLimited takes the wait until the bucket that has run out will let a call in again.
func (s *source) rateLimited(wait time.Duration) *api.Error {
	return api.Errorf(api.CodeRateLimited, "%s may make %d calls a second", s.limits.who, s.limits.rate).After(max(wait, retryHint))
}

func (s *server) newRequestReader(present context.Context, from *caller) limit.RequestReader {
	return limit.RequestReader{
		Present: present, FreeBytes: freeRequestBytes, Patience: s.Limits.ReadPatience,
		Usual: limit.Nested{Own: from.source.largeRequests, All: s.largeRequests},
		Spare: limit.Nested{Own: from.source.spareRequest, All: s.spareRequests},
	}
}
