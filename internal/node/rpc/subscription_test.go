package rpc_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

type feed struct {
	t      testing.TB
	id     uint64
	events chan api.Event
	last   api.Event
}

func (f *fixture) subscribe(conn *client.Conn, params api.SubscribeParams) *feed {
	events := make(chan api.Event, 4096)
	opened, err := conn.Subscribe(f.t.Context(), params, func(e api.Event) { events <- e })
	must(f.t, err)
	return &feed{t: f.t, id: opened.Subscription, events: events}
}

// next skips heartbeats.
func (f *feed) next() api.Event {
	f.t.Helper()
	until(f.t, "an event comes", func() bool {
		f.last = receive(f.t, f.events)
		return f.last.Type != api.EventHeartbeat
	})
	return f.last
}

// expect takes events such as "partial 3 [1 2]": the type, the seq and the receipts' amounts.
func (f *feed) expect(transcript string) {
	f.t.Helper()
	for want := range strings.SplitSeq(transcript, ", ") {
		event := f.next()
		got := fmt.Sprint(event.Type, " ", event.Position.Seq)
		var amounts []uint64
		for _, r := range event.Receipts {
			amounts = append(amounts, uint64(r.Amount))
		}
		if amounts != nil {
			got += fmt.Sprint(" ", amounts)
		}
		equal(f.t, got, want)
	}
}

func TestFiltersChooseTheSameReceiptsLiveAndFromTheBacklog(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		filters := map[string]api.SubscribeParams{
			" [1 2 3]": {},
			"":         {NoReceipts: true, Accounts: []chain.Address{f.Address(0)}},
			" [1 2]":   {Accounts: []chain.Address{f.Address(1), f.Address(0), f.Address(1)}},
			" [2]":     {Accounts: []chain.Address{f.Address(2)}},
			" [3]":     {Share: &api.Share{Index: api.ShareOf(f.Address(4), 1000), Of: 1000}},
			" [1]":     {Share: &api.Share{Index: api.ShareOf(f.Address(0), 1000), Of: 1000}, Payers: true},
		}
		inJSON, err := client.DialJSON(t.Context(), f.node.URL, client.Config{DialContext: f.DialContext})
		must(t, err)
		defer inJSON.Close()
		live := map[string][]*feed{}
		for want, params := range filters {
			for _, conn := range []*client.Conn{f.conn, f.conn, inJSON} {
				feed := f.subscribe(conn, params)
				// On an idle chain the first heartbeat is the hub's, so the subscription is live.
				equal(t, receive(t, feed.events).Type, api.EventHeartbeat)
				live[want] = append(live[want], feed)
			}
		}
		f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(1, 2, 2), f.Purchase(3, 4, 3))
		for want, params := range filters {
			params.FromSeq = 1
			for _, feed := range append(live[want], f.subscribe(f.conn, params), f.subscribe(inJSON, params)) {
				feed.expect("partial 1" + want + ", locked 1, final 1")
			}
		}
	})
}

func TestOnlySignedSubscriptionsCarrySignatures(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		signed, plain := f.subscribe(f.conn, api.SubscribeParams{Signed: true}), f.subscribe(f.conn, api.SubscribeParams{})
		f.node.Finalize(f.Purchase(0, 1, 1))
		must(t, f.Genesis.Network.VerifyHeader(signed.next().Header))
		must(t, f.Genesis.Network.VerifyCertificate(signed.next().Certificate))
		equal(t, plain.next().Header, nil)
		equal(t, plain.next().Certificate, nil)
	})
}

func TestSubscribersThatJoinAMovingChainGetEachEventOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		const blocks = 120
		joined := make(chan *feed, blocks)
		var joining sync.WaitGroup
		for block := range blocks {
			f.node.LockAt(f.node.Propose(f.Purchase(0, 1, chain.Amount(block+1))).Header.Seq)
			f.node.Finalize()
			if block%10 == 0 {
				joining.Go(func() {
					joined <- f.subscribe(f.conn, api.SubscribeParams{FromSeq: 1, Accounts: []chain.Address{f.Address(1)}})
				})
				// The chain moves on as the request arrives. By the time of the answer, the node would have sent the whole backlog.
				time.Sleep(memnet.Latency)
			}
		}
		joining.Wait()
		close(joined)
		for feed := range joined {
			for block := 1; block <= blocks; block++ {
				feed.expect(fmt.Sprintf("partial %[1]d [%[3]d], locked %[1]d, partial %[2]d, locked %[2]d, final %[2]d", 2*block-1, 2*block, block))
			}
		}
	})
}

func TestARevocationReachesThoseWhoSawItHereOrElsewhere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		shop := api.SubscribeParams{Accounts: []chain.Address{f.Address(1)}}
		here := f.subscribe(f.conn, shop)
		f.node.Propose()
		f.node.Propose(f.Purchase(0, 1, 7), f.Purchase(0, 2, 8))
		here.expect("partial 1, partial 2 [7]")
		shop.Cursor = here.last.Cursor

		f.node.Fork(1)
		f.node.Propose(f.Purchase(0, 1, 9))
		here.expect("revoked 1 [7], partial 2 [9]")

		other := f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		elsewhere := f.subscribe(f.dial(other), shop)
		// That node is behind this client, whatever it thinks of itself.
		waiting := receive(t, elsewhere.events)
		equal(t, waiting.Type == api.EventHeartbeat && waiting.Stale && waiting.Position.Seq == 2, true)
		other.Follow(f.node.Node)
		elsewhere.expect("revoked 1")
		equal(t, elsewhere.last.Incomplete, true)
		elsewhere.expect("partial 2 [9]")
	})
}

func TestAQuietSubscriptionHearsOfItsReceiptsAndCountsTheRest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		params := api.SubscribeParams{Accounts: []chain.Address{f.Address(1)}, Quiet: true, FromSeq: 1}
		live := f.subscribe(f.conn, params)
		equal(t, receive(t, live.events).Type, api.EventHeartbeat)
		f.node.Finalize(f.Purchase(0, 2, 1))
		f.node.Propose()
		f.node.LockAt(f.node.Propose(f.Purchase(0, 1, 5)).Header.Seq)
		f.node.Finalize()
		f.node.Finalize()
		last := f.node.Propose().Header.Position()
		for _, feed := range []*feed{live, f.subscribe(f.conn, params)} {
			var told []string
			var head uint64
			for event := (api.Event{}); event.Position != last; {
				event = receive(t, feed.events)
				if head += event.Skipped; event.Type == api.EventPartial {
					head++
				}
				if event.Type == api.EventHeartbeat {
					equal(t, event.Position.Seq, head)
				} else {
					told = append(told, fmt.Sprint(event.Type, " ", event.Position.Seq))
				}
			}
			equal(t, strings.Join(told, ", "), "partial 3, locked 3, final 4")
		}
		f.node.Fork(5)
		live.expect("revoked 5")

		// One that resumes cannot know which receipts its client is waiting on.
		f.node.Propose(f.Purchase(0, 1, 6))
		live.expect("partial 6 [6]")
		params.Cursor = live.last.Cursor
		f.node.Finalize()
		f.subscribe(f.conn, params).expect("locked 7, final 7")
	})
}

func TestHeartbeatsCarryThePositionAndStaleness(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		feed := f.subscribe(f.conn, api.SubscribeParams{})
		f.node.Propose()
		head := f.node.Propose().Header.Position()
		feed.expect("partial 1, partial 2")
		f.node.LockAt(1)
		feed.expect("locked 1")
		for _, stale := range []bool{false, true, false} {
			f.node.SetHealth(true, stale)
			until(t, "a heartbeat says so", func() bool {
				beat := receive(t, feed.events)
				equal(t, beat.Type, api.EventHeartbeat)
				equal(t, beat.Position, head)
				equal(t, beat.Cursor, feed.last.Cursor)
				return beat.Stale == stale
			})
		}
	})
}

func TestASlowClientIsGivenItsCursorAndHoldsUpNobody(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{BacklogBytes: 1 << 20})
		wake, events := make(chan struct{}), make(chan api.Event, 1<<16)
		slow := &feed{t: t, events: events}
		conn := f.dial(f.node)
		_, err := conn.Subscribe(t.Context(), api.SubscribeParams{}, func(e api.Event) {
			if events <- e; e.Type == api.EventPartial {
				<-wake
			}
		})
		must(t, err)
		equal(t, receive(t, events).Type, api.EventHeartbeat)
		quick := f.subscribe(f.conn, api.SubscribeParams{NoReceipts: true})
		purchases := slices.Repeat([]chain.Purchase{f.Purchase(0, 1, 1)}, 2000)
		until(t, "the slow subscription is ended", func() bool {
			quick.expect(fmt.Sprint("partial ", f.node.Propose(purchases...).Header.Seq))
			_, metrics := f.http("GET", "/metrics", "")
			return strings.Contains(metrics, `kestrel_rpc_errors_total{reason="too_slow"} 1`)
		})
		f.node.Propose()
		close(wake)
		seq := uint64(1)
		for ; slow.next().Type == api.EventPartial; seq++ {
			equal(t, slow.last.Position.Seq, seq)
		}
		wantError(t, slow.last.Error, api.CodeTooSlow, "")
		f.subscribe(conn, api.SubscribeParams{Cursor: slow.last.Cursor, NoReceipts: true}).expect(fmt.Sprint("partial ", seq))
	})
}

func TestSubscriptionsAreLimitedAndGiveTheirPlacesBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{Subscriptions: 3, ConnectionSubscriptions: 2, Accounts: 2})
		try := func(conn *client.Conn, accounts ...chain.Address) error {
			_, err := conn.Subscribe(t.Context(), api.SubscribeParams{Accounts: accounts}, func(api.Event) {})
			return err
		}
		other := f.dial(f.node)
		first := f.subscribe(f.conn, api.SubscribeParams{})
		must(t, try(f.conn, f.Address(0), f.Address(1)))
		wantError(t, try(f.conn), api.CodeTooManySubscriptions, "")
		wantError(t, try(other, f.Address(2)), api.CodeTooManySubscriptions, "")
		must(t, try(other))
		wantError(t, try(other), api.CodeTooManySubscriptions, "")
		f.conn.Unsubscribe(first.id)
		must(t, try(f.conn))
		f.conn.Close()
		until(t, "a closed connection's places are free", func() bool { return try(other, f.Address(2)) == nil })
	})
}

func TestBadSubscriptionsAreTurnedDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		for code, cases := range map[api.Code][]api.SubscribeParams{
			api.CodeInvalidParams: {{Cursor: "nonsense"}, {Share: &api.Share{}}, {Share: &api.Share{Of: 2}, Accounts: []chain.Address{{}}}},
			api.CodeOversized:     {{Accounts: make([]chain.Address, 10_001)}},
			api.CodeNotFound:      {{FromSeq: 5}},
		} {
			for _, params := range cases {
				wantError(t, f.conn.Call(t.Context(), api.MethodSubscribe, params, nil), code, "")
			}
		}
	})
}

func TestAnEmptyListOfAccountsKeepsNoReceipts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		none := api.SubscribeParams{Accounts: []chain.Address{}, FromSeq: 1}
		live := f.subscribe(f.conn, none)
		equal(t, receive(t, live.events).Type, api.EventHeartbeat)
		f.node.Finalize(f.Purchase(0, 1, 1))
		live.expect("partial 1, locked 1, final 1")
		f.subscribe(f.conn, none).expect("partial 1, locked 1, final 1")

		none.Share = &api.Share{Of: 1}
		_, err := f.conn.Subscribe(t.Context(), none, func(api.Event) {})
		wantError(t, err, api.CodeInvalidParams, "")
	})
}
