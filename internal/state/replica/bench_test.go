package replica_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// The benchmarks replay 25,000 payments a second among 3 million accounts, all equally likely.
const (
	benchAccounts = 3_000_000
	benchPayments = 2500 // in a partial block
	benchBlocks   = 140
)

// benchChain returns a genesis on disk, and the encoded frames and the certificates of a chain on it.
func benchChain(b *testing.B) (*genesis.Genesis, [][]byte, []*chain.Certificate) {
	source := rand.NewChaCha8([32]byte{})
	accounts := make([]chain.Account, benchAccounts)
	for i := range accounts {
		_, _ = source.Read(accounts[i].Address[:])
		accounts[i].Balance = chaintest.Funds
	}
	network, dir := chaintest.NewNetwork(40, 0, firstSlot), b.TempDir()
	built, err := genesis.Build(network.Network.Genesis, accounts)
	if err == nil {
		err = built.Save(dir)
	}
	if network.Genesis, _ = genesis.Load(dir); err != nil || network.Genesis == nil {
		b.Fatal("no genesis: ", err)
	}
	leader, random := network.NewNode(replica.Options{}), rand.New(source)
	var frames [][]byte
	var certificates []*chain.Certificate
	for range benchBlocks * chain.PartialsPerBlock {
		purchases := make([]chain.Purchase, benchPayments)
		for i := range purchases {
			purchases[i] = chain.Purchase{
				Payer: accounts[random.IntN(benchAccounts)].Address, Payee: accounts[random.IntN(benchAccounts)].Address,
				Amount: chain.Amount(random.IntN(1e6) + 1), Reference: fmt.Sprintf("%08x", random.Uint32()),
				Expiry: chain.ExpiryAt(network.Slot.Start().Add(chain.DefaultLifetime)),
			}
			_, _ = source.Read(purchases[i].Salt[:])
		}
		executed := leader.Propose(purchases...)
		leader.LockAt(executed.Header.Seq)
		frames = append(frames, leader.AppendFrame(nil, &executed.Frame))
		certificates = append(certificates, leader.Certificate(executed.Header.Seq))
	}
	return network.Genesis, frames, certificates
}

// BenchmarkFollow measures a replica on Pebble, with lazy roots as in a read node and without.
// Run it with -benchtime 1x.
func BenchmarkFollow(b *testing.B) {
	g, frames, certificates := benchChain(b)
	for _, lazy := range []bool{true, false} {
		b.Run(fmt.Sprint("lazy=", lazy), func(b *testing.B) {
			for b.Loop() {
				benchFollow(b, g, frames, certificates, replica.Options{LazyRoots: lazy})
			}
		})
	}
}

// BenchmarkCatchUp measures the Writer's part in taking history in brief, with no chores done beside it.
func BenchmarkCatchUp(b *testing.B) {
	g, encoded, certificates := benchChain(b)
	var busy time.Duration
	for b.Loop() {
		node := (&chaintest.Network{Genesis: g}).NewNode(replica.Options{})
		for i, data := range encoded {
			frame, err := node.DecodeFrame(data)
			if err != nil {
				b.Fatal(err)
			}
			start := time.Now()
			executed, err := node.VerifyDecoded(node.Head(), frame)
			if err != nil {
				b.Fatal(err)
			}
			node.Adopt(executed)
			node.Lock(certificates[i])
			node.MergeOld()
			busy += time.Since(start)
		}
	}
	b.ReportMetric(float64(busy)/float64(b.N*len(encoded)*benchPayments), "writer-ns/payment")
}

func benchFollow(b *testing.B, g *genesis.Genesis, frames [][]byte, certificates []*chain.Certificate, options replica.Options) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	heap, cpu, written := liveHeap(), cpuTime(), bytesWritten()
	s, err := store.Open(b.TempDir(), g.Network.ID)
	check(err)
	defer s.Close()
	r, err := replica.Open(g, s, options)
	check(err)
	calls, size := map[string][]time.Duration{}, 0
	timed := func(name string, call func()) {
		start := time.Now()
		call()
		calls[name] = append(calls[name], time.Since(start))
	}
	for i, data := range frames {
		var frame replica.Decoded
		var executed *replica.Executed
		timed("decode", func() { frame, err = r.DecodeFrame(data) })
		check(err)
		timed("verify", func() { executed, err = r.VerifyDecoded(r.Head(), frame) })
		check(err)
		timed("adopt", func() { r.Adopt(executed) })
		timed("lock", func() { r.Lock(certificates[max(i-1, 0)]) })
		for more := true; more; {
			timed("work", func() { more = r.Work() })
		}
		timed("commit", s.Commit)
		if checkpoint := r.Checkpoint(); checkpoint != nil {
			timed("save", func() { check(checkpoint.Save()) })
		}
		size += len(data)
	}
	payments := float64(len(frames) * benchPayments)
	_, snapshot, _ := r.Snapshots.Snapshot()
	b.ReportMetric(float64((cpuTime()-cpu).Nanoseconds())/payments, "cpu-ns/payment")
	b.ReportMetric(float64(size)/payments, "frame-B/payment")
	b.ReportMetric(float64(bytesWritten()-written)/payments, "written-B/payment")
	b.ReportMetric(float64(liveHeap()-heap)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(snapshot)/(1<<20), "snapshot-MiB")
	runtime.KeepAlive(r)
	timed("open", func() { _, err = replica.Open(g, s, options) })
	check(cmp.Or(err, s.Err()))
	logCalls(b, calls, payments)
}

func logCalls(b *testing.B, calls map[string][]time.Duration, payments float64) {
	for _, name := range []string{"decode", "verify", "adopt", "lock", "work", "commit", "save", "open"} {
		times, total := slices.Sorted(slices.Values(calls[name])), time.Duration(0)
		for _, took := range times {
			total += took
		}
		b.Logf("%-6s %4.0f ns/payment; a call: p99 %v, max %v", name, float64(total)/payments, times[len(times)*99/100], times[len(times)-1])
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// bytesWritten counts what the process has written to files, or 0 where the system does not say.
func bytesWritten() (n int64) {
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(regexp.MustCompile(`wchar: \d+`).Find(text)), "wchar: %d", &n)
	return n
}
