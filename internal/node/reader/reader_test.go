package reader

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAReadNodeRecoversFromAnyDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, log, data := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler), t.TempDir()
		source, memory := network.NewNode(replica.Options{}), memnet.New()
		validator := memory.Server(relay.NewServer(relay.ServerConfig{
			Genesis: network.Genesis, Replica: source.Reader, Log: log,
			Health: func() rpc.Health { return rpc.Health{CaughtUp: true} },
		}))
		defer validator.Close()

		// Each block pays one millionth, so any balance can be checked against its block.
		runUntilItAnswers := func() {
			listener := memory.Listener()
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			stopped := make(chan error, 1)
			go func() {
				settings := daemon.Settings{Genesis: network.Genesis, Data: data, Net: memory, Listener: listener, Log: log}
				stopped <- Run(ctx, Config{Settings: settings, Seeds: []string{validator.URL}})
			}()
			defer func() { stop(); check(t, <-stopped) }()
			conn, err := client.DialWith(ctx, "http://"+listener.Addr().String(), client.Config{DialContext: memory.DialContext})
			check(t, err)
			defer conn.Close()
			var got api.Balance
			for before := source.Final().Header.Block; got.AsOf.Block <= before; time.Sleep(chain.PartialInterval) {
				check(t, ctx.Err())
				source.Finalize(network.Purchase(0, 1, 1))
				err := conn.Call(ctx, api.MethodBalance, api.BalanceParams{Account: network.Address(1)}, &got)
				if err == nil && got.Balance != chaintest.Funds+chain.Amount(got.AsOf.Block) {
					t.Fatalf("got %+v", got)
				}
			}
		}
		runUntilItAnswers() // empty
		runUntilItAnswers() // intact
		check(t, filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.WriteFile(path, []byte("not what was written here, and long enough to be read"), 0o600)
		}))
		runUntilItAnswers()
	})
}

func TestBodiesMustBeTheHeadersOwn(t *testing.T) {
	network := chaintest.NewNetwork(1, 2, 1000)
	signed := func(amount chain.Amount) *chain.SubBlock {
		payment := network.Purchase(0, 1, amount).Sign(network.Network.ID, 0, 1, network.AccountKeys[0])
		sub := &chain.SubBlock{Chain: network.Network.ID, Mark: chain.Mark{Epoch: 1, Number: 1}, Payments: []chain.Payment{payment}}
		sub.Sign(network.ValidatorKeys[0])
		return sub
	}
	genuine, spoilt := signed(1), signed(1)
	spoilt.Signature[0]++
	partial := chain.Partial{Refs: []chain.Ref{genuine.Ref()}, Marks: []chain.Mark{genuine.Mark}}
	header := chain.Header{Contents: partial.ListsHash()}
	for i, bodies := range [][]chain.Bytes{{genuine.Append(nil)}, {signed(2).Append(nil)}, {spoilt.Append(nil)}, {{1, 2}}, nil} {
		if got := commitsTo(network.Network, &header, &api.Partial{Marks: partial.Marks, SubBlocks: bodies}); got != (i == 0) {
			t.Errorf("bodies %d: accepted is %v", i, got)
		}
	}
}

func TestABusyReadNodeSavesIncrements(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, log, data := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler), t.TempDir()
		source, memory := network.NewNode(replica.Options{}), memnet.New()
		validator := memory.Server(relay.NewServer(relay.ServerConfig{
			Genesis: network.Genesis, Replica: source.Reader, Log: log,
			Health: func() rpc.Health { return rpc.Health{CaughtUp: true} },
		}))
		defer validator.Close()
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() {
			settings := daemon.Settings{Genesis: network.Genesis, Data: data, Net: memory, Listener: memory.Listener(), Log: log}
			stopped <- Run(ctx, Config{Settings: settings, Seeds: []string{validator.URL}})
		}()
		defer func() { stop(); check(t, <-stopped) }()
		saved := func(pattern string) bool {
			files, _ := filepath.Glob(filepath.Join(data, "checkpoints", pattern))
			return len(files) > 0
		}
		growUntil := func(pattern string, blocks int) {
			for ; !saved(pattern); time.Sleep(chain.SlotDuration) {
				if source.Finalize(); blocks == 0 {
					t.Fatalf("there is no file %s", pattern)
				}
				blocks--
			}
		}
		growUntil("0*", 100)
		purchases := make([]chain.Purchase, daemon.IncrementEvery)
		for i := range purchases {
			purchases[i] = network.Purchase(0, 1, 1)
		}
		source.Finalize(purchases...)
		growUntil("increments/0*", 10)
	})
}
