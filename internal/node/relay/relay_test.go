package relay

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

const patience = 60 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// A rig has a chain that grows while the test waits, and a network in memory.
type rig struct {
	*testing.T
	net     *memnet.Net
	network *chaintest.Network
	source  *chaintest.Node
	// purchases is how many each partial block holds.
	purchases int
	// outOfOrder, if set, stands in for the kernel's count.
	outOfOrder func(net.Conn) uint32
	// trusted is that of each read node that is started from now on.
	trusted Networks
	// suspended is how long the read nodes' host is said to have been suspended.
	suspended atomic.Int64
	// log, if set, is that of the read nodes.
	log *slog.Logger
	// trace, if set, is called on their own goroutines before each execution.
	trace monitor.Tracer
}

func newRig(t *testing.T, options replica.Options) *rig {
	network := chaintest.NewNetwork(3, 4, 1000)
	return &rig{T: t, net: memnet.New(), network: network, source: network.NewNode(options), purchases: 1}
}

func (r *rig) server() *httptest.Server { return r.net.UnstartedServer(nil) }

// serve returns the URL of a handler, and how to kill it.
func (r *rig) serve(server *httptest.Server, handler http.Handler) (url string, kill func()) {
	ctx, cancel := context.WithCancel(context.Background())
	server.Config.Handler, server.Config.BaseContext = handler, func(net.Listener) context.Context { return ctx }
	server.Start()
	kill = func() { cancel(); server.Close() }
	r.Cleanup(kill)
	return server.URL, kill
}

type validator struct {
	*Server
	url         string
	kill        func()
	stale, slow atomic.Bool
	submitted   chan func(api.Acceptance, *api.Error)
	// lane, if set, takes the payments in place of submitted.
	lane atomic.Pointer[rpctest.Interceptor]
}

func (r *rig) validator() *validator {
	v := &validator{submitted: make(chan func(api.Acceptance, *api.Error), 1)}
	v.Server = NewServer(ServerConfig{
		Genesis: r.network.Genesis, Replica: r.source.Reader, Log: quiet,
		Health: func() rpc.Health {
			return rpc.Health{CaughtUp: true, Stale: v.stale.Load(), Slow: v.slow.Load(), Lane: 2}
		},
		Submit: func(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if lane := v.lane.Load(); lane != nil {
				(*lane)(payment, reply)
			} else {
				v.submitted <- reply
			}
		},
	})
	v.url, v.kill = r.serve(r.server(), v.Server)
	return v
}

type reader struct {
	*Follower
	node *chaintest.Node
	url  string
}

func (r *rig) reader(seeds ...string) *reader {
	return r.readerOn(r.network.NewNode(replica.Options{LazyRoots: true}), seeds...)
}

// readerOn starts a read node that already has some chain.
func (r *rig) readerOn(node *chaintest.Node, seeds ...string) *reader {
	server := r.server()
	follower := NewFollower(FollowerConfig{
		Genesis: r.network.Genesis, Store: node.Store, Replica: node.Writer, Seeds: seeds,
		Advertise: "http://" + server.Listener.Addr().String(), Trusted: r.trusted, Net: r.net, Log: cmp.Or(r.log, quiet), Trace: r.trace,
	})
	follower.server.suspended = func() time.Duration { return time.Duration(r.suspended.Load()) }
	if r.outOfOrder != nil {
		follower.outOfOrder = r.outOfOrder
	}
	url, _ := r.serve(server, follower.Server())
	var running sync.WaitGroup
	running.Go(func() {
		if err := follower.Run(r.Context()); err != nil {
			r.Error(err)
		}
	})
	r.Cleanup(running.Wait)
	return &reader{Follower: follower, node: node, url: url}
}

// line starts a validator, a read node that follows it, and another that follows that one. Each may dial only
// its seed. Otherwise whichever is first takes the validator's one place, and the tree may form the other way up.
func (r *rig) line() (middle, leaf *reader) {
	r.trusted = elsewhere
	middle = r.reader(r.validator().url)
	return middle, r.reader(middle.url)
}

func (r *rig) grow() {
	purchases := make([]chain.Purchase, r.purchases)
	for i := range purchases {
		purchases[i] = r.network.Purchase(0, 1, 1)
	}
	link := r.source.Propose(purchases...)
	r.source.LockAt(link.Header.Seq)
}

// await polls, and if the chain is to grow, adds a partial block every tenth of a second.
// It goes by the clock, because read nodes rightly call a chain stale that lags its own slots.
func (r *rig) await(what string, grow bool, done func() bool) {
	r.Helper()
	for due, deadline := time.Now(), time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			r.Fatalf("never saw %s", what)
		}
		if grow && !time.Now().Before(due) {
			r.grow()
			due = due.Add(chain.PartialInterval)
		}
		time.Sleep(chain.PartialInterval / 10)
	}
}

func (r *rig) awaitCurrent(readers ...*reader) {
	r.Helper()
	for _, reader := range readers {
		target := r.source.Tips().Shown.Seq + 1
		r.await("a current read node", true, func() bool {
			health := reader.Health()
			return reader.node.Tips().Locked.Seq >= target && health.CaughtUp && !health.Stale
		})
	}
}

func encodeFrame(f *chain.Frame, network *chaintest.Network) []byte {
	return network.NewNode(replica.Options{}).AppendFrame([]byte{kindFrame}, f)
}

func count(counter prometheus.Counter) float64 {
	var metric dto.Metric
	_ = counter.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestManyReadersFormABoundedTreeFromOneSeedAndOutliveIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		for range 3 * liveWindow {
			r.grow()
		}
		seed, other := r.validator(), r.validator()
		readers := []*reader{r.reader(seed.url, other.url)}
		for range 11 {
			readers = append(readers, r.reader(seed.url))
		}
		r.awaitCurrent(readers...)
		if followers := seed.followerCount(); followers > tree.ValidatorCapacity.Followers+tree.ValidatorCapacity.Reserve {
			t.Errorf("the validator has %d followers", followers)
		}
		seed.kill()
		r.awaitCurrent(readers...)
		for _, reader := range readers {
			if oldest := reader.node.Tips().Oldest; oldest > 1 || count(reader.lies) > 0 || reader.Health().Lane != 2 {
				t.Errorf("history from %d, %v lies, health %+v", oldest, count(reader.lies), reader.Health())
			}
		}
	})
}

func TestAReaderThatKnowsNobodyFollowsOneWhoLinksToIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		dead := r.validator()
		dead.kill()
		orphan := r.reader(dead.url)
		r.awaitCurrent(r.reader(r.validator().url, orphan.url), orphan)
	})
}

func TestASilentLinkIsLeftAndTheChainResumesWithoutAGap(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		cord := rpctest.NewCord(t.Context(), r.net, r.validator().url)
		reader := r.reader(cord.URL)
		r.awaitCurrent(reader)
		cord.Silence()
		r.await("the read node go stale", true, func() bool { return reader.Health().Stale })
		r.awaitCurrent(reader)
		balance, at := reader.node.Balance(r.network.Address(1), chain.Locked)
		if oldest := reader.node.Tips().Oldest; oldest > 1 || balance != chaintest.Funds+chain.Amount(at.Seq) || reader.Health().Upstream != cord.URL {
			t.Errorf("history from %d, a balance of %v at %d, health %+v", oldest, balance, at.Seq, reader.Health())
		}
	})
}

func TestARevocationReachesTheLeaves(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		middle, leaf := r.line()
		r.awaitCurrent(middle, leaf)
		shows := func(link *replica.Executed) func() bool {
			return func() bool { return leaf.node.Tips().Shown == link.Header }
		}
		locked := r.source.Locked().Header.Seq
		r.source.Propose(r.network.Purchase(2, 3, 7))
		r.await("the doomed branch", false, shows(r.source.Propose()))
		r.source.Fork(locked)
		r.await("its replacement", false, shows(r.source.Propose()))
		if balance, _ := leaf.node.Balance(r.network.Address(3), chain.Provisional); balance != chaintest.Funds {
			t.Errorf("the revoked payment left a balance of %v", balance)
		}
	})
}

func TestASnapshotReplacesHistoryThatIsGoneOrLong(t *testing.T) {
	for name, retain := range map[string]uint64{"gone": 3, "long": 0} {
		memnet.Run(t, name, func(t *testing.T) {
			r := newRig(t, replica.Options{CheckpointEvery: 4, Retain: retain})
			for range map[string]int{"gone": snapshotGain / 2, "long": 2 * snapshotGain}[name] {
				r.grow()
			}
			reader := r.reader(r.validator().url)
			r.awaitCurrent(reader)
			balance, at := reader.node.Balance(r.network.Address(1), chain.Locked)
			if oldest := reader.node.Tips().Oldest; oldest <= 1 || balance != chaintest.Funds+chain.Amount(at.Seq) {
				t.Errorf("history from %d, and a balance of %v at %d", oldest, balance, at.Seq)
			}
		})
	}
}

func TestStalenessComesFromAboveAndFromSilence(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v := r.validator()
		reader := r.reader(v.url)
		r.awaitCurrent(reader)
		v.stale.Store(true)
		r.await("a stale validator's follower go stale", true, func() bool {
			return reader.Health().Reason == "no recent word from a current validator"
		})
		v.stale.Store(false)
		r.awaitCurrent(reader)
		r.await("staleness on a halted chain", false, func() bool { return reader.Health().Stale })
	})
}

func TestAReadNodeWhoseHostWakesIsStaleUntilItHasNews(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		reader := r.reader(r.validator().url)
		r.awaitCurrent(reader)
		r.suspended.Add(int64(10 * time.Minute))
		if health := reader.Health(); !health.Stale {
			t.Errorf("on waking, its health is %+v", health)
		}
		r.network.Slot += chain.Slot(10 * time.Minute / chain.SlotDuration)
		r.awaitCurrent(reader)
	})
}

// liar passes for the best upstream there is, and then sends the given message.
func (r *rig) liar(lie []byte) string {
	honest := r.validator()
	url, _ := r.serve(r.server(), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(w, request, &websocket.AcceptOptions{Subprotocols: []string{protocol}})
		if err != nil {
			return
		}
		link, _ := open(socket, r.net, "", serverLimits)
		_ = link.Run(request.Context(), func(data []byte) error {
			switch message, _ := decodeUpward(data); message := message.(type) {
			case ping:
				status := honest.status()
				status.Echo = time.Duration(message)
				link.Send(status.encode())
			case *follow:
				link.Send(grant(true).encode())
				link.Send(referrals{honest.url}.encode())
				link.Send(lie)
			}
			return nil
		})
	}))
	return url
}

func TestALiarIsDroppedForAnHonestNode(t *testing.T) {
	for name, lie := range map[string]func(*rig, *replica.Executed) []byte{
		"garbage": func(*rig, *replica.Executed) []byte { return []byte{0xff} },
		"an altered receipt": func(r *rig, link *replica.Executed) []byte {
			link.Receipts[0].Amount++
			return encodeFrame(&link.Frame, r.network)
		},
		"a spoilt signature": func(r *rig, link *replica.Executed) []byte {
			link.Header.Signature[0]++
			return encodeFrame(&link.Frame, r.network)
		},
		"an unsigned head": func(_ *rig, link *replica.Executed) []byte {
			link.Header.Seq += 1000
			return (&status{header: link.Header, Status: tree.Status{Path: []tree.ID{1}}}).encode()
		},
		"a certificate without votes": func(_ *rig, link *replica.Executed) []byte {
			return encodeCertificate(&chain.Certificate{Ballot: chain.Ballot{Seq: 1, Hash: link.Header.Hash}})
		},
		"a false snapshot": func(*rig, *replica.Executed) []byte { return (&chunk{data: []byte("\x00\x00\x00\x03abc")}).encode() },
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r := newRig(t, replica.Options{})
			reader := r.reader(r.liar(lie(r, r.source.Build(false, r.network.Purchase(2, 3, 1)))))
			r.awaitCurrent(reader)
			if balance, _ := reader.node.Balance(r.network.Address(3), chain.Provisional); count(reader.lies) != 1 || balance != chaintest.Funds {
				t.Errorf("%v lies noticed, and a balance of %v", count(reader.lies), balance)
			}
		})
	}
}

// The false outcome reaches the leaf only because the middle passes it on unexecuted.
func TestAProposersFalseOutcomeIsShownByNobodyAndCostsNoRelayItsFollowers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		middle, leaf := r.line()
		r.awaitCurrent(middle, leaf)
		r.await("a false outcome at the leaf", false, func() bool {
			r.awaitCurrent(middle, leaf)
			lie := r.source.Build(false, r.network.Purchase(2, 3, chaintest.Funds+1))
			lie.Receipts[0].Outcome, lie.Receipts[0].Reason = chain.Paid, 0
			lie.Header.Receipts = chain.ReceiptsRoot(lie.Receipts)
			lie.Header.Sign(r.network.Network.ID, r.network.ValidatorKeys[lie.Header.Proposer()])
			if from := middle.upstream.Load(); from != nil {
				middle.stream <- event{from: from, message: frame{Decoded: replica.Decoded{Frame: &lie.Frame}, encoded: encodeFrame(&lie.Frame, r.network)}}
			}
			time.Sleep(chain.PartialInterval)
			return count(leaf.falseOutcomes) > 0
		})
		for _, reader := range []*reader{middle, leaf} {
			if balance, _ := reader.node.Balance(r.network.Address(3), chain.Provisional); count(reader.lies) > 0 || balance != chaintest.Funds {
				t.Errorf("%v neighbours were blamed, and the balance is %v", count(reader.lies), balance)
			}
		}
		r.awaitCurrent(middle, leaf)
	})
}

func TestASendIsRefusedOnlyIfItCannotTakeEffect(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v := r.validator()
		reader := r.reader(v.url)
		r.awaitCurrent(reader)
		payment := r.network.Purchase(0, 1, 1).Sign(r.network.Network.ID, 0, 1, r.network.AccountKeys[0])
		answers := make(chan answer, 1)
		send := func() {
			reader.Submit(&payment, func(acceptance api.Acceptance, err *api.Error) { answers <- answer{acceptance: acceptance, err: err} })
		}
		expect := func(code api.Code, scope api.Scope) {
			t.Helper()
			if got := (<-answers).err; got == nil || got.Code != code || got.Data.Scope != scope {
				t.Fatalf("got %+v, want code %d with scope %q", got, code, scope)
			}
		}

		send()
		(<-v.submitted)(api.Acceptance{LastSlot: 7}, nil)
		if got := <-answers; got.err != nil || got.acceptance.LastSlot != 7 {
			t.Fatalf("got %+v", got)
		}
		send()
		(<-v.submitted)(api.Acceptance{}, api.Refusef(api.CodeBadSignature, "no"))
		expect(api.CodeBadSignature, api.ScopeSend)
		send()
		<-v.submitted // and never answered
		expect(api.CodeOutcomeUnknown, "")
		send()
		<-v.submitted
		v.kill()
		expect(api.CodeOutcomeUnknown, "")
		r.await("the upstream go", false, func() bool { return reader.Health().Upstream == "" })
		send()
		expect(api.CodeCutOff, api.ScopeSend)
	})
}

func TestABackfillBringsACertificateForEachBlockAndTheLatestLock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const length = snapshotGain / 2
		r := newRig(t, replica.Options{})
		for range length {
			r.grow()
		}
		reader := r.reader(r.validator().url)
		r.await("the latest lock", false, func() bool { return reader.node.Tips().Locked.Seq == length })
		var held, last uint64
		for seq := uint64(1); seq <= length; seq++ {
			if reader.node.Certificate(seq) != nil {
				held, last = held+1, seq
			} else if seq-last >= chain.PartialsPerBlock {
				t.Fatalf("no certificate from %d to %d", last+1, seq)
			}
		}
		if held > length/2 {
			t.Errorf("%d certificates for %d partial blocks", held, length)
		}
	})
}
