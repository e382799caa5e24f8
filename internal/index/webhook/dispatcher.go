// Package webhook delivers the index's messages to shops, in the Standard Webhooks format and at least once.
//
// Package database writes each message in the transaction that stores its payment. This package only sends
// what is pending there, and records the results. docs/webhooks.md describes what a shop sees.
package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// DefaultBackoff is the pauses between attempts. They add up to a little over three days.
var DefaultBackoff = []time.Duration{
	time.Second, 5 * time.Second, 30 * time.Second, 2 * time.Minute, 10 * time.Minute, 30 * time.Minute,
	2 * time.Hour, 5 * time.Hour, 10 * time.Hour, 14 * time.Hour, 20 * time.Hour, 24 * time.Hour,
}

// Config is what a Dispatcher needs.
type Config struct {
	DB    *database.DB
	Guard Guard
	// Dialer, if not nil, replaces the operating system's network.
	Dialer Dialer
	// Backoff is the pause after each failed attempt. A message has failed for good when there is none left.
	Backoff []time.Duration
	// Current reports whether the index can vouch for its provisional payments.
	Current func() bool
	// Stale, unless it is nil, reports whether it may lack even final payments. A shop is not asked to recheck meanwhile.
	Stale func() bool
	// Unconfirmed, unless it is nil, reports whether even its final payments may have been undone. Only sealed ones are sent meanwhile.
	Unconfirmed func() bool
	// Held, unless it is nil, reports whether nothing may be sent.
	Held func() bool
	// Access, unless it is nil, lists the tokens besides the operator's.
	Access  *access.List
	Groups  *access.Groups
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Watchdog, unless it is nil, is told of each step of the loops.
	Watchdog *wait.Watchdog
}

// loopName is that of all those loops.
const loopName = "sends webhooks"

// A Dispatcher keeps a courier running for each endpoint. It is safe for concurrent use.
type Dispatcher struct {
	config   Config
	attempts *prometheus.CounterVec
	progress atomic.Pointer[database.Progress]
	// writers counts the calls of Resume.
	writers atomic.Uint64
	running sync.WaitGroup
	// changed asks Run to read the endpoints again.
	changed    chan struct{}
	recordings chan recording
	pauses     pauses
	warnings   rate.Sometimes

	mu       sync.Mutex
	couriers map[string]*courier
}

// NewDispatcher returns one that sends nothing until Run.
func NewDispatcher(config Config) *Dispatcher {
	if config.Dialer == nil {
		config.Dialer = osDialer
	}
	d := &Dispatcher{config: config, changed: make(chan struct{}, 1), recordings: make(chan recording), couriers: map[string]*courier{}}
	d.warnings.Interval = time.Minute
	d.progress.Store(new(database.Progress))
	d.attempts = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "kestrel_index_webhook_attempts_total", Help: "Attempts to deliver a webhook, by the state in which they left the message.",
	}, []string{"state"})
	d.attempts.WithLabelValues(api.MessageFailed) // An alert can only see a counter rise if it has seen it at zero.
	return d
}

// Run delivers messages until the context ends.
func (d *Dispatcher) Run(ctx context.Context) {
	// The recorder outlasts the couriers, which record on their way out.
	var recorder sync.WaitGroup
	recording, stopRecording := context.WithCancel(context.WithoutCancel(ctx))
	recorder.Go(func() { d.runRecorder(recording) })
	defer recorder.Wait()
	defer stopRecording()
	defer d.running.Wait()
	for ctx.Err() == nil {
		rest, end := longestRest, d.config.Watchdog.Begin(loopName)
		if err := d.matchEndpoints(ctx); err != nil {
			d.config.Log.Debug("cannot read webhook endpoints", "error", err)
			rest = databasePause
		}
		end()
		select {
		case <-d.changed:
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

// matchEndpoints starts and stops couriers until there is one for each endpoint in the database.
func (d *Dispatcher) matchEndpoints(ctx context.Context) error {
	reading, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	endpoints, err := d.config.DB.Endpoints(reading)
	if err != nil {
		return err
	}
	saved, err := d.config.DB.Pauses(reading)
	if err != nil {
		return err
	}
	unsaved := d.pauses.match(endpoints, saved)
	if d.matchCouriers(ctx, endpoints); unsaved {
		return d.record(reading, nil)
	}
	return nil
}

func (d *Dispatcher) matchCouriers(ctx context.Context, endpoints []database.Endpoint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	former := d.couriers
	d.couriers = map[string]*courier{}
	for _, endpoint := range endpoints {
		if d.couriers[endpoint.ID] = former[endpoint.ID]; former[endpoint.ID] == nil {
			d.couriers[endpoint.ID] = d.start(ctx, endpoint)
		}
		delete(former, endpoint.ID)
	}
	for _, c := range former {
		c.stop()
	}
}

func (d *Dispatcher) start(ctx context.Context, endpoint database.Endpoint) *courier {
	dial, proxy := d.config.Guard.route(d.config.Dialer)
	throttle := newThrottle(endpoint.Group != "")
	throttle.until = d.pauses.of(endpoint.ID).Until.Time()
	c := &courier{
		Dispatcher: d, sender: newSender(endpoint, dial, proxy), alarm: make(chan struct{}, 1),
		busy: map[database.Topic]bool{}, throttle: throttle, results: make(chan result, throttle.most), saved: make(chan error, 1),
	}
	c.owed.Store(d.progress.Load().Head.Seq)
	ctx, c.stop = context.WithCancel(ctx)
	d.running.Go(func() { c.run(ctx) })
	return c
}

// Resume says what the database holds when a new Writer begins. It may have been restored
// from a backup, so nothing that was read from it counts any more: neither messages nor endpoints.
func (d *Dispatcher) Resume(progress database.Progress) {
	d.progress.Store(&progress)
	d.writers.Add(1)
	d.reload()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.couriers {
		c.owed.Store(progress.Head.Seq)
		c.wake()
	}
}

// Advance says what a Writer has just committed. It wakes only the couriers that may have something new to send.
func (d *Dispatcher) Advance(progress database.Progress, notified map[string]uint64) {
	d.progress.Store(&progress)
	d.mu.Lock()
	defer d.mu.Unlock()
	for id := range notified {
		if d.couriers[id] == nil {
			d.reload()
		}
	}
	for id, c := range d.couriers {
		seq, news := notified[id]
		level, fetched := c.sender.endpoint.Level, c.fetched.Load()
		c.owed.Store(max(c.owed.Load(), seq))
		// A message from a backlog is about a payment that had reached the level long before.
		if news && seq <= progress.Reached(level) || fetched < min(c.owed.Load(), progress.Reached(level)) {
			c.wake()
		}
	}
}

// An outlook decides which messages may be sent. While it stays the same, none of those that were fetched has been revoked or lost.
type outlook struct {
	level                chain.Level
	revocations, writers uint64
	// caughtUp is set only for an endpoint at the level provisional.
	caughtUp bool
}

// outlook makes an endpoint for provisional payments wait for locks while the index is not current,
// since the chain may have revoked a payment without the index knowing. Likewise all wait for seals while it is unconfirmed.
func (d *Dispatcher) outlook(level chain.Level) outlook {
	if d.config.Unconfirmed != nil && d.config.Unconfirmed() {
		level = chain.Sealed
	}
	if level > chain.Provisional {
		return outlook{level: level, writers: d.writers.Load()}
	}
	caughtUp := true
	if !d.config.Current() {
		level, caughtUp = chain.Locked, d.config.Stale == nil || !d.config.Stale()
	}
	return outlook{level, d.progress.Load().Revocations, d.writers.Load(), caughtUp}
}

func (d *Dispatcher) isHeld() bool { return d.config.Held != nil && d.config.Held() }

// IsPaused reports whether an endpoint has said that it is gone, has lost its group, or has no owner who may read its payments. Its messages wait meanwhile.
func (d *Dispatcher) IsPaused(endpoint *api.WebhookEndpoint) bool {
	pause := d.pauses.of(endpoint.ID)
	return pause.Gone || !d.covers(cmp.Or(addedBy(endpoint), pause.Claimant), endpoint) || endpoint.Group != "" && d.config.Groups.Find(endpoint.Group) == nil
}

const tokenSeparator, operatorsSuffix = "_by_", "_op"

// operator is the owner that is no entry in Access. Any other is a token's ID.
const operator = "operator"

// addedBy returns the owner at the end of an endpoint's id, where no backup can part the two.
// It is empty if that may be anybody: 0.1.0 named no owner, and 0.2.0, which brought groups, only a shop.
func addedBy(endpoint *api.WebhookEndpoint) string {
	_, token, named := strings.Cut(endpoint.ID, tokenSeparator)
	if !named && (endpoint.Group != "" || strings.HasSuffix(endpoint.ID, operatorsSuffix)) {
		return operator
	}
	return token
}

// covers reports whether an owner may read an endpoint's payments. An unknown one may only if everybody may.
func (d *Dispatcher) covers(owner string, endpoint *api.WebhookEndpoint) bool {
	switch list := d.config.Access; {
	case owner == operator:
		return true
	case list == nil:
		return owner == ""
	case endpoint.Group != "":
		return list.CoversGroup(owner, endpoint.Group)
	default:
		return list.Covers(owner, endpoint.Account)
	}
}

// CheckClaimed names an endpoint that is paused because nobody knows whose it is.
func (d *Dispatcher) CheckClaimed() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var paused []string
	for id, c := range d.couriers {
		if endpoint := &c.sender.endpoint.WebhookEndpoint; addedBy(endpoint) == "" && !d.covers(d.pauses.of(id).Claimant, endpoint) {
			paused = append(paused, id)
		}
	}
	if len(paused) == 0 {
		return nil
	}
	return fmt.Errorf("%s is paused, since it belongs to no token in force; remove it, or have its owner claim it by asking for a replay", slices.Min(paused))
}

// CheckURL says why an endpoint may not have this URL.
func (d *Dispatcher) CheckURL(ctx context.Context, url string) error {
	return d.config.Guard.CheckURL(ctx, url)
}

// Add gives an endpoint its id and its secret, and saves it. It is told of the payments after the present moment.
// The token is the ID of an entry in Access, or empty for the operator's. It replaces an equal endpoint whose token is withdrawn, and one without a token, which would outlast this one's withdrawal.
func (d *Dispatcher) Add(ctx context.Context, endpoint api.WebhookEndpoint, token string, present database.Moment) (api.WebhookEndpoint, error) {
	defer d.reload()
	var key [32]byte
	_, _ = rand.Read(key[:]) // It never fails.
	endpoint.ID, endpoint.Secret = database.NewEndpointID(present), "whsec_"+base64.StdEncoding.EncodeToString(key[:])
	if token != "" {
		endpoint.ID += tokenSeparator + token
	} else {
		endpoint.ID += operatorsSuffix
	}
	return endpoint, d.config.DB.AddEndpoint(ctx, database.Endpoint{WebhookEndpoint: endpoint, Added: present}, func(older database.Endpoint) bool {
		isFree := !strings.Contains(older.ID, tokenSeparator) || d.hasLostItsToken(&older.WebhookEndpoint)
		return token != "" && isFree && older.URL == endpoint.URL && older.Level == endpoint.Level
	})
}

// hasLostItsToken reports whether the one that added an endpoint may no longer read its payments. No replay resumes that endpoint, since a thief may have added it.
func (d *Dispatcher) hasLostItsToken(endpoint *api.WebhookEndpoint) bool {
	return addedBy(endpoint) != "" && !d.covers(addedBy(endpoint), endpoint)
}

// ErrTokenLost refuses a replay that would send nothing.
var ErrTokenLost = errors.New("the token that added this endpoint is no longer in force. Add the same URL and level with a token that is, and the new endpoint takes over the messages")

// Remove forgets an endpoint, and stops sending to it.
func (d *Dispatcher) Remove(ctx context.Context, id string) error {
	defer d.reload()
	return d.config.DB.RemoveEndpoint(ctx, id)
}

func (d *Dispatcher) reload() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// Replay sends some of an endpoint's messages again, and returns their number. It also resumes an endpoint that was gone.
// One that does not name who added it belongs to the token, which is as in Add, unless another in force has claimed it.
func (d *Dispatcher) Replay(ctx context.Context, id, token string, which api.WebhookReplay) (uint64, error) {
	c, err := d.awaitCourier(ctx, id)
	if err != nil {
		return 0, err
	}
	if d.hasLostItsToken(&c.sender.endpoint.WebhookEndpoint) {
		return 0, ErrTokenLost
	}
	count, err := d.config.DB.Replay(ctx, id, which, time.Now())
	d.pauses.change(id, func(p *database.Pause) {
		if p.Gone = false; p.Claimant == "" || !d.covers(p.Claimant, &c.sender.endpoint.WebhookEndpoint) {
			p.Claimant = cmp.Or(token, operator)
		}
	})
	c.wake()
	return count, cmp.Or(err, d.record(ctx, nil))
}

// awaitCourier waits until Run has met an endpoint, as it may not have just after a start or a restore.
func (d *Dispatcher) awaitCourier(ctx context.Context, id string) (*courier, error) {
	for {
		d.mu.Lock()
		c := d.couriers[id]
		d.mu.Unlock()
		if c != nil {
			return c, nil
		}
		if _, err := d.config.DB.Endpoint(ctx, id); err != nil {
			return nil, err
		}
		if d.reload(); !wait.For(ctx, recordAfter) {
			return nil, ctx.Err()
		}
	}
}
