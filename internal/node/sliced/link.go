package sliced

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
)

const (
	// A connection for questions is probed when it has brought nothing for probeAfter, or for keepAlive while no call is open. One that leaves that unanswered for muteAfter has failed.
	probeAfter, keepAlive, muteAfter = 250 * time.Millisecond, 10 * time.Second, time.Second
	// A dial is overdue after dialOverdue, which leaves a till the time to be served by another parent. It fails after dialPatience.
	dialOverdue, dialPatience = 400 * time.Millisecond, 2 * time.Second
)

// A dialler keeps the connections on which one parent is asked. Each is opened at its first question, since most nodes seldom have any.
// A dial outlasts the caller who began it, or one that hangs would never be seen to fail.
type dialler struct {
	// running ends with the node.
	running context.Context
	url     string
	config  client.Config
	// failed is when the parent last left a question unanswered.
	failed limit.LastSeen
	// unreached is nil unless a dial has failed or been overdue, and none has succeeded since.
	unreached atomic.Pointer[dial]

	mu sync.Mutex
	// dials are the latest, by the number of hops that they state.
	dials [slicefeed.MostHops + 1]*dial
}

type dial struct {
	hops          int
	began         time.Time
	overdue, done chan struct{}
	// link is nil until the dial has succeeded.
	link atomic.Pointer[link]
}

// connection waits for a dial if it must, but for an overdue one only if no other parent can be asked.
func (d *dialler) connection(ctx context.Context, hops int, lastResort bool) (*link, *api.Error) {
	attempt := d.latest(hops, firstPause)
	overdue := attempt.overdue
	if lastResort {
		overdue = nil
	}
	select {
	case <-attempt.done:
	case <-overdue:
	case <-ctx.Done():
	}
	if l := attempt.link.Load(); l != nil {
		return l, nil
	}
	return nil, api.Refusef(api.CodeCutOff, "this node cannot reach its parent")
}

// retry dials an unreached parent again, so that no caller has to find out whether it is back.
func (d *dialler) retry() {
	if last := d.unreached.Load(); last != nil {
		d.latest(last.hops, longestPause)
	}
}

// latest returns a dial that is under way, has an open link, or has begun within a pause. If there is none, it begins one.
func (d *dialler) latest(hops int, pause time.Duration) *dial {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := d.dials[hops]; last == nil || last.isSpent(pause) {
		d.dials[hops] = &dial{hops: hops, began: time.Now(), overdue: make(chan struct{}), done: make(chan struct{})}
		go d.open(d.dials[hops])
	}
	return d.dials[hops]
}

func (a *dial) isSpent(pause time.Duration) bool {
	select {
	case <-a.done:
	default:
		return false
	}
	if l := a.link.Load(); l != nil {
		return l.conn.Err() != nil
	}
	return time.Since(a.began) >= pause
}

func (d *dialler) open(attempt *dial) {
	defer close(attempt.done)
	ctx, cancel := context.WithTimeout(d.running, dialPatience)
	defer cancel()
	timer := time.AfterFunc(dialOverdue, func() {
		d.unreached.Store(attempt)
		close(attempt.overdue)
	})
	conn, err := client.DialWith(ctx, slicefeed.StatingHops(d.url, attempt.hops), d.config)
	if !timer.Stop() {
		<-attempt.overdue
	}
	if err != nil {
		d.unreached.Store(attempt)
		return
	}
	l := &link{conn: conn}
	l.answered.Note()
	attempt.link.Store(l)
	d.unreached.Store(nil)
	go l.watch(d.running, &d.failed)
}

// hangUp closes the connections, which may be as dead as the feed's.
func (d *dialler) hangUp() {
	d.mu.Lock()
	dials := d.dials
	d.mu.Unlock()
	for _, attempt := range dials {
		if attempt == nil {
			continue
		}
		if l := attempt.link.Load(); l != nil {
			l.conn.Close()
		}
	}
}

// A link is a connection for questions. A firewall or a balancer can lose it while the feed lives, so it is judged by itself.
type link struct {
	conn     *client.Conn
	open     atomic.Int64
	answered limit.LastSeen
}

func (l *link) call(ctx context.Context, method string, params, result any) error {
	l.open.Add(1)
	defer l.open.Add(-1)
	err := l.conn.Call(ctx, method, params, result)
	if _, refused := errors.AsType[*api.Error](err); refused || err == nil {
		l.answered.Note()
	}
	return err
}

// watch probes the link, and closes it once it is dead or the context ends.
func (l *link) watch(ctx context.Context, failed *limit.LastSeen) {
	defer l.conn.Close()
	var probed time.Time // zero unless a probe is out, and nothing has come since
	for tick := time.Tick(probeAfter); ; {
		select {
		case <-l.conn.Done():
			return
		case <-ctx.Done():
			return
		case <-tick:
		}
		if !probed.IsZero() && l.answered.Within(time.Since(probed)+1) {
			probed = time.Time{}
		}
		switch {
		case probed.IsZero() && !l.answered.Within(probeAfter) && (l.open.Load() > 0 || !l.answered.Within(keepAlive)):
			probed = time.Now()
			l.conn.Go(api.MethodStatus, nil, func([]byte, error) { l.answered.Note() })
		case probed.IsZero():
		case time.Since(probed) >= deadAfter:
			return
		case time.Since(probed) >= muteAfter:
			failed.Note()
		}
	}
}
