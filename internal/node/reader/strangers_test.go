package reader

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// manyAddresses gives each connection an address of its own.
type manyAddresses struct {
	net.Listener
	host byte
}

type fromHost struct {
	net.Conn
	host byte
}

func (l *manyAddresses) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.host++
	return fromHost{conn, l.host}, err
}

func (c fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func TestOneCallerCannotTakeAllQuestionsToTheUpstream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, log, memory := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler), memnet.New()
		source := network.NewNode(replica.Options{CheckpointEvery: 8, Retain: 16})
		for range 2 * ancestry.Width {
			source.Finalize()
			source.Settle()
		}
		// The upstream answers none of the stranger's questions, and refuses or lacks all that the shop asks for.
		const strangers, shops = 8, 9
		var strangersBlock, passedOn atomic.Uint64
		mux := http.NewServeMux()
		mux.Handle(relay.Path, relay.NewServer(relay.ServerConfig{Genesis: network.Genesis, Replica: source.Reader, Health: root{}.Health, Log: log}))
		mux.HandleFunc("POST /{$}", func(w http.ResponseWriter, r *http.Request) {
			var question struct {
				Params struct {
					Kept   uint64 `json:"kept"`
					Number uint64 `json:"number"`
				} `json:"params"`
			}
			_ = json.UnmarshalRead(r.Body, &question)
			if question.Params.Kept == strangers || question.Params.Number == strangersBlock.Load() {
				<-r.Context().Done()
				return
			}
			passedOn.Add(1)
			_, _ = w.Write([]byte(`{"result":{}}`))
		})
		upstream := memory.Server(mux)
		t.Cleanup(upstream.Close)
		settings := daemon.Settings{Genesis: network.Genesis, Net: memory, Data: t.TempDir(), Log: log}
		url := serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			settings.Listener = &manyAddresses{Listener: listener}
			return Run(ctx, Config{Settings: settings, Seeds: []string{upstream.URL}})
		})
		dial := func() *client.Conn {
			conn, err := client.DialWith(t.Context(), url, client.Config{DialContext: memory.DialContext})
			check(t, err)
			t.Cleanup(conn.Close)
			return conn
		}
		stranger, shop := dial(), dial()
		var top chain.Header
		for range 20 {
			top = source.Finalize(network.Purchase(0, 1, 1)).Header
			time.Sleep(chain.PartialInterval)
		}

		strangersBlock.Store(top.Block)
		for range 50 {
			go func() {
				_ = stranger.Call(t.Context(), api.MethodEpochs, api.EpochsParams{Kept: strangers, KeptIn: top.Seq}, nil)
			}()
			go func() {
				_ = stranger.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: top.Block, SubBlocks: true}, nil)
			}()
		}
		time.Sleep(time.Millisecond)
		for method, params := range map[string]any{
			api.MethodEpochs:   api.EpochsParams{Kept: shops, KeptIn: top.Seq},
			api.MethodBlock:    api.BlockParams{Number: top.Block - 1, SubBlocks: true},
			api.MethodEvidence: nil,
		} {
			before := passedOn.Load()
			if err := shop.Call(t.Context(), method, params, nil); passedOn.Load() == before {
				t.Errorf("%s was not passed on: %v", method, err)
			}
		}
	})
}

func TestTwoCallersCannotKeepAThirdFromAFarUpstreamsSubBlocks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, memory := chaintest.NewNetwork(3, 2, 1000), memnet.New()
		node := network.NewNode(replica.Options{})
		node.Finalize()
		far := func(_ context.Context, p api.BlockParams) (api.Block, error) {
			time.Sleep(time.Second)
			return node.Block(api.BlockParams{Number: p.Number})
		}
		url := serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			return rpc.Serve(ctx, &manyAddresses{Listener: listener}, rpc.Config{Genesis: network.Genesis, Replica: node.Reader, Node: root{}, SubBlocks: far})
		})
		asker := func() func() error {
			conn, err := client.DialWith(t.Context(), url, client.Config{DialContext: memory.DialContext})
			check(t, err)
			t.Cleanup(conn.Close)
			return func() error {
				return conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 1, SubBlocks: true}, nil)
			}
		}
		for range 2 {
			stranger := asker()
			for range 6 {
				go func() {
					for wait.For(t.Context(), 10*time.Millisecond) {
						_ = stranger()
					}
				}()
			}
		}
		shop := asker()
		for range 5 {
			time.Sleep(330 * time.Millisecond)
			check(t, shop())
		}
	})
}
