package load

import (
	"context"
	"flag"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

var (
	historyRate     = flag.Float64("history.rate", 70_000, "payments a second")
	historyDuration = flag.Duration("history.duration", 20*time.Second, "of the history")
	historyAccounts = flag.Int("history.accounts", 1_000_000, "opening accounts")
)

// BenchmarkTakingRetailHistory has a replica on Pebble take the retail mix from its receipts, as fast as it can.
// A validator computes the state roots, and a read node does not. A profile has the label "node".
func BenchmarkTakingRetailHistory(b *testing.B) {
	history := retailHistory(b, *historyRate, *historyDuration, *historyAccounts)
	for _, node := range []string{"validator", "reader"} {
		b.Run(node, func(b *testing.B) {
			var took, cpu time.Duration
			for b.Loop() {
				n := history.network.NewNodeIn(b.TempDir(), replica.Options{SideBySide: parallel.For, InOrder: parallel.InOrder, CheckpointEvery: never, LazyRoots: node == "reader"})
				runtime.GC()
				began, cpuBefore := time.Now(), processorTime()
				pprof.Do(b.Context(), pprof.Labels("node", node), func(ctx context.Context) { history.feed(ctx, b, n) })
				took, cpu = took+time.Since(began), cpu+processorTime()-cpuBefore
				if root, _ := n.StateRoot(n.Final().Header.Block); root != history.root {
					b.Fatal("the state root differs")
				}
				n.Store.Close()
			}
			payments := float64(b.N * history.payments)
			b.ReportMetric(payments/took.Seconds(), "payments/s")
			b.ReportMetric(cpu.Seconds()*1e6/payments, "cpu-µs/payment")
		})
	}
}

// A storedHistory is a chain as one validator sends it to another in brief.
type storedHistory struct {
	network  *chaintest.Network
	partials []storedPartial
	payments int
	root     chain.Hash
}

type storedPartial struct {
	header      chain.Header
	receipts    []byte
	certificate *chain.Certificate
}

func retailHistory(b *testing.B, rate float64, duration time.Duration, accounts int) *storedHistory {
	shape := Shape{Validators: replayLanes, Accounts: accounts, Balance: 1000 * chain.Unit}
	l := &Load{config: Config{Balance: shape.Balance, Schedule: Mix(1, rate, duration, shape).WithRetail(1, shape)}}
	l.survey = l.config.Schedule.survey(shape)
	l.start.Store(new(time.Unix(1_800_000_000, 0)))
	l.makeSigners(max(accounts, len(l.survey.keys)))
	l.desks.capped.Store(true)
	opening := make([]chain.Account, accounts)
	parallel.For(accounts, func(i int) { opening[i] = chain.Account{Address: l.address(uint32(i)), Balance: shape.Balance} })
	h := &storedHistory{network: chaintest.NewNetworkIn(chain.LatestProtocol, replayLanes, 0, chain.SlotAt(l.chainTime(0)))}
	var err error
	if h.network.Genesis, err = genesis.Build(h.network.Network.Genesis, opening); err != nil {
		b.Fatal(err)
	}
	l.network = h.network.Network
	leader, paid := h.network.NewNode(replica.Options{SideBySide: parallel.For, CheckpointEvery: never}), 0
	for _, receipts := range l.partialsOf(l.config.Schedule) {
		header := leader.ProposeReceipts(receipts).Header
		leader.LockAt(header.Seq)
		stored, err := leader.StoredReceipts(&header)
		if err != nil {
			b.Fatal(err)
		}
		h.partials, h.payments = append(h.partials, storedPartial{header, stored, leader.Certificate(header.Seq)}), h.payments+len(receipts)
		paid += len(slices.DeleteFunc(slices.Clone(receipts), func(r chain.Receipt) bool { return r.Outcome != chain.Paid }))
	}
	if paid < h.payments*8/10 {
		b.Fatalf("only %d of %d payments were paid", paid, h.payments)
	}
	h.root, _ = leader.StateRoot(leader.Final().Header.Block)
	return h
}

// feed does what a validator's loop does with history. One goroutine decodes ahead, as a link's does.
func (h *storedHistory) feed(ctx context.Context, t testing.TB, n *chaintest.Node) {
	worker, _, stop := startChores(ctx)
	defer stop()
	frames := make(chan replica.Decoded, 2)
	go func() {
		defer close(frames)
		for i := range h.partials {
			if frame, err := n.DecodeReceipts(&h.partials[i].header, h.partials[i].receipts); err == nil {
				frames <- frame
			}
		}
	}()
	for frame := range frames {
		executed, err := n.VerifyDecoded(n.Head(), frame)
		if err != nil {
			t.Fatal(err)
		}
		n.Adopt(executed)
		n.Lock(h.partials[executed.Header.Seq-1].certificate)
		n.MergeOld()
		worker.Assign(n.Chore())
		n.Store.Commit()
	}
}
