package reader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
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
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
)

// A root stands in for a validator that holds some evidence.
type root struct {
	rpc.Node
	evidence []api.Evidence
}

func (root) Health() rpc.Health         { return rpc.Health{CaughtUp: true} }
func (r root) Evidence() []api.Evidence { return r.evidence }

// serve runs a node until the test ends, and returns its URL.
func serve(t *testing.T, on transport.Net, run func(context.Context, net.Listener) error) string {
	listener, err := on.Listen("127.0.0.1:0")
	check(t, err)
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(t.Context(), listener); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return "http://" + listener.Addr().String()
}

// twoSubBlocks is evidence against validator 0, if the chain is the network's own.
func twoSubBlocks(network *chaintest.Network, chainID chain.Hash) api.Evidence {
	signed := func(amount chain.Amount) []byte {
		sub := chain.SubBlock{Chain: chainID, Mark: chain.Mark{Epoch: 1, Number: 1}, Payments: network.Signed(network.Purchase(0, 1, amount))}
		sub.Sign(network.ValidatorKeys[0])
		return sub.Append(nil)
	}
	return api.Evidence{Kind: "sub_block", First: signed(1), Second: signed(2)}
}

func TestSubBlocksAndEvidenceComeThroughAReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, log := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler)
		source, genuine := network.NewNode(replica.Options{}), twoSubBlocks(network, network.Network.ID)
		whole := source.Seal(true, nil, network.Signed(network.Purchase(0, 1, 5))...)
		invented := genuine
		invented.Validator = 1
		memory := memnet.New()
		upstream := serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			node := root{evidence: []api.Evidence{genuine, invented}}
			relays := relay.NewServer(relay.ServerConfig{Genesis: network.Genesis, Replica: source.Reader, Health: node.Health, Log: log})
			return rpc.Serve(ctx, listener, rpc.Config{Genesis: network.Genesis, Replica: source.Reader, Node: node, Mount: map[string]http.Handler{relay.Path: relays}})
		})
		settings := daemon.Settings{Genesis: network.Genesis, Net: memory, Data: t.TempDir(), Log: log}
		conn, err := client.DialWith(t.Context(), serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			settings.Listener = listener
			return Run(ctx, Config{Settings: settings, Seeds: []string{upstream}})
		}), client.Config{DialContext: memory.DialContext})
		check(t, err)
		defer conn.Close()

		var block api.Block
		var list api.EvidenceList
		for deadline := time.Now().Add(time.Minute); block.Partials == nil || len(list.Evidence) == 0; time.Sleep(chain.PartialInterval) {
			if time.Now().After(deadline) {
				t.Fatalf("got %+v and %+v: %v", block, list, err)
			}
			source.LockAt(source.Seal(false, nil).Seq)
			err = errors.Join(
				conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: whole.Block, SubBlocks: true}, &block),
				conn.Call(t.Context(), api.MethodEvidence, nil, &list))
		}
		err = conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: whole.Block, SubBlocks: true, Local: true}, nil)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodePruned {
			t.Errorf("asked for its own sub-blocks, it gave %v", err)
		}
		if got, want := block.Partials[0].SubBlocks, []chain.Bytes{whole.SubBlocks[0].Append(nil)}; !reflect.DeepEqual(got, want) {
			t.Errorf("the sub-blocks are %x, want %x", got, want)
		}
		var second api.Block
		check(t, conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: whole.Block, SubBlocks: true, Part: 2}, &second))
		if len(second.Partials) != 1 || second.Partials[0].SubBlocks != nil {
			t.Errorf("asked for another part, it gave %+v", second.Partials)
		}
		if !reflect.DeepEqual(list.Evidence, []api.Evidence{genuine}) {
			t.Errorf("the evidence is %+v", list.Evidence)
		}
	})
}

func TestAReadNodeThatSkippedTheHashesGetsThePathToARestartFromItsUpstream(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, log, memory := chaintest.NewNetwork(3, 2, 1000), slog.New(slog.DiscardHandler), memnet.New()
		source := network.NewNode(replica.Options{CheckpointEvery: 8, Retain: 16})
		for range 2 * ancestry.Width {
			source.Finalize()
			source.Settle()
		}
		base := source.LatestLock()
		check(t, source.Epochs.Learn(network.RestartProof(base, 8)))
		source.EnterEpoch()
		upstream := serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			relays := relay.NewServer(relay.ServerConfig{Genesis: network.Genesis, Replica: source.Reader, Health: root{}.Health, Log: log})
			return rpc.Serve(ctx, listener, rpc.Config{Genesis: network.Genesis, Replica: source.Reader, Node: root{}, Mount: map[string]http.Handler{relay.Path: relays}})
		})
		settings := daemon.Settings{Genesis: network.Genesis, Net: memory, Data: t.TempDir(), Log: log}
		conn, err := client.DialWith(t.Context(), serve(t, memory, func(ctx context.Context, listener net.Listener) error {
			settings.Listener = listener
			return Run(ctx, Config{Settings: settings, Seeds: []string{upstream}})
		}), client.Config{DialContext: memory.DialContext})
		check(t, err)
		defer conn.Close()

		var epochs api.Epochs
		for deadline := time.Now().Add(10 * time.Second); epochs.Kept == nil; time.Sleep(chain.PartialInterval) {
			if time.Now().After(deadline) {
				t.Fatal("the read node gives no path")
			}
			source.Finalize()
			check(t, conn.Call(t.Context(), api.MethodEpochs, api.EpochsParams{Kept: 9}, &epochs))
		}
		if epochs.Kept.Seq != 9 || !epochs.Kept.Of(&base.Headers[0]) {
			t.Errorf("the path is %+v", epochs.Kept)
		}

		top := source.Finalize().Header
		time.Sleep(time.Second)
		check(t, conn.Call(t.Context(), api.MethodEpochs, api.EpochsParams{Kept: 9, KeptIn: top.Seq}, &epochs))
		if epochs.Kept == nil || epochs.Kept.Seq != 9 || !epochs.Kept.Of(&top) {
			t.Errorf("the path to a later header is %+v", epochs.Kept)
		}
	})
}

func TestAnUpstreamCanNeitherInventNorWithdrawEvidence(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	genuine := twoSubBlocks(network, network.Network.ID)
	for name, edit := range map[string]func(*api.Evidence){
		"another validator": func(e *api.Evidence) { e.Validator = 1 },
		"no validator":      func(e *api.Evidence) { e.Validator = 200 },
		"no kind":           func(e *api.Evidence) { e.Kind = "rumour" },
		"a header":          func(e *api.Evidence) { e.Kind = "header" },
		"a vote":            func(e *api.Evidence) { e.Kind = "vote" },
		"one thing twice":   func(e *api.Evidence) { e.Second = e.First },
		"unsigned":          func(e *api.Evidence) { e.Second = slices.Concat(e.Second[:len(e.Second)-64], make([]byte, 64)) },
		"another chain":     func(e *api.Evidence) { e.Second = twoSubBlocks(network, chain.Hash{1}).Second },
	} {
		lie := genuine
		if edit(&lie); gather(network.Network, nil, []api.Evidence{lie}) != nil {
			t.Errorf("%s passed for evidence", name)
		}
	}
	if held := gather(network.Network, gather(network.Network, nil, []api.Evidence{genuine, genuine}), nil); len(held) != 1 {
		t.Errorf("%d proofs are held", len(held))
	}
}

func TestEvidenceThatFailsDoesNotHideWhatFollows(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	offered := []api.Evidence{twoSubBlocks(network, chain.Hash{1}), twoSubBlocks(network, network.Network.ID)}
	if held := gather(network.Network, nil, offered); len(held) != 1 {
		t.Errorf("%d proofs are held", len(held))
	}
}

func TestAShortAnswerCannotDecodeIntoAHugeOne(t *testing.T) {
	for count, fits := range map[int]bool{5: true, maxTokens: false} {
		var block api.Block
		err := client.Decode([]byte(`{"partials":[{}`+strings.Repeat(",{}", count-1)+`]}`), &bounded{&block})
		if (err == nil) != fits || (len(block.Partials) > 0) != fits {
			t.Errorf("%d partial blocks: %d decoded, %v", count, len(block.Partials), err)
		}
	}
}

func TestNoPartOfAnUpstreamsAnswerIsUnbounded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := chaintest.NewNetwork(3, 2, 1000)
		own, memory := network.NewNode(replica.Options{}), memnet.New()
		follower := relay.NewFollower(relay.FollowerConfig{Genesis: network.Genesis, Store: own.Store, Replica: own.Writer, Net: memory, Log: slog.New(slog.DiscardHandler)})
		n := newNode(follower, own.Reader)
		for want, answer := range map[string]http.HandlerFunc{
			"too many parts": func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(w, `{"params":{"event":{"receipts":[{}`+strings.Repeat(",{}", maxTokens)+`]}}}`)
			},
			"too large": func(w http.ResponseWriter, _ *http.Request) {
				for spaces, err := bytes.Repeat([]byte{' '}, 1<<20), error(nil); err == nil; {
					_, err = w.Write(spaces)
				}
			},
		} {
			upstream := memory.Server(answer)
			if err := n.call(t.Context(), upstream.URL, api.MethodEvidence, nil, new(api.EvidenceList)); err == nil || !strings.Contains(err.Message, want) {
				t.Errorf("got %v, want %q", err, want)
			}
			upstream.Close()
		}
	})
}
