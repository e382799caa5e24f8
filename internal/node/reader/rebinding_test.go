package reader

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
)

// In this package's tests every name stands for 127.0.0.host.
var host atomic.Uint32

func TestMain(m *testing.M) {
	disktest.Install()
	answer := func(conn net.Conn) {
		defer conn.Close()
		var size uint16
		_ = binary.Read(conn, binary.BigEndian, &size)
		query := make([]byte, size)
		if _, err := io.ReadFull(conn, query); err != nil || size == 0 {
			return
		}
		question := query[12 : 12+slices.Index(query[12:], 0)+5]
		reply := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
		if asksForIPv4 := question[len(question)-3] == 1; asksForIPv4 {
			reply[7] = 1
			reply = append(reply, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, byte(host.Load()))
		}
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answer(far)
		return near, nil
	}}
	m.Run()
}

// This is on real sockets, because only the operating system's network resolves names.
func TestAnUpstreamsNameCannotLeadQuestionsOutsideTheTrustedNetworks(t *testing.T) {
	realclock.Need()
	var reached atomic.Uint32
	host.Store(1)
	network, log := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler)
	source := network.NewNode(replica.Options{})
	whole := source.Seal(true, nil, network.Signed(network.Purchase(0, 1, 5))...)
	upstream := serve(t, transport.OS{}, func(ctx context.Context, listener net.Listener) error {
		relays := relay.NewServer(relay.ServerConfig{Genesis: network.Genesis, Replica: source.Reader, Health: root{}.Health, Log: log})
		return rpc.Serve(ctx, listener, rpc.Config{Genesis: network.Genesis, Replica: source.Reader, Node: root{}, Mount: map[string]http.Handler{relay.Path: relays}})
	})
	port := upstream[len("http://127.0.0.1"):]
	outside, err := net.Listen("tcp", "127.0.0.2"+port)
	if err != nil {
		t.Skip("there is no second loopback address:", err)
	}
	defer outside.Close()
	go func() {
		_ = http.Serve(outside, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	}()
	seed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Kestrel-Referral", "http://upstream.test"+port)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer seed.Close()
	settings := daemon.Settings{Genesis: network.Genesis, Data: t.TempDir(), Log: log, Trusted: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
	conn, err := client.Dial(t.Context(), serve(t, transport.OS{}, func(ctx context.Context, listener net.Listener) error {
		settings.Listener = listener
		return Run(ctx, Config{Settings: settings, Seeds: []string{seed.URL}})
	}))
	check(t, err)
	defer conn.Close()

	ask := func() error {
		return conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: whole.Block, SubBlocks: true}, nil)
	}
	for deadline := time.Now().Add(time.Minute); ask() != nil; time.Sleep(chain.PartialInterval) {
		if time.Now().After(deadline) {
			t.Fatal(ask())
		}
		source.LockAt(source.Seal(false, nil).Seq)
	}
	host.Store(2)
	if err := ask(); reached.Load() > 0 {
		t.Errorf("the read node called a host outside its trusted networks: %v", err)
	}
}
