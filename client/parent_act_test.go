package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

// overlooking returns the URL of a way to the first node, on which kestrel_act finds nothing for version 0.
func overlooking(t *testing.T, network *memnet.Net, cluster *rpctest.Cluster) string {
	limits := socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Hour, WritePatience: time.Minute}
	server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := socket.Dial(r.Context(), cluster.DialContext, cluster.Nodes[0].URL, socket.Credentials{}, limits)
		if err != nil {
			return
		}
		defer far.Close()
		near, err := socket.Accept(w, r, limits)
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			for far.Read(func(text []byte, _ bool) { near.Send(nil, bytes.Clone(text)) }) == nil {
			}
		}()
		for near.Read(func(text []byte, _ bool) {
			if bytes.Contains(text, []byte(api.MethodAct)) {
				text = bytes.ReplaceAll(text, []byte(`"version":0`), []byte(`"version":9`))
			}
			far.Send(nil, bytes.Clone(text))
		}) == nil {
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnActIsKeptThoughAnOldNodeOverlooksTheOpenBlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		d := &disaster{Cluster: rpctest.StartOn(network, 1, rpc.Limits{}), t: t, ctx: t.Context()}
		t.Cleanup(d.Close)
		node, act := d.Nodes[0], d.Act(0, &chain.SetOperators{Operators: d.Network.Network.Operators})
		node.Finalize()
		node.ProposeReceipts([]chain.Receipt{d.Wrap(act).Unexecuted()})
		node.LockAt(node.Propose().Header.Seq)
		next := d.Successor(node.Node)
		defer next.Close()
		next.Nodes[0].Finalize()
		c, err := d.connect(overlooking(t, network, d.Cluster)).Adopt(d.ctx, next.Network.Network.ID, next.URLs()...)
		must(t, err)
		defer c.Close()
		if _, err := c.Submit(d.ctx, act); !errors.Is(err, chain.ErrActRepeated) {
			t.Errorf("the kept act gives %v", err)
		}
	})
}
