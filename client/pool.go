package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/clienttrace"
	"kestrel/internal/redact"
	"kestrel/internal/retry"
)

// A pool holds a client's connections, one to each node, and makes calls on them. It is safe for concurrent use.
type pool struct {
	config Config
	// chainID is the one that config pins, or else that of the first node to answer.
	chainID chain.Hash
	known   *verifier
	advisor *retry.Advisor
	// clock is set by every status from a current node.
	clock *chainClock
	// open ends with shut. What callers share, such as a dial, runs under it, so that no caller can cut it short.
	open            context.Context
	close           context.CancelFunc
	dials           []singleFlight // by URL
	askingSuccessor singleFlight
	watches         []*watch // by URL
	declines        recentDeclines
	drawn           drawnAttempts
	sales           openSales
	// limited says that one of the nodes keeps accounts private.
	limited atomic.Bool
	seals   sealCache
	// liveLanes are the nearest lane and the two proposers, by the latest status that set the clock.
	liveLanes atomic.Pointer[[3]chain.Validator]
	// stamp is from that status too.
	stamps stamps

	mu    sync.Mutex
	links []*link // by URL; nil until used
}

// CheckURLs returns the error that Connect would for URLs that are missing or malformed, without calling any node.
func (c *Config) CheckURLs() error {
	if len(c.URLs) == 0 {
		return errors.New("a client needs the URL of at least one node")
	}
	for _, url := range slices.Concat(c.URLs, c.ParentURLs) {
		if err := checkURL(url); err != nil {
			return err
		}
	}
	return nil
}

// newPool returns once one of the nodes has answered.
func newPool(ctx context.Context, config Config, clock *chainClock) (*pool, error) {
	if err := config.CheckURLs(); err != nil {
		return nil, err
	}
	config.Patience = cmp.Or(config.Patience, retry.DefaultPatience)
	p := &pool{config: config, chainID: config.ChainID, known: new(verifier), clock: clock, links: make([]*link, len(config.URLs)), dials: make([]singleFlight, len(config.URLs))}
	for node := range p.links {
		p.watches = append(p.watches, newWatch(p, node))
	}
	p.advisor = retry.NewAdvisor(len(config.URLs), 0)
	l, failures := p.dialFirst(ctx)
	switch err := errors.Join(failures...); {
	case l != nil:
	case errors.Is(err, ErrWrongChain), errors.Is(err, ErrEnded), errors.Is(err, ErrOutdated):
		return nil, err
	default:
		return nil, unreachableError{err}
	}
	p.chainID, p.sales.until = l.network.ID, map[chain.Salt]time.Duration{}
	p.open, p.close = context.WithCancel(context.WithoutCancel(ctx))
	p.advisor.Expect(l.roundTrip)
	for node, failure := range failures {
		if failure != nil {
			p.advisor.Suspect(node, uptime())
		} else if node < l.node {
			p.advisor.Unanswered(node, uptime())
		}
	}
	p.keep(l)
	return p, nil
}

func (p *pool) isClosed() bool { return p.open.Err() != nil }

// name returns a node's URL without its token.
func (p *pool) name(node int) string { return redact.URL(p.config.URLs[node]) }

func (p *pool) shut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.close()
	for _, l := range p.links {
		if l != nil {
			l.Close()
		}
	}
}

// openLink returns the shared connection to a node, or nil if there is none.
func (p *pool) openLink(node int) *link {
	p.mu.Lock()
	l := p.links[node]
	p.mu.Unlock()
	if l == nil || l.Err() != nil {
		return nil
	}
	return l
}

// link returns the shared connection to a node, and makes it if need be.
func (p *pool) link(ctx context.Context, node int) (*link, error) {
	p.mu.Lock()
	if l := p.links[node]; l != nil && l.Err() == nil {
		p.mu.Unlock()
		return l.useFor(ctx), nil
	}
	dial := p.dials[node].join(p.open, func(open context.Context) error { return p.relink(asSpare(open, isSpare(ctx)), node) })
	p.mu.Unlock()
	if err := dial.wait(ctx); err != nil {
		return nil, err
	}
	p.mu.Lock()
	l := p.links[node]
	p.mu.Unlock()
	return l.useFor(ctx), nil
}

func (p *pool) relink(ctx context.Context, node int) error {
	fresh, err := p.dial(ctx, node)
	if err != nil {
		p.advisor.Suspect(node, uptime()) // here, because every caller may have given up before the dial did
		if errors.Is(err, context.DeadlineExceeded) {
			p.advisor.Unanswered(node, uptime())
		}
		return err
	}
	p.keep(fresh)
	return nil
}

// keep makes a link the shared one to its node.
func (p *pool) keep(l *link) {
	p.watches[l.node].linked(l)
	p.limited.CompareAndSwap(false, l.status.Limited)
	p.heard(l.node, l.status.AsOf)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[l.node] = l; p.isClosed() {
		l.Close()
	}
}

// heard notes that a node has told its status.
func (p *pool) heard(node int, asOf api.AsOf) {
	if p.watches[node].heard(asOf.Seq); !asOf.Stale {
		p.advisor.Answered(node)
	}
	p.noteSlowness(node, asOf)
}

func (p *pool) noteSlowness(node int, asOf api.AsOf) {
	if asOf.Slow {
		p.advisor.Slow(node, uptime())
	}
}

// recall asks in the background whether the nearer nodes that did not answer are back.
func (p *pool) recall() {
	for _, node := range p.advisor.Recall(uptime()) {
		go p.status(asSpare(p.open, true), node) //nolint:errcheck // An answer is noted on its way.
	}
}

// call makes one call, which the node may hold for so long. It drops a connection
// that stays silent for longer, even if the caller has given up: it may never work again.
func (p *pool) call(ctx context.Context, l *link, held time.Duration, method string, params, result any) error {
	return p.checked(ctx, l, result, func() error { return l.call(ctx, method, params, result, p.dropAfterSilence(l, held, method)) })
}

// checked has ask fill in the result, and holds that against all that the client knows, or can learn, of epochs and restarts.
func (p *pool) checked(ctx context.Context, l *link, result any, ask func() error) error {
	if err := ask(); err != nil {
		return err
	}
	if err := p.reachEpoch(ctx, l, epochOf(result)); err != nil {
		return err
	}
	if status, ok := result.(*api.Status); ok {
		l.noteStatus(status)
		p.heard(l.node, status.AsOf)
		if err := p.hearEnd(ctx, l, status); err != nil {
			return err
		}
		if end := p.known.ended(); end != nil { // The node may run on unaware.
			status.Ended, status.Successor, status.AsOf.Stale = true, end.Successor, true
		}
	}
	if err := p.markLeftBehind(ctx, l, result); err != nil {
		return err
	}
	if err := p.checkNotUndone(ctx, l, result); err != nil {
		return err
	}
	return p.checkKept(ctx, l, result)
}

// send is call for a payment. It runs queued once the connection has taken that.
func (p *pool) send(ctx context.Context, l *link, payment *chain.Payment, queued func()) (*api.Payment, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var answer *api.Payment
	answered, replied := p.dropAfterSilence(l, 0, api.MethodSend), make(chan error, 1)
	report := clienttrace.Send(ctx, l.node, payment)
	sentAt := uptime()
	l.Send(payment.ID, payment.Append(nil), func(result *api.Payment, err error) {
		if answered(); err == nil && errors.Is(context.Cause(ctx), errHedged) {
			p.advisor.AcceptedLate(l.node, uptime()-sentAt, uptime())
		}
		report(result, err)
		answer = result
		replied <- err
	})
	queued()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-replied:
		return answer, err
	}
}

// dropAfterSilence ends the connection unless answered is called in time. The time does not run out while a large message is
// arriving, nor while answers keep coming that may have been ahead of this one. Ending a connection that is only busy would repeat all its work.
func (p *pool) dropAfterSilence(l *link, held time.Duration, method string) (answered func()) {
	var done atomic.Bool
	look := func() {
		for ahead := l.traffic().made; ; {
			runtime.Gosched() // If this process is busy, the answer may be waiting for the goroutine that reads it.
			left := p.config.Patience - time.Since(l.socket.Arriving())
			if t := l.traffic(); t.answered < ahead {
				left = max(left, t.answeredAt+p.config.Patience/3-uptime())
			}
			if done.Load() {
				return
			} else if left <= 0 {
				break
			}
			select {
			case <-time.After(left):
			case <-l.Done():
				return
			}
		}
		p.advisor.Unanswered(l.node, uptime())
		l.fail(fmt.Errorf("%w: the node did not answer %s in time", ErrClosed, method))
	}
	first := time.AfterFunc(held+p.config.Patience, look)
	return func() {
		done.Store(true)
		first.Stop()
	}
}
