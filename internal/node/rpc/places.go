package rpc

import (
	"context"
	"errors"
	"io"
	"runtime"
	"time"
)

// A rate bounds what a source does in a second, but not what it does at once. Go shares the processors equally among
// goroutines, so thousands of busy connections would starve the node's own work, and each could hold a request or a block.

const (
	// fewConnections is how many a source may have without being a crowd, and how many of a crowd's may be ready to run.
	fewConnections = 32
	// Reading more than freeRequestBytes of a request needs one of the places for large ones.
	freeRequestBytes                          = 16 << 10
	mostLargeRequests, mostLargeRequestsOfOne = 256, 32
	// spareLargeRequests more are for when those are taken. A source gets only one of them, so a few cannot hold them all.
	spareLargeRequests = 256
)

// places is a semaphore whose waiters are served in order.
type places chan struct{}

func halfOfTheProcessors() places { return make(places, max(runtime.GOMAXPROCS(0)/2, 1)) }

// take reports whether it got a place within the patience. It takes a free one even if the context has ended.
func (p places) take(ctx context.Context, patience time.Duration) bool {
	return p.takeOr(ctx, nil, patience) != nil
}

// takeOr is take that makes do with one of the other places, which may be nil. It returns where it got its place, or nil.
func (p places) takeOr(ctx context.Context, other places, patience time.Duration) places {
	select {
	case p <- struct{}{}:
		return p
	default:
	}
	select {
	case p <- struct{}{}:
		return p
	case other <- struct{}{}:
		return other
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return nil
}

func (p places) give() { <-p }

// A share is a source's own places and the node's. It needs the first to queue for the second, so no source can fill that queue.
type share struct{ own, node places }

func (s share) take(ctx context.Context, patience time.Duration) bool {
	began := time.Now()
	if !s.own.take(ctx, patience) {
		return false
	}
	taken := s.node.take(ctx, patience-time.Since(began))
	if !taken {
		s.own.give()
	}
	return taken
}

func (s share) give() { s.node.give(); s.own.give() }

func (s *source) isCrowd() bool { return s.connections.Load() > fewConnections }

// giveWay lets all else that is ready run first. Only a few of a source's goroutines do so at a time, and the rest sleep
// meanwhile, so the scheduler's queue stays short. It costs next to nothing while a processor is free.
func (s *source) giveWay() {
	s.yielding <- struct{}{}
	runtime.Gosched()
	s.yielding.give()
}

var errNoPlace = errors.New("too many large requests are arriving")

// An intake reads one request, and takes a place before that grows large. It must be closed once the request has been served.
type intake struct {
	from         io.Reader
	present      context.Context
	usual, spare share
	patience     time.Duration
	read         int
	// taken is empty until the request has its place.
	taken []places
	// held is how long the request has waited for its place.
	held time.Duration
}

func (s *server) newIntake(present context.Context, from *caller) intake {
	return intake{
		present: present, patience: s.Limits.ReadPatience,
		usual: share{from.source.largeRequests, s.largeRequests}, spare: share{from.source.spareRequest, s.spareRequests},
	}
}

// of begins a request.
func (in *intake) of(request io.Reader) io.Reader {
	in.from, in.read, in.held = request, 0, 0
	return in
}

func (in *intake) Read(p []byte) (int, error) {
	if len(in.taken) == 0 && in.read >= freeRequestBytes {
		began := time.Now()
		if !in.place(began.Add(in.patience)) {
			in.close()
			return 0, errNoPlace
		}
		in.held = time.Since(began)
	}
	n, err := in.from.Read(p)
	in.read += n
	return n, err
}

// place takes one of the node's usual places, or else the source's turn at a spare one.
func (in *intake) place(deadline time.Time) bool {
	take := func(first, second places) places {
		got := first.takeOr(in.present, second, time.Until(deadline))
		if got != nil {
			in.taken = append(in.taken, got)
		}
		return got
	}
	if take(in.usual.own, nil) == nil {
		return false
	}
	got := take(in.usual.node, in.spare.own)
	if got == in.spare.own {
		got = take(in.usual.node, in.spare.node)
	}
	return got != nil
}

func (in *intake) close() {
	for _, p := range in.taken {
		p.give()
	}
	in.taken = in.taken[:0]
}
