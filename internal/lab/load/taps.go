package load

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

// A Presence is the state of a tap's wallet and till when the sale begins.
type Presence int

// The presences.
const (
	// Connected clients are shared by many sales.
	Connected Presence = iota
	// Idle ones have been unused for idleFor.
	Idle
	// New ones connect at the tap.
	New
	presences
)

func (p Presence) String() string { return [...]string{"connected", "idle", "new"}[p] }

const (
	// idleFor is long enough for a client to doubt its time, and so its node.
	idleFor = 3 * time.Second
	// mostTapNodes is how many nodes a phone or a till lists.
	mostTapNodes = 8
)

// isTap reports whether a row is a tap: a sale whose till and wallet make the README's calls of the Go client.
func (l *Load) isTap(row *signedRow) bool {
	draw := float64(binary.BigEndian.Uint32(row.id[12:])) / (1 << 32) // That part of the id is a hash.
	return l.config.Clients == Shipped && 100*draw < l.config.TapPercent && row.suitsGoClient() && row.Kind == SaleOrder && !row.Fee && !row.Refunded
}

// tap makes one sale. It times that from its place in the schedule until the till has a proven receipt, so connecting counts.
func (l *Load) tap(ctx context.Context, p *purchase, home chain.Validator) {
	ctx, cancel := context.WithTimeout(ctx, l.expiry(p)+abandonAfter-l.now())
	defer cancel()
	drawn, place := Presence(p.id[16])%presences, counter{p.shop, home}
	pair, presence := l.tappers.take(place, drawn)
	defer l.tappers.put(place, drawn, pair)
	var till sync.WaitGroup
	defer till.Wait()
	till.Go(func() {
		nodes := p.shop.tillNodes()
		config := l.clientConfig(nodes)
		if l.config.PublicReaders {
			config = l.tillConfig(nodes, int(binary.BigEndian.Uint16(p.id[17:])))
		}
		c, err := pair.till.get(ctx, config)
		if err == nil {
			err = l.sell(ctx, c, nodes, &p.Order)
		}
		wait := InMillis(l.now() - p.First)
		if errors.Is(ctx.Err(), context.Canceled) {
			return // The load has stopped.
		} else if err != nil {
			wait = Forever
		}
		l.tally.update(func(r *Results) { r.Taps[presence].Add(wait) })
	})
	lanes := l.walletNodes(home)
	wallet, err := pair.wallet.get(ctx, l.clientConfig(lanes[:min(len(lanes), mostTapNodes)]))
	if err == nil {
		_, err = wallet.PurchaseFor(ctx, l.requestOf(&p.Order), l.address(p.Payer))
	}
	if err != nil {
		l.stopPaying(p)
		return
	}
	l.payBy(ctx, wallet, p, home)
	// A hedge can be final while its first send is still held. If the wallet hung up now, that send would seem to have got no reply.
	await(ctx, replyPatience, func() bool {
		defer l.book.lock(p.id).Unlock()
		return !slices.ContainsFunc(p.sends, func(s *send) bool { return s.state == sendWaiting })
	})
}

// A lazyClient connects at its first use. It is safe for concurrent use.
type lazyClient struct {
	mu     sync.Mutex
	client *client.Client
}

func (c *lazyClient) get(ctx context.Context, config client.Config) (_ *client.Client, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client == nil && ctx.Err() != nil { // A crowd may have waited here for a node that is down.
		return nil, ctx.Err()
	} else if c.client == nil {
		c.client, err = client.Connect(ctx, config)
	}
	return c.client, err
}

func (c *lazyClient) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client != nil {
		c.client.Close()
	}
}

type clientPair struct {
	wallet, till lazyClient
	usedAt       time.Time
}

// close needs a pair that nobody is using.
func (p *clientPair) close() {
	p.wallet.close()
	p.till.close()
}

// A counter is where a shop meets the wallets of one validator.
type counter struct {
	shop *shop
	home chain.Validator
}

// tappers keeps the taps' clients between sales. It is safe for concurrent use.
type tappers struct {
	mu        sync.Mutex
	connected map[counter]*clientPair
	resting   map[counter][]*clientPair // the longest unused first
}

func newTappers() *tappers {
	return &tappers{connected: map[counter]*clientPair{}, resting: map[counter][]*clientPair{}}
}

// take returns clients of the wanted presence, or new ones if there are none yet.
func (t *tappers) take(at counter, wanted Presence) (*clientPair, Presence) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch resting := t.resting[at]; {
	case wanted == Idle && len(resting) > 0 && time.Since(resting[0].usedAt) >= idleFor:
		t.resting[at] = resting[1:]
		return resting[0], Idle
	case wanted != Connected:
		return new(clientPair), New
	case t.connected[at] == nil:
		t.connected[at] = new(clientPair)
		return t.connected[at], New
	}
	return t.connected[at], Connected
}

func (t *tappers) put(at counter, wanted Presence, pair *clientPair) {
	if wanted == New {
		pair.close()
	}
	if wanted == Idle {
		t.mu.Lock()
		defer t.mu.Unlock()
		pair.usedAt, t.resting[at] = time.Now(), append(t.resting[at], pair)
	}
}

// close needs all taps to have ended.
func (t *tappers) close() {
	for _, pair := range t.connected {
		pair.close()
	}
	for _, pairs := range t.resting {
		for _, pair := range pairs {
			pair.close()
		}
	}
}
