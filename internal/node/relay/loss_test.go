package relay

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/stripe"
)

func TestOnlyFrequentLossMakesALinkLossy(t *testing.T) {
	for every, want := range map[int]bool{1: true, 10: true, 50: true, 150: false} {
		var watch lossWatch
		lossy := false
		for i := range 600 {
			lossy = watch.lossy(time.Duration(i)*chain.PartialInterval, uint32(i/every)) || lossy
		}
		if lossy != want {
			t.Errorf("with a loss in one of %d partial blocks, lossy is %v", every, lossy)
		}
	}
}

func TestLossesWhileCatchingUpCountOnlyAfterAMinute(t *testing.T) {
	var watch lossWatch
	for i := range uint32(610) {
		now := time.Duration(i) * chain.PartialInterval
		if watch.excuse(now, i, true); watch.lossy(now, i) != (i >= 602) {
			t.Fatalf("wrong at %v", now)
		}
	}
}

func TestAStreamIsStuckOnlyIfItStaysBehindAndGainsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		behind func(step uint64) uint64
		stuck  bool
	}{
		"current":     {func(uint64) uint64 { return 1 }, false},
		"catching up": {func(step uint64) uint64 { return 100 - step/2 }, false},
		"paused once": {func(step uint64) uint64 { return (300 - step) * min(step/50, 1) }, false},
		"level":       {func(uint64) uint64 { return 100 }, true},
		"losing":      {func(step uint64) uint64 { return step }, true},
	} {
		var watch gainWatch
		stuck := false
		for step := range uint64(200) {
			watch.head = 1000 + step
			stuck = watch.stuck(time.Duration(step)*chain.PartialInterval, watch.head-test.behind(step)) || stuck
		}
		if stuck != test.stuck {
			t.Errorf("%s: stuck is %v", name, stuck)
		}
	}
}

// thin is one of the connections that share a link of a fixed rate.
type thin struct {
	net.Conn
	link *rate.Limiter
}

func (c thin) Read(data []byte) (int, error) {
	size, err := io.LimitReader(c.Conn, 1500).Read(data)
	time.Sleep(c.link.ReserveN(time.Now(), size).Delay())
	return size, err
}

func TestAReaderGivesUpStripingWhereTheLinkHasNoRoomForParity(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.purchases = 100
		var outOfOrder atomic.Uint32
		r.outOfOrder = func(net.Conn) uint32 { return outOfOrder.Add(1) }
		target, _ := url.Parse(r.validator().url)
		proxy, link := httputil.NewSingleHostReverseProxy(target), rate.NewLimiter(60_000, 1500)
		proxy.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := r.net.DialContext(ctx, network, address)
			return thin{conn, link}, err
		}}
		address, _ := r.serve(r.server(), proxy)
		reader := r.reader(address)
		for seq := uint64(30); seq <= 480; seq += 30 {
			r.await("three more seconds of the chain", true, func() bool { return r.source.Tips().Shown.Seq > seq })
		}
		if health := reader.Health(); health.Stale || count(reader.stripings) != 1 {
			t.Errorf("after %v stripings its health is %+v", count(reader.stripings), health)
		}
	})
}

// narrowProxy is an HTTP proxy that carries about 30 KB a second on each connection, as TCP does with
// much loss.
func (r *rig) narrowProxy(to string) string {
	target, _ := url.Parse(to)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := r.net.DialContext(ctx, network, address)
		return narrow{conn}, err
	}}
	address, _ := r.serve(r.server(), proxy)
	return address
}

type narrow struct{ net.Conn }

func (n narrow) Read(data []byte) (int, error) {
	size, err := io.LimitReader(n.Conn, 1500).Read(data)
	time.Sleep(50 * time.Millisecond)
	return size, err
}

func TestAReaderStaysCurrentWhereOneConnectionCannotCarryTheStream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		r.purchases = 300 // 6 KB in each partial block
		var outOfOrder atomic.Uint32
		r.outOfOrder = func(net.Conn) uint32 { return outOfOrder.Add(1) }
		v := r.validator()
		reader := r.reader(r.narrowProxy(v.url))
		r.await("three seconds of the chain", true, func() bool { return r.source.Tips().Shown.Seq > 30 })
		r.awaitCurrent(reader)
		if count(reader.stripings) == 0 || count(reader.lies) > 0 {
			t.Errorf("%v links were striped, and %v lies noticed", count(reader.stripings), count(reader.lies))
		}
	})
}

func TestOnlyAFollowerGetsSubflowsAndOnlySoMany(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v, d := r.validator(), &dialler{net: r.net, chain: r.network.Network.ID}
		main, _, err := d.dial(t.Context(), v.url, "name", 0)
		if err != nil {
			t.Fatal(err)
		}
		var open atomic.Int32
		ignore := func([]byte) error { return nil }
		go func() { _ = main.Run(t.Context(), ignore) }()
		join := func(name string) bool {
			subflow, err := d.join(t.Context(), v.url, name)
			if err == nil {
				open.Add(1)
				go func() { _ = subflow.Run(t.Context(), ignore); open.Add(-1) }()
			}
			return err == nil
		}
		if join("name") {
			t.Fatal("a standby got a subflow")
		}
		main.Send((&follow{cursor: r.source.End()}).encode())
		r.await("a follower", false, func() bool { return v.followerCount() == 1 })
		if join("another name") {
			t.Fatal("a stranger got a subflow")
		}
		for i := range stripe.Subflows + 1 {
			if joined := join("name"); joined != (i < stripe.Subflows) {
				t.Fatalf("subflow %d: joined is %v", i, joined)
			}
		}
		main.Send(unfollow{}.encode())
		r.await("the subflows end", false, func() bool { return open.Load() == 0 })
	})
}

func TestHistoryFollowsASnapshotEvenIfThereIsANewerOne(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{CheckpointEvery: 4})
		r.growBy(2 * snapshotGain)
		first, _, _ := r.source.Snapshots.Snapshot()
		v := r.validator()
		reader := r.reader(r.narrowProxy(v.url))
		for count(v.sent.WithLabelValues("snapshot")) == 0 {
			time.Sleep(time.Millisecond)
		}
		r.growBy(2 * snapshotGain)
		r.await("it has gone on", false, func() bool { return reader.node.Tips().Locked.Seq > first })
		if oldest := reader.node.Tips().Oldest; oldest > first+1 {
			t.Errorf("after the snapshot at %d, its history begins at %d", first, oldest)
		}
	})
}

func TestASlowSnapshotIsNotFollowedByAnotherFromTheNextUpstream(t *testing.T) {
	for took, wantsHistory := range map[time.Duration]bool{time.Second: false, 45 * time.Second: true} {
		memnet.Run(t, took.String(), func(t *testing.T) {
			r := newRig(t, replica.Options{CheckpointEvery: 4})
			r.growBy(2 * snapshotGain)
			next, loaded := r.validator(), make(chan struct{})
			url, _ := r.serve(r.server(), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				<-loaded
				next.ServeHTTP(w, request)
			}))
			reader := r.reader(url)
			reader.calls <- func() { reader.snapshots.took = took; close(loaded) }
			r.awaitCurrent(reader)
			if oldest := reader.node.Tips().Oldest; (oldest <= 1) != wantsHistory {
				t.Errorf("after a snapshot that took %v, its history begins at %d", took, oldest)
			}
		})
	}
}
