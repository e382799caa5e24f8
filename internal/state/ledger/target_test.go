package ledger_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
)

// A rig runs a large ledger as a validator does, with one block's partial blocks above the one that is merged.
type rig struct {
	*ledger.Ledger
	b        *testing.B
	accounts int
	random   *rand.Rand
	shops    *rand.Zipf
	slot     chain.Slot
	head     *ledger.Layer
	receipts []chain.Receipt
	parties  []ledger.Parties
	stages   map[string]*stage
	payments int
}

type stage struct{ elapsed, busy, longest time.Duration }

var latest = &chain.Committee{Protocol: chain.LatestProtocol}

func laterAddress(i int) (a chain.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(i+1)*0x9e3779b97f4a7c15)
	return a
}

func newRig(b *testing.B, accounts int) *rig {
	b.Helper()
	o, _ := ledger.NewOpening(ledger.AppendRow(nil, address(1), 1<<62))
	r := &rig{Ledger: ledger.New(o, new(chain.Governance)), b: b, accounts: accounts, random: rand.New(rand.NewPCG(1, 2)), slot: now, stages: map[string]*stage{}}
	r.Spread(parallel.For)
	addresses := make([]chain.Address, accounts)
	for i := range addresses {
		addresses[i] = laterAddress(i)
	}
	r.OpenAccounts(address(1), addresses, 1<<30)
	r.head, r.shops = r.Base(), rand.NewZipf(r.random, 1.01, 20, uint64(accounts/50-1))
	r.Root(chain.Hash{})
	runtime.GC()
	return r
}

// purchase is by any account, at one of the shops, of which a few are far busier than the rest.
func (r *rig) purchase() chain.Purchase {
	return chain.Purchase{Payer: laterAddress(r.random.IntN(r.accounts)), Payee: laterAddress(50 * int(r.shops.Uint64())), Amount: 100, Expiry: r.slot.Second() + 10}
}

// requested pays a till's request, which leaves a record until it expires.
func (r *rig) requested() chain.Purchase {
	p := r.purchase()
	copy(p.Salt[:], chain.RequestMark)
	return p
}

func busyTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *rig) timed(name string, work func()) {
	if r.stages[name] == nil {
		r.stages[name] = new(stage)
	}
	s, busy, began := r.stages[name], busyTime(), time.Now()
	work()
	took := time.Since(began)
	*s = stage{s.elapsed + took, s.busy + busyTime() - busy, max(s.longest, took)}
}

func (r *rig) block(perPartial int, draw func() chain.Purchase) {
	closing := r.head
	r.slot++
	for range chain.PartialsPerBlock {
		r.receipts = r.receipts[:0]
		for range perPartial {
			p := draw()
			copy(p.Salt[len(chain.RequestMark):], binary.BigEndian.AppendUint64(make([]byte, 0, 8), r.random.Uint64()))
			r.receipts = append(r.receipts, chain.Receipt{ID: p.ID(chain.Hash{}), Purchase: p})
		}
		r.timed("find", func() { r.parties = r.Resolve(r.parties[:0], r.receipts) })
		r.timed("execute", func() { r.head = r.Execute(r.head, latest, r.slot, r.receipts, r.parties) })
		if r.payments += perPartial; perPartial > 0 && r.receipts[0].Outcome != chain.Paid {
			r.b.Fatalf("a %s is %v", r.receipts[0].Kind().Name, r.receipts[0].Outcome)
		}
	}
	for done := false; !done; {
		r.timed("merge", func() { done = r.Merge(closing, new(sync.Mutex)) })
	}
	r.timed("merge", func() { r.Forget() })
	for done := false; !done; {
		r.timed("root", func() { done = r.Hash() })
	}
}

// measure logs each stage's elapsed and processor time for a payment, and its longest step.
func (r *rig) measure(name string, blocks, perPartial int, draw func() chain.Purchase) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.stages, r.payments = map[string]*stage{}, 0
	for range blocks {
		r.block(perPartial, draw)
	}
	runtime.ReadMemStats(&after)
	line := name + ":"
	for _, name := range []string{"find", "execute", "merge", "root"} {
		s := r.stages[name]
		line += fmt.Sprintf(" %s %d ns (busy %d, step %.1f ms),", name, int(s.elapsed)/r.payments, int(s.busy)/r.payments, s.longest.Seconds()*1000)
	}
	r.b.Logf("%s %d B allocated", line, int(after.TotalAlloc-before.TotalAlloc)/r.payments)
}

// BenchmarkTarget times each stage of the ledger at 250,000 payments a second, with the replay
// memory full. Run it with -benchtime 1x. It needs about 7 GB for each 100 million accounts.
func BenchmarkTarget(b *testing.B) {
	const perPartial = 25_000
	for _, millions := range []int{3, 100, 300} {
		b.Run(fmt.Sprint(millions, "M"), func(b *testing.B) {
			r := newRig(b, millions*1e6)
			for range 20 {
				r.block(perPartial, r.purchase)
			}
			r.measure("plain", 20, perPartial, r.purchase)
		})
		b.Run(fmt.Sprint("tills-", millions, "M"), func(b *testing.B) {
			r := newRig(b, millions*1e6)
			for range 22 {
				r.block(perPartial, r.requested)
			}
			r.measure("tills", 10, perPartial, r.requested)
		})
	}
}
