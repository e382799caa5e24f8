package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coder/websocket"

	"kestrel/audit/wire"
)

// Loyal begins the name of each subscriber that never leaves its node.
const Loyal = "loyal "

// watch gives each node a stream of questions, a subscriber that never leaves it, and one that roams.
func (r *recorder) watch(ctx context.Context, group *sync.WaitGroup) {
	shares := 16 * max(1, r.Thin)
	for i, home := range r.nodes {
		stream := 1<<40 + 3*uint64(i)
		group.Go(func() { r.probe(ctx, home, r.random(stream), group) })

		loyal := subscriber{recorder: r, name: fmt.Sprint(Loyal, i), dice: r.random(stream + 1)}
		loyal.params = wire.Params{Signed: true, Share: &wire.Share{Index: i % shares, Of: shares}}
		roaming := subscriber{recorder: r, name: fmt.Sprint("roaming ", i), dice: r.random(stream + 2), roams: true}
		roaming.params = wire.Params{Signed: true}
		switch {
		case i%3 == 1:
			roaming.params.Accounts, roaming.params.Quiet = r.wallets[shops+i:shops+i+8], true
		case i > 0:
			roaming.params.Accounts = r.wallets[i%shops:][:2]
		case r.Thin > 1:
			roaming.params.Share = &wire.Share{Of: r.Thin}
		}
		group.Go(func() { loyal.run(ctx, home) })
		group.Go(func() { roaming.run(ctx, home) })
	}
}

// probe does not wait for answers, so a paused node wakes to questions that were asked just before.
func (r *recorder) probe(ctx context.Context, n *node, dice *rand.Rand, group *sync.WaitGroup) {
	for sleep(ctx, 40*time.Millisecond) {
		params := wire.Params{Account: pick(dice, r.wallets[:2*shops]), Level: pick(dice, []string{"provisional", "locked", "final"})}
		if dice.IntN(4) == 0 {
			params.NotBefore = r.latest.Load().Seq
		}
		if r.Governed && dice.IntN(3) == 0 {
			params.Account = DormantAccount(dice.IntN(2*r.Dormant + 1))
		}
		params.Proof = r.Governed && params.Level == "final" && dice.IntN(3) == 0
		group.Go(func() { r.call(n, Entry{Kind: "status"}) })
		group.Go(func() { r.call(n, Entry{Kind: "balance", Params: params}) })
	}
}

type subscriber struct {
	*recorder
	name   string
	dice   *rand.Rand
	params wire.Params
	roams  bool
}

// run follows the chain with one cursor. A roaming subscriber is at home, offline and elsewhere by turns.
func (s *subscriber) run(ctx context.Context, home *node) {
	for sleep(ctx, 50*time.Millisecond) {
		if !s.roams {
			s.follow(ctx, home, time.Hour)
			continue
		}
		s.follow(ctx, home, time.Duration(2000+s.dice.IntN(10_000))*time.Millisecond)
		sleep(ctx, time.Duration(s.dice.IntN(1500))*time.Millisecond)
		s.follow(ctx, pick(s.dice, s.nodes), time.Duration(s.dice.IntN(1000))*time.Millisecond)
	}
}

func (s *subscriber) follow(ctx context.Context, n *node, stay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, stay)
	defer cancel()
	start := Now()
	socket, err := dial(ctx, n.url, s.name)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	go closeOnceLost(ctx, socket, n)
	if write(ctx, socket, 1, "subscribe", s.params) != nil {
		return
	}
	for {
		m, err := read(ctx, socket)
		if err != nil {
			return
		}
		entry := Entry{Kind: Event, Start: start, End: Now(), Node: n.url, Client: s.name, Event: m.Params.Event}
		if entry.Event == nil {
			entry.Kind, entry.Params, entry.Result, entry.Error = "subscribe", s.params, m.Result, m.Error
			s.log.Add(entry)
			if m.Result == nil {
				return
			}
			s.params.Cursor = m.Result.Cursor
			continue
		}
		if s.roams && entry.Event.Type == "reset" {
			return // Another node may have what follows the cursor.
		}
		s.log.Add(entry)
		s.params.Cursor = entry.Event.Cursor
		if entry.Event.Type == "ended" || s.roams && entry.Event.Stale && entry.Event.Type == "heartbeat" {
			return
		}
	}
}

// closeOnceLost ends a subscriber's connection if it answers no ping, and the link for calls to the same node has died too.
// An ordinary client leaves on silence alone, but that would hide a node that is in reach and lets a stream stop.
func closeOnceLost(ctx context.Context, socket *websocket.Conn, n *node) {
	for calls := n.link.Load(); sleep(ctx, pingInterval); {
		before := n.link.Load()
		if answersPing(ctx, socket) {
			calls = before
			continue
		}
		// The link's own ping may have left a pingInterval later than ours. Another ping would take ten times as long.
		if sleep(ctx, 2*pingInterval); calls == nil || calls != n.link.Load() {
			_ = socket.CloseNow()
			return
		}
	}
}
