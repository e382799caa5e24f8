package client_test

import (
	"context"
	"errors"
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
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// operate serves the node and a copy of it for each other validator, and connects to them all.
func operate(t *testing.T, cluster *rpctest.Cluster, node *chaintest.Node, limits rpc.Limits) *client.Client {
	t.Helper()
	cluster.Serve(node, limits)
	for range rpctest.Lanes - 1 {
		twin := cluster.NewNode(replica.Options{})
		twin.Follow(node)
		cluster.Serve(twin, limits)
	}
	c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// draftRestart returns a signed restart after the first node's latest lock, as the commands do. It is forced if an epoch has begun since.
func draftRestart(t *testing.T, cluster *rpctest.Cluster, c *client.Client, keys ...chain.PrivateKey) *chain.Act {
	t.Helper()
	base, err := c.RestartBase(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next := chain.NewEpoch{Epoch: base.Epoch, Protocol: chain.FirstProtocol, Succession: base.Appoint()}
	return cluster.Act(0, &chain.Restart{NewEpoch: next, After: base.Position(), Submitter: chaintest.Submitter.Public(), AcceptLoss: base.Term.Epoch() < c.Network().Epoch}, keys...)
}

func carryOut(t *testing.T, c *client.Client, act *chain.Act, appointments ...*chain.Act) ([]string, error) {
	proofs, err := c.ProveRestart(t.Context(), act, chaintest.Submitter, appointments...)
	if err != nil {
		return nil, err
	}
	return c.DeliverRestart(t.Context(), proofs)
}

// restartAt has the keys restart a node's chain after its latest lock.
func restartAt(t *testing.T, cluster *rpctest.Cluster, node *chaintest.Node, limits rpc.Limits, keys ...chain.PrivateKey) {
	t.Helper()
	c, want := operate(t, cluster, node, limits), node.Network().Epoch+1
	act := draftRestart(t, cluster, c, keys...)
	for range 2 { // Submitting it again does no harm.
		if _, err := carryOut(t, c, act); err != nil {
			t.Fatal(err)
		}
	}
	if node.Network().Epoch != want {
		t.Errorf("the node is in epoch %d, and not %d", node.Network().Epoch, want)
	}
}

func TestALateRestartIsRefusedAndStopsNobody(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		c := operate(t, cluster, node, rpc.Limits{})
		act := draftRestart(t, cluster, c)
		// The first to move on is one that the restart removes, and whose consent it does not need.
		restart := *act.Change.(*chain.Restart)
		restart.Edits = []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}
		act = cluster.Act(0, &restart)
		for _, moving := range cluster.Nodes {
			moving.Finalize()
			if _, err := carryOut(t, c, act); err == nil || !strings.Contains(err.Error(), "chain has moved on") {
				t.Errorf("the answer is %v", err)
			}
			for _, n := range cluster.Nodes {
				if n.Obstacle() != nil || n.Network().Epoch != 0 {
					t.Errorf("a node is in epoch %d: %v", n.Network().Epoch, n.Obstacle())
				}
			}
		}
	})
}

func TestARestartCanNameALockThatAnEarlierOneUndid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		first := cluster.RestartProof(node.LatestLock(), 1)
		node.Finalize()
		c := operate(t, cluster, node, rpc.Limits{})
		for _, n := range cluster.Nodes {
			if err := n.Learn(first); err != nil || n.Obstacle() == nil {
				t.Fatalf("it is not abandoned: %v", err)
			}
		}
		if _, err := carryOut(t, c, draftRestart(t, cluster, c)); err != nil || node.Obstacle() != nil {
			t.Errorf("the second restart gives %v, and the node says %v", err, node.Obstacle())
		}
	})
}

func TestARestartFitsARequestHoweverManyEpochsCameBefore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		for range 20 {
			node.ChangeValidators(cluster.Rekey(0))
		}
		node.Finalize()
		restartAt(t, cluster, node, rpc.Limits{RequestBytes: 8 << 10})
	})
}

func TestASecondRestartCanFollowOneThatUndidAChangeOfOperators(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node, successor := cluster.NewNode(replica.Options{}), chain.NewKey([32]byte{'o'})
		node.Finalize()
		undone := cluster.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}})
		first := cluster.RestartProof(node.LatestLock(), 1)
		cluster.Reapprove(first, []*chain.Act{undone}, successor)
		if err := node.Learn(first); err != nil {
			t.Fatal(err)
		}
		// The chain does not get going, so the state still has the former operators.
		restartAt(t, cluster, node, rpc.Limits{}, successor)
	})
}

func TestNewOperatorsCanRestartNodesThatMissedTheirAppointment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node, successor := cluster.NewNode(replica.Options{}), chain.NewKey([32]byte{'o'})
		node.Finalize()
		appointment := cluster.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}})
		c := operate(t, cluster, node, rpc.Limits{})
		restart := *draftRestart(t, cluster, c).Change.(*chain.Restart)
		restart.Succession = new(client.RestartBase).Appoint(appointment)
		if _, err := carryOut(t, c, cluster.Act(0, &restart, successor), appointment); err != nil || !node.Network().Restarted() {
			t.Errorf("the restart gives %v", err)
		}
	})
}

// The restart's base is the end of an epoch, so it repeats the edit that gave validator 3 its key.
func TestARestartNeedsAValidatorWhoseKeyIsNewerThanItsBase(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node, edit := cluster.NewNode(replica.Options{}), cluster.Rekey(3)
		node.ChangeValidators(edit)
		c := operate(t, cluster, node, rpc.Limits{})
		restart := *draftRestart(t, cluster, c).Change.(*chain.Restart)
		restart.Edits = []chain.Edit{edit}
		cluster.Nodes[3].Stop()
		if _, err := carryOut(t, c, cluster.Act(0, &restart)); err == nil || !strings.Contains(err.Error(), "keeps validator 3") {
			t.Errorf("the restart gives %v", err)
		}
	})
}

func TestAClientGivesUpARestartThatTheOperatorsHaveOverruled(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, overruled := range []bool{true, false} {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			healthy, holder := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			healthy.Finalize()
			holder.Follow(healthy)
			if err := holder.Learn(cluster.RestartProof(holder.LatestLock(), 2)); err != nil {
				t.Fatal(err)
			}
			holder.EnterEpoch()
			holder.Finalize()
			if overruled {
				healthy.FinalizeActs(cluster.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 2, Protocol: chain.FirstProtocol}, Overrules: 2}))
				healthy.EnterEpoch()
			} else { // Routine changes reach the same number.
				healthy.ChangeValidators(cluster.Rekey(0))
				healthy.ChangeValidators(cluster.Rekey(0))
			}
			healthy.Finalize()
			cluster.Serve(holder, rpc.Limits{}).SetHealth(false, true)
			cluster.Serve(healthy, rpc.Limits{})
			c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: cluster.URLs()})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(c.Close)
			if _, err := c.Balance(t.Context(), cluster.AccountKeys[0].Public().Address(), chain.Final); err != nil || c.Network().Restarted() == overruled {
				t.Errorf("overruled is %v, and a balance gives %v, in epoch %d, restarted: %v", overruled, err, c.Network().Epoch, c.Network().Restarted())
			}
		}
	})
}

func TestAClientRefusesAnOrdinaryRestartFromBeforeWhatItHasVerified(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, restarted := range []bool{false, true} {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			healthy, forked := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			healthy.Finalize()
			forked.Follow(healthy)
			if restarted { // so the other restart looks like one that overrules this
				_ = healthy.Learn(cluster.RestartProof(healthy.LatestLock(), 2))
				healthy.EnterEpoch()
			}
			purchase := cluster.Purchase(0, 1, 1)
			healthy.Finalize(purchase)
			c := connectBesideFork(t, cluster, healthy, forked)
			if _, err := c.Await(t.Context(), cluster.ID(purchase), chain.Final); err != nil {
				t.Fatal(err)
			}
			restart := cluster.OrdinaryRestartProof(forked.LatestLock(), 8)
			if err := forked.Learn(restart); err != nil {
				t.Fatal(err)
			}
			if _, _ = c.ProveRestart(t.Context(), restart.Act, chaintest.Submitter); c.Network().Epoch != healthy.Network().Epoch { // which asks every node for its epochs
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
				if err := forked.Learn(restart); err != nil {
					t.Fatal(err)
				}
				if _, _ = c.ProveRestart(t.Context(), restart.Act, chaintest.Submitter); c.Network().Restarted() { // which asks every node for its epochs
					t.Error("the client has followed the restart")
				}
			})
		})
	}
}

// A node that holds no key of the restart's validators, such as a thief's, may answer the dry run in the name of one.
func TestOnlyAValidatorsOwnRoundCountsInARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node, thief := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
		node.Finalize()
		thief.Follow(node)
		var asked chain.Round
		cluster.Serve(thief, rpc.Limits{}).Consent = func(request replica.ConsentRequest) (api.Consent, error) {
			asked = request.Round
			return api.Consent{Validator: 0, Round: 1 << 30, RoundSignature: new(chain.Signature)}, nil
		}
		c := operate(t, cluster, node, rpc.Limits{})
		if _, err := carryOut(t, c, draftRestart(t, cluster, c)); err != nil || asked >= rpctest.Lanes {
			t.Errorf("the request names round %d, and the restart gives %v", asked, err)
		}
	})
}

// The validator may have lost its disk since the first attempt, and helped the chain on. Any node that was named then can repeat its answers.
func TestAConsentFromAnEarlierAttemptDoesNotCount(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		c := operate(t, cluster, node, rpc.Limits{})
		act := draftRestart(t, cluster, c)
		for _, n := range cluster.Nodes {
			if n.Health().Lane != 0 {
				continue
			}
			disk := cluster.NewNode(replica.Options{})
			disk.Follow(node)
			n.Consent = func(request replica.ConsentRequest) (api.Consent, error) {
				request.Round = 0 // the others have reached later rounds since
				request.Request(chaintest.Submitter, request.Round)
				return disk.Consent(request, cluster.ValidatorKeys[:1], replica.Standing{Sure: true})
			}
		}
		if _, err := c.ProveRestart(t.Context(), act, chaintest.Submitter); !errors.Is(err, chain.ErrSignature) {
			t.Errorf("the answer is %v", err)
		}
	})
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
	if err := kept.Learn(cluster.RestartProof(kept.LatestLock(), 8)); err != nil {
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
			must(t, errors.Join(served.Learn(restart), chosen.Learn(restart)))
			if test.begun {
				chosen.EnterEpoch()
				chosen.Finalize()
				must(t, served.TakeBeginning(chosen.Beginning()))
			}
			c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: []string{cluster.Serve(served, rpc.Limits{}).URL}})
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

func TestTrackTakesBackALockedReceiptOfAForksShorterSide(t *testing.T) {
	for _, losing := range []bool{false, true} {
		memnet.Run(t, fmt.Sprint("losing: ", losing), func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			defer cluster.Close()
			chosen, first := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			payment := cluster.Purchase(0, 1, 5)
			first.LockAt(first.Propose(payment).Header.Seq)
			if !losing {
				chosen.Follow(first)
			}
			for range 3 {
				chosen.Finalize()
			}
			must(t, chosen.Learn(cluster.RestartProof(chosen.LatestLock(), 8)))
			chosen.EnterEpoch()
			chosen.Finalize()
			near, reachable := cluster.Serve(first, rpc.Limits{}), new(atomic.Bool)
			far := cluster.Serve(chosen, rpc.Limits{})
			dial := func(ctx context.Context, network, address string) (net.Conn, error) {
				if strings.HasSuffix(far.URL, address) && !reachable.Load() {
					return nil, errors.New("out of reach")
				}
				return cluster.DialContext(ctx, network, address)
			}
			c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{near.URL, far.URL}})
			must(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			var steps []client.Progress
			for step, err := range c.Track(ctx, cluster.AccountKeys[0], client.Purchase{ChainID: c.Network().ID, Purchase: payment}) {
				must(t, err)
				if steps = append(steps, step); step.Revoked != nil {
					break
				}
				if step.Level == chain.Locked {
					near.Stop()
					reachable.Store(true)
				}
			}
			if last := steps[len(steps)-1]; !reachable.Load() || (last.Revoked != nil) != losing {
				t.Errorf("it ended with %+v", last)
			}
		})
	}
}

func TestARestartThatTheChainHasOutrunMisleadsNoClientAndIsNotSubmittedAgainUntilItHasBegun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		t.Cleanup(cluster.Close)
		running, holder := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
		running.Finalize()
		holder.Follow(running)
		restart := cluster.RestartProof(holder.LatestLock(), 8)
		must(t, holder.Learn(restart))
		running.Finalize()
		must(t, holder.TakeContinuation(running.ContinuationOf(holder.Pending())))
		cluster.Serve(holder, rpc.Limits{})
		cluster.Serve(running, rpc.Limits{})
		c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: cluster.URLs()})
		must(t, err)
		t.Cleanup(c.Close)
		if _, err := c.Balance(t.Context(), cluster.AccountKeys[0].Public().Address(), chain.Final); err != nil || c.Network().Restarted() {
			t.Errorf("a balance gives %v, in epoch %d", err, c.Network().Epoch)
		}
		if !c.RestartHasBegun(t.Context(), restart.Act) {
			t.Error("the restart could be cancelled")
		}
		if _, err := c.ProveRestart(t.Context(), restart.Act, chaintest.Submitter); err == nil {
			t.Error("it would be given to the chain that has gone on")
		}
		holder.EnterEpoch()
		holder.Finalize()
		_, err = c.ProveRestart(t.Context(), restart.Act, chaintest.Submitter)
		must(t, err)
	})
}

// One node has the receipt but lacks the later hashes, and the other has pruned the receipt.
func TestAClientTakesThePathToARestartFromAnyNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		holder, purchase := cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		pruner := cluster.NewNode(replica.Options{Retain: 1})
		pruner.Finalize(purchase)
		holder.Follow(pruner)
		for range 2 * ancestry.Width {
			pruner.Finalize()
			pruner.Settle()
		}
		proof := cluster.RestartProof(pruner.LatestLock(), 8)
		must(t, errors.Join(holder.Learn(proof), pruner.Learn(proof)))
		pruner.EnterEpoch()
		pruner.Finalize()
		must(t, holder.TakeBeginning(pruner.Beginning()))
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

func TestARestartThatMayHaveComeLateIsTakenOnlyWithItsBeginning(t *testing.T) {
	for _, at := range []string{"a validator that has gone on", "a read node at the base", "a validator, after a later change"} {
		memnet.Run(t, at, func(t *testing.T) {
			cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
			t.Cleanup(cluster.Close)
			holder, target := cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
			target.Finalize()
			holder.Follow(target)
			must(t, holder.Learn(cluster.RestartProof(holder.LatestLock(), 8)))
			proofs, holderURL := holder.Network().ProofsAfter(0), cluster.Serve(holder, rpc.Limits{}).URL
			if cluster.WithoutVotes = at == "a read node at the base"; !cluster.WithoutVotes {
				target.Finalize()
			}
			targetURL := cluster.Serve(target, rpc.Limits{}).URL

			stranger, err := client.DialWith(t.Context(), targetURL, client.Config{DialContext: cluster.DialContext})
			must(t, err)
			defer stranger.Close()
			forged := *target.LatestLock().Certificate
			forged.Term = holder.LatestLock().Certificate.Term + chain.Epoch(8).FirstRound().Start()
			for _, beginning := range []chain.Bytes{nil, target.LatestLock().Certificate.Append(nil), forged.Append(nil)} {
				err := stranger.Call(t.Context(), api.MethodRestart, api.RestartParams{Proofs: proofs.Append(nil), Beginning: beginning}, new(api.Epochs))
				if err == nil || target.Network().Epoch != 0 {
					t.Fatalf("the node is in epoch %d, and answered %v", target.Network().Epoch, err)
				}
			}

			holder.EnterEpoch()
			if holder.Finalize(); at == "a validator, after a later change" {
				holder.ChangeValidators(cluster.Rekey(1))
				holder.Finalize()
			}
			operator, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: []string{holderURL, targetURL}})
			must(t, err)
			defer operator.Close()
			if took, err := operator.DeliverRestart(t.Context(), proofs); len(took) != 2 || target.Network().LastRestart() == nil {
				t.Errorf("once it had begun, only %v took it: %v", took, err)
			}
		})
	}
}

func TestAClientTakesNoRestartThatNothingShowsToHaveBegun(t *testing.T) {
	for _, shown := range []string{"nothing", "the base's certificate", "a forgery", "the beginning"} {
		memnet.Run(t, shown, func(t *testing.T) {
			network := chaintest.NewNetwork(2, 2, chain.SlotAt(time.Now()))
			node, nodes := network.NewNode(replica.Options{}), retrytest.StartArchives(t, network.Network.Genesis)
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

// trackThroughARestart tracks a payment through a restart that keeps or undoes it. The only node left has no answer from its upstream for a while,
// which then may lack the hashes too. It reports whether the receipt was "revoked" or "in doubt", or else "stands".
func trackThroughARestart(t *testing.T, silence time.Duration, undone, lacking bool) string {
	cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
	defer cluster.Close()
	chosen, first, emptied := cluster.NewNode(replica.Options{CheckpointEvery: 4}), cluster.NewNode(replica.Options{}), cluster.NewNode(replica.Options{})
	payment := cluster.Purchase(0, 1, 5)
	first.LockAt(first.Propose(payment).Header.Seq)
	if !undone {
		chosen.Follow(first)
	}
	for range 10 {
		chosen.Finalize()
	}
	restart := cluster.RestartProof(chosen.LatestLock(), 8)
	must(t, errors.Join(chosen.Learn(restart), emptied.Learn(restart)))
	chosen.EnterEpoch()
	for range 2 * ancestry.Width {
		chosen.Finalize()
		chosen.Settle()
	}
	must(t, emptied.RestoreFrom(chosen))
	back := time.Now().Add(silence)
	cluster.Kept = func(_ context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error) {
		if time.Now().Before(back) {
			return nil, api.Errorf(api.CodeCutOff, "no upstream")
		} else if lacking {
			return nil, nil
		}
		kept, _ := chosen.Ancestry().Prove(seq, base.Seq)
		return kept, nil
	}
	near, far, reachable := cluster.Serve(first, rpc.Limits{}), cluster.Serve(emptied, rpc.Limits{}), new(atomic.Bool)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasSuffix(far.URL, address) && !reachable.Load() {
			return nil, errors.New("out of reach")
		}
		return cluster.DialContext(ctx, network, address)
	}
	c, err := client.Connect(t.Context(), client.Config{DialContext: dial, URLs: []string{near.URL, far.URL}})
	must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for step, err := range c.Track(ctx, cluster.AccountKeys[0], client.Purchase{ChainID: c.Network().ID, Purchase: payment}) {
		if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided { // The node is too new to have the final receipt.
			must(t, err)
		}
		if step.Revoked != nil {
			return "revoked"
		} else if errors.Is(err, client.ErrInDoubt) {
			return "in doubt"
		}
		if step.Level == chain.Locked {
			near.Stop()
			reachable.Store(true)
		}
	}
	if c.Network().LastRestart() == nil {
		t.Fatal("it never heard of the restart")
	}
	return "stands"
}

func TestTrackWaitsForAnUpstreamToShowWhatARestartKept(t *testing.T) {
	for name, c := range map[string]struct {
		silence         time.Duration
		undone, lacking bool
		want            string
	}{
		"kept":                        {silence: 8 * time.Second, want: "stands"},
		"undone":                      {silence: 8 * time.Second, undone: true, want: "revoked"},
		"kept, and nobody answers":    {silence: 25 * time.Second, want: "in doubt"},
		"undone, and nobody answers":  {silence: 25 * time.Second, undone: true, want: "in doubt"},
		"kept, and nobody has a path": {lacking: true, want: "in doubt"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			if got := trackThroughARestart(t, c.silence, c.undone, c.lacking); got != c.want {
				t.Errorf("the receipt is %q, and not %q", got, c.want)
			}
		})
	}
}
