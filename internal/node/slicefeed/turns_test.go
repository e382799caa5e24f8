package slicefeed_test

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/slicing"
	"kestrel/internal/transport/socket"
)

// A slowDisk takes a whole turn for each partial block.
type slowDisk struct{ slicefeed.Source }

const slowRead = 5 * time.Millisecond

func (s slowDisk) AppendCut(ctx context.Context, b []byte, f *chain.Frame, set slicing.Set) ([]byte, error) {
	time.Sleep(slowRead)
	return s.Source.AppendCut(ctx, b, f, set)
}

func TestOneSharesCrowdDoesNotKeepAChildFromCatchingUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const blocks = 60
		f, network := start(t, chain.LatestProtocol, nil), memnet.New()
		cursor := f.node.End()
		for range blocks {
			f.node.Finalize()
		}
		head, crowd := f.node.Tip(chain.Provisional), 8*max(runtime.GOMAXPROCS(0), 4)
		source := slowDisk{slicefeed.NewFull(f.node.Reader, func() slicefeed.Status { return slicefeed.Status{Header: head} })}
		server := slicefeed.NewServer(slicefeed.Config{Replica: f.node.Chain, Feed: f.node.Feed, Source: source, Children: crowd + 1})
		shares := map[string]slicefeed.Share{"crowd": {History: slicefeed.NewHistoryTurns()}, "shop": {History: slicefeed.NewHistoryTurns()}}
		web := &http.Server{ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return t.Context() }}
		web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			server.Serve(w, r, shares[r.URL.Query().Get("share")], func(slicing.Set) *api.Error { return nil })
		})
		listener := must(network.Listen("127.0.0.1:0"))
		t.Cleanup(func() { _ = web.Close(); time.Sleep(time.Second) })
		go func() { _ = web.Serve(listener) }() // It ends with the test.
		dial := func(share string) *slicefeed.Conn {
			request := slicefeed.Request{Chain: f.Genesis.Network.ID, Slices: f.homeOf(keeper), Cursor: &cursor}
			conn := must(slicefeed.Dial(t.Context(), network.DialContext, "http://"+listener.Addr().String()+"?share="+share, socket.Credentials{}, request))
			t.Cleanup(conn.Close)
			return conn
		}
		for range crowd {
			dial("crowd")
		}
		shop, began := dial("shop"), time.Now()
		for got := 0; got < blocks; {
			if _, ok := must(shop.Next()).(slicefeed.Partial); ok {
				got++
			}
		}
		if took := time.Since(began); took > 4*blocks*slowRead {
			t.Errorf("the child took %v to catch up", took)
		}
	})
}
