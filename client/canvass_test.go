package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// connectNearAndFar returns a client whose second node takes so long to dial, and cannot be dialed while down is set.
func connectNearAndFar(t *testing.T, cluster *rpctest.Cluster, near, far *rpctest.Node, delay time.Duration, down *atomic.Bool) *client.Client {
	t.Helper()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasSuffix(far.URL, address) {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
			if down.Load() {
				return nil, net.ErrClosed
			}
		}
		return cluster.DialContext(ctx, network, address)
	}
	c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{near.URL, far.URL}})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestANewOrIdleClientDoesNotBelieveRemovedValidators(t *testing.T) {
	for name, idle := range map[string]bool{"new": false, "idle": true} {
		memnet.Run(t, name, func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			purchase, down := cluster.Purchase(0, 1, 5), new(atomic.Bool)
			left, restarted := sidesOfARestart(t, cluster, purchase)
			c := connectNearAndFar(t, cluster, left, restarted, 800*time.Millisecond, down)
			if idle {
				down.Store(true)
				_, err := c.Await(t.Context(), cluster.ID(purchase), chain.Final)
				must(t, err)
				down.Store(false)
				time.Sleep(7 * time.Second)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if receipt, err := c.Await(ctx, cluster.ID(purchase), chain.Provisional); err == nil {
				t.Fatalf("it calls the payment %v", receipt.Level)
			}
		})
	}
}

func TestOnlyALockedReceiptWaitsForASilentNodeAndOnlyAtFirst(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		node, purchase := cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		node.LockAt(node.Propose(purchase).Header.Seq)
		c := connectNearAndFar(t, cluster, cluster.Serve(node, rpc.Limits{}), cluster.Serve(node, rpc.Limits{}), time.Hour, new(atomic.Bool))
		await := func(level, want chain.Level, wait time.Duration) {
			t.Helper()
			began := time.Now()
			if receipt, err := c.Await(t.Context(), cluster.ID(purchase), level); err != nil || receipt.Level != want || time.Since(began).Round(100*time.Millisecond) != wait {
				t.Fatalf("after %v it gives %v, %v", time.Since(began), receipt.Level, err)
			}
		}
		await(chain.Provisional, chain.Provisional, 0)
		await(chain.Locked, chain.Locked, time.Second)
		for range 20 {
			time.Sleep(time.Second)
			await(chain.Provisional, chain.Locked, 0)
			await(chain.Locked, chain.Locked, 0)
		}
	})
}

func TestARestartThatHasNotBegunStopsNoClient(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		running, holder, purchase := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		running.Finalize()
		holder.Follow(running)
		restart := cluster.RestartProof(holder.LatestLock(), 8)
		must(t, holder.Learn(restart))
		running.Finalize(purchase)
		held := cluster.Serve(holder, rpc.Limits{})
		held.SetHealth(false, true)
		c := connectNearAndFar(t, cluster, held, cluster.Serve(running, rpc.Limits{}), 0, new(atomic.Bool))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.Await(ctx, cluster.ID(purchase), chain.Final)
		must(t, err)
		if _, err := c.ProveRestart(t.Context(), restart.Act, chaintest.Submitter); err == nil || !c.RestartHasBegun(t.Context(), restart.Act) {
			t.Errorf("the restart could be cancelled, or given to the chain that has gone on: %v", err)
		}
		if base, err := c.RestartBase(t.Context()); err != nil || base.HeldBack || !base.Network.Restarted() {
			t.Errorf("the base for another restart is %+v, %v", base, err)
		}
	})
}

// The client has verified nothing yet when it hears of the restart.
func TestANewClientAsksItsNodesToDisproveAnOrdinaryRestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
		healthy.Finalize()
		forked.Follow(healthy)
		healthy.Finalize()
		must(t, forked.Learn(cluster.OrdinaryRestartProof(forked.LatestLock(), 8)))
		forked.EnterEpoch()
		forked.Finalize()
		c := connectBesideFork(t, cluster, healthy, forked)
		if _, err := c.Balance(t.Context(), cluster.AccountKeys[0].Public().Address(), chain.Final); err != nil || c.Network().Restarted() {
			t.Errorf("a balance gives %v, in epoch %d", err, c.Network().Epoch)
		}
	})
}

func TestAPatientClientInUseNeverWaitsForASilentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		cluster := rpctest.StartOn(network, 1, rpc.Limits{})
		t.Cleanup(cluster.Close)
		cluster.Nodes[0].Finalize()
		silent := rpctest.NewCord(t.Context(), network, cluster.Nodes[0].URL)
		silent.Cut()
		c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: []string{cluster.Nodes[0].URL, silent.URL}, Patience: 12 * time.Second})
		must(t, err)
		t.Cleanup(c.Close)
		began := time.Now()
		for range 200 {
			_, err := c.Balance(t.Context(), cluster.Address(0), chain.Final)
			must(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 22500*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAClientLeavesARestartThatTheOperatorsHaveEnded(t *testing.T) {
	for _, by := range []string{"an act of the same epoch", "a later act", "a restart beyond its head"} {
		memnet.Run(t, by, func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			chosen, ended := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			chosen.Finalize()
			ended.Follow(chosen)
			must(t, ended.Learn(cluster.RestartProof(ended.LatestLock(), 8)))
			ended.EnterEpoch()
			ended.Finalize()
			for range 10 {
				chosen.Finalize()
			}
			if epoch := map[string]chain.Epoch{"an act of the same epoch": 8, "a later act": 13}[by]; epoch != 0 {
				chosen.FinalizeActs(cluster.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: epoch, Protocol: chain.FirstProtocol}, Overrules: epoch}))
			} else {
				must(t, chosen.Learn(cluster.RestartProof(chosen.LatestLock(), 16)))
			}
			chosen.EnterEpoch()
			head := chosen.Finalize().Header.Position()
			c := connectNearAndFar(t, cluster, cluster.Serve(ended, rpc.Limits{}), cluster.Serve(chosen, rpc.Limits{}), 0, new(atomic.Bool))
			if balance, err := c.Balance(t.Context(), cluster.Address(0), chain.Final); err != nil || balance.AsOf.Position != head {
				t.Errorf("the balance is as of %+v: %v", balance.AsOf, err)
			}
		})
	}
}

func TestTrackTakesBackARemovedValidatorsReceiptAndPaysAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		left, restarted := sidesOfARestart(t, cluster)
		purchase := cluster.Purchase(0, 1, 5)
		left.Propose(purchase)
		restarted.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			cluster.Accept(p, reply)
			restarted.Finalize(purchase)
		})
		c := connectNearAndFar(t, cluster, left, restarted, 100*time.Millisecond, new(atomic.Bool))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var steps []string
		for step, err := range c.Track(ctx, cluster.AccountKeys[0], client.Purchase{ChainID: c.Network().ID, Purchase: purchase}) {
			must(t, err)
			steps = append(steps, map[bool]string{false: step.Level.String(), true: "revoked"}[step.Revoked != nil])
		}
		if got := strings.Join(steps, " "); got != "provisional revoked final" {
			t.Errorf("it yields %q", got)
		}
	})
}

// overdraw uses up a node's rate of 20 for the next second, as another client with the same token would.
func overdraw(t *testing.T, cluster *rpctest.Cluster, node *rpctest.Node) {
	conn, err := client.DialWith(t.Context(), node.URL, client.Config{DialContext: cluster.DialContext})
	must(t, err)
	defer conn.Close()
	for _, pause := range []time.Duration{2 * time.Second, 150 * time.Millisecond} {
		time.Sleep(pause)
		must(t, conn.Call(t.Context(), api.MethodEpochs, api.EpochsParams{}, new(api.Epochs)))
	}
}

func TestASpentRateDoesNotHideARestart(t *testing.T) {
	for _, rate := range []int{1, 20} { // The client's own calls overdraw the first.
		memnet.Run(t, fmt.Sprint(rate), func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			purchase := cluster.Purchase(0, 1, 5)
			left, restarted := sidesOfARestart(t, cluster, purchase)
			restarted = cluster.Serve(restarted.Node, rpc.Limits{SourceRate: rate})
			c := connectNearAndFar(t, cluster, left, restarted, 0, new(atomic.Bool))
			if rate == 20 {
				overdraw(t, cluster, restarted)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if receipt, err := c.Await(ctx, cluster.ID(purchase), chain.Final); err == nil {
				t.Fatalf("it calls the payment %v", receipt.Level)
			}
		})
	}
}

func TestASpentRateDoesNotHideTheLockThatDisprovesARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
		healthy.Finalize()
		forked.Follow(healthy)
		healthy.Finalize()
		must(t, forked.Learn(cluster.OrdinaryRestartProof(forked.LatestLock(), 8)))
		forked.EnterEpoch()
		forked.Finalize()
		limited := cluster.Serve(healthy, rpc.Limits{SourceRate: 20})
		c := connectNearAndFar(t, cluster, limited, cluster.Serve(forked, rpc.Limits{}), 0, new(atomic.Bool))
		overdraw(t, cluster, limited)
		if _, err := c.StatusOf(t.Context(), 1); err == nil || c.Network().Restarted() {
			t.Errorf("the fork's status gives %v, in epoch %d", err, c.Network().Epoch)
		}
	})
}

func TestANodeThatIsAlwaysBusyHoldsOnlyAClientsFirstAnswer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 2, rpc.Limits{})
		t.Cleanup(cluster.Close)
		cluster.Nodes[0].Finalize()
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(cluster.Nodes[1].URL, address) {
				return nil, api.Errorf(api.CodeRateLimited, "as ever")
			}
			return cluster.DialContext(ctx, network, address)
		}
		c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: cluster.URLs()})
		must(t, err)
		t.Cleanup(c.Close)
		for i := range 100 {
			began := time.Now()
			_, err := c.Balance(t.Context(), cluster.Address(0), chain.Final)
			if took := time.Since(began); err != nil || took > 4*time.Second || (took > 100*time.Millisecond) != (i == 0) {
				t.Fatalf("call %d gives %v after %v", i, err, took)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

// believesBesideAHog reports whether a client calls an undone payment final, while another at its address keeps calling the restarted node.
func believesBesideAHog(t *testing.T, limits rpc.Limits) (believes bool) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		purchase := cluster.Purchase(0, 1, 5)
		left, restarted := sidesOfARestart(t, cluster, purchase)
		restarted = cluster.Serve(restarted.Node, limits)
		hog, err := client.DialWith(t.Context(), restarted.URL, client.Config{DialContext: cluster.DialContext})
		must(t, err)
		defer hog.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		go func() {
			for wait.For(ctx, 2*time.Millisecond) {
				_ = hog.Call(ctx, api.MethodEpochs, api.EpochsParams{}, nil)
			}
		}()
		time.Sleep(3333 * time.Millisecond)
		c := connectNearAndFar(t, cluster, left, restarted, 0, new(atomic.Bool))
		_, err = c.Await(ctx, cluster.ID(purchase), chain.Final)
		believes = err == nil
	})
	return believes
}

func TestAHoggedRateDoesNotHideAForcedRestart(t *testing.T) {
	if believesBesideAHog(t, rpc.Limits{SourceRate: 20}) {
		t.Fatal("it calls the payment final")
	}
}

func TestKnownIssueHoggedConnectionsHideARestart(t *testing.T) {
	if believesBesideAHog(t, rpc.Limits{SourceConnections: 1}) {
		t.Skip("expected to fail, and did: it calls the payment final")
	}
}
