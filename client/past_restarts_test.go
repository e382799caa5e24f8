package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// connectNearAndFar returns a client whose second node takes so long to dial.
func connectNearAndFar(t *testing.T, cluster *rpctest.Cluster, near, far *rpctest.Node, delay time.Duration) *client.Client {
	t.Helper()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasSuffix(far.URL, address) {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
		return cluster.DialContext(ctx, network, address)
	}
	c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{near.URL, far.URL}})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestNoAnswerWaitsForASilentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		node, purchase := cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		node.LockAt(node.Propose(purchase).Header.Seq)
		c := connectNearAndFar(t, cluster, cluster.Serve(node, rpc.Limits{}), cluster.Serve(node, rpc.Limits{}), time.Hour)
		began := time.Now()
		receipt, err := c.Await(t.Context(), cluster.ID(purchase), chain.Provisional)
		must(t, err)
		_, err = c.Balance(t.Context(), cluster.Address(0), chain.Locked)
		if took := time.Since(began); err != nil || receipt.Level != chain.Locked || took > 50*time.Millisecond {
			t.Fatalf("after %v it gives %v, %v", took, receipt.Level, err)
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
		must(t, holder.Epochs.Learn(restart))
		running.Finalize(purchase)
		held := cluster.Serve(holder, rpc.Limits{})
		held.SetHealth(false, true)
		c := connectNearAndFar(t, cluster, held, cluster.Serve(running, rpc.Limits{}), 0)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.Await(ctx, cluster.ID(purchase), chain.Final)
		must(t, err)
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
		must(t, forked.Epochs.Learn(cluster.OrdinaryRestartProof(forked.LatestLock(), 8)))
		forked.EnterEpoch()
		forked.Finalize()
		c := connectBesideFork(t, cluster, healthy, forked)
		if _, err := c.Balance(t.Context(), cluster.AccountKeys[0].Public().Address(), chain.Final); err != nil || c.Network().Restarted() {
			t.Errorf("a balance gives %v, in epoch %d", err, c.Network().Epoch)
		}
	})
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
		c := connectNearAndFar(t, cluster, left, restarted, 100*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var steps []string
		for step, err := range c.Track(ctx, cluster.AccountKeys[0], client.Purchase{ChainID: c.Network().ID, Purchase: purchase}) {
			must(t, err)
			_, err = c.StatusOf(ctx, 1)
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

func TestASpentRateDoesNotHideTheLockThatDisprovesARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
		healthy.Finalize()
		forked.Follow(healthy)
		healthy.Finalize()
		must(t, forked.Epochs.Learn(cluster.OrdinaryRestartProof(forked.LatestLock(), 8)))
		forked.EnterEpoch()
		forked.Finalize()
		limited := cluster.Serve(healthy, rpc.Limits{SourceRate: 20})
		c := connectNearAndFar(t, cluster, limited, cluster.Serve(forked, rpc.Limits{}), 0)
		overdraw(t, cluster, limited)
		if _, err := c.StatusOf(t.Context(), 1); err == nil || c.Network().Restarted() {
			t.Errorf("the fork's status gives %v, in epoch %d", err, c.Network().Epoch)
		}
	})
}
