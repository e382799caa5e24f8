package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/index/httpapi"
	"kestrel/internal/redact"
	"kestrel/internal/suspend"
	"kestrel/internal/wait"
)

const (
	// staleAfter is how far behind a current index may be.
	staleAfter = 2 * time.Second
	// silentAfter is for how long word from a current node shows that there has been no restart. It outlasts an election, or a change of node.
	silentAfter = 5 * time.Second
	// laggingAfter is how far behind it may be and still show provisional payments. A node allows itself as much.
	laggingAfter = 500 * time.Millisecond
	// slowWrite is how long a transaction may take before the database is named as the problem.
	slowWrite = 5 * time.Second
	// pollInterval is how often each node is asked how far it has got. A far one is asked as often as leastPollInterval.
	pollInterval, leastPollInterval = 100 * time.Millisecond, 20 * time.Millisecond
	// mostQuestions bounds those that wait for one node. An answer that takes longer than so many intervals shows no index to be current at every level.
	mostQuestions = int(laggingAfter / leastPollInterval)
	// mostSightings bounds the memory of an index that is far behind.
	mostSightings = 4096
)

// A sighting is how far a current node had got when it was asked.
type sighting struct {
	at           time.Time
	head, locked uint64
}

// freshness works out how far the database is behind the chain. Events cannot tell, because those of a backlog look like
// any others, and neither can block times, because chain time may differ from this machine's. So it asks the nodes how far they
// have got, and notes when the database gets that far. It is safe for concurrent use.
type freshness struct {
	laggingAfter time.Duration
	ration       ration
	// started is when the index did. Until a node has been current, a silence counts from then.
	started time.Time
	// onFirstAnswer may be nil. It is told where the chain is before the index can count as current.
	onFirstAnswer func(database.Moment)
	firstAnswer   sync.Once

	mu       sync.Mutex
	progress database.Progress
	// ahead holds the sightings that the database has not reached, and reached is the time of the latest that it has.
	ahead   []sighting
	reached time.Time
	// present is from the latest question that a current node has answered, which was asked at presentAt and answered at answeredAt.
	present               database.Moment
	presentAt, answeredAt time.Time
	// heardAt is the latest time at which a node is known to have been current.
	heardAt time.Time
	// confirmed is what the client knew when a current node found nothing against the database's rows.
	// It is nil until one has, and again after anything that may have hidden a restart: a silence, or other rows.
	confirmed *chain.Network
	// silences counts those that have ended.
	silences uint64
	// writingSince is zero unless the follower is waiting for the database.
	writingSince time.Time
	// ready says that the database has this program's schema and this index's scope.
	ready bool
	// conflict says that the nodes' chain contradicts what the database holds as locked, or has ended. successor goes on from it then.
	conflict  database.Conflict
	successor chain.Hash
	// unconfirmed says that the last run may have known of a conflict, and that no current node has confirmed the rows since.
	unconfirmed bool
	// problem is why the index stopped following. doubt is set while its node is stale, and revocations is the
	// count that the database will have once it has applied those that the node has announced.
	problem     string
	doubt       bool
	revocations uint64
	// failures says, by URL, why each node was last left. It is nil for one that has been subscribed to since.
	failures map[string]error
	// forked has the nodes whose latest status says that they have halted on a fork.
	forked map[int]bool
	// unheard is why the latest question about how far a node has got had no answer.
	unheard error
}

// Health says how well the index is following the chain.
func (f *freshness) Health() httpapi.Health { return f.healthAt(steadyNow()) }

// steadyNow is time.Now on a clock that runs on while the host is suspended.
func steadyNow() time.Time { return time.Now().Add(suspend.Total()) }

func (f *freshness) healthAt(now time.Time) httpapi.Health {
	f.mu.Lock()
	defer f.mu.Unlock()
	health := httpapi.Health{Ready: f.ready, Progress: f.progress, Problem: f.problem, Stale: true, Unconfirmed: f.unconfirmed}
	if !f.reached.IsZero() {
		behind := max(now.Sub(f.reached), 0)
		health.BehindMS, health.Lagging = new(behind.Milliseconds()), behind > f.laggingAfter
		health.Stale = behind > staleAfter || f.problem != "" || f.doubt || f.progress.Revocations < f.revocations
	}
	if f.conflict.End != "" {
		health.Ended, health.Successor, health.Stale, health.Problem = true, f.successor, true, cmp.Or(f.problem, client.ErrEnded.Error())
	} else if f.conflict.Found {
		health.Conflict, health.Stale, health.Problem = true, true, cmp.Or(f.problem, client.ErrConflict.Error())
	}
	if health.Stale && health.Problem == "" && !f.writingSince.IsZero() && now.Sub(f.writingSince) > slowWrite {
		health.Problem = fmt.Sprint("database: no answer for over ", slowWrite)
	}
	if health.Stale && health.Problem == "" {
		health.Problem = f.blameNodes()
	}
	return health
}

// blameNodes says what keeps a stale index from following. It is empty if the index is merely catching up.
func (f *freshness) blameNodes() string {
	if !f.doubt {
		if len(f.ahead) > 0 || f.unheard == nil {
			return ""
		}
		return "no node says how far the chain has got: " + describe(f.unheard)
	}
	var reasons []string
	for _, url := range slices.Sorted(maps.Keys(f.failures)) {
		// A node that serves the subscription leaves the index in doubt only by saying that it is stale.
		err := cmp.Or(f.failures[url], client.ErrStale)
		if !strings.Contains(err.Error(), url) {
			err = fmt.Errorf("%s: %w", url, err)
		}
		reasons = append(reasons, describe(err))
	}
	return "no node can be followed: " + strings.Join(reasons, "; ")
}

// describe adds to an error what an operator can do about it, and removes any token that a node's URL carries.
func describe(err error) string {
	text := redact.Text(err.Error())
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case refused && refusal.Code == api.CodeUnauthorized:
		return text + " (give the index a token with --node-token)"
	case refused && refusal.Code == api.CodePruned:
		return text + " (name nodes of the ended chain with --parent-node)"
	case errors.Is(err, client.ErrEnded):
		return text + " (to adopt the successor, start the index with its --chain-id and --node, and with the old nodes as --parent-node)"
	case errors.Is(err, client.ErrReset):
		return text + " (name a node that keeps the whole chain with --archive)"
	case errors.Is(err, client.ErrStale):
		return text + " (it is cut off or catching up, or the chain has halted)"
	}
	return text
}

// isInDoubt reports whether the subscription has said that no current node serves it.
func (f *freshness) isInDoubt() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.doubt
}

// vouchesForLocks reports whether a current node has confirmed the rows since the last restart, and the index
// would have heard of another. Stale nodes do not count, however many: they may all be cut off from it.
func (f *freshness) vouchesForLocks(network *chain.Network) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.conflict.Found && f.confirmed != nil && lastRestart(f.confirmed) == lastRestart(network) && !f.isSilent()
}

// vouchesForSeals reports whether sealed rows stand. No restart, fork or successor undoes one unless a third of the validators have failed,
// so they need no node's word. But after a start, the nodes first get a moment to tell of such a case.
func (f *freshness) vouchesForSeals() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ready && !f.conflict.Found && steadyNow().Sub(f.started) > silentAfter
}

func (f *freshness) isSilent() bool { return steadyNow().Sub(f.heardAt) > silentAfter }

// noteCurrent notes that a node was current at a time.
func (f *freshness) noteCurrent(at time.Time) {
	if !at.After(f.heardAt) {
		return
	}
	wasSilent := f.isSilent() && steadyNow().Sub(f.started) > silentAfter
	if f.heardAt = at; wasSilent {
		f.confirmed = nil
	}
	if wasSilent && !f.isSilent() {
		f.silences++
	}
}

// endedSilences returns how many silences have ended.
func (f *freshness) endedSilences() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.silences
}

// confirm notes that a current node has found nothing against the rows, in a subscription that began when so many silences had ended.
// It counts only if no other has since, because the node's word may have waited in a buffer throughout that one.
func (f *freshness) confirm(network *chain.Network, silences uint64) {
	f.update(func() {
		if f.silences == silences {
			f.confirmed, f.unconfirmed = network, false
		}
	})
}

// bySeal stands in forked for a seal of the other side.
const bySeal = -1

func (f *freshness) noteFork(node int, halted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !halted {
		delete(f.forked, node)
	} else if f.forked == nil {
		f.forked = map[int]bool{node: true}
	} else {
		f.forked[node] = true
	}
}

// hearsOfFork reports whether any node has halted on a fork, or its other side is sealed.
func (f *freshness) hearsOfFork() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.forked) > 0
}

// noteNode notes that a node has been subscribed to, or why it was left.
func (f *freshness) noteNode(url string, err error) {
	f.update(func() {
		if f.failures == nil {
			f.failures = map[string]error{}
		}
		f.failures[url] = err
	})
}

// update makes a change, and then works out which sightings the database has reached.
func (f *freshness) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.ahead = slices.DeleteFunc(f.ahead, func(s sighting) bool {
		reached := s.head <= f.progress.RunningSeq(f.progress.Head.Seq) && s.locked <= f.progress.RunningSeq(f.progress.Locked)
		if reached && s.at.After(f.reached) {
			f.reached = s.at
		}
		return reached || s.at.Before(f.reached)
	})
}

func (f *freshness) see(s sighting) {
	f.update(func() {
		if len(f.ahead) == mostSightings {
			for i := range mostSightings / 2 {
				f.ahead[i] = f.ahead[2*i]
			}
			f.ahead = f.ahead[:mostSightings/2]
		}
		f.ahead = append(f.ahead, s)
	})
}

func (f *freshness) notePresent(asked time.Time, present database.Moment) {
	f.update(func() {
		if f.noteCurrent(asked); asked.After(f.presentAt) {
			f.present, f.presentAt, f.answeredAt = present, asked, steadyNow()
		}
	})
}

// Present waits for the answer to a question that a node is asked from now on.
func (f *freshness) Present(ctx context.Context) (database.Moment, error) {
	for asked := steadyNow(); wait.For(ctx, pollInterval/10); {
		f.mu.Lock()
		present, at := f.present, f.presentAt
		f.mu.Unlock()
		if at.After(asked) {
			return present, nil
		}
	}
	return database.Moment{}, ctx.Err()
}

// latestPast returns a moment that every payment from now on will follow. While no current node answers, it counts on from the last answer.
// It leaves a margin, since a payment's time is the start of its slot.
func (f *freshness) latestPast() database.Moment {
	f.mu.Lock()
	defer f.mu.Unlock()
	later := steadyNow().Sub(f.answeredAt) - 2*chain.SlotDuration
	if f.present.Time == 0 || later <= 0 { // No answer, or no block, has given a time to count from.
		return f.present
	}
	return database.MomentAt(f.present.Time + api.Timestamp(later.Milliseconds()))
}

// writing notes that the follower waits for the database, until it calls done.
func (f *freshness) writing() (done func()) {
	f.update(func() { f.writingSince = steadyNow() })
	return func() { f.update(func() { f.writingSince = time.Time{} }) }
}

// resume notes what a new Writer found. If the database was restored, that may be less than the last one left, or another branch.
func (f *freshness) resume(progress database.Progress) {
	f.update(func() {
		if progress.Locked < f.progress.Locked {
			f.reached = time.Time{}
		}
		if progress.Head != f.progress.Head {
			f.confirmed = nil
		}
		f.progress, f.revocations = progress, progress.Revocations
	})
}

// hear notes an event as soon as it arrives, before the database has it.
func (f *freshness) hear(event *api.Event) {
	f.update(func() {
		if f.doubt = event.Stale; event.Type == api.EventRevoked {
			f.revocations++
		}
		// A node may stream and yet refuse questions. But an event may have waited in a buffer,
		// so it dates from the latest answer, and from how far the chain's time has moved since.
		if !event.Stale && event.Header != nil && !f.presentAt.IsZero() {
			later := api.TimeOf(event.Header.Slot).Time().Sub(f.present.Time.Time()) - chain.SlotDuration
			f.noteCurrent(f.presentAt.Add(min(later, steadyNow().Sub(f.presentAt))))
		}
	})
}

// advance notes what the database holds now that the index is following.
func (f *freshness) advance(progress database.Progress) {
	f.update(func() { f.progress, f.problem = progress, "" })
}

// fail notes why the index is not following.
func (f *freshness) fail(err error) {
	f.update(func() { f.problem = describe(err) })
}

// report logs each change of the problem that the status gives, until the context ends.
func (f *freshness) report(ctx context.Context, log *slog.Logger) {
	var logged string
	for wait.For(ctx, retryPause) {
		health := f.Health()
		switch {
		case health.Problem == logged:
		case health.Problem == "":
			log.Info("following the chain", "seq", health.Progress.Head.Seq)
		default:
			log.Warn("not following the chain; trying again", "reason", health.Problem)
		}
		logged = health.Problem
	}
}

// watch asks one node how far it has got, until the context ends. It uses the
// client that follows the chain, so that that learns at once of a restart which any node has.
func (f *freshness) watch(ctx context.Context, nodes *client.Client, node int, name string) {
	// A sighting dates from its question, so waiting for one answer before the next question would add a round trip to the lag.
	var questions errgroup.Group
	var failed atomic.Bool
	var roundTrip atomic.Int64
	questions.SetLimit(mostQuestions)
	for ; ctx.Err() == nil; wait.For(ctx, pollIntervalAt(time.Duration(roundTrip.Load()))) {
		if failed.Swap(false) {
			wait.For(ctx, retryPause)
		}
		questions.TryGo(func() error {
			asked := steadyNow()
			status, err := nodes.StatusOf(ctx, node)
			if roundTrip.Store(int64(steadyNow().Sub(asked))); err == nil {
				f.noteFork(node, status.Fork != 0)
			}
			// A pause would make the index stale, so it is the balances that give way to a token's rate.
			limited := f.ration.note(err, pollIntervalAt(time.Duration(roundTrip.Load())))
			if failed.Store(err != nil && !limited); err == nil && status.AsOf.Stale {
				err = fmt.Errorf("%s: %w", name, client.ErrStale)
			} else if err == nil {
				origin := nodes.Network().Age() // The database counts on from any ended chain.
				present := database.Moment{Locked: origin + status.Locked.Seq, Time: api.TimeOf(status.Slot)}
				if f.onFirstAnswer != nil {
					f.firstAnswer.Do(func() { f.onFirstAnswer(present) })
				}
				f.see(sighting{asked, origin + status.AsOf.Seq, present.Locked})
				f.notePresent(asked, present)
			}
			f.update(func() { f.unheard = err })
			return nil
		})
	}
	_ = questions.Wait()
}

// pollIntervalAt returns the time between two questions. The lag that the index can vouch for is up to
// a round trip and that time, so it takes a third of what the round trip leaves of laggingAfter.
func pollIntervalAt(roundTrip time.Duration) time.Duration {
	left := laggingAfter - roundTrip
	if left < leastPollInterval {
		return pollInterval // Asking more often would not help.
	}
	return min(max(left/3, leastPollInterval), pollInterval)
}
