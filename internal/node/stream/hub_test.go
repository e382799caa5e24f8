package stream

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// A rig is a hub that does not run, so that the test decides how far behind it is, and one connection to it.
type rig struct {
	*Hub
	t          *testing.T
	network    *chaintest.Network
	node       *chaintest.Node
	nodeStale  atomic.Bool
	budget     socket.Budget
	near, far  *socket.Socket
	subscriber *Subscriber
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, network: chaintest.NewNetwork(4, 2, 1000), budget: socket.Budget{Limit: 1 << 30}}
	r.node = r.network.NewNode(replica.Options{})
	r.Hub = NewHub(Config{
		Replica: r.node.Reader, Feed: r.node.Feed, Health: func() (bool, time.Duration) { return !r.nodeStale.Load(), 0 }, Backlogs: &r.budget,
		Limits:     Limits{Subscriptions: 400, Accounts: 4000, ConnectionSubscriptions: 400},
		Publishing: prometheus.ObserverFunc(func(float64) {}),
	})
	r.connect()
	return r
}

// connect gives the rig a new connection.
func (r *rig) connect() {
	t := r.t
	memory, accepted := memnet.New(), make(chan *socket.Socket)
	limits := socket.Limits{Message: 1 << 24, Backlog: 1 << 24, ReadPatience: time.Minute, WritePatience: time.Minute}
	listener, err := memory.Listen("127.0.0.1:0")
	r.check(err)
	web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		opened, _ := socket.Accept(w, request, limits)
		accepted <- opened
	})}
	go func() { _ = web.Serve(listener) }()
	r.far, err = socket.Dial(t.Context(), memory.DialContext, "http://"+listener.Addr().String(), socket.Credentials{}, limits)
	r.check(err)
	r.near = <-accepted
	r.subscriber = r.NewSubscriber(r.near, NewShare())
	near, far := r.near, r.far
	t.Cleanup(func() { near.Close(); far.Close(); _ = web.Close() })
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) subscribe(params api.SubscribeParams) *Subscription {
	s, err := r.subscriber.Subscribe(&params)
	r.check(err)
	return s
}

// heard returns the events that have been sent since it was last called.
func (r *rig) heard() (events []api.Event) {
	r.near.Send(nil, []byte("{}"))
	for {
		var message struct{ Params *struct{ Event api.Event } }
		r.check(r.far.Read(func(text []byte, _ bool) { r.check(json.Unmarshal(text, &message)) }))
		if message.Params == nil {
			return events
		}
		events = append(events, message.Params.Event)
	}
}

func (r *rig) grow(partials int) (head uint64) {
	for range partials {
		head = r.node.Finalize().Header.Seq
	}
	return head
}

// expectStaleUntilNear checks that the events reach the head, and are marked just while they are far from it.
func (r *rig) expectStaleUntilNear(head uint64) {
	r.t.Helper()
	events := r.heard()
	for _, e := range events {
		if e.Stale != (e.Position.Seq+mostLag < head) {
			r.t.Fatalf("with the node at %d, %s %d has stale %v", head, e.Type, e.Position.Seq, e.Stale)
		}
	}
	if len(events) == 0 || events[len(events)-1].Position.Seq != head {
		r.t.Fatalf("%d events did not reach %d", len(events), head)
	}
}

func TestAStreamThatIsBehindItsCurrentNodeSaysSo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.subscribe(api.SubscribeParams{}).CatchUp(t.Context())
		head := r.grow(30)
		for r.advance() {
		}
		r.expectStaleUntilNear(head)
	})
}

func TestAStaleSubscriptionIsNotCurrentAgainUntilItHasCaughtUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.nodeStale.Store(true)
		s := r.subscribe(api.SubscribeParams{})
		head := r.grow(30)
		r.nodeStale.Store(false)
		s.pull(t.Context())
		r.expectStaleUntilNear(head)
	})
}

func TestANewSubscriptionDoesNotWaitForAHubThatIsBehind(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(30)
		go r.subscribe(api.SubscribeParams{}).CatchUp(t.Context())
		time.Sleep(time.Millisecond)
		head := r.grow(1)
		time.Sleep(chain.PartialInterval)
		r.expectStaleUntilNear(head)
	})
}

func TestAQuietBacklogHasNoHeartbeatThatCallsItCurrent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(30)
		s := r.subscribe(api.SubscribeParams{Quiet: true, NoReceipts: true, FromSeq: 1})
		time.Sleep(quietHeartbeat)
		s.pull(t.Context())
		if first := r.heard()[0]; first.Type != api.EventPartial || first.Position.Seq != 1 || first.Skipped != 0 {
			t.Errorf("the silence was broken by %+v", first)
		}
	})
}

func TestANodeThatWakesDoesNotRepeatThatItIsCurrent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.nodeStale.Store(true)
		r.subscribe(api.SubscribeParams{}).CatchUp(t.Context())
		if events := r.heard(); slices.ContainsFunc(events, func(e api.Event) bool { return !e.Stale }) {
			t.Errorf("got %+v", events)
		}
	})
}

func TestBacklogsKeepToTheLimitsOnUnreadData(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.node.Propose(slices.Repeat([]chain.Purchase{r.network.Purchase(0, 1, 1)}, 2000)...)
		r.budget.Spend(1 << 31)
		first := r.subscribe(api.SubscribeParams{FromSeq: 1})
		if first.pull(t.Context()); len(r.heard()) > 0 {
			t.Fatal("a large event was queued beyond the node's budget")
		}
		r.budget.Spend(-1 << 31)
		for range 50 {
			r.subscribe(api.SubscribeParams{FromSeq: 1}).pull(t.Context())
		}
		// The network's buffers may take a few off the node.
		if queued := len(r.heard()); queued == 0 || queued > 10 {
			t.Errorf("%d large events were queued for a client that did not read", queued)
		}
	})
}

func TestOneClientCannotTakeAllSubscriptionsOrAccounts(t *testing.T) {
	for _, greed := range []api.SubscribeParams{{}, {Share: &api.Share{Of: 2}}} {
		t.Run(fmt.Sprint("shares=", greed.Share != nil), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t)
				for err := error(nil); err == nil; {
					_, err = r.subscriber.Subscribe(&greed)
				}
				_, err := r.NewSubscriber(r.near, NewShare()).Subscribe(&api.SubscribeParams{Accounts: []chain.Address{r.network.Address(0)}})
				r.check(err)
			})
		})
	}
}

func TestFiltersWithOneBusyAccountShareItsReceipts(t *testing.T) {
	network, d := chaintest.NewNetwork(1, 2, 1000), newDirectory()
	frame := network.NewNode(replica.Options{}).Propose(network.Purchase(0, 1, 1), network.Purchase(0, 1, 2)).Frame
	for i := range byte(2) {
		f, _ := newFilter(&api.SubscribeParams{Accounts: []chain.Address{network.Address(1), {i}}}, new(Subscriber))
		d.gather(f)
	}
	matched := d.match([]*chain.Frame{&frame})
	if len(matched) != 2 || len(matched[0].matches()) != 2 || &matched[0].matches()[0] != &matched[1].matches()[0] {
		t.Error("each filter has its own copy of the matches")
	}
}

func TestAReceiptWithSeveralPostingsReachesEachOfItsAccountsOnce(t *testing.T) {
	network := chaintest.NewNetwork(1, 4, 1000)
	fee := chain.Sale{Parts: []chain.Part{{Payee: network.Address(2), Amount: 1}}}
	paid, _ := network.Purchase(0, 1, 10).WithSale(fee)
	declined, _ := network.Purchase(0, 1, 2*chaintest.Funds).WithSale(fee)
	frames := []*chain.Frame{&network.NewNode(replica.Options{}).Propose(paid, declined).Frame}
	both := []match{{frames[0], 0}, {frames[0], 1}}
	accounts := func(numbers ...int) (p api.SubscribeParams) {
		for _, number := range numbers {
			p.Accounts = append(p.Accounts, network.Address(number))
		}
		return p
	}
	share := func(number int) api.SubscribeParams {
		return api.SubscribeParams{Share: &api.Share{Index: api.ShareOf(network.Address(number), 1000), Of: 1000}}
	}
	for name, c := range map[string]struct {
		params api.SubscribeParams
		want   []match
	}{
		"the payer": {accounts(0), both}, "the second payee": {accounts(2), both}, "all three": {accounts(0, 1, 2), both}, "a stranger": {accounts(3), nil},
		"the second payee's share": {share(2), both}, "the payer's share": {share(0), nil},
	} {
		f, _ := newFilter(&c.params, new(Subscriber))
		d := newDirectory()
		d.gather(f)
		var live []match
		for _, a := range d.match(frames) {
			live = a.matches()
		}
		if scanned := f.scan(frames); !slices.Equal(live, c.want) || !slices.Equal(scanned, c.want) {
			t.Errorf("%s gets %v live and %v from the backlog", name, live, scanned)
		}
	}
}

func TestOneCallersBacklogsDoNotQueueAheadOfAnothers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		share := cap(newTurns())
		r.grow(2*shortBacklog + share + 20)
		r.longTurns = make(turns, 1)
		r.longTurns <- struct{}{}
		for seq := share + 20; seq > 0; seq-- { // Each is behind the last, so that none can ride along.
			go r.subscribe(api.SubscribeParams{FromSeq: uint64(seq), NoReceipts: true, Quiet: true}).pull(t.Context())
			synctest.Wait()
		}
		// Whoever joins the queue now keeps its turn, and counts those that were served before it.
		go r.longTurns.take(nil)
		synctest.Wait()
		r.longTurns.give()
		synctest.Wait()
		served := 0
		for _, s := range r.subscriber.subscriptions {
			if s.cursor.Head() > s.opened {
				served++
			}
		}
		if served != share {
			t.Errorf("%d of one caller's backlogs came first, want %d", served, share)
		}
		r.longTurns.give()
		synctest.Wait()
	})
}

func TestOneTurnServesACrowdWhatEachWouldHaveReadAlone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		for i := range 2 * shortBacklog {
			r.node.Finalize(r.network.Purchase(i%2, 1-i%2, 1))
		}
		crowd := []api.SubscribeParams{
			{FromSeq: 1, NoReceipts: true}, {FromSeq: 13, Signed: true}, {FromSeq: 2, Accounts: []chain.Address{r.network.Address(0), r.network.Address(1)}},
			{FromSeq: 12, Accounts: []chain.Address{{1}}, Quiet: true}, {FromSeq: 1, Share: &api.Share{Of: 2}},
		}
		heard := func() (events []string) {
			for _, event := range r.heard() {
				text, err := json.Marshal(event)
				r.check(err)
				events = append(events, string(text))
			}
			return events
		}
		var alone, together []string
		for _, params := range crowd {
			r.subscribe(params).pull(t.Context())
			alone = append(alone, heard()...)
		}
		r.longTurns = make(turns, 1)
		r.longTurns <- struct{}{}
		ends := map[*socket.Socket]*socket.Socket{}
		for _, params := range crowd {
			r.connect()
			ends[r.near] = r.far
			go r.subscribe(params).pull(t.Context())
			synctest.Wait()
			go r.longTurns.take(nil) // This keeps the second turn.
			synctest.Wait()
		}
		r.longTurns.give()
		synctest.Wait()
		for r.near, r.far = range ends {
			together = append(together, heard()...)
		}
		slices.Sort(alone)
		if slices.Sort(together); !slices.Equal(together, alone) {
			t.Errorf("one turn told %d events, which are not the %d that they are told alone", len(together), len(alone))
		}
		time.Sleep(heartbeatAfter)
	})
}

func TestLiveEventsAreStaleWhileTheyWaitBehindUnreadOnes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.subscribe(api.SubscribeParams{}).CatchUp(t.Context())
		lastAfter := func(partials int) api.Event {
			for range partials {
				time.Sleep(chain.PartialInterval)
				for r.grow(1); r.advance(); {
				}
			}
			events := r.heard()
			return events[len(events)-1]
		}
		for _, unread := range []int{0, 8 << 20, 0} {
			r.near.Send(nil, fmt.Appendf(nil, `{"params":{"padding":"%s"}}`, slices.Repeat([]byte("x"), unread)))
			if stale := lastAfter(11).Stale; stale != (unread > 0) {
				t.Fatalf("a second behind %d unread bytes, stale is %v", unread, stale)
			}
		}
	})
}
