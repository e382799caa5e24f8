package index_test

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

// A hangingLog holds up whoever logs one message, until it is released.
type hangingLog struct {
	slog.Handler
	message  string
	released chan struct{}
}

func (hangingLog) Enabled(context.Context, slog.Level) bool { return true }

func (l hangingLog) Handle(_ context.Context, record slog.Record) error {
	if record.Message == l.message {
		<-l.released
	}
	return nil
}

func (s *service) isLive() bool {
	response := must(s.f.http.Do(must(http.NewRequestWithContext(s.f.t.Context(), http.MethodGet, s.url+"/livez", nil))))
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestAnIndexIsLiveUnlessOneOfItsLoopsIsStuck(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		log := hangingLog{slog.DiscardHandler, "cannot read webhook endpoints", make(chan struct{})}
		s := f.start(func(c *index.Config) { c.Log = slog.New(log) }).catchUp()
		s.addEndpoint(f.newReceiver(), f.Address(1), chain.Final)
		f.node.Stop()
		if time.Sleep(3 * time.Minute); !s.isLive() {
			t.Error("it is not live while it only lacks a node")
		}
		must(f.sql().Exec("ALTER TABLE endpoints RENAME TO hidden"))
		if time.Sleep(4 * time.Minute); s.isLive() {
			t.Error("it is live while its webhooks are stuck")
		}
		close(log.released)
		if time.Sleep(time.Second); !s.isLive() {
			t.Error("it is not live while it only lacks its database")
		}
	})
}
