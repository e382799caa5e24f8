package reader

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

func TestPaymentsThatAFollowerPassesOnCountAgainstItsToken(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "access.toml")
		token, hash := access.NewToken()
		entry, err := access.Entry{Name: "r0", Hash: hash, Follower: true, Rate: 1}.Text()
		check(t, errors.Join(err, os.WriteFile(file, entry, 0o600)))
		list, err := access.Open(file, nil)
		check(t, err)
		expectLimitedFollower(t, rpc.Access{List: list}, rpc.Limits{}, token)
	})
}

func TestWithoutATokenTheyCountAgainstItsAddress(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		expectLimitedFollower(t, rpc.Access{}, rpc.Limits{SourceRate: 1}, "")
	})
}

// expectLimitedFollower sends through a follower until its upstream has accepted one payment, and refused one for its rate.
func expectLimitedFollower(t *testing.T, rules rpc.Access, limits rpc.Limits, token string) {
	network, log := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler)
	source, data := network.NewNode(replica.Options{}), t.TempDir()
	memory := memnet.New()
	upstream := serve(t, memory, func(ctx context.Context, listener net.Listener) error {
		relays := relay.NewServer(relay.ServerConfig{
			Genesis: network.Genesis, Replica: source.Reader, Health: root{}.Health, Log: log,
			Submit: func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { reply(api.Acceptance{}, nil) },
		})
		return rpc.Serve(ctx, listener, rpc.Config{
			Genesis: network.Genesis, Replica: source.Reader, Node: root{}, Access: rules, Limits: limits, Mount: map[string]http.Handler{relay.Path: relays},
		})
	})
	conn, err := client.DialWith(t.Context(), serve(t, memory, func(ctx context.Context, listener net.Listener) error {
		settings := daemon.Settings{Genesis: network.Genesis, Net: memory, Data: data, Log: log, Listener: listener}
		return Run(ctx, Config{Settings: settings, Seeds: []string{upstream}, Token: socket.Fixed(token)})
	}), client.Config{DialContext: memory.DialContext})
	check(t, err)
	defer conn.Close()

	for accepted, limited, deadline := false, false, time.Now().Add(2*time.Minute); !accepted || !limited; time.Sleep(chain.PartialInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("a send was accepted: %v; one was limited: %v; the last error: %v", accepted, limited, err)
		}
		network.Slot = source.Propose().Header.Slot
		source.LockAt(source.Head().Header.Seq)
		err = conn.Call(t.Context(), api.MethodSend, api.SendParams{Payment: network.Signed(network.Purchase(0, 1, 1))[0].Append(nil)}, nil)
		refusal, refused := errors.AsType[*api.Error](err)
		accepted, limited = accepted || err == nil, limited || refused && refusal.Code == api.CodeRateLimited && refusal.Refused()
	}
}
