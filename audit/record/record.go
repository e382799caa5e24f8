package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/audit/wire"
)

// Config says what to record.
type Config struct {
	Validators []string // API URLs, in the order of the genesis
	Readers    []string
	Rate       int // shoppers a second, of whom some send several payments
	Seed       uint64
	Thin       int // divides the subscribers' shares, for a chain that carries much other load

	Governed bool          // adds acts, refunds and balance proofs; the genesis must name the Operators
	Keys     bool          // adds keys with budgets, revocations and guardians
	Freezes  bool          // adds freezes, seizures and passkeys; it needs Governed
	Sales    bool          // adds requests, payouts, holds and captures
	Units    bool          // keeps changing the smallest unit, so that many payments are declined; it needs Governed
	Dormant  int           // how many dormant accounts the genesis has
	Surge    *atomic.Int64 // if set, how many more shoppers come with each scheduled one
}

type recorder struct {
	Config
	log     *Log
	nodes   []*node
	chain   wire.Bytes
	payers  []wire.Key
	wallets []wire.Bytes // the payers' addresses
	latest  atomic.Pointer[wire.Position]
	// inFirstRound counts the courts and keyholders that have not yet made each of their changes once.
	inFirstRound atomic.Int32
}

// Run sends traffic for as long as during runs, and until each round of changes has been made once.
// Then it waits for the verdicts, and fetches the whole chain.
func Run(ctx context.Context, config Config, log *Log, during func() error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r := &recorder{Config: config, log: log}
	r.latest.Store(&wire.Position{})
	for _, url := range slices.Concat(config.Validators, config.Readers) {
		n := &node{url: url}
		r.nodes = append(r.nodes, n)
		go n.maintain(ctx)
	}
	for i := range accounts {
		r.payers = append(r.payers, payer(i))
		r.wallets = append(r.wallets, r.payers[i].Address())
	}
	for _, n := range r.nodes {
		network := r.insist(ctx, n, Entry{Kind: "network"})
		if network == nil {
			return fmt.Errorf("%s does not answer", n.url)
		}
		r.chain = network.ChainID
	}

	var watchers, shoppers sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	r.watch(watching, &watchers)
	shopping, stopShopping := context.WithCancel(ctx)
	shoppers.Go(func() { r.traffic(ctx, shopping, &shoppers) })
	if r.Sales {
		shoppers.Go(func() { r.merchants(ctx, shopping, &shoppers) })
	}
	if r.Keys {
		r.keyholders(ctx, shopping, &shoppers)
	}
	if r.Governed && r.Freezes {
		r.inFirstRound.Add(defendants)
		shoppers.Go(func() { r.court(ctx, shopping, &shoppers) })
	}
	if r.Governed {
		shoppers.Go(func() { r.treasury(ctx, shopping, &shoppers) })
	}
	start := Now()
	err := during()
	if err == nil {
		err = r.awaitFirstRounds(ctx)
	}
	stopShopping()
	log.Add(Entry{Kind: Load, Start: start, End: Now(), Validators: config.Validators})
	shoppers.Wait()
	stopWatching()
	watchers.Wait()
	return errors.Join(err, r.fetchChain(ctx))
}

func (r *recorder) awaitFirstRounds(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for r.inFirstRound.Load() > 0 {
		if !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%d rounds of freezes or of changes of keys did not end: %w", r.inFirstRound.Load(), ctx.Err())
		}
	}
	return nil
}

// reachable returns the nodes to which there is a connection, or all if there is none.
// A question to any other never leaves, and the pause after it would count against the network.
func (r *recorder) reachable() []*node {
	if linked := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.link.Load() == nil }); len(linked) > 0 {
		return linked
	}
	return r.nodes
}

func (r *recorder) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, stream)) }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// call makes the call that the entry describes, and records it with its answer.
func (r *recorder) call(n *node, e Entry) Entry {
	e.Node, e.Start = n.url, Now()
	answer, left := n.exchange(e.Kind, e.Params)
	e.End, e.Result, e.Error = Now(), answer.Result, answer.Error
	if left {
		r.log.Add(e)
	}
	if e.Result != nil && e.Result.AsOf.Seq > r.latest.Load().Seq {
		r.latest.Store(&e.Result.AsOf)
	}
	return e
}

// insist asks until the node gives a result, for up to three minutes, in which it may be backfilling. A block must be final.
func (r *recorder) insist(ctx context.Context, n *node, e Entry) *wire.Result {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		if result := r.call(n, e).Result; result != nil && (e.Kind != "block" || result.Level == "final") {
			return result
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
}

// fetchChain gets every block's bodies once, its headers from each validator, and every opening account's balance.
func (r *recorder) fetchChain(ctx context.Context) error {
	validators := r.nodes[:len(r.Validators)]
	for _, n := range r.nodes {
		r.call(n, Entry{Kind: "evidence"})
	}
	for i, account := range r.wallets {
		r.call(r.nodes[i%len(r.nodes)], Entry{Kind: "balance", Params: wire.Params{Account: account, Level: "final"}})
	}
	last := r.latest.Load().Block + 2
	var group sync.WaitGroup
	missing := make([]error, len(validators))
	for i, n := range validators {
		group.Go(func() {
			for number := uint64(1); number <= last && missing[i] == nil; number++ {
				params := wire.Params{Number: number, SubBlocks: int(number)%len(validators) == i}
				if question := (Entry{Kind: "block", Params: params}); r.insist(ctx, n, question) == nil {
					last := r.call(n, question)
					missing[i] = fmt.Errorf("%s lacks block %d: connected %v, result %+v, error %+v", n.url, number, n.link.Load() != nil, last.Result, last.Error)
				}
			}
		})
	}
	group.Wait()
	return errors.Join(missing...)
}
