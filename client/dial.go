package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	dialing "kestrel/internal/dial"
	"kestrel/internal/retry"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

// A greeting is the end of one node's part in the race for the first link.
type greeting struct {
	node int
	link *link
	err  error
}

// dialFirst returns a link to the first node that answers, and why each other has failed, if it has.
// The nodes race, and each has a head start over the next.
func (p *pool) dialFirst(ctx context.Context) (_ *link, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures = make([]error, len(p.links))
	greetings, started, ended := make(chan greeting, len(p.links)), 0, 0
	defer func() { go closeLosers(greetings, started-ended) }()
	for ended < len(p.links) {
		var headStart <-chan struct{}
		if node := started; node < len(p.links) {
			started, headStart = started+1, p.enterRace(ctx, node, greetings)
		}
		select {
		case <-headStart:
		case g := <-greetings:
			if ended++; g.err == nil {
				g.err = p.admit(ctx, g.link)
			}
			if g.err == nil {
				return g.link, failures
			}
			failures[g.node] = g.err
			p.known.reset() // the next node may serve another chain
		}
	}
	return nil, failures
}

// checkedProtocol returns the chain's version, for a caller that refuses something in an early one. Any genesis passes for
// one of version 1, with the same id, if its version is left out. So it first gives the other nodes a moment to name that.
func (p *pool) checkedProtocol(ctx context.Context) chain.Protocol {
	if known := p.known.network(); known.BeginsIn != 0 || known.Epoch != 0 {
		return known.Protocol
	}
	ctx, cancel := context.WithTimeout(ctx, retry.DefaultPatience)
	defer cancel()
	var dials sync.WaitGroup
	for node := range p.links {
		dials.Go(func() { _, _ = p.link(ctx, node) }) // Admitting a node takes its genesis.
	}
	dials.Wait()
	return p.known.network().Protocol
}

// enterRace greets a node in the background. The channel is closed when its head start is over, or it has said to try later.
func (p *pool) enterRace(ctx context.Context, node int, greetings chan<- greeting) <-chan struct{} {
	headStart := make(chan struct{})
	yield := sync.OnceFunc(func() { close(headStart) })
	timer := time.AfterFunc(retry.HeadStart, yield)
	go func() {
		defer timer.Stop()
		l, err := p.greetPatiently(ctx, node, yield)
		greetings <- greeting{node, l, err}
	}()
	return headStart
}

func closeLosers(greetings <-chan greeting, count int) {
	for range count {
		if g := <-greetings; g.err == nil {
			g.link.Close()
		}
	}
}

// greetPatiently repeats greet for as long as the node, or a proxy before it, says to try later.
// A silence or a hang-up is tried again too, unless it follows another: a balancer may have chosen a dead server, and a crowded node drops new connections.
func (p *pool) greetPatiently(ctx context.Context, node int, putOff func()) (*link, error) {
	p.awaitLookup(ctx, node) // In the race, that holds up no other node. A later dial that gives up leaves the answer to the next.
	giveUp, limited := ctx.Deadline()
	if !limited {
		giveUp = time.Now().Add(retry.ConnectPatience)
	}
	for refusals, silent := 0, false; ; refusals++ {
		l, err := p.greet(ctx, node, p.config.ahead, putOff)
		if silent = !silent && (errors.Is(err, context.DeadlineExceeded) || dialing.HungUp(err)) && ctx.Err() == nil && time.Now().Before(giveUp); silent {
			continue
		} else if !saysLater(err) {
			return l, err
		}
		putOff()
		refusal, _ := errors.AsType[*api.Error](err)
		if pause := retry.RedialPause(refusal, refusals, rand.Float64()); pause >= time.Until(giveUp) || !wait.For(ctx, pause) {
			return nil, err
		}
	}
}

// dial makes a link for the caller alone.
func (p *pool) dial(ctx context.Context, node int) (*link, error) {
	l, err := p.greet(ctx, node, nil, func() {})
	if err != nil {
		return nil, err
	}
	return l, p.admit(ctx, l)
}

// greet connects to a node, and asks what it serves. It changes nothing in the client. It calls putOff before it waits out a rate.
func (p *pool) greet(ctx context.Context, node int, ahead *chain.Payment, putOff func()) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*p.config.Patience) // for up to four round trips
	defer cancel()
	p.awaitLookup(ctx, node) // It is no part of a round trip.
	began := uptime()
	subprotocols := []string{compact.QuestionsSubprotocol, compact.Subprotocol, socket.TextOnly, compact.EventsSubprotocol, compact.DeflateSubprotocol, versionSubprotocol, api.GreetingSubprotocol}
	if isSpare(ctx) {
		subprotocols = append(subprotocols, api.SpareSubprotocol)
	}
	if ahead != nil {
		subprotocols = append(subprotocols, api.SendSubprotocol+hex.EncodeToString(ahead.Append(nil)))
	}
	conn, err := dial(ctx, p.config.URLs[node], p.config, subprotocols...)
	if err != nil {
		return nil, err
	}
	l := &link{Conn: conn, node: node, roundTrip: (uptime() - began) / handshakes(p.config.URLs[node]), askingEpochs: make(chan struct{}, 1), line: make(chan struct{}, 1)}
	l.place.spare = isSpare(ctx)
	return l, p.closeOnError(l, l.introduce(ctx, p.clock.read, ahead, putOff))
}

func (p *pool) awaitLookup(ctx context.Context, node int) {
	if p.config.DialContext == nil {
		socket.Prepare(ctx, p.config.URLs[node])
	}
}

// handshakes returns how many round trips it takes to connect: those of TCP, perhaps TLS, and the upgrade.
func handshakes(url string) time.Duration {
	if scheme, _, _ := strings.Cut(url, ":"); scheme == "https" || scheme == "wss" {
		return 3
	}
	return 2
}

// admit checks that a node which has been greeted serves our chain, and learns what it knows of that.
func (p *pool) admit(ctx context.Context, l *link) error {
	ctx, cancel := context.WithTimeout(ctx, 2*p.config.Patience)
	defer cancel()
	err := p.checkChain(l.network)
	if err == nil {
		p.known.begin(l.network)
		err = p.reachEpoch(ctx, l, l.status.Epoch)
	}
	if err == nil {
		err = p.hearEnd(ctx, l, &l.status)
	}
	if err == nil {
		_ = p.takeTime(ctx, l, &l.status, l.askedStatus) // Whoever needs the time asks again.
	}
	return p.closeOnError(l, err)
}

func (p *pool) closeOnError(l *link, err error) error {
	if err == nil {
		return nil
	}
	l.Close()
	return fmt.Errorf("%s: %w", p.name(l.node), err)
}
