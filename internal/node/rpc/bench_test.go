//go:build unix

package rpc_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/node/rpc"
)

// The benchmarks keep their clients in another process, so that this one's CPU
// time is the node's. Run them with -benchtime 1x.

const clientsVariable = "KESTREL_TEST_CLIENTS"

// An errand tells the other process what to do.
type errand struct {
	URL         string
	Shops       int // if not zero, so many subscribe; otherwise Payment is sent
	Quiet       bool
	Returning   bool
	Payment     []byte
	Rate, Sends int
	Compact     bool
}

func TestMain(m *testing.M) {
	var e errand
	if json.Unmarshal([]byte(os.Getenv(clientsVariable)), &e) != nil {
		os.Exit(m.Run())
	}
	switch {
	case e.Returning:
		e.catchUp()
	case e.Shops > 0:
		e.follow()
	default:
		e.send()
	}
}

func (e errand) start(b *testing.B) (io.WriteCloser, *json.Decoder) {
	text, err := json.Marshal(e)
	must(b, err)
	clients := exec.CommandContext(b.Context(), os.Args[0])
	clients.Env, clients.Stderr = append(os.Environ(), clientsVariable+"="+string(text)), os.Stderr
	in, err := clients.StdinPipe()
	must(b, err)
	out, err := clients.StdoutPipe()
	must(b, err)
	must(b, clients.Start())
	b.Cleanup(func() { _ = clients.Wait() })
	return in, json.NewDecoder(out)
}

func sure(err error) {
	if err != nil {
		panic(err)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	sure(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSend measures the cost of each send on one connection: the node's CPU time without the lane's,
// the client's, and the bytes that each end writes to its socket.
func BenchmarkSend(b *testing.B) {
	for _, rate := range []int{500, 5_000, 25_000, 100_000} {
		for _, refusal := range []*api.Error{nil, api.Refusef(api.CodeOverloaded, "the chain is full").After(time.Second)} {
			for _, compact := range []bool{false, true} {
				b.Run(fmt.Sprintf("rate=%d/refused=%t/compact=%t", rate, refusal != nil, compact), func(b *testing.B) {
					benchmarkSend(b, errand{Rate: rate, Sends: 2 * rate, Compact: compact}, refusal)
				})
			}
		}
	}
}

// A sendCost is what a client process measured.
type sendCost struct {
	Took, CPU time.Duration
	Written   int
}

func benchmarkSend(b *testing.B, e errand, refusal *api.Error) {
	f, began := startOnLoopback(b, rpc.Limits{}), time.Now()
	f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
		// As in a busy lane, a new sub-block begins every few milliseconds.
		mark := chain.Mark{Epoch: 1, Number: 100_000 + uint64(time.Since(began)/(5*time.Millisecond))}
		reply(api.Acceptance{Mark: mark, LastSlot: f.Slot}, refusal)
	})
	e.URL, e.Payment = f.node.URL, f.sign(f.Purchase(0, 1, 1)).Append(nil)
	cpuBefore, writtenBefore := cpuTime(), bytesWritten()
	_, out := e.start(b)
	var cost sendCost
	must(b, out.Decode(&cost))
	for name, total := range map[string]float64{
		"node-µs": float64((cpuTime() - cpuBefore).Microseconds()), "client-µs": float64(cost.CPU.Microseconds()),
		"up-B": float64(cost.Written), "down-B": float64(bytesWritten() - writtenBefore),
	} {
		b.ReportMetric(total/float64(e.Sends), name+"/send")
	}
	b.ReportMetric(float64(len(e.Payment)), "B/payment")
	b.ReportMetric(float64(e.Sends)/cost.Took.Seconds(), "sends/s")
}

// bytesWritten returns how much this process has written, or zero on a system other than Linux.
func bytesWritten() (written int) {
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", new(int), &written)
	return written
}

func (e errand) send() {
	conn, err := client.Dial(context.Background(), e.URL)
	sure(err)
	var unanswered sync.WaitGroup
	unanswered.Add(e.Sends)
	began, cpuBefore := time.Now(), cpuTime()
	for i := range e.Sends {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(e.Rate))))
		if e.Compact {
			conn.Send(chain.ID{}, e.Payment, func(*api.Payment, error) { unanswered.Done() })
			continue
		}
		conn.Go(api.MethodSend, api.SendParams{Payment: e.Payment}, func(result []byte, err error) {
			if err == nil {
				sure(client.Decode(result, new(api.Payment)))
			}
			unanswered.Done()
		})
	}
	unanswered.Wait()
	sure(json.NewEncoder(os.Stdout).Encode(sendCost{time.Since(began), cpuTime() - cpuBefore, bytesWritten()}))
}

func shop(i int) (address chain.Address) {
	binary.BigEndian.PutUint32(address[16:], uint32(i))
	return address
}

// BenchmarkShops measures the time from a partial block's showing to its receipts' arrival,
// for 10,000 shops' connections that share 25,000 payments a second evenly.
func BenchmarkShops(b *testing.B) {
	for _, quiet := range []bool{false, true} {
		b.Run(fmt.Sprint("quiet=", quiet), func(b *testing.B) {
			const shops, partials = 10_000, 80
			f := startOnLoopback(b, rpc.Limits{})
			in, out := errand{URL: f.node.URL, Shops: shops, Quiet: quiet}.start(b)
			var ms [3]float64
			must(b, out.Decode(&ms))
			before, began := cpuTime(), time.Now()
			shown := f.stream(partials, shops)
			b.ReportMetric(float64(cpuTime()-before)/float64(time.Since(began)), "cores")
			must(b, json.NewEncoder(in).Encode(shown))
			must(b, out.Decode(&ms))
			for i, name := range []string{"p50-ms", "p99-ms", "max-ms"} {
				b.ReportMetric(ms[i], name)
			}
		})
	}
}

// stream grows the chain in real time, and returns when each partial block was shown.
func (f *fixture) stream(partials, shops int) map[uint64]time.Time {
	shown, purchase := map[uint64]time.Time{}, f.Purchase(0, 0, 1)
	purchase.Expiry += 45
	tick := time.Tick(chain.PartialInterval)
	for range partials {
		purchases := make([]chain.Purchase, 2500)
		for i := range purchases {
			purchase.Payee, purchase.Reference = shop(rand.N(shops)), fmt.Sprint(rand.Uint64())
			purchases[i] = purchase
		}
		executed := f.node.Build(false, purchases...)
		f.node.Adopt(executed)
		<-tick
		shown[executed.Header.Seq] = time.Now()
		f.node.Show(executed.Header.Seq)
		time.Sleep(40 * time.Millisecond)
		f.node.LockAt(executed.Header.Seq)
	}
	time.Sleep(chain.PartialInterval)
	return shown
}

func (e errand) follow() {
	type arrival struct {
		seq uint64
		at  time.Time
	}
	arrivals, count := make([]arrival, 1<<20), new(atomic.Int64)
	for i := range e.Shops {
		conn, err := client.Dial(context.Background(), e.URL)
		sure(err)
		_, err = conn.Subscribe(context.Background(), api.SubscribeParams{Accounts: []chain.Address{shop(i)}, Quiet: e.Quiet}, func(event api.Event) {
			for range event.Receipts {
				arrivals[count.Add(1)-1] = arrival{event.Position.Seq, time.Now()}
			}
		})
		sure(err)
	}
	fmt.Println("null")
	var shown map[uint64]time.Time
	sure(json.NewDecoder(os.Stdin).Decode(&shown))
	var ms []float64
	for _, a := range arrivals[:count.Load()] {
		ms = append(ms, a.at.Sub(shown[a.seq]).Seconds()*1000)
	}
	slices.Sort(ms)
	sure(json.NewEncoder(os.Stdout).Encode([]float64{ms[len(ms)/2], ms[len(ms)*99/100], ms[len(ms)-1]}))
}

// BenchmarkReturningShops measures how many of 10,000 shops, all 3 s behind at once,
// are current within 15 s while the chain moves on, and how long the last of those took.
func BenchmarkReturningShops(b *testing.B) {
	const shops = 10_000
	f := startOnLoopback(b, rpc.Limits{})
	in, out := errand{URL: f.node.URL, Shops: shops, Returning: true}.start(b)
	var report [2]float64
	must(b, out.Decode(&report))
	f.stream(30, shops)
	must(b, json.NewEncoder(in).Encode(nil))
	f.stream(150, shops)
	must(b, in.Close())
	must(b, out.Decode(&report))
	b.ReportMetric(report[0], "current")
	b.ReportMetric(report[1], "seconds")
}

func (e errand) catchUp() {
	conns := make([]*client.Conn, e.Shops+1)
	for i := range conns {
		var err error
		conns[i], err = client.Dial(context.Background(), e.URL)
		sure(err)
	}
	var head, current, took atomic.Int64
	_, err := conns[e.Shops].Subscribe(context.Background(), api.SubscribeParams{NoReceipts: true}, func(event api.Event) {
		head.Store(max(head.Load(), int64(event.Position.Seq)))
	})
	sure(err)
	fmt.Println("null")
	sure(json.NewDecoder(os.Stdin).Decode(new(any)))
	began, behind := time.Now(), head.Load()
	for i, conn := range conns[:e.Shops] {
		go func() {
			arrive := sync.OnceFunc(func() { current.Add(1); took.Store(int64(time.Since(began))) })
			params := api.SubscribeParams{Accounts: []chain.Address{shop(i)}, FromSeq: 1, Quiet: true}
			_, err := conn.Subscribe(context.Background(), params, func(event api.Event) {
				if int64(event.Position.Seq) >= max(head.Load(), behind) {
					arrive()
				}
			})
			sure(err)
		}()
	}
	_, err = io.ReadAll(os.Stdin)
	sure(err)
	fmt.Printf("[%d, %f]\n", current.Load(), time.Duration(took.Load()).Seconds())
}
