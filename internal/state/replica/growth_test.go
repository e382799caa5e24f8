package replica_test

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
)

var incrementEvery = flag.Int("increments", 10_000, "after how many payments BenchmarkLaterAccounts saves an increment, or 0")

func laterAddress(i int) chain.Address {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	return chain.Address(digest[:])
}

// crowdedLedger returns a ledger in which account 0 has opened so many accounts, with money that it did not have.
func crowdedLedger(network *chaintest.Network, accounts int) *ledger.Ledger {
	l, addresses := network.NewLedger(), make([]chain.Address, accounts)
	parallel.For(accounts/1000, func(run int) {
		for i := 1000 * run; i < 1000*(run+1); i++ {
			addresses[i] = laterAddress(i)
		}
	})
	l.Spread(parallel.For)
	l.OpenAccounts(network.Address(0), addresses, 1000*chain.Unit)
	return l
}

// BenchmarkLaterAccounts saves a ledger of later accounts, and opens it again. It then executes half a minute of 100,000 payments a second between
// evenly drawn accounts, opens it again, and saves the next checkpoint. The largest needs 40 GB of memory. Run it with -benchtime 1x.
func BenchmarkLaterAccounts(b *testing.B) {
	for _, accounts := range []int{3_000_000, 30_000_000, 100_000_000, 300_000_000} {
		b.Run(fmt.Sprint(accounts), func(b *testing.B) {
			network, dir := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 1, 1_000_000), b.TempDir()
			timed := func(unit string, work func()) {
				began := time.Now()
				work()
				b.ReportMetric(time.Since(began).Seconds(), unit)
			}
			options := replica.Options{CheckpointEvery: 64, CheckpointPhase: 1, IncrementEvery: *incrementEvery, Origin: crowdedLedger(network, accounts), SideBySide: parallel.For}
			node := network.NewNodeIn(dir, options)
			timed("s/first-save", func() { node.Finalize(); node.Finalize() })
			options.Origin = nil
			reopen := func(unit string) (heap float64) {
				if err := node.Store.Close(); err != nil {
					b.Fatal(err)
				}
				node = nil
				debug.FreeOSMemory()
				before := liveHeap()
				timed(unit, func() { node = network.NewNodeIn(dir, options) })
				return float64(liveHeap() - before)
			}
			b.ReportMetric(reopen("s/open")/float64(accounts), "B/account")
			cpu, written := cpuTime(), bytesWritten()
			runBlocks(b, network, node, accounts)
			b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s/run")
			b.ReportMetric(float64(bytesWritten()-written)/(1<<20), "MiB/run")
			reopen("s/open-and-replay")
			defer node.Store.Close()
			timed("s/next-save", func() {
				for range 4 {
					node.Finalize()
				}
			})
		})
	}
}

func runBlocks(b *testing.B, network *chaintest.Network, node *chaintest.Node, accounts int) {
	b.Helper()
	const blocks, perPartial = 60, 10_000
	var executing, chores time.Duration
	purchases := make([]chain.Purchase, perPartial)
	for range blocks * chain.PartialsPerBlock {
		for i := range purchases {
			purchases[i] = chain.Purchase{
				Payer: laterAddress(rand.IntN(accounts)), Payee: laterAddress(rand.IntN(accounts)), Amount: 1, Expiry: chain.Expiry(network.Slot/2 + 10),
			}
		}
		began := time.Now()
		executed := node.Build(false, purchases...)
		executing += time.Since(began)
		node.Adopt(executed)
		began = time.Now()
		node.LockAt(executed.Header.Seq)
		chores += time.Since(began)
	}
	b.ReportMetric(float64(executing)/(blocks*chain.PartialsPerBlock*perPartial), "ns/payment-built")
	b.ReportMetric(float64(chores.Milliseconds())/blocks, "ms/merge-and-root")
}
