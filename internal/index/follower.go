package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/index/httpapi"
	"kestrel/internal/index/webhook"
	"kestrel/internal/redact"
	"kestrel/internal/wait"
)

const (
	// retryPause follows any failure.
	retryPause = 500 * time.Millisecond
	// A transaction takes the events that are waiting, until it has batchRows rows or batchEvents events.
	batchRows, batchEvents = 50_000, 256
	// databasePatience is how long one transaction may take.
	databasePatience = time.Minute
	// stopPatience is how long a stop waits for a conflict or a group's edit to be saved.
	stopPatience = 10 * time.Second
	// mostFiltered is the longest list of accounts that a node will filter by.
	mostFiltered = 10_000
	// followerLoop is its name at the watchdog.
	followerLoop = "follows the chain"
)

// A follower copies the nodes' events into the database. Whatever goes wrong, it does the same
// as after a crash: it reads the cursor from the database, and subscribes again from there.
type follower struct {
	config    Config
	db        *database.DB
	scope     database.Scope
	freshness *freshness
	webhooks  *webhook.Dispatcher
	failures  taskFailures
	watchdog  *wait.Watchdog
	// nodes is nil until one of them has answered.
	nodes atomic.Pointer[client.Client]
	// held has the conflict. Whoever changes or saves that takes it out meanwhile.
	held   chan heldConflict
	note   *conflictNote
	recall *refundRecall
	// holds is the database's chain, and hasAdopted says that it was a successor at the start. Both belong to the goroutine that runs.
	holds      chain.Hash
	hasAdopted bool
	// beforeVisit is from before the subscription came to its present node. It belongs to the goroutine that follows.
	beforeVisit struct {
		known    *chain.Network
		silences uint64
	}
}

// Health implements httpapi.Follower.
func (f *follower) Health() httpapi.Health {
	health := f.freshness.Health()
	health.Stale = health.Stale || health.Progress.ChainID == chain.Hash{}
	health.WebhooksHeld, health.FailingTasks = f.holdsWebhooks(), f.failures.problem()
	if nodes := f.nodes.Load(); nodes != nil {
		health.Currency = nodes.Network().Currency
	}
	return health
}

// Present implements httpapi.Follower.
func (f *follower) Present(ctx context.Context) (database.Moment, error) {
	return f.freshness.Present(ctx)
}

// AwaitRation implements httpapi.Follower.
func (f *follower) AwaitRation(ctx context.Context) error {
	return f.freshness.ration.await(ctx, f.freshness.isInDoubt())
}

// Balance implements httpapi.Follower.
func (f *follower) Balance(ctx context.Context, account chain.Address, level chain.Level) (api.Balance, error) {
	nodes := f.nodes.Load()
	if nodes == nil {
		return api.Balance{}, client.ErrStale
	}
	return nodes.Balance(ctx, account, level)
}

// Keys implements httpapi.Follower.
func (f *follower) Keys(ctx context.Context, account chain.Address, level chain.Level) (api.Keys, error) {
	nodes := f.nodes.Load()
	if nodes == nil {
		return api.Keys{}, client.ErrStale
	}
	return nodes.Keys(ctx, account, level)
}

// run returns an error only if there is no point in trying again.
func (f *follower) run(ctx context.Context) error {
	if err := f.persist(ctx, f.prepare); err != nil {
		return err
	}
	if f.held == nil { // It was stopped first.
		return nil
	}
	defer f.markStopped(ctx)
	var saver sync.WaitGroup
	defer saver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	saver.Go(func() { f.keepConflictSaved(ctx) })

	var nodes *client.Client
	_ = f.persist(ctx, func(ctx context.Context) (err error) {
		config := f.config.Nodes
		config.OnFollow = f.noteVisit
		if f.hasAdopted {
			config.ChainID = cmp.Or(config.ChainID, f.holds)
		}
		nodes, err = client.Connect(ctx, config)
		return err
	})
	if nodes == nil {
		return nil
	}
	defer nodes.Close()
	f.nodes.Store(nodes)

	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	for node, url := range f.config.Nodes.URLs {
		watchers.Go(func() { f.freshness.watch(ctx, nodes, node, redact.URL(url)) })
	}
	watchers.Go(func() { f.watchConflicts(ctx, nodes) })
	watchers.Go(func() { f.recallRefunds(ctx, nodes) })
	return f.persist(ctx, func(ctx context.Context) error {
		for {
			if err := f.follow(ctx, nodes); !errors.Is(err, errOldSubscription) {
				return err
			}
		}
	})
}

// errOldSubscription ends one that is from before a silence, and so can confirm nothing.
var errOldSubscription = errors.New("the subscription is from before a silence")

// noteVisit is the client's OnFollow. A node that cannot carry on from the rows may still confirm them.
func (f *follower) noteVisit(url string, err error) {
	if f.freshness.noteNode(url, err); errors.Is(err, client.ErrKept) {
		f.freshness.confirm(f.beforeVisit.known, f.beforeVisit.silences)
	}
	if err != nil {
		f.expectVisit()
	}
}

func (f *follower) expectVisit() {
	f.beforeVisit.known, f.beforeVisit.silences = f.nodes.Load().Network(), f.freshness.endedSilences()
}

// holdsWebhooks reports whether a restart may have undone even final rows.
func (f *follower) holdsWebhooks() bool {
	nodes := f.nodes.Load()
	return nodes == nil || !f.freshness.vouchesForLocks(nodes.Network())
}

// persist repeats a step until it succeeds, the context ends, or the database turns out to be the wrong one.
func (f *follower) persist(ctx context.Context, step func(context.Context) error) error {
	for ; ctx.Err() == nil; wait.For(ctx, retryPause) {
		err := step(ctx)
		if err == nil || errors.Is(err, database.ErrIncompatible) {
			return err
		}
		if ctx.Err() == nil {
			f.noteEnd(ctx, err)
			f.freshness.fail(err)
		}
	}
	return nil
}

func (f *follower) prepare(ctx context.Context) error {
	if err := f.db.Migrate(ctx); err != nil {
		return fmt.Errorf("database: %w", err)
	}
	if err := f.db.CheckScope(ctx, f.scope); err != nil {
		return fmt.Errorf("database: %w", err)
	}
	held, err := f.recallConflict(ctx)
	if err != nil {
		return err
	}
	progress, err := f.db.Progress(ctx)
	if err != nil {
		return fmt.Errorf("database: %w", err)
	}
	unclean, err := f.db.MarkRunning(ctx)
	if err != nil {
		return fmt.Errorf("database: %w", err)
	}
	f.held = make(chan heldConflict, 1)
	f.held <- held
	f.holds, f.hasAdopted = progress.ChainID, len(progress.Lineage) > 0
	f.freshness.update(func() {
		f.freshness.ready, f.freshness.conflict, f.freshness.unconfirmed = true, held.Conflict, unclean && progress.Locked > 0
	})
	f.webhooks.Resume(progress) // No node may answer for long.
	return nil
}

// follow goes on until something fails. It decodes the next events while the database writes the last ones.
func (f *follower) follow(ctx context.Context, nodes *client.Client) error {
	writer, err := f.openWriter(ctx, nodes)
	if err != nil {
		return err
	}
	progress := writer.Progress()
	f.freshness.resume(progress)
	f.webhooks.Resume(progress)
	if err := f.checkEnd(ctx, nodes); err != nil {
		return err
	}

	events := make(chan api.Event, 64)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.write(ctx, writer, events) })
	seals := make(sealWatch, 1)
	group.Go(func() error {
		return seals.run(ctx, nodes, f.db.UnsealedUpTo, events, f.noteSeal)
	})
	group.Go(func() error {
		known := nodes.Network() // before the event was judged
		silences := f.freshness.endedSilences()
		f.expectVisit()
		for event, err := range nodes.Follow(ctx, f.subscription(&progress, known.Protocol)) {
			if err == nil && f.freshness.endedSilences() != silences {
				return errOldSubscription
			}
			end := f.watchdog.Begin(followerLoop)
			unsaved := f.noteConflict(ctx, known, &event, err)
			if (!event.Stale || event.Late) && (err == nil || errors.Is(err, client.ErrReset)) {
				f.freshness.confirm(known, silences)
			}
			end()
			if err := errors.Join(err, unsaved); errors.Is(err, client.ErrReset) {
				return fmt.Errorf("no node in reach has the history that the index needs next: %w", err)
			} else if err != nil {
				return err
			}
			known = nodes.Network()
			f.freshness.hear(&event)
			if err := seals.pass(ctx, event, events); err != nil {
				return err
			}
		}
		return client.ErrClosed
	})
	return group.Wait()
}

// subscription asks for at least the receipts in scope. Before version 5 a node may be of a
// release whose shares go by payee alone, so an index of a share then takes all, and keeps some.
func (f *follower) subscription(from *database.Progress, version chain.Protocol) api.SubscribeParams {
	params := api.SubscribeParams{Cursor: from.Cursor, Signed: true}
	if accounts := f.config.Scope.Accounts; len(accounts) > 0 && len(accounts) <= mostFiltered {
		params.Accounts = accounts
	} else if share := f.config.Scope.Share; share != nil && version.Rules().Slices {
		params.Share, params.Payers, params.Spread = share, true, f.config.Scope.Spread
	}
	if from.Cursor == "" && (!f.config.SkipPast || from.Time != 0) {
		params.FromSeq = 1
	}
	return params
}

func (f *follower) write(ctx context.Context, writer *database.Writer, events <-chan api.Event) error {
	silence := time.NewTimer(retryPause)
	defer silence.Stop()
	for ; ; silence.Reset(retryPause) {
		select {
		case first := <-events:
			if err := f.writeBatch(ctx, writer, nextBatch(first, events, writer.Rows)); err != nil {
				return err
			}
		case <-silence.C:
			if err := f.saveEdits(ctx, writer); err != nil {
				return err
			}
		case <-ctx.Done():
			return cmp.Or(f.saveEdits(ctx, writer), ctx.Err())
		}
	}
}

func (f *follower) writeBatch(ctx context.Context, writer *database.Writer, batch []api.Event) (err error) {
	defer f.watchdog.Begin(followerLoop)()
	if len(batch) > 0 {
		err = f.apply(ctx, writer, batch)
	} else {
		err = f.saveEdits(ctx, writer)
	}
	if err == nil {
		f.freshness.advance(writer.Progress())
	}
	return err
}

func (f *follower) apply(ctx context.Context, writer *database.Writer, batch []api.Event) error {
	writing, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	done := f.freshness.writing()
	notified, err := writer.Apply(writing, batch)
	if done(); err != nil {
		return fmt.Errorf("database: %w", err)
	}
	f.webhooks.Advance(writer.Progress(), notified)
	return nil
}

// saveEdits saves the groups' edits that no event has brought along. It makes a stop wait, since the next start could not date them.
func (f *follower) saveEdits(ctx context.Context, writer *database.Writer) error {
	defer f.watchdog.Begin(followerLoop)()
	if !f.db.HasUnsavedEdits() {
		return nil
	}
	saving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopPatience, cancel) })()
	return f.apply(saving, writer, nil)
}

// nextBatch adds to an event those that are already waiting. So an index that keeps up
// commits each event at once, and one that is behind commits many together. It leaves out heartbeats.
// A revocation ends a batch, because the rest of its transaction would have only one connection.
func nextBatch(event api.Event, events <-chan api.Event, rowsOf func(*api.Event) int) (batch []api.Event) {
	for rows := 0; ; event = <-events {
		if event.Type != api.EventHeartbeat {
			batch, rows = append(batch, event), rows+rowsOf(&event)
		}
		if event.Type == api.EventRevoked || len(events) == 0 || rows >= batchRows || len(batch) >= batchEvents {
			return batch
		}
	}
}
