package sliced

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

// young returns a parent that has begun from a recent snapshot, and gets older paths from its upstream.
func (f *fixture) young() (young *rpctest.Node) {
	f.BetweenSteps(func() {
		source, restored := f.NewNode(replica.Options{CheckpointEvery: 2}), f.NewNode(replica.Options{})
		source.Follow(f.Proposer)
		if err := restored.RestoreFrom(source); err != nil {
			f.Fatal(err)
		}
		f.Kept = func(_ context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
			path, _ := f.Proposer.Ancestry().Prove(seq, top.Seq)
			return path, nil
		}
		young = f.Serve(restored, rpc.Limits{})
	})
	time.Sleep(time.Second)
	return young
}

// An outage keeps a node from each address until its time.
type outage struct {
	transport.Net
	until map[string]time.Time
}

func (o outage) Dialer(func(string) error) transport.DialFunc {
	return o.Net.Dialer(func(address string) error {
		if time.Now().Before(o.until["http://"+address]) {
			return errors.New("the link is down")
		}
		return nil
	})
}

func TestAfterAnOutageTheParentThatHasTheHistoryIsWaitedFor(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		b := f.follow(n.URL)
		n.stop()
		missed := f.sellFor(3 * time.Second)
		young, old, back := f.young().URL, f.Nodes[0].URL, time.Now().Add(10*time.Second)
		n.config.Parents, n.config.Net = []string{young, old}, outage{f.net, map[string]time.Time{young: back, old: back.Add(3 * time.Second)}}
		n.run()
		b.await(missed...)
	})
}

// A trickle gives one partial block every two seconds.
type trickle struct {
	slicefeed.Source
	on *atomic.Bool
}

func (s trickle) AppendCut(ctx context.Context, b []byte, frame *chain.Frame, set slicing.Set) ([]byte, error) {
	if s.on.Load() && !wait.For(ctx, 2*time.Second) {
		return nil, ctx.Err()
	}
	return s.Source.AppendCut(ctx, b, frame, set)
}

func TestAParentThatCannotCloseAGapDoesNotKeepTheNodeFromTheOther(t *testing.T) {
	testEach(t, []bool{false, true}, func(f *fixture, trickles bool) {
		var slow *rpctest.Node
		var on atomic.Bool
		f.BetweenSteps(func() {
			f.WrapSlices = func(honest slicefeed.Source) slicefeed.Source { return trickle{honest, &on} }
			slow, f.WrapSlices = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{}), nil
		})
		n := f.start(func(c *Config) { c.Parents = []string{slow.URL} }, keeper).current()
		on.Store(trickles)
		slow.SetHealth(true, !trickles)
		n.stop()
		time.Sleep(20 * time.Second)
		n.config.Parents = []string{slow.URL, f.young().URL}
		began := time.Now()
		n.run()
		if n.current(); time.Since(began) > 2*gapPatience {
			f.Errorf("trickling %t: the node was current after %v", trickles, time.Since(began))
		}
	})
}

// offered returns what a node that has stopped makes of a message from its first parent.
func (n *running) offered(message any) error {
	n.stop()
	disk, held, err := n.config.open()
	if err != nil {
		n.Fatal(err)
	}
	node := newNode(n.Context(), &n.config, disk, held, prometheus.NewRegistry())
	defer node.parents[0].hangUp()
	return judge((&feed{node: node, parent: node.parents[0]}).take(n.Context(), message))
}

func TestAFalseConflictMakesNoGap(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		n.stop()
		time.Sleep(time.Second)
		start := must(slicefeed.NewFull(f.Nodes[0].Reader, nil).Start(f.Context(), n.config.Slices, 0))
		start.Conflict = true
		if err := n.offered(start); !errors.As(err, new(lie)) {
			f.Fatalf("got %v, and want a lie", err)
		}
	})
}

func TestAHubThatWasOutOfReachIsAskedForThePathAcrossAGap(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, keeper).current()
		n := f.start(func(c *Config) { c.Parents = []string{hub.URL, f.Nodes[1].URL} }, keeper).current()
		f.Nodes[1].SetHealth(true, true)
		hub.stop()
		_ = n.call(api.MethodPayment, api.PaymentParams{ID: f.sell()}, nil) // It is only to make a dial fail.
		time.Sleep(20 * time.Second)
		hub.config.Disk = new(store.Memory)
		hub.run()
		n.current()
	})
}
