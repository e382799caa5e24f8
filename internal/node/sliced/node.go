package sliced

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/limit"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/suspend"
	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

const (
	// commitEvery is the most history that a crash of the process loses, and syncEvery that a power cut does. It is fetched again.
	commitEvery = time.Second
	syncEvery   = 10 * commitEvery
)

// A node keeps a sliced chain current from its parents.
type node struct {
	chain    *replica.Sliced
	parents  []*parent
	dialling client.Config
	keyrings keyrings
	log      *slog.Logger
	started  time.Time
	shared   branch.SharedChecks

	received, receipts, lies prometheus.Counter
	// outlook is published after each change.
	outlook  atomic.Pointer[outlook]
	caughtUp atomic.Bool
	busy     monitor.StepTimer
	// lastCut is the latest to have been found whole, from any parent.
	lastCut atomic.Pointer[provenCut]

	// Whoever holds mu is the chain's writer. It waits for no parent meanwhile.
	mu        sync.Mutex
	store     *store.Store
	writer    *replica.SlicedWriter
	freshness *tree.Fixed
	lastLink  tree.Link
}

// An outlook says how fresh a head is.
type outlook struct {
	tree.View
	head *chain.Header
}

func newNode(running context.Context, config *Config, disk *store.Store, writer *replica.SlicedWriter, metrics *prometheus.Registry) *node {
	register := promauto.With(metrics)
	counter := func(name, help string) prometheus.Counter {
		return register.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	n := &node{
		chain: writer.Sliced, log: config.Log, shared: config.Shared, started: time.Now(), store: disk, writer: writer,
		dialling: client.Config{TLS: config.TLS, GetToken: config.Token, DialContext: transport.OrOS(config.Net).Dialer(nil)},
		received: counter("kestrel_sliced_received_bytes_total", "Bytes that the parents' feeds have brought."),
		receipts: counter("kestrel_sliced_receipts_total", "Receipts in the partial blocks that the node has taken."),
		lies:     counter("kestrel_relay_lies_total", "Times that a parent was caught omitting or altering something."),
	}
	n.keyrings = keyrings{node: n, lookUps: make(limit.Semaphore, mostLookUps), held: map[chain.Address]*keyring{}}
	for _, url := range config.Parents {
		n.parents = append(n.parents, &parent{dialler: dialler{running: running, url: url, config: n.dialling}})
	}
	// The alert on a node that is cut off goes by the second name.
	for _, name := range []string{"kestrel_sliced_parents", "kestrel_relay_links"} {
		register.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: "Parents whose feed is alive."}, func() float64 {
			return float64(len(slices.DeleteFunc(slices.Clone(n.parents), (*parent).isUnfed)))
		})
	}
	n.freshness = tree.NewFixed(n.progress())
	n.publish()
	return n
}

// now reads the monotonic clock, and adds the time for which that stood still. It is never zero, which would mean no echo.
func (n *node) now() time.Duration { return time.Since(n.started) + suspend.Total() + time.Second }

// write makes a change as the chain's writer, and then judges the node's freshness again.
func (n *node) write(change func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.busy.Begin()
	defer n.busy.End()
	before := n.writer.Head()
	err := change()
	if head := n.writer.Head(); head != before {
		n.receipts.Add(float64(len(head.Receipts)))
	}
	n.freshness.Advanced(n.now(), n.progress())
	n.publish()
	return err
}

// halted reports whether the node holds evidence of a fork, and no successor has chosen a side.
func (n *node) halted() bool { return n.chain.Forks().Open() != nil && n.chain.Ending().Base() == nil }

// extend is write for a change that clients would be told of. A node that has halted drops it.
func (n *node) extend(change func() error) error {
	return n.write(func() error {
		if n.halted() {
			return nil
		}
		return change()
	})
}

func (n *node) progress() tree.Progress {
	return tree.ProgressOf(&n.writer.Head().Header, &n.writer.Locked().Header, &n.writer.Final().Header)
}

func (n *node) publish() {
	next := &outlook{n.freshness.View(), &n.writer.Head().Header}
	n.outlook.Store(next)
	if !n.caughtUp.Load() && n.chain.HasBegun() && next.KeepsUp(n.now()) {
		n.caughtUp.Store(true)
		n.log.Info("caught up", "seq", next.head.Seq, "parent", next.Upstream)
	}
}

// maintain commits, prunes and syncs until the context ends or the store fails.
func (n *node) maintain(ctx context.Context) error {
	for synced := time.Now(); wait.For(ctx, commitEvery) && n.store.Err() == nil; {
		_ = n.write(func() error {
			n.writer.Prune()
			n.store.Commit()
			return nil
		})
		if time.Since(synced) >= syncEvery {
			synced, _ = time.Now(), n.store.Sync() // Store.Err has the error.
		}
	}
	return n.store.Err()
}

// Health implements rpc.Node.
func (n *node) Health() rpc.Health {
	outlook, now := n.outlook.Load(), n.now()
	reason := outlook.Stale(now)
	return rpc.Health{
		CaughtUp: n.caughtUp.Load(), Stale: reason != "", Reason: reason, CurrentFor: outlook.CurrentFor(now), Lane: outlook.Lane, Upstream: outlook.Upstream,
	}
}

// Submit implements rpc.Node. The API never calls it, since it passes whole sends to Ask.
func (n *node) Submit(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "a sliced node has no way to a lane but its parents' API"))
}

// Evidence implements rpc.Node. A sliced node sees no sub-blocks or rival votes.
func (n *node) Evidence() []api.Evidence { return nil }

// explain returns, for a line in the log, why each parent that does not feed the node was lost.
func (n *node) explain() (attributes []any) {
	for _, p := range n.parents {
		if trouble := p.trouble.Load(); trouble != nil && p.isUnfed() {
			attributes = append(attributes, p.url, *trouble)
		}
	}
	return attributes
}

func (n *node) lied(p *parent, err error) {
	n.log.Warn("a parent sent false data", "url", p.url, "error", err)
	n.lies.Inc()
	p.lied.Note()
}
