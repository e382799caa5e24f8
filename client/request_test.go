package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// startWithABlock returns one node that stands still, after the block that gives its chain a time.
func startWithABlock(t *testing.T) *fixture {
	f := start(t, 1)
	f.Nodes[0].Finalize()
	return f
}

func (f *fixture) request(amount chain.Amount) chain.Request {
	request, err := f.NewRequest(f.ctx, client.Sale{Payee: cafe, Amount: amount, Reference: "flat white"})
	must(f.t, err)
	return request
}

// tap pays a URI as a wallet does that has just been started, and remembers nothing.
func (f *fixture) tap(uri string, payer int) (client.Receipt, error) {
	wallet, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs()})
	must(f.t, err)
	defer wallet.Close()
	request, err := chain.ParseRequest(uri)
	must(f.t, err)
	purchase, err := wallet.PurchaseFor(f.ctx, request, f.Address(payer))
	must(f.t, err)
	return wallet.Pay(f.ctx, f.AccountKeys[payer], purchase, chain.Locked)
}

func TestEachRequestChargesEachPayerOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Run()
		first, second := f.request(chain.Unit).String(), f.request(chain.Unit).String()
		for _, tap := range []struct {
			uri   string
			payer int
			total chain.Amount
		}{{first, 0, 1}, {first, 0, 1}, {second, 0, 2}, {first, 1, 3}, {second, 0, 3}} {
			_, err := f.tap(tap.uri, tap.payer)
			must(t, err)
			balance, err := f.Balance(f.ctx, cafe, chain.Provisional)
			must(t, err)
			equal(t, balance.Balance, tap.total*chain.Unit)
		}
	})
}

func TestLongAfterItsExpiryARequestGivesItsOneAnswer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		f.Serve(f.Nodes[0].Node, rpc.Limits{}) // In this version an expiry takes two.
		f.connectTo(f.URLs()...)
		node, paid, unpaid := f.Nodes[0], f.request(1), f.request(1)
		seq := node.Finalize(paid.Purchase(f.Address(0))).Header.Seq
		f.Slot += chain.Slot(24 * time.Hour / chain.SlotDuration)
		node.Finalize()

		receipt, err := f.tap(paid.String(), 0)
		must(t, err)
		equal(t, receipt.Seq, seq)
		receipt, err = f.Client.AwaitRequest(f.ctx, paid, chain.Final)
		must(t, err)
		equal(t, receipt.Seq, seq)

		_, err = f.tap(unpaid.String(), 0)
		equal(t, err, client.ErrExpired)
		_, err = f.Client.AwaitRequest(f.ctx, unpaid, chain.Final)
		equal(t, err, client.ErrRequestExpired)
	})
}

func TestAwaitRequestFindsAPaymentAnywhereInItsLifetime(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		node, early, late := f.Nodes[0], f.request(1), f.request(1)
		early.Expiry += 20 // so that its first slot is still to come
		late.Expiry = early.Expiry
		for f.Slot = early.Expiry.FirstSlot() - 10; f.Slot < late.Expiry.LastSlot()+10; f.Slot++ {
			switch f.Slot {
			case early.Expiry.FirstSlot():
				node.Finalize(early.Purchase(f.Address(0)))
			case late.Expiry.LastSlot():
				node.Finalize(late.Purchase(f.Address(0)))
			default:
				node.Finalize()
			}
		}
		for _, request := range []chain.Request{early, late} {
			receipt, err := f.Client.AwaitRequest(f.ctx, request, chain.Final)
			must(t, err)
			equal(t, receipt.Salt, request.Salt)
		}
	})
}

func TestARequestIsNotExpiredUntilItsLastSlotIsFinal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		f.connectTo(f.twoHonestNodes()...)
		node, request := f.Nodes[0], f.request(chaintest.Funds+1)
		f.Slot = request.Expiry.LastSlot() - 1
		node.Finalize(request.Purchase(f.Address(0))) // declined
		node.CloseBlock()
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if _, err := f.Client.AwaitRequest(ctx, request, chain.Provisional); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		node.LockAt(node.Head().Header.Seq)
		_, err := f.Client.AwaitRequest(f.ctx, request, chain.Provisional)
		equal(t, err, client.ErrRequestExpired)
	})
}

func TestAWalletRefusesARequestThatItCannotPayNow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		foreign, distant := f.request(1), f.request(1)
		foreign.ChainID[0]++
		distant.Expiry += 3600
		if _, err := f.PurchaseFor(f.ctx, foreign, f.Address(0)); !errors.Is(err, client.ErrWrongChain) {
			t.Error(err)
		}
		if _, err := f.PurchaseFor(f.ctx, distant, f.Address(0)); err == nil || client.SafeToPayAfresh(err) {
			t.Error(err)
		}
	})
}

func TestAnIndexCannotPassAnotherPaymentOffAsARequests(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		request := f.request(chain.Unit)
		cheap := request.Purchase(f.Address(0))
		cheap.Amount = 1
		payment := &api.IndexedPayment{Receipt: api.Receipt{Receipt: f.Nodes[0].Finalize(cheap).Receipts[0]}, Level: chain.Final}
		for _, payment := range []*api.IndexedPayment{payment, nil} {
			server := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_ = json.MarshalWrite(w, api.RequestStatus{State: api.RequestPaid, Payment: payment})
			}))
			if _, err := (&client.Index{URL: server.URL, HTTP: f.net.Client()}).RequestStatus(f.ctx, request, chain.Locked); !errors.Is(err, chain.ErrProof) {
				t.Errorf("got %v", err)
			}
			server.Close()
		}
	})
}

func TestAfterAHaltARequestIsFoundAtANodeThatHoldsItsMinute(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		node, request := f.NewNode(replica.Options{Retain: 150, CheckpointEvery: 2}), f.request(1)
		request.Expiry += 200
		for ; f.Slot <= request.Expiry.FirstSlot(); f.Slot++ {
			node.Finalize()
		}
		node.Finalize(request.Purchase(f.Address(0)))
		f.Slot += 200
		node.Finalize()
		f.reconnect(client.Config{URLs: []string{f.Serve(node, rpc.Limits{}).URL}})
		_, err := f.Client.AwaitRequest(f.ctx, request, chain.Final)
		must(t, err)
	})
}

func TestARevokedPaymentDoesNotHideAnotherPayersFromARequest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		node, request := f.Nodes[0], f.request(1)
		seq := node.Propose(request.Purchase(f.Address(0))).Header.Seq
		time.AfterFunc(200*time.Millisecond, func() {
			node.Fork(seq - 1)
			node.Finalize(request.Purchase(f.Address(1)))
		})
		receipt, err := f.Client.AwaitRequest(f.ctx, request, chain.Final)
		must(t, err)
		equal(t, receipt.Payer, f.Address(1))
	})
}

// The abandoned branch has ten more partial blocks before the request's minute, so its seq for that minute lies beyond the payment.
func TestAnotherBranchCannotMakeAPaidRequestExpired(t *testing.T) {
	for name, aware := range map[string]bool{"abandoned": true, "unaware, and then gone": false} {
		memnet.Run(t, name, func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			defer cluster.Close()
			left, restarted := sidesOfARestart(t, cluster)
			if aware {
				must(t, left.Epochs.Learn(restarted.Network().Proof))
			}
			request := chain.Request{ChainID: cluster.Network.Network.ID, Payee: cafe, Amount: chain.Unit, Reference: "tea", Salt: chain.Salt{1}}
			request.Expiry = chain.Expiry(cluster.Slot/2 + 100)
			for cluster.Slot = request.Expiry.FirstSlot() - 2; cluster.Slot <= request.Expiry.FirstSlot()+2; cluster.Slot++ {
				left.Finalize()
			}
			restarted.Finalize(request.Purchase(cluster.Address(0)))
			for ; cluster.Slot <= request.Expiry.LastSlot(); cluster.Slot++ {
				restarted.Finalize()
			}
			var dials atomic.Int32
			dial := func(ctx context.Context, network, address string) (net.Conn, error) {
				if !aware && strings.HasSuffix(left.URL, address) && dials.Add(1) > 1 {
					return nil, errors.New("out of reach")
				}
				return cluster.DialContext(ctx, network, address)
			}
			c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{left.URL, restarted.URL}})
			must(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = c.AwaitRequest(ctx, request, chain.Final)
			must(t, err)
		})
	}
}

// A countedConn holds one of a token's places until it is closed.
type countedConn struct {
	net.Conn
	release func()
}

func (c countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func TestWaitsForRequestsLeaveAConnectionForTheirProofsAfterABreak(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		places, opened := make(chan struct{}, 2), make(chan net.Conn, 100)
		shop, err := client.Connect(f.ctx, client.Config{URLs: f.URLs(), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			select {
			case places <- struct{}{}:
			default:
				return nil, errors.New("too many connections")
			}
			conn, err := f.DialContext(ctx, network, address)
			counted := countedConn{conn, sync.OnceFunc(func() { <-places })}
			if err != nil {
				counted.release()
				return nil, err
			}
			opened <- counted
			return counted, nil
		}})
		must(t, err)
		defer shop.Close()
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		requests, results := []chain.Request{f.request(1), f.request(2)}, make(chan error, 2)
		for _, request := range requests {
			go func() {
				_, err := shop.AwaitRequest(ctx, request, chain.Locked)
				results <- err
			}()
		}
		time.Sleep(2 * time.Second)
		for range len(opened) {
			_ = (<-opened).Close()
		}
		time.Sleep(3 * time.Second)
		for _, request := range requests {
			_, err := f.tap(request.String(), 0)
			must(t, err)
		}
		must(t, errors.Join(<-results, <-results))
	})
}

func TestAWaitForARequestReplacesASharedConnectionThatEndedSilently(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		var dials atomic.Int32
		shop, err := client.Connect(f.ctx, client.Config{URLs: []string{cord.URL}, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return f.DialContext(ctx, network, address)
		}})
		must(t, err)
		defer shop.Close()
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		request, result := f.request(1), make(chan error, 1)
		go func() {
			_, err := shop.AwaitRequest(ctx, request, chain.Locked)
			result <- err
		}()
		time.Sleep(2 * time.Second)
		cord.Silence()
		time.Sleep(6 * time.Second)
		before := dials.Load()
		_, err = f.tap(request.String(), 0)
		must(t, errors.Join(err, <-result))
		equal(t, dials.Load(), before) // By now other waits could have taken every place.
	})
}
