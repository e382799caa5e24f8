// Package index is the service that answers a shop's questions about the past, so that no node has to scan for them.
// It follows read nodes into an SQL database, serves that over HTTP, and sends webhooks. docs/index.md describes it.
//
// This package owns the following, and wires the parts: package database holds the rows, httpapi
// answers the queries, and webhook delivers the messages. It uses nodes only through the public client.
package index

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/index/database"
	"kestrel/internal/index/httpapi"
	"kestrel/internal/index/webhook"
	"kestrel/internal/limit"
	"kestrel/internal/version"
	"kestrel/internal/wait"
)

// Config describes one index.
type Config struct {
	// Nodes lists the read nodes first, and then the archives, which are only followed for what those lack.
	Nodes    client.Config
	Database database.Config
	Scope    api.IndexScope
	// SkipPast makes an empty database start at the latest final block, and not at the genesis.
	SkipPast bool
	// KeepMonths, unless it is zero, drops all payments but those of the present month and so many before it.
	KeepMonths int
	// ConflictFile, unless it is empty, is where the index remembers a conflict even if the database is down. A file beside it has what a restore must not undo.
	ConflictFile string

	// LaggingAfter replaces the default of 500 ms, after which provisional payments are hidden. Only tests on the real clock change it.
	LaggingAfter time.Duration

	Listener net.Listener
	// Token returns the operator's: its bearer may read every account, and manage every webhook.
	Token func() string
	// Access, unless it is nil, lists the other tokens and their accounts. Queries then need a token too.
	Access *access.List
	// Groups, unless it is nil, names sets of accounts that share a token, totals and statements.
	Groups *access.Groups
	// Logins is as in httpapi.Config.
	Logins *access.Names
	// Explorer, if not nil, is served at "/".
	Explorer fs.FS

	Guard webhook.Guard
	// WebhookDialer, if not nil, replaces the operating system's network for webhooks.
	WebhookDialer webhook.Dialer
	// Backoff replaces webhook.DefaultBackoff, unless it is nil.
	Backoff []time.Duration
	// KeepMessages is how long after its payment a webhook can be replayed. Zero is for ever.
	KeepMessages time.Duration

	// Collectors are served with the index's own metrics.
	Collectors []prometheus.Collector
	Log        *slog.Logger
}

// A SettingsError says that Run could not begin with its Config.
type SettingsError struct{ error }

func (e SettingsError) Unwrap() error { return e.error }

// Run serves until the context ends. It outlasts failures of the nodes and of the database, and
// returns an error only if the settings are wrong, or the database belongs to another index.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	scope, err := database.NewScope(config.Scope)
	if err != nil {
		return SettingsError{err}
	}
	if config.Database.Groups = config.Groups; config.ConflictFile != "" {
		folder, name := filepath.Split(config.ConflictFile)
		config.Database.AnnouncedFile = folder + strings.ReplaceAll(name, "conflict", "announced") + ".jsonl"
	}
	db, err := database.Open(config.Database)
	if err != nil {
		return SettingsError{err}
	}
	defer db.Close()
	if config.Backoff == nil {
		config.Backoff = webhook.DefaultBackoff
	}
	fresh := &freshness{laggingAfter: cmp.Or(config.LaggingAfter, laggingAfter), started: steadyNow()}
	if config.Groups != nil {
		fresh.onFirstAnswer = db.NoteFirstAnswer
	}
	metrics := newMetrics(fresh)
	metrics.MustRegister(config.Collectors...)
	watchdog := new(wait.Watchdog)
	follow := &follower{config: config, watchdog: watchdog, db: db, scope: scope, freshness: fresh, recall: newRefundRecall(), note: &conflictNote{path: config.ConflictFile, log: config.Log}}
	defer follow.note.flush()
	webhooks := webhook.NewDispatcher(webhook.Config{
		DB: db, Access: config.Access, Groups: config.Groups, Guard: config.Guard, Dialer: config.WebhookDialer, Backoff: config.Backoff, Log: config.Log, Metrics: metrics, Watchdog: watchdog,
		Current:     func() bool { return !fresh.Health().At(chain.Provisional).Stale },
		Stale:       func() bool { return fresh.Health().Stale },
		Unconfirmed: follow.holdsWebhooks, Held: func() bool { return follow.holdsWebhooks() && !fresh.vouchesForSeals() },
	})
	follow.webhooks = webhooks
	books := database.NewBooks(db, scope)
	handler := httpapi.New(httpapi.Config{
		DB: db, Books: books, Scope: scope, Described: config.Scope, Follower: follow, Webhooks: webhooks, Watchdog: watchdog,
		Token: config.Token, Access: config.Access, Groups: config.Groups, Logins: config.Logins, Explorer: config.Explorer, Log: config.Log, Metrics: metrics,
	})

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follow.run(ctx) })
	group.Go(func() error { fresh.report(ctx, config.Log); return nil })
	if config.Access != nil {
		group.Go(func() error { config.Access.Watch(ctx, config.Log); return nil })
	}
	if config.Groups != nil {
		group.Go(func() error { config.Groups.Watch(ctx, config.Log); return nil })
		group.Go(func() error { dateEdits(ctx, db, fresh); return nil })
	}
	group.Go(func() error { return serve(ctx, config.Listener, handler, config.Log) })
	group.Go(func() error {
		for !fresh.Health().Ready {
			if !wait.For(ctx, 10*time.Millisecond) {
				return nil
			}
		}
		group.Go(func() error { tidy(ctx, config, db, scope, fresh, &follow.failures); return nil })
		group.Go(func() error { checkpoint(ctx, config, db); return nil })
		group.Go(func() error { keepBooks(ctx, config, books, &follow.failures); return nil })
		group.Go(func() error {
			check := task{"serve every endpoint", func(context.Context) (bool, error) { return false, webhooks.CheckClaimed() }}
			check.repeat(ctx, time.Second, time.Second, &follow.failures, config.Log)
			return nil
		})
		webhooks.Run(ctx)
		return nil
	})
	return group.Wait()
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger) error {
	files := limit.OpenFiles()
	connections := httpapi.ConnectionsWithin(files)
	if connections < httpapi.MostConnections {
		log.Warn("taking fewer connections, because of the limit on open files", "connections", connections, "files", files)
	}
	server := &http.Server{
		Handler: handler, ConnState: httpapi.LimitConnections(connections), ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func checkpoint(ctx context.Context, config Config, db *database.DB) {
	for wait.For(ctx, 100*time.Millisecond) {
		if err := db.Checkpoint(ctx); err != nil {
			config.Log.Debug("cannot checkpoint the database", "error", err)
		}
	}
}

func newMetrics(fresh *freshness) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(version.Collector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, read func(httpapi.Health) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(fresh.Health()) })
	}
	gauge("kestrel_index_payments", "Payments in the database.", func(h httpapi.Health) float64 { return float64(h.Progress.Stored()) })
	gauge("kestrel_index_behind_seconds", "How long ago a current node had nothing more than the database has now; +Inf if that is unknown.", func(h httpapi.Health) float64 {
		if h.BehindMS == nil {
			return math.Inf(1)
		}
		return float64(*h.BehindMS) / 1000
	})
	return registry
}
