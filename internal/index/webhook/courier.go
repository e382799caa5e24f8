package webhook

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/internal/index/database"
)

const (
	// mostInFlight is how many requests an account's endpoint gets at a time. A group's gets one more for each delivery, up to mostInFlightToGroup.
	mostInFlight, mostInFlightToGroup = 32, 1024
	// fetchSize is how many messages a courier reads at a time, beyond those that it can send at once. It reads no more while as many results are unrecorded.
	fetchSize = 1024
	// recordAfter is how long a result waits for others, to be recorded with them.
	recordAfter = 50 * time.Millisecond
	// databasePause follows a failure of the database, and longestRest is the longest time between two fetches.
	databasePause, longestRest = time.Second, time.Minute
	// databasePatience is how long the database may take to answer.
	databasePatience = 30 * time.Second
)

// A courier delivers one endpoint's messages. Couriers share nothing but the database, so a slow endpoint delays no other.
// A message stays pending there until its delivery is recorded, so after a crash it is sent again.
type courier struct {
	*Dispatcher
	sender *sender
	stop   context.CancelFunc
	// alarm asks for a fetch. owed is the latest seq that a message is known to wait for, and
	// fetched the seq that had reached the endpoint's level at the last fetch.
	alarm         chan struct{}
	owed, fetched atomic.Uint64

	// The rest belongs to run's goroutine.
	// queue is in the order of priority. partial says that the last fetch left out the priorities at the queue's end.
	queue   []database.Message
	partial bool
	// queuedIn is what the chain looked like before the queue was fetched.
	queuedIn outlook
	// busy holds the topics of the messages that have been sent and whose results are not yet recorded.
	busy     map[database.Topic]bool
	inFlight int
	throttle throttle
	results  chan result
	// The results in saving are being recorded, and saved will say how that went. Those in finished come next.
	finished, saving []database.Attempt
	saved            chan error
}

func (c *courier) wake() {
	select {
	case c.alarm <- struct{}{}:
	default:
	}
}

func (c *courier) mustWait() bool {
	return c.isHeld() || c.IsPaused(&c.sender.endpoint.WebhookEndpoint)
}

func (c *courier) run(ctx context.Context) {
	defer c.sender.client.CloseIdleConnections()
	var recordDue <-chan time.Time
	rest, wanted := time.NewTimer(longestRest), true
	for ctx.Err() == nil {
		if c.launch(ctx); (wanted || c.partial && len(c.queue) == 0) && len(c.finished) < fetchSize {
			wanted = false
			rest.Reset(c.fetch(ctx))
			continue
		}
		var recheck <-chan time.Time // No alarm says when the index is current again.
		if c.queuedIn.level > c.sender.endpoint.Level {
			recheck = time.After(2 * recordAfter)
		}
		select {
		case <-recheck:
			wanted = wanted || c.outlook(c.sender.endpoint.Level) != c.queuedIn
		case <-c.alarm:
			wanted = true
		case <-rest.C:
			wanted = true
		case r := <-c.results:
			c.inFlight, c.finished = c.inFlight-1, append(c.finished, c.judge(r.message, r.err))
			if recordDue == nil && c.saving == nil {
				recordDue = time.After(recordAfter)
			}
		case <-recordDue:
			recordDue = nil
			c.startSaving(ctx)
		case err := <-c.saved:
			// A message may have been waiting for one of these, so a fetch follows.
			recordDue, wanted = c.endSaving(err), true
		case <-ctx.Done():
		}
	}
	// Recording on the way out spares the endpoint some repeats after a clean stop.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if unsaved := slices.Concat(c.saving, c.finished); len(unsaved) > 0 {
		_ = c.record(ctx, unsaved)
	}
}

// fetch fills the queue, and returns how long it is until the next fetch, if nothing else asks for one.
// If messages are queued already, it reads only those that may have to go before some of them.
func (c *courier) fetch(ctx context.Context) time.Duration {
	defer c.config.Watchdog.Begin(loopName)()
	if c.mustWait() {
		c.queue, c.partial = nil, false
		return 2 * recordAfter // No alarm says when that is over.
	}
	if pause := time.Until(c.throttle.until); pause > 0 {
		c.queue, c.partial = nil, false
		return pause
	}
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	endpoint, now := &c.sender.endpoint, time.Now()
	if outlook := c.outlook(endpoint.Level); outlook != c.queuedIn {
		c.queue, c.queuedIn = nil, outlook
	}
	progress := c.progress.Load() // after the outlook, so that it is not an earlier Writer's
	wanted := database.Sendable{Endpoint: endpoint.ID, Written: progress, Level: c.queuedIn.level, CaughtUp: c.queuedIn.caughtUp, Now: now, Limit: fetchSize + c.throttle.most - c.inFlight + len(c.busy)}
	if c.partial = len(c.queue) > 0; c.partial {
		wanted.Above = c.queue[len(c.queue)-1].Priority
	}
	due, retry, err := c.config.DB.DueMessages(ctx, wanted)
	if errors.Is(err, database.ErrOvertaken) {
		c.queue, c.partial = nil, false
		return 2 * recordAfter // The head may merely have been revoked just now.
	} else if err != nil {
		c.config.Log.Debug("cannot read webhook messages", "endpoint", endpoint.ID, "error", err)
		return databasePause
	}
	c.fetched.Store(progress.Reached(c.queuedIn.level))
	c.queue = slices.Concat(
		slices.DeleteFunc(due, func(m database.Message) bool { return c.busy[m.Topic()] }),
		slices.DeleteFunc(c.queue, func(m database.Message) bool { return m.Priority > wanted.Above }),
	)
	rest := longestRest
	if !retry.IsZero() {
		rest = min(rest, time.Until(retry))
	}
	return rest
}

// launch starts as many requests as may be in flight. If a queued payment may have been revoked since it was fetched, it drops the queue instead.
func (c *courier) launch(ctx context.Context) {
	defer c.config.Watchdog.Begin(loopName)()
	if len(c.queue) > 0 && (c.outlook(c.sender.endpoint.Level) != c.queuedIn || c.mustWait()) {
		c.queue = nil
		c.wake()
	}
	batch := c.queue[:min(len(c.queue), max(c.throttle.window(time.Now())-c.inFlight, 0))]
	c.queue = c.queue[len(batch):]
	if err := c.config.DB.NoteSending(&c.sender.endpoint, batch); err != nil {
		c.warnings.Do(func() {
			c.config.Log.Warn("cannot note provisional webhooks, so a restore may lose their revocations", "error", err)
		})
	}
	for i := range batch {
		message := &batch[i]
		c.busy[message.Topic()] = true
		c.inFlight++
		go func() {
			if err := c.sender.send(ctx, message); ctx.Err() == nil {
				c.results <- result{message, err}
			}
		}()
	}
}

// A result is what became of one request.
type result struct {
	message *database.Message
	err     error
}

// judge decides what follows an attempt, for its message and for the endpoint.
func (c *courier) judge(message *database.Message, err error) (attempt database.Attempt) {
	defer func() { c.attempts.WithLabelValues(attempt.State).Inc() }()
	attempt = database.Attempt{Message: message.ID, Topic: message.Topic(), WasDue: message.Due, State: api.MessageDelivered}
	if err == nil {
		c.throttle.delivered()
		return attempt
	}
	quoted := fmt.Sprintf("%+.300q", err.Error()) // An endpoint can put any bytes in it.
	attempt.State, attempt.Problem = api.MessagePending, quoted[1:len(quoted)-1]
	answer, _ := errors.AsType[refusal](err)
	c.throttle.refused(answer, time.Now())
	c.pauses.change(c.sender.endpoint.ID, func(p *database.Pause) {
		p.Gone, p.Until = p.Gone || answer.status == http.StatusGone, api.Timestamp(c.throttle.until.UnixMilli())
	})
	switch {
	case answer.status == http.StatusGone || answer.status == http.StatusTooManyRequests:
		attempt.Due, attempt.Postponed = message.Due, true // The whole endpoint waits, and the message keeps its place.
	case message.Attempts < len(c.config.Backoff):
		pause := max(c.config.Backoff[message.Attempts], answer.retryAfter)
		attempt.Due = api.Timestamp(time.Now().Add(pause + rand.N(max(c.config.Backoff[message.Attempts]/10, 1))).UnixMilli())
	default:
		attempt.State = api.MessageFailed
	}
	return attempt
}

// startSaving records the results so far, while the courier goes on sending.
func (c *courier) startSaving(ctx context.Context) {
	attempts := c.finished
	c.saving, c.finished = attempts, nil
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, databasePatience)
		defer cancel()
		c.saved <- c.record(ctx, attempts)
	})
}

// endSaving returns when to record next, or nil if no result is waiting.
func (c *courier) endSaving(err error) <-chan time.Time {
	attempts := c.saving
	if c.saving = nil; err != nil {
		c.config.Log.Debug("cannot record webhook attempts", "endpoint", c.sender.endpoint.ID, "error", err)
		c.finished = slices.Concat(attempts, c.finished)
		return time.After(databasePause)
	}
	for _, attempt := range attempts {
		delete(c.busy, attempt.Topic)
	}
	switch {
	case len(c.finished) == 0:
		return nil
	case len(c.finished) >= fetchSize/2:
		return time.After(0)
	}
	return time.After(recordAfter)
}
