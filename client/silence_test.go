package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// startOnACord gives the client a single node, so only a new connection to that node gets it past a silence.
func startOnACord(t *testing.T) (*fixture, *rpctest.Cord) {
	f := start(t, 1)
	cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
	var err error
	f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{cord.URL}})
	must(t, err)
	t.Cleanup(f.Client.Close)
	return f, cord
}

func TestFollowLeavesASilentConnectionAndResumesAtItsCursor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, cord := startOnACord(t)
		expect := f.follow(api.SubscribeParams{FromSeq: 1})
		f.Nodes[0].Propose(f.Purchase(0, 1, 1))
		expect("partial 1 [1]")
		cord.Silence()
		f.Nodes[0].Propose(f.Purchase(0, 1, 2))
		f.Nodes[0].Finalize(f.Purchase(0, 1, 3))
		expect("partial 2 [2], partial 3 [3], locked 3, final 3")
	})
}

func TestPayLeavesASilentConnection(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, cord := startOnACord(t)
		f.Run()
		cord.Silence()
		_, err := f.pay(f.prepare(7, 30*time.Second), chain.Final)
		must(t, err)
	})
}

// askInAHurry asks until it has an answer, and gives up each time before the client would.
func askInAHurry(t *testing.T, f *fixture, kestrel *client.Client) {
	for answered := false; !answered; {
		must(t, f.ctx.Err())
		hurried, cancel := context.WithTimeout(f.ctx, time.Second)
		_, err := kestrel.Status(hurried)
		cancel()
		answered = err == nil
	}
}

func TestASilentConnectionIsLeftEvenIfEveryCallerGivesUpFirst(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, cord := startOnACord(t)
		cord.Silence()
		askInAHurry(t, f, f.Client)
	})
}

func TestASilentHostIsLeftEvenIfEveryCallerGivesUpFirst(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		kestrel, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{cord.URL, f.Nodes[0].URL}})
		must(t, err)
		defer kestrel.Close()
		cord.Cut()
		early, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
		defer cancel()
		_, _ = kestrel.Status(early)
		time.Sleep(2 * time.Second) // The connection is given up while nobody waits on it.
		askInAHurry(t, f, kestrel)
	})
}

func TestFollowGoesToItsStandbyWhenItsNodeFailsAndTheNextIsSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 3)
		f.Run()
		alive, kill := context.WithCancel(f.ctx)
		defer kill()
		first := rpctest.NewCord(alive, f.net, f.Nodes[0].URL)
		silent := f.net.Listener()
		defer silent.Close()
		shop, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{first.URL, "http://" + silent.Addr().String(), f.Nodes[2].URL}})
		must(t, err)
		defer shop.Close()
		time.AfterFunc(5*time.Second, kill)
		last := time.Now()
		for event, err := range shop.Follow(f.ctx, api.SubscribeParams{FromSeq: 1}) {
			if must(t, err); time.Since(last) > 300*time.Millisecond {
				t.Fatalf("nothing came for %v before seq %d", time.Since(last), event.Position.Seq)
			}
			if last = time.Now(); event.Position.Seq > 80 {
				break
			}
		}
	})
}

func TestFollowSaysStaleTwoSecondsAfterAllNodesFallSilent(t *testing.T) {
	for _, nodes := range []int{1, 2, 5} {
		for _, quiet := range []bool{false, true} {
			memnet.Run(t, fmt.Sprint(nodes, " nodes, quiet ", quiet), func(t *testing.T) {
				f := start(t, 1)
				f.Run()
				var urls []string
				for range nodes {
					cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
					urls = append(urls, cord.URL)
					time.AfterFunc(5*time.Second, cord.Cut)
				}
				f.connectTo(urls...)
				began, last := time.Now(), time.Now()
				for event, err := range f.Follow(f.ctx, api.SubscribeParams{Accounts: []chain.Address{cafe}, Quiet: quiet}) {
					if must(t, err); event.Stale && time.Since(began) > time.Second {
						break
					}
					last = time.Now()
				}
				if time.Since(began) < 5*time.Second || time.Since(last) > 2*time.Second {
					t.Errorf("the loop ended after %v, and %v after the last event", time.Since(began), time.Since(last))
				}
			})
		}
	}
}
