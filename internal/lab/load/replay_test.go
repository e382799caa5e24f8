package load

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/node/heap"
	"kestrel/internal/node/parallel"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

var (
	replayRate     = flag.Float64("replay.rate", 400_000, "payments a second")
	replayDuration = flag.Duration("replay.duration", 24*time.Second, "of the recording, of which the second half is measured. Payments begin to expire after 10 s")
	replayAccounts = flag.Int("replay.accounts", 3_000_000, "opening accounts")
	replayRetail   = flag.Bool("replay.retail", false, "the retail mix, with a busy shop and new accounts")
	replayAhead    = flag.Bool("replay.ahead", true, "execute and stream during the beat")
	replayReader   = flag.Bool("replay.reader", false, "add a read node, which shares the processors")
	replayIdle     = flag.Int("replay.idle", 0, "so many more accounts, which only take memory. It rules out a read node and a recovery")
	replayRecovery = flag.Bool("replay.recovery", false, "afterwards, time a restart and another validator's catching up")
	replayFile     = flag.String("replay.file", "", "keep the recording in this file, or take it from there and ignore the rate, the duration and the mix")
	replayProfile  = flag.String("replay.profile", "", "write a processor profile of the measured half, with a label for the read node")
	replayReserve  = flag.Uint64("replay.reserve", 0, "MiB of memory to reserve")
)

// BenchmarkReplay plays the sub-blocks of 40 lanes to one validator's stages, each at its time. docs/testing.md says what it leaves out.
func BenchmarkReplay(b *testing.B) {
	recording := kept(b, *replayFile, func() *tape { return record(b, *replayRate, *replayDuration, *replayAccounts, *replayRetail) }).load(b)
	for b.Loop() {
		origin := recording.withIdleAccounts(*replayIdle)
		reserved, release := context.WithCancel(b.Context())
		if *replayReserve > 0 {
			<-heap.Reserve(reserved, *replayReserve*heap.MiB)
		}
		stop := profileAfter(b, recording.Duration/2, *replayProfile)
		r := recording.play(b, origin, *replayAhead, *replayReader)
		stop()
		for name, waits := range map[string]*Waits{"checked": &r.checked, "executed": &r.executed, "synced": &r.synced, "beat-to-signed": &r.signed, "beat-to-read": &r.read} {
			b.ReportMetric(float64(waits.Quantile(0.5)), name+"-p50-ms")
			b.ReportMetric(float64(waits.Quantile(0.99)), name+"-p99-ms")
		}
		b.ReportMetric(r.cpu.Seconds()*1e6/float64(r.measured), "cpu-µs/payment")
		b.ReportMetric(100*r.loopBusy.Seconds()/r.lasted.Seconds(), "loop-busy-%")
		b.ReportMetric(float64(r.measured)/r.lasted.Seconds(), "payments/s")
		b.ReportMetric(float64(r.peakMemory())/(1<<30), "peak-GiB")
		if *replayRecovery {
			b.ReportMetric(r.restart(), "restart-payments/s")
			b.ReportMetric(r.catchUp(), "catch-up-payments/s")
		}
		b.ReportMetric(100*float64(r.paid)/float64(r.payments), "paid-%")
		release()
	}
}

// profileAfter does nothing without a path.
func profileAfter(t testing.TB, delay time.Duration, path string) (stop func()) {
	if path == "" {
		return func() {}
	}
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(delay, func() {
		if err := pprof.StartCPUProfile(file); err != nil {
			t.Error(err)
		}
	})
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}
}

func TestAReplayExecutesEveryRecordedPaymentAndKeepsTheirPace(t *testing.T) {
	realclock.Need()
	recording := record(t, 2000, 1500*time.Millisecond, 5000, true).load(t)
	began := time.Now()
	r := recording.play(t, nil, true, true)
	if r.payments != recording.payments || r.paid < r.payments*8/10 || r.measured == 0 || r.Locked().Header.Block < 2 || time.Since(began) < recording.Duration {
		t.Errorf("of %d payments it executed %d, paid %d and measured %d, up to block %d, in %v", recording.payments, r.payments, r.paid, r.measured, r.Locked().Header.Block, time.Since(began))
	}
	if got := r.reader.Head().Header; got != r.Head().Header {
		t.Errorf("the read node has got to partial block %d", got.Seq)
	}
	r.restart()
	r.catchUp()
}

const (
	replayLanes = 40
	// replayBatch is about how many signatures a validator checks at once under load.
	replayBatch = 512
	// lockLag is how many partial blocks the lock is behind, so that execution meets as many layers as in a network.
	lockLag = 3
	never   = 1 << 40
)

// A replay is one validator's stages, which run side by side as in the real one: checks on all processors, the loop, the syncs and the chores.
type replay struct {
	*recording
	*chaintest.Node
	t     testing.TB
	start time.Time
	// planned begins the next partial block. It is the loop's.
	planned []pooledSub
	ahead   bool
	woken   chan struct{}
	// reader may be nil. beats has the time of each partial block that it is to fetch.
	reader *chaintest.Node
	beats  chan shownPartial

	mu sync.Mutex
	// pool holds the checked sub-blocks, and unsynced the executed ones.
	pool, unsynced []pooledSub
	syncedSeq      atomic.Uint64

	// The waits count from a sub-block's time, once for each. They and the figures up to lasted are of the recording's second half.
	checked, executed, synced Waits
	// These two count from a beat.
	signed, read          Waits
	measured              int
	cpu, loopBusy, lasted time.Duration
	payments, paid        int
}

type pooledSub struct {
	at       time.Duration
	sub      *chain.SubBlock
	prepared replica.Prepared
}

func (rec *recording) play(t testing.TB, origin *ledger.Ledger, ahead, withReader bool) *replay {
	r := &replay{recording: rec, t: t, Node: rec.network.NewNodeIn(t.TempDir(), replica.Options{
		SideBySide: parallel.For, InOrder: parallel.InOrder, Origin: origin, CheckpointEvery: never, CheckpointPhase: rec.savedBlock(),
	})}
	t.Cleanup(func() { r.Store.Close() })
	r.ahead, r.woken, r.beats = ahead, make(chan struct{}, 1), make(chan shownPartial, 1<<16)
	if withReader {
		r.reader = rec.network.NewNode(replica.Options{SideBySide: parallel.For, InOrder: parallel.InOrder, CheckpointEvery: never, LazyRoots: true})
	}
	runtime.GC()
	batches, syncs := make(chan []recordedSub, len(rec.Subs)), make(chan uint64, 1<<16)
	r.start = time.Now()
	var stages sync.WaitGroup
	stages.Go(func() { r.deliver(t.Context(), batches) })
	for range runtime.GOMAXPROCS(0) {
		stages.Go(func() { r.check(batches) })
	}
	stages.Go(func() { r.sync(syncs) })
	stages.Go(r.speculate)
	if withReader {
		stages.Go(func() { pprof.Do(t.Context(), pprof.Labels("node", "reader"), r.follow) })
	}
	r.loop(syncs)
	close(r.woken)
	close(r.beats)
	close(syncs)
	stages.Wait()
	return r
}

// savedBlock is that of the validator's one checkpoint, early in the measured half.
func (rec *recording) savedBlock() uint64 { return uint64(rec.Duration/chain.SlotDuration)/2 + 1 }

func (r *replay) now() time.Duration { return time.Since(r.start) }

// note needs the lock.
func (r *replay) note(waits *Waits, subs []pooledSub) {
	for _, sub := range subs {
		if sub.at >= r.Duration/2 {
			waits.Add(InMillis(r.now() - sub.at))
		}
	}
}

// deliver never waits for the validator, so one that is too slow falls behind.
func (r *replay) deliver(ctx context.Context, batches chan<- []recordedSub) {
	const linger = 25 * time.Millisecond
	defer close(batches)
	for rest := r.Subs; len(rest) > 0; {
		count := 0
		for size := 0; count < len(rest) && size < replayBatch && rest[count].At-rest[0].At < linger; count++ {
			size += rest[count].Size
		}
		wait.For(ctx, rest[count-1].At-r.now())
		batches <- rest[:count]
		rest = rest[count:]
	}
}

func (r *replay) check(batches <-chan []recordedSub) {
	signatures := new(chain.Batch)
	for batch := range batches {
		subs, checked := make([]*chain.SubBlock, len(batch)), make([]pooledSub, len(batch))
		for i := range batch {
			sub, err := chain.Decode[chain.SubBlock](batch[i].Encoded)
			if err != nil {
				panic(fmt.Sprint("a recorded sub-block: ", err)) // The loop would wait for it for ever.
			}
			subs[i] = sub
		}
		if _, bad := lane.VerifySubBlocks(r.network.Network, signatures, subs); len(bad) > 0 {
			r.t.Error("a recorded signature is false")
		}
		for i, sub := range subs {
			checked[i] = pooledSub{batch[i].At, sub, r.Prepare(sub.Payments)}
		}
		r.mu.Lock()
		r.pool = append(r.pool, checked...)
		r.note(&r.checked, checked)
		r.mu.Unlock()
	}
}

func (r *replay) sync(requests <-chan uint64) {
	for seq := range requests {
		r.mu.Lock()
		for len(requests) > 0 {
			seq = <-requests
		}
		written := r.unsynced
		r.unsynced = nil
		r.mu.Unlock()
		if err := r.Store.Sync(); err != nil {
			r.t.Error(err)
		}
		r.syncedSeq.Store(seq)
		r.mu.Lock()
		r.note(&r.synced, written)
		r.mu.Unlock()
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for other arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// loop makes a partial block at each beat, or at once if it has missed that, until every payment has executed.
func (r *replay) loop(syncs chan<- uint64) {
	worker, choreDone, stop := startChores(r.t.Context())
	defer stop()
	var from, cpuBefore, busy time.Duration
	var paymentsBefore int
	var saving sync.WaitGroup
	defer saving.Wait()
	for due := chain.PartialInterval; r.payments < r.recording.payments; {
		var began time.Duration
		select {
		case <-r.planTimer(due):
			began = r.now()
			r.plan()
		case <-choreDone:
			began = r.now()
		case <-time.After(due - r.now()):
			began, due = r.now(), due+chain.PartialInterval
			r.beat(syncs, due-chain.PartialInterval)
		}
		worker.Assign(r.Chore())
		r.Store.Commit()
		if checkpoint := r.Checkpoint(); checkpoint != nil {
			saving.Go(func() {
				if err := checkpoint.SaveSlowly(wait.Breather(r.t.Context())); err != nil {
					r.t.Error(err)
				}
			})
		}
		if busy += r.now() - began; from == 0 && began >= r.Duration/2 {
			from, cpuBefore, paymentsBefore, busy = r.now(), processorTime(), r.payments, 0
		}
	}
	r.measured, r.cpu, r.loopBusy, r.lasted = r.payments-paymentsBefore, processorTime()-cpuBefore, busy, r.now()-from
}

// take adds as many of the checked sub-blocks to the plan as a partial block holds, and returns the lists of it all.
func (r *replay) take() (subs []*chain.SubBlock, prepared []replica.Prepared) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all, size := append(r.planned, r.pool...), 0 //nolint:gocritic // The plan grows in place.
	for _, pooled := range all {
		if size += len(pooled.sub.Payments); size > chain.ProposedPayments {
			break
		}
		subs, prepared = append(subs, pooled.sub), append(prepared, pooled.prepared)
	}
	r.planned, r.pool = all[:len(subs)], slices.Clone(all[len(subs):])
	return subs, prepared
}

// beat does to the replica what a validator does for one partial block, and for the lock on an earlier one.
func (r *replay) beat(syncs chan<- uint64, due time.Duration) {
	subs, prepared := r.take()
	taken, head := r.planned, r.Head()
	whole := &chain.Whole{Partial: chain.Partial{Header: head.Header.Child()}, SubBlocks: subs}
	for _, sub := range subs {
		whole.Refs = append(whole.Refs, sub.Ref())
	}
	r.planned = nil
	whole.Term, whole.Index, whole.Closes, whole.Slot = r.Term, head.Header.Index+1, whole.Part == chain.PartialsPerBlock, r.nextSlot()
	if next := whole.StateBlock + 1; whole.Closes || r.RootReady(next) { // A root that is late holds the loop up.
		if root, ok := r.StateRoot(next); ok {
			whole.StateBlock, whole.StateRoot = next, root
		}
	}
	executed, _ := r.ExecuteSubBlocks(head, r.Term.Epoch(), whole.Slot, whole.SubBlocks, prepared)
	whole.Commit(whole.ListsHash(), executed.Receipts, executed.Protocol())
	whole.Ancestors, whole.Count, whole.Receipts = executed.Header.Ancestors, executed.Header.Count, executed.Header.Receipts
	whole.Extension = executed.Header.Extension
	whole.Sign(r.network.Network.ID, r.network.ValidatorKeys[0])
	executed.Header = whole.Header
	r.noteBeat(&r.signed, due)
	r.Adopt(executed)
	r.Store.PutShared(store.Wholes, whole.Seq, r.Bodies.EncodeWhole(whole))
	if r.Show(whole.Seq); r.reader != nil {
		r.beats <- shownPartial{&executed.Frame, due}
	}
	if locked := min(max(whole.Seq, lockLag)-lockLag, r.syncedSeq.Load()); locked > r.Locked().Header.Seq {
		r.Lock(r.network.Certify(&r.At(locked).Header))
	}
	r.Store.Commit()
	r.payments += len(executed.Receipts)
	for i := range executed.Receipts {
		if executed.Receipts[i].Outcome == chain.Paid {
			r.paid++
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(&r.executed, taken)
	r.unsynced = append(r.unsynced, taken...)
	syncs <- whole.Seq
}
