package index_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

func TestAnIndexSaysWhyItCannotFollow(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike func(f *fixture, accessFile string)
		want   string
	}{
		"its token is withdrawn": {func(f *fixture, file string) { writeAccess(f.t, file) }, "does not know the token"},
		"its node stops":         {func(f *fixture, _ string) { f.node.Stop() }, "connection refused"},
		"its node is stale":      {func(f *fixture, _ string) { f.node.SetHealth(true, true) }, "the node is not current"},
	} {
		t.Run(name, func(t *testing.T) {
			onSQLite(t, func(t *testing.T, f *fixture) {
				file := filepath.Join(t.TempDir(), "access.toml")
				writeAccess(t, file, access.Entry{Name: "hunter2"})
				f.Access = rpc.Access{List: must(access.Open(file, nil))}
				f.node = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
				f.node.Finalize(f.Purchase(0, 1, 1))
				log, host := must(os.Create(file+".log")), strings.TrimPrefix(f.node.URL, "http://")
				t.Cleanup(func() { _ = log.Close() })
				s := f.start(func(c *index.Config) {
					c.Nodes.URLs, c.Log = []string{"http://x:hunter2@" + host}, slog.New(slog.NewTextHandler(log, nil))
				}).catchUp()

				fault.strike(f, file)
				status := s.awaitStatus("its status has the reason", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, fault.want) })
				var logged string
				eventually(t, "its log has the reason", func() bool {
					logged = string(must(os.ReadFile(log.Name())))
					return strings.Contains(logged, fault.want)
				})
				for _, text := range []string{status.Problem, logged} {
					if !strings.Contains(text, host) || strings.Contains(text, "archive") || strings.Contains(text, "hunter2") {
						t.Errorf("it must name the node, and neither advise an archive nor show the token: %s", text)
					}
				}
			})
		})
	}
}

func TestAnIndexThatWaitsForItsFirstNodeBlamesNoRestore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize(f.Purchase(0, 1, 1))
		earlier := f.start().catchUp()
		f.node.Finalize() // One write alone would pass for the new index's own.
		_ = earlier.catchUp().stop()
		s := f.start(func(c *index.Config) {
			c.Nodes.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		})
		time.Sleep(300 * time.Millisecond)
		if status := get[api.IndexStatus](s, "/v1/status"); !status.AsOf.Stale || strings.Contains(status.Problem, "restored") {
			t.Errorf("stale is %v, and the problem is %q", status.AsOf.Stale, status.Problem)
		}
	})
}

func TestAnIndexLeavesEnoughOfItsTokensRateToSubscribeAgainAfterAHalt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, file := newFixture(t, "sqlite", memnet.New()), filepath.Join(t.TempDir(), "access.toml")
		f.node.Finalize()
		writeAccess(t, file, access.Entry{Name: "index", Rate: 60})
		f.Access = rpc.Access{List: must(access.Open(file, nil))}
		nodes := []*rpctest.Node{f.otherSide(), f.otherSide()}
		s := f.start(following(nodes...), func(c *index.Config) { c.Nodes.Token = "index" }).catchUp()
		var askers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer askers.Wait()
		defer cancel()
		askers.Go(func() {
			for wait.For(ctx, 20*time.Millisecond) {
				_, _ = try[any](s, "/v1/accounts/"+f.Purchase(0, 1, 1).Payee.String()+"/balance")
			}
		})
		for round := range 3 {
			for _, stale := range []bool{true, false} {
				for _, node := range nodes {
					node.SetHealth(true, stale)
				}
				time.Sleep(12 * time.Second)
			}
			if status := get[api.IndexStatus](s, "/v1/status"); status.AsOf.Stale {
				t.Fatalf("after halt %d it is still stale: %s", round, status.Problem)
			}
		}
	})
}
