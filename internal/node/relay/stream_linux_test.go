package relay

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// BenchmarkStream measures the time from a validator's showing a partial block to its follower's,
// across a real network link. scripts/lossy-stream sets up that link and runs it.
func BenchmarkStream(b *testing.B) {
	const accounts, warmUp = 20_000, 30
	rate, err := strconv.Atoi(os.Getenv("STREAM_RATE"))
	if err != nil {
		b.Skip("run scripts/lossy-stream")
	}
	network := chaintest.NewNetwork(40, accounts, 1000)
	source, node := network.NewNode(replica.Options{}), network.NewNode(replica.Options{LazyRoots: true})
	server := &httptest.Server{Listener: listenIn(b, os.Getenv("STREAM_NAMESPACE"), os.Getenv("STREAM_ADDRESS"))}
	server.Config = &http.Server{Handler: NewServer(ServerConfig{
		Genesis: network.Genesis, Replica: source.Reader, Log: quiet,
		Health: func() rpc.Health { return rpc.Health{CaughtUp: true} },
	})}
	server.Start()
	follower := NewFollower(FollowerConfig{Genesis: network.Genesis, Store: node.Store, Replica: node.Writer, Seeds: []string{server.URL}, Log: quiet})
	go func() { _ = follower.Run(b.Context()) }()

	var arrived sync.Map
	go func() {
		for seq := uint64(1); b.Context().Err() == nil; {
			changed := node.Changed()
			for ; seq <= node.Tips().Shown.Seq; seq++ {
				arrived.Store(seq, time.Now())
			}
			<-changed
		}
	}()
	for follower.Health().Upstream == "" {
		time.Sleep(chain.PartialInterval)
	}
	shown, stale := []time.Time{{}}, 0
	purchases := make([]chain.Purchase, rate/10)
	beat := time.Tick(chain.PartialInterval)
	propose := func() {
		for i := range purchases {
			purchases[i] = network.Purchase(rand.IntN(accounts), rand.IntN(accounts), chain.Amount(200+rand.IntN(999)))
			purchases[i].Reference = fmt.Sprint("o", 1000+rand.IntN(9000))
		}
		executed := source.Build(false, purchases...)
		source.Adopt(executed)
		<-beat
		shown = append(shown, time.Now())
		source.Show(executed.Header.Seq)
		time.Sleep(chain.PartialInterval / 2)
		source.LockAt(executed.Header.Seq)
	}
	for range warmUp {
		propose()
	}
	for b.Loop() {
		if propose(); follower.Health().Stale {
			stale++
		}
	}
	time.Sleep(time.Second)
	var waits []time.Duration
	for seq := warmUp + 1; seq < len(shown); seq++ {
		at, _ := arrived.LoadOrStore(uint64(seq), time.Now())
		waits = append(waits, at.(time.Time).Sub(shown[seq]))
	}
	slices.Sort(waits)
	for name, rank := range map[string]int{"p50-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "worst-ms": len(waits) - 1} {
		b.ReportMetric(waits[rank].Seconds()*1000, name)
	}
	b.ReportMetric(float64(len(encodeFrame(&source.Head().Frame, network))), "bytes")
	b.ReportMetric(100*float64(stale)/float64(len(waits)), "%stale")
	b.ReportMetric(0, "ns/op")
}

// listenIn listens in another network namespace, on a thread that is not used again.
func listenIn(b *testing.B, namespace, address string) (listener net.Listener) {
	failed := make(chan error)
	go func() {
		runtime.LockOSThread()
		handle, err := unix.Open("/run/netns/"+namespace, unix.O_RDONLY, 0)
		if err == nil {
			err = unix.Setns(handle, unix.CLONE_NEWNET)
		}
		if err == nil {
			listener, err = net.Listen("tcp", address)
		}
		failed <- err
	}()
	if err := <-failed; err != nil {
		b.Fatal(err)
	}
	return listener
}
