package sliced

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/tree"
)

const (
	// silentAfter is how long a parent's feed may say nothing, before the questions that wait there go to another.
	silentAfter = 3 * tree.Heartbeat
	// liarRest is how long a parent that has lied is neither followed nor asked, and failedRest how long one that has not answered is asked last.
	liarRest, failedRest = 10 * time.Second, 10 * time.Second
	// laggingAge is the age from which a parent counts as cut off from the chain.
	laggingAge = time.Second
	// A connection for questions is probed when it has brought nothing for probeAfter, or for keepAlive while no call is open. One that leaves that unanswered for muteAfter has failed.
	probeAfter, keepAlive, muteAfter = 250 * time.Millisecond, 10 * time.Second, time.Second
	dialPatience                     = 2 * time.Second
)

// A parent outlasts its connections.
type parent struct {
	url string
	// heard is when its feed last said anything, and keptUp when that last called it current.
	heard, keptUp limit.LastSeen
	// lied is when it was last caught, and failed when it last left a question unanswered.
	lied, failed limit.LastSeen
	// lacksAfter is the node's lock when it last offered to skip what follows. Only its feed uses gap.
	lacksAfter atomic.Uint64
	gap        gap
	// full says that its feed is known not to be a hub's.
	full atomic.Bool
	// trouble says why its feed last ended.
	trouble atomic.Pointer[string]

	// links are by the number of hops that they state.
	links    [slicefeed.MostHops + 1]atomic.Pointer[link]
	dialling chan struct{}
	// unreached is when a dial last failed.
	unreached limit.LastSeen
}

func (p *parent) isShunned() bool { return p.lied.Within(liarRest) }
func (p *parent) isSilent() bool  { return !p.heard.Within(silentAfter) }
func (p *parent) keepsUp() bool   { return p.keptUp.Within(silentAfter) }

// rank is lowest for the parent to ask first. A full node comes before a hub, which may have this node as its own parent.
func (p *parent) rank(witness string) (rank int) {
	for _, drawback := range []bool{p.isSilent(), p.failed.Within(failedRest), !p.keepsUp(), !p.full.Load(), p.url != witness} {
		if rank *= 2; drawback {
			rank++
		}
	}
	return rank
}

// hopsFor returns the number to state to the parent for a call. A full node needs none.
func (p *parent) hopsFor(ctx context.Context) (int, *api.Error) {
	if p.full.Load() {
		return 0, nil
	}
	return slicefeed.NextHop(ctx)
}

// connection returns the one on which the parent is asked. It is opened at the first question, since most nodes seldom have any.
func (p *parent) connection(ctx context.Context, config client.Config) (*link, *api.Error) {
	hops, refusal := p.hopsFor(ctx)
	if refusal != nil {
		return nil, refusal
	}
	open := func() *link {
		if l := p.links[hops].Load(); l != nil && l.conn.Err() == nil {
			return l
		}
		return nil
	}
	if l := open(); l != nil {
		return l, nil
	}
	unreachable := api.Refusef(api.CodeCutOff, "this node cannot reach its parent")
	select {
	case p.dialling <- struct{}{}:
		defer func() { <-p.dialling }()
	case <-ctx.Done():
		return nil, unreachable
	}
	if l := open(); l != nil {
		return l, nil
	} else if p.unreached.Within(firstPause) { // Those who have waited for that dial need not each repeat it.
		return nil, unreachable
	}
	dialling, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	conn, err := client.DialWith(dialling, slicefeed.StatingHops(p.url, hops), config)
	if err != nil {
		if ctx.Err() == nil {
			p.unreached.Note()
			p.failed.Note()
		}
		return nil, unreachable
	}
	l := &link{conn: conn}
	l.answered.Note()
	p.links[hops].Store(l)
	go l.watch(&p.failed)
	return l, nil
}

// hangUp closes those connections, which may be as dead as the feed's.
func (p *parent) hangUp() {
	for i := range p.links {
		if l := p.links[i].Swap(nil); l != nil {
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

// watch probes the link, and closes it once it is dead.
func (l *link) watch(failed *limit.LastSeen) {
	var probed time.Time // zero unless a probe is out, and nothing has come since
	for tick := time.Tick(probeAfter); ; {
		select {
		case <-l.conn.Done():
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
			l.conn.Close()
		case time.Since(probed) >= muteAfter:
			failed.Note()
		}
	}
}
