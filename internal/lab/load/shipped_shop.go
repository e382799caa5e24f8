package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// A shippedShop moves a shop between nodes as client.Client.Follow would.
type shippedShop struct {
	*shop
	client *shippedClient

	mu      sync.Mutex
	course  retry.Course
	lookout *retry.Lookout
	// These describe the present visit to a node.
	opened  bool
	heardAt time.Duration
	leave   context.CancelFunc
	// moved says that the visit ends because another node is better, and not in a failure.
	moved   bool
	standby *standby
}

// A standby is the shop's second subscription: see [retry.Standby]. Its events are shown to nobody, and so are not recorded.
type standby struct {
	node int
	stop context.CancelFunc
	// conn and subscription are set once it is open.
	conn         *connection
	subscription uint64
}

func (s *shop) nodeList() []*node { return ShopList(s.home, uint64(s.home.index), s.sources) }

func newShippedShop(plain *shop) *shippedShop {
	s := &shippedShop{shop: plain, client: newShippedClient(plain.nodeList())}
	s.lookout = retry.NewLookout(len(s.client.nodes), false)
	handle := s.subscriber.handle
	s.subscriber.handle = func(event *api.Event, arrived time.Time) {
		handle(event, arrived)
		s.heard(event)
	}
	s.subscriber.opened = s.open
	return s
}

func (s *shippedShop) open(seq uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened, s.heardAt = true, s.now()
	s.lookout.Opened(s.course.Node, seq, s.heardAt)
}

func (s *shippedShop) run(ctx context.Context) {
	// A shop that began before its connections were open would find every node down.
	await(ctx, attachPatience, s.home.connected)
	s.course = s.client.advisor.Begin()
	defer s.takeStandby(-1)
	for pause := time.Duration(0); wait.For(ctx, pause); {
		s.visit(ctx)
		s.mu.Lock()
		if pause = 0; !s.moved {
			pause, _ = s.course.Recover(nil, s.now(), rand.Float64())
		}
		s.mu.Unlock()
	}
}

// now does not count from the load's start, which is not yet known when shops open.
func (s *shippedShop) now() time.Duration { return time.Since(s.load.created) }

// visit follows the course's node until that fails or another is better.
func (s *shippedShop) visit(ctx context.Context) {
	ctx, leave := context.WithCancel(ctx)
	s.mu.Lock()
	s.opened, s.heardAt, s.leave, s.moved = false, s.now(), leave, false
	node := s.course.Node
	s.mu.Unlock()
	source, conn := s.client.nodes[node], s.takeStandby(node)
	var watching sync.WaitGroup
	watching.Go(func() {
		for wait.For(ctx, sweepInterval/2) {
			s.compare(ctx)
			for _, node := range s.look() {
				watching.Go(func() { s.scout(ctx, node) })
			}
		}
	})
	if conn == nil {
		s.subscriber.visit(ctx, source)
	} else {
		s.subscriber.followOn(ctx, source, conn)
		conn.Close()
	}
	leave()
	watching.Wait()
}

func (s *shippedShop) heard(event *api.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = s.now()
	s.lookout.Heard(event, s.heardAt)
	if s.course.LeavesStale(event) && !s.lookout.Stays(s.heardAt) {
		s.leave()
	} else if !event.Stale {
		s.course.Served()
	}
}

// look ends a visit that has been silent for too long, or returns the nodes to compare with.
func (s *shippedShop) look() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := s.now(); now-s.heardAt > retry.DefaultPatience {
		s.leave()
	} else if s.opened {
		return s.lookout.Look(now)
	}
	return nil
}

func (s *shippedShop) scout(ctx context.Context, node int) {
	var status api.Status
	if _, err := s.client.nodes[node].call(ctx, api.MethodStatus, nil, &status); err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() == nil && s.lookout.Prefers(node, status.AsOf, s.now()) {
		s.course.Node, s.moved = node, true
		s.leave()
	}
}

// compare moves to the standby if that has outrun the shop's node, and replaces it when that is due.
func (s *shippedShop) compare(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.opened || ctx.Err() != nil {
		return
	}
	if node, outrun := s.lookout.Outrun(s.now()); outrun {
		s.course.Node, s.moved = node, true
		s.leave()
	} else if node, renew := s.lookout.Standby.Renew(s.now()); renew {
		s.standby.close()
		s.standby = &standby{node: node}
		ctx, s.standby.stop = context.WithCancel(ctx)
		go s.openStandby(ctx, s.standby)
	}
}

func (s *shippedShop) openStandby(ctx context.Context, second *standby) {
	n := s.client.nodes[second.node]
	conn, err := n.open(ctx, client.DialWith)
	if err != nil {
		return
	}
	opened, err := conn.Subscribe(ctx, retry.StandbyParams(api.SubscribeParams{}), func(event api.Event) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() == nil {
			s.lookout.Standby.Heard(&event, s.now())
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if second.conn, second.subscription = conn, opened.Subscription; err != nil || ctx.Err() != nil {
		second.close()
	}
}

// takeStandby ends the standby. If that is at the node, it returns the connection.
func (s *shippedShop) takeStandby(node int) (conn *connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if second := s.standby; second != nil && second.node == node && second.conn != nil && second.conn.Err() == nil {
		conn, second.conn = second.conn, nil
		conn.Unsubscribe(second.subscription)
	}
	s.standby.close()
	s.standby = nil
	return conn
}

func (s *standby) close() {
	if s == nil {
		return
	}
	if s.stop(); s.conn != nil {
		s.conn.Close()
	}
}
