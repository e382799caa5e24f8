package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestAClientRefusesAnOrdinaryRestartFromBeforeWhatItHasVerified(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, restarted := range []bool{false, true} {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			healthy.Finalize()
			forked.Follow(healthy)
			if restarted { // so the other restart looks like one that overrules this
				_ = healthy.Epochs.Learn(cluster.RestartProof(healthy.LatestLock(), 2))
				healthy.EnterEpoch()
			}
			purchase := cluster.Purchase(0, 1, 1)
			healthy.Finalize(purchase)
			c := connectBesideFork(t, cluster, healthy, forked)
			if _, err := c.Await(t.Context(), cluster.ID(purchase), chain.Final); err != nil {
				t.Fatal(err)
			}
			restart := cluster.OrdinaryRestartProof(forked.LatestLock(), 8)
			if err := forked.Epochs.Learn(restart); err != nil {
				t.Fatal(err)
			}
			cluster.Nodes[0].Stop() // so only what the client remembers can disprove it
			forked.EnterEpoch()
			forked.Finalize()
			if _, err := c.StatusOf(t.Context(), 1); !errors.Is(err, chain.ErrProof) || c.Network().Epoch != healthy.Network().Epoch {
				t.Errorf("the client is in epoch %d, and the chain in %d", c.Network().Epoch, healthy.Network().Epoch)
			}
		}
	})
}

// connectBesideFork serves both nodes, of which the forked one is not current, and connects a client to them.
func connectBesideFork(t *testing.T, cluster *rpctest.Cluster, healthy, forked *chaintest.Node) *client.Client {
	t.Helper()
	cluster.Serve(healthy, rpc.Limits{})
	cluster.Serve(forked, rpc.Limits{}).SetHealth(false, true)
	c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// Events have no proofs, so such a client once had no lock to hold against the restart. It then refused the real chain's receipts.
func TestAClientThatOnlyFollowsRefusesAnOrdinaryRestartFromBeforeItsEvents(t *testing.T) {
	for name, backedUpLater := range map[string]bool{"from before it connected": false, "from a minute ago": true} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
				t.Cleanup(cluster.Close)
				healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
				healthy.Finalize()
				forked.Follow(healthy)
				healthy.Finalize()
				c := connectBesideFork(t, cluster, healthy, forked)
				go func() {
					for _, err := range c.Follow(t.Context(), api.SubscribeParams{Quiet: true}) {
						if err != nil && t.Context().Err() == nil {
							t.Error(err)
						}
					}
				}()
				if time.Sleep(3 * time.Second); backedUpLater {
					forked.Follow(healthy)
					healthy.Finalize()
					time.Sleep(time.Minute)
				}
				restart := cluster.OrdinaryRestartProof(forked.LatestLock(), 8)
				if err := forked.Epochs.Learn(restart); err != nil {
					t.Fatal(err)
				}
				cluster.Nodes[0].Stop() // so only what the client remembers can disprove it
				forked.EnterEpoch()
				forked.Finalize()
				if _, err := c.StatusOf(t.Context(), 1); !errors.Is(err, chain.ErrProof) || c.Network().Restarted() {
					t.Error("the client has followed the restart")
				}
			})
		})
	}
}

// sidesOfARestart serves a node that has gone on without a restart, and one that runs it and is the shorter.
func sidesOfARestart(t *testing.T, cluster *rpctest.Cluster, undone ...chain.Purchase) (left, restarted *rpctest.Node) {
	old, kept := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
	old.Finalize()
	kept.Follow(old)
	old.Finalize(undone...)
	for range 9 {
		old.Finalize()
	}
	if err := kept.Epochs.Learn(cluster.RestartProof(kept.LatestLock(), 8)); err != nil {
		t.Fatal(err)
	}
	kept.EnterEpoch()
	kept.Finalize()
	return cluster.Serve(old, rpc.Limits{}), cluster.Serve(kept, rpc.Limits{})
}

func TestAClientDoesNotBelieveTheSideThatARestartHasEnded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		left, restarted := sidesOfARestart(t, cluster)
		c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: []string{restarted.URL, left.URL}})
		must(t, err)
		defer c.Close()
		restarted.Stop()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if balance, err := c.Balance(ctx, cluster.AccountKeys[0].Public().Address(), chain.Final); err == nil {
			t.Errorf("it gives the balance %+v", balance)
		}
		ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for event, err := range c.Follow(ctx, api.SubscribeParams{FromSeq: 2}) {
			if err == nil && !event.Stale {
				t.Fatalf("it yields %q", describe(event))
			}
		}
	})
}

func TestAClientForgetsWhatARestartHasUndone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		left, restarted := sidesOfARestart(t, cluster)
		var reachable atomic.Bool
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(restarted.URL, address) && !reachable.Load() {
				return nil, errors.New("out of reach")
			}
			return cluster.DialContext(ctx, network, address)
		}
		c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{left.URL, restarted.URL}})
		must(t, err)
		defer c.Close()
		account := cluster.AccountKeys[0].Public().Address()
		_, err = c.Balance(t.Context(), account, chain.Final)
		must(t, err)
		left.Stop()
		reachable.Store(true)
		_, err = c.Balance(t.Context(), account, chain.Final)
		must(t, err)
	})
}

// A fork's losing side has true certificates below the base of the restart that settled it.
func TestAClientTakesAnEarlierReceiptOnlyIfAForcedRestartKeptIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, test := range []struct{ losing, begun bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			cluster, losing := rpctest.StartOn(memnet.New(), 0, rpc.Limits{}), test.losing
			defer cluster.Close()
			chosen, other := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			served, purchase := map[bool]*chaintest.Node{false: chosen, true: other}[losing], cluster.Purchase(0, 1, 5)
			served.Finalize(purchase)
			for range 2 * ancestry.Width {
				chosen.Finalize()
				chosen.Settle()
			}
			restart := cluster.RestartProof(chosen.LatestLock(), 8)
			must(t, errors.Join(served.Epochs.Learn(restart), chosen.Epochs.Learn(restart)))
			urls := []string{cluster.Serve(served, rpc.Limits{}).URL}
			if test.begun {
				chosen.EnterEpoch()
				chosen.Finalize()
				urls = slices.Insert(urls, 0, cluster.Serve(chosen, rpc.Limits{}).URL)
			}
			c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: urls})
			must(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if _, err := c.Await(ctx, cluster.ID(purchase), chain.Final); (err != nil) != losing {
				t.Errorf("%+v: the receipt gives %v", test, err)
			}
		}
	})
}

// One node has the receipt but lacks the later hashes, and the other has pruned the receipt.
func TestAClientTakesThePathToARestartFromAnyNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		holder, purchase := cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		pruner := cluster.NewNode(replica.Options{Retain: 1, CheckpointEvery: 4})
		pruner.Finalize(purchase)
		holder.Follow(pruner)
		for range 2 * ancestry.Width {
			pruner.Finalize()
			pruner.Settle()
		}
		proof := cluster.RestartProof(pruner.LatestLock(), 8)
		must(t, errors.Join(holder.Epochs.Learn(proof), pruner.Epochs.Learn(proof)))
		pruner.EnterEpoch()
		for range 2 * ancestry.Width {
			pruner.Finalize()
			pruner.Settle()
		}
		must(t, holder.RestoreFrom(pruner))
		if _, ok := holder.Ancestry().Prove(1, proof.Certificate.Seq); ok {
			t.Fatal("the first node needs no help")
		}
		urls := []string{cluster.Serve(holder, rpc.Limits{}).URL, cluster.Serve(pruner, rpc.Limits{}).URL}
		c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: urls})
		must(t, err)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err = c.Await(ctx, cluster.ID(purchase), chain.Final); err != nil || !c.Network().Restarted() {
			t.Errorf("the receipt gives %v, in epoch %d", err, c.Network().Epoch)
		}
	})
}

func TestAClientTakesNoRestartThatNothingShowsToHaveBegun(t *testing.T) {
	for _, shown := range []string{"nothing", "the base's certificate", "a forgery", "the beginning"} {
		memnet.Run(t, shown, func(t *testing.T) {
			network := chaintest.NewNetwork(2, 2, chain.SlotAt(time.Now()))
			node, nodes := network.NewNode(replica.Options{}), retrytest.StartArchives(t, 2, network.Network.Genesis)
			node.Finalize()
			nodes.Restart = network.RestartProof(node.LatestLock(), 8)
			switch nodes.Beginning = network.BeginningOf(nodes.Restart); shown {
			case "nothing":
				nodes.Beginning = nil
			case "the base's certificate":
				nodes.Beginning = node.LatestLock().Certificate
			case "a forgery":
				nodes.Beginning.Seq++
			}
			nodes.ShowRestart(0)
			c, err := client.Connect(t.Context(), client.Config{DialContext: nodes.DialContext, URLs: nodes.URLs})
			must(t, err)
			defer c.Close()
			if took := c.Network().Restarted(); took != (shown == "the beginning") {
				t.Errorf("it has taken the restart: %v", took)
			}
		})
	}
}
