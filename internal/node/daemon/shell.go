package daemon

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"kestrel/internal/limit"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/sendlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Shell is the part of a node that needs no ledger: its store, its metrics, what it logs about the chain, and its listeners.
type Shell struct {
	Store   *store.Store
	Metrics *prometheus.Registry
	SendLog *sendlog.Log

	chain    *replica.Chain
	settings Settings
	reads    diskReads
}

// NewShell returns the shell of a chain that lies in a store. Close closes that.
func NewShell(s Settings, in *store.Store, c *replica.Chain) *Shell {
	d := &Shell{Store: in, SendLog: sendlog.New(sendlog.Small, s.Now), settings: s}
	d.watch(c)
	return d
}

func (d *Shell) watch(c *replica.Chain) {
	d.chain = c
	d.Metrics = newMetrics(d)
	d.Metrics.MustRegister(d.settings.Collectors...)
	d.Metrics.MustRegister(d.sealMetrics()...)
}

// ServeAPI completes an API's configuration from the settings, and serves it until the context ends. explain is as in Role.
func (d *Shell) ServeAPI(ctx context.Context, explain func() []any, c rpc.Config) error {
	s := &d.settings
	c.Genesis, c.Log, c.Metrics, c.PrivateMetrics, c.Now = s.Genesis, s.Log, d.Metrics, s.MetricsListener != nil, s.Now
	c.Limits, c.Access, c.OldestProtocol, c.SendLog, c.Forwards = d.limits(limit.OpenFiles()), s.Access, s.OldestProtocol, d.SendLog, true
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { d.reportForks(ctx); return nil })
	group.Go(func() error { d.reportEpochs(ctx); return nil })
	group.Go(func() error { d.reportSeals(ctx, c.Node); return nil })
	progress := newProgress(s.Log, explain, d.Metrics)
	group.Go(func() error { d.reportProgress(ctx, progress, c.Node); return nil })
	if s.MetricsListener != nil {
		mux := http.NewServeMux()
		mux.Handle("/metrics", rpc.MetricsHandler(d.Metrics))
		group.Go(func() error { return servePrivately(ctx, s.MetricsListener, mux) })
	}
	group.Go(func() error { return rpc.Serve(ctx, s.Listener, c) })
	return group.Wait()
}

// limits returns the settings' limits, lowered to fit the limit on open files.
func (d *Shell) limits(files uint64) rpc.Limits {
	limits, lowered := d.settings.Limits.WithinFiles(files)
	if lowered {
		d.settings.Log.Warn("taking fewer connections than --limit-connections, because of the limit on open files", "connections", limits.Connections, "files", files)
	}
	return limits
}

// Close makes all that was committed durable, and releases the data folder.
func (d *Shell) Close() error {
	var err error
	if d.Store.Err() == nil { // otherwise the writer has reported it
		err = d.Store.Sync()
	}
	closing := d.Store.Close()
	store.NoteFailedRead(d.settings.Data, errors.Join(d.Store.Err(), closing))
	if errors.Is(errors.Join(d.Store.Err(), closing), store.ErrCorrupt) {
		err = errors.Join(err, store.Suspect(d.settings.Data))
	}
	return errors.Join(err, closing)
}
