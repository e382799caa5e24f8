// Package load plays the wallets and shops of a network: it sends a schedule of
// purchases whatever the replies, times each one at its shop, and records all
// that it sent and got back as a history.
//
// It touches the nodes only through their public API, so they may run anywhere.
// Several hosts can each take a part of one schedule. A purchase's wallet and
// shop are always on the same host, so no wait depends on two clocks.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/history"
	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

const (
	// attachPatience is how long the start waits for nodes that cannot be reached.
	attachPatience = 10 * time.Second
	// replyPatience is how long the end waits for replies that no purchase needs any more.
	replyPatience = 2 * time.Second
	// closingTime is the end of Drain's patience, in which wallets send nothing again. It is a little more than a verdict may take.
	closingTime = 2500 * time.Millisecond
	// StopPatience bounds how long after Drain's patience a load still records anything.
	StopPatience = 2*replyPatience + time.Second
)

// Config describes a load.
type Config struct {
	Network *chain.Network
	// Validators are in the genesis's order. Without Readers, shops follow the validators.
	Validators, Readers []Endpoint
	// Sliced nodes take over most shops. Node i must follow the home of account i.
	Sliced   []Endpoint
	Schedule Schedule
	// Map says how far apart the nodes' regions are, and where each one's clients are. With it, the results have the waits at each site.
	Map *geo.Map
	// FarDialer, if set, emulates the way from the clients at one site to a node at another.
	FarDialer func(clientSite, nodeSite int) transport.DialFunc
	// Balance is each account's opening balance.
	Balance chain.Amount
	// LaterAccounts is how many funded accounts there are beside those of the genesis.
	LaterAccounts int
	KeyMix        devnet.KeyMix
	// Clients is Plain unless it is set.
	Clients Clients
	// GoClientPercent is the share of Shipped wallets' purchases that the Go client itself pays.
	GoClientPercent int
	// TapPercent is the share of them that are whole sales by the Go client, from the request to the till's receipt.
	TapPercent float64
	// Tills is how many Go clients stay connected to each sliced node, or without any to each read node, from all hosts together, and make a sale now and then.
	Tills int
	// PublicReaders says that the read nodes are open to payers, and allow one address little. The taps' tills then connect as those do.
	PublicReaders bool
	// JSONSends makes the wallets send in JSON even to nodes that take the compact encoding.
	JSONSends bool
	// SampleWaits fills Results.Samples.
	SampleWaits bool

	// This host sends part Part of Parts, and with Region only of the wallets at that site.
	Part, Parts int
	Region      *int
	// Start is called once the load is ready, and may wait for other hosts. It returns when the schedule begins, the same on every host.
	// Without it, the schedule begins as soon as it can.
	Start func(context.Context) (time.Time, error)

	History  io.Writer
	Progress io.Writer
}

// A Load is one host's wallets and shops. Its life is Prepare, Offer, Drain, Stop,
// on one host RecordChain, and Close.
type Load struct {
	config  Config
	network *chain.Network
	sites   *geo.Map
	survey  survey
	keys    keyring
	// quick signs with the accounts' first keys, added with those that they add, and cards with P-256.
	quick, added quickSigner
	cards        quickCard
	confirmed    confirmedKeys
	desks        refundDesks
	history      *history.Writer
	// start is far off until the shops are open.
	start   atomic.Pointer[time.Time]
	created time.Time
	// chainAhead is how far chain time was ahead of this host's clock when the load was prepared.
	chainAhead time.Duration

	validators []*node
	// nodes holds each as seen from its own site, where its witness is and its health is probed. farNodes holds them as seen from the others.
	nodes, farNodes []*node
	lanesFrom       [][][]*node      // for each validator, all of them by distance from its wallets
	wallets         []*shippedClient // for each validator, if the clients are Shipped
	goClients       goClients
	tappers         *tappers
	markets         []market // by site
	shops           []*shop
	sliced          slicedShops
	tills           map[*shop]tillGroup
	verdictStreams  []*verdictStream // by shop
	witnesses       []*witness
	subscribers     atomic.Uint32 // how many have been numbered

	book    *book
	tally   tally
	samples samples
	// sending and proving count the sends without a reply, and the purchases that wait for a proof.
	sending, proving atomic.Int64
	// closing says that the load will stop before another send could get its verdict.
	closing atomic.Bool

	// Those who talk to the nodes stop before the connections that they use.
	talkers, connections *crew
}

// Describe asks the validators which network they serve.
func Describe(ctx context.Context, validators []Endpoint) (*chain.Network, error) {
	var errs []error
	for _, validator := range validators {
		network, err := describe(ctx, validator)
		if err == nil {
			return network, nil
		}
		errs = append(errs, err)
	}
	return nil, fmt.Errorf("no validator answers: %w", errors.Join(errs...))
}

func describe(ctx context.Context, validator Endpoint) (*chain.Network, error) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	conn, err := validator.dial(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	var answer api.Network
	if err := conn.Call(ctx, api.MethodNetwork, nil, &answer); err != nil {
		return nil, err
	}
	return chain.NewNetwork(answer.Genesis)
}

func (c *Config) sites() *geo.Map { return cmp.Or(c.Map, geo.OneSite()) }

func (c *Config) check() error {
	sites := len(c.sites().Sites)
	outside := func(e Endpoint) bool { return e.Region < 0 || e.Region >= sites }
	switch {
	case len(c.Validators) != c.Network.Size():
		return fmt.Errorf("the network has %d validators, but %d are listed", c.Network.Size(), len(c.Validators))
	case c.Part < 0 || c.Part >= c.Parts:
		return fmt.Errorf("there is no part %d of %d: they count from 0", c.Part, c.Parts)
	case slices.ContainsFunc(slices.Concat(c.Validators, c.Readers), outside), c.Region != nil && outside(Endpoint{Region: *c.Region}):
		return fmt.Errorf("regions are 0 to %d", sites-1)
	case c.GoClientPercent < 0 || c.GoClientPercent > 100 || c.GoClientPercent > 0 && c.Clients != Shipped:
		return errors.New("the Go client's share is from 0 to 100 percent, and only for shipped clients")
	case !(c.TapPercent >= 0 && c.TapPercent <= 100):
		return errors.New("the share of taps is from 0 to 100 percent")
	case c.Schedule.Duration <= 0:
		return errors.New("the load has no duration")
	}
	return nil
}

// Prepare connects to the nodes and opens the shops. The caller must Close the load.
func Prepare(ctx context.Context, config Config) (*Load, error) {
	config.Parts = max(config.Parts, 1)
	if err := config.check(); err != nil {
		return nil, err
	}
	host, _ := os.Hostname() // It only labels the history.
	chainAhead := measureChainAhead(ctx, &config)
	run := history.Run{Host: host, Genesis: config.Network.Genesis, Start: time.Now(), ChainAhead: history.Offset(chainAhead)}
	l := &Load{
		config: config, network: config.Network, sites: config.sites(), chainAhead: chainAhead, created: time.Now(), book: newBook(), keys: make(keyring, keptKeys),
		survey:  config.Schedule.survey(Shape{Accounts: config.FundedAccounts(), Balance: config.Balance}),
		history: history.NewWriter(config.History, run),
		tally:   tally{results: NewResults()}, tappers: newTappers(), talkers: newCrew(ctx), connections: newCrew(ctx),
	}
	l.makeSigners(max(config.FundedAccounts(), len(l.survey.keys)))
	l.deriveKeys(ctx)
	l.confirmed = newConfirmedKeys(l.survey.grants)
	l.start.Store(new(time.Now().Add(24 * time.Hour)))
	l.desks.capped.Store(l.network.Protocol.Rules().CapsRefunds)
	l.layOut()
	l.layOutGoClients()
	for _, n := range slices.Concat(l.nodes, l.farNodes) {
		for i := range n.conns {
			l.connections.run(func(ctx context.Context) { n.connect(ctx, &n.conns[i], config.JSONSends) })
		}
	}
	for _, n := range l.nodes {
		l.talkers.run(func(ctx context.Context) { l.examine(ctx, n) })
	}
	for _, w := range l.witnesses {
		l.talkers.run(w.run)
	}
	for _, s := range l.shops {
		l.talkers.run(s.handleArrivals)
		if config.Clients == Shipped {
			l.talkers.run(newShippedShop(s).run)
		} else {
			l.talkers.run(s.run)
		}
	}
	for _, v := range l.verdictStreams {
		l.talkers.run(v.run)
	}
	l.talkers.run(l.sweep)
	await(ctx, attachPatience, l.attached)
	if err := errors.Join(l.openSlicedShops(ctx), l.connectGoClients(ctx), l.connectTills(ctx)); err != nil {
		return nil, errors.Join(err, l.Close())
	}

	start, err := l.chooseStart(ctx)
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.start.Store(&start)
	return l, nil
}

// Hosts must agree on the start to the nanosecond, or one would give a hold another expiry, and so another id, than its capture names.
func (l *Load) chooseStart(ctx context.Context) (time.Time, error) {
	if l.config.Start == nil {
		lead := l.lead() // Measuring that takes time.
		return time.Now().Add(lead), nil
	}
	start, err := l.config.Start(ctx)
	now := time.Now()
	if err == nil && start.Before(now) {
		err = fmt.Errorf("the start passed %s ago", now.Sub(start).Round(time.Millisecond))
	}
	return now.Add(start.Sub(now)), err // This keeps the monotonic clock.
}

func (l *Load) attached() bool {
	return !slices.ContainsFunc(slices.Concat(l.nodes, l.farNodes), func(n *node) bool { return !n.connected() || !n.usable() }) &&
		!slices.ContainsFunc(l.witnesses, func(w *witness) bool { return !w.subscriber.began.Load() }) &&
		!slices.ContainsFunc(l.shops, func(s *shop) bool { return !s.subscriber.began.Load() })
}

// Start returns when the schedule begins.
func (l *Load) Start() time.Time { return *l.start.Load() }

func (l *Load) since(t time.Time) time.Duration { return t.Sub(l.Start()) }
func (l *Load) now() time.Duration              { return time.Since(l.Start()) }

// Record adds to the history what only the caller knows, such as a fault.
func (l *Load) Record(record history.Record) { l.history.Write(record) }

// Offer sends the schedule, and returns at its end. It must follow Prepare at once, to sign ahead.
func (l *Load) Offer(ctx context.Context) {
	l.talkers.run(l.showProgress)
	l.talkers.run(l.runTills)
	if l.config.senders() > 1 {
		l.talkers.run(l.watchKeys)
	}
	attackers := newCrew(ctx)
	attackers.run(l.attack)
	l.pace(ctx)
	wait.For(ctx, l.config.Schedule.Duration-l.now())
	attackers.stop()
}

// Drain waits until every purchase has ended, but no longer than the patience.
func (l *Load) Drain(ctx context.Context, patience time.Duration) {
	allEnded := func() bool { return l.counts().Open() == 0 }
	await(ctx, patience-closingTime, allEnded)
	l.closing.Store(true)
	await(ctx, min(patience, closingTime), allEnded)
	await(ctx, replyPatience, func() bool { return l.sending.Load() == 0 && l.proving.Load() == 0 })
}

// Stop closes the shops, asks every node one last time, and returns what was measured.
// Purchases that have not ended are unanswered.
func (l *Load) Stop(ctx context.Context) *Results {
	end := l.now()
	l.talkers.stop()
	l.tappers.close()
	l.goClients.close()
	l.closeTills()
	asking, cancel := context.WithTimeout(ctx, replyPatience)
	defer cancel()
	var all sync.WaitGroup
	for _, n := range l.nodes {
		all.Go(func() { l.probe(asking, n) })
	}
	all.Wait()
	l.book.visit(func(shard *shard, p *purchase) { l.end(shard, p, true) })
	l.connections.stop()

	results := NewResults()
	l.tally.each(results.Merge)
	if l.config.Map != nil {
		results.SiteNames = l.config.Map.Sites
	}
	results.Duration = l.config.Schedule.Duration
	for _, w := range l.witnesses {
		w.noteGap(max(end, w.lastPartial))
		results.Silences[w.node.Name] = w.gaps
	}
	return results
}

// Close ends the history.
func (l *Load) Close() error {
	l.talkers.stop()
	l.tappers.close()
	l.goClients.close()
	l.closeTills()
	l.connections.stop()
	return l.history.Close()
}

func (l *Load) counts() (counts Counts) {
	l.tally.each(func(r *Results) { counts.add(r.Counts) })
	return counts
}

func (l *Load) showProgress(ctx context.Context) {
	interval := max(l.config.Schedule.Duration/30, time.Second).Round(time.Second)
	for at := interval; wait.For(ctx, at-l.now()); at += interval {
		c := l.counts()
		fmt.Fprintf(l.config.Progress, "%6s  offered %d  paid %d  declined %d  refused %d  dropped %d  revoked %d  open %d\n",
			at, c.Offered, c.Paid, c.Declined, c.Refused, c.Dropped, c.Revoked, c.Open())
	}
}

func await(ctx context.Context, patience time.Duration, done func() bool) {
	for deadline := time.Now().Add(patience); !done() && time.Now().Before(deadline) && wait.For(ctx, sweepInterval); {
	}
}

// A crew is goroutines that stop together.
type crew struct {
	ctx    context.Context
	cancel context.CancelFunc
	all    sync.WaitGroup
}

func newCrew(ctx context.Context) *crew {
	ctx, cancel := context.WithCancel(ctx)
	return &crew{ctx: ctx, cancel: cancel}
}

func (c *crew) run(work func(context.Context)) { c.all.Go(func() { work(c.ctx) }) }

func (c *crew) stop() {
	c.cancel()
	c.all.Wait()
}

// FundedAccounts returns how many accounts the mix may draw from. It leaves out the treasury, which has paid all its money to the later accounts.
func (c *Config) FundedAccounts() int {
	return int(c.Network.Accounts) + c.LaterAccounts - min(c.LaterAccounts, 1)
}
