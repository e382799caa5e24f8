package admin_test

import (
	"errors"
	"strings"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/admin"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// operate serves the node and a copy of it for each other validator, and connects to them all.
func operate(t *testing.T, cluster *rpctest.Cluster, node *chaintest.Node, limits rpc.Limits) *admin.Operator {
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
	return admin.Of(c)
}

// draftRestart returns a signed restart after the first node's latest lock, as the commands do. It is forced if an epoch has begun since.
func draftRestart(t *testing.T, cluster *rpctest.Cluster, c *admin.Operator, keys ...chain.PrivateKey) *chain.Act {
	t.Helper()
	base, err := c.RestartBase(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next := chain.NewEpoch{Epoch: base.Epoch, Protocol: chain.FirstProtocol, Succession: base.Appoint()}
	return cluster.Act(0, &chain.Restart{NewEpoch: next, After: base.Position(), Submitter: chaintest.Submitter.Public(), AcceptLoss: base.Term.Epoch() < c.Network().Epoch}, keys...)
}

func carryOut(t *testing.T, c *admin.Operator, act *chain.Act, appointments ...*chain.Act) ([]string, error) {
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
		restart.Succession = new(admin.RestartBase).Appoint(appointment)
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
		if !admin.Of(c).RestartHasBegun(t.Context(), restart.Act) {
			t.Error("the restart could be cancelled")
		}
		if _, err := admin.Of(c).ProveRestart(t.Context(), restart.Act, chaintest.Submitter); err == nil {
			t.Error("it would be given to the chain that has gone on")
		}
		holder.EnterEpoch()
		holder.Finalize()
		_, err = admin.Of(c).ProveRestart(t.Context(), restart.Act, chaintest.Submitter)
		must(t, err)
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
			if took, err := admin.Of(operator).DeliverRestart(t.Context(), proofs); len(took) != 2 || target.Network().LastRestart() == nil {
				t.Errorf("once it had begun, only %v took it: %v", took, err)
			}
		})
	}
}

func TestAModestRateIsEnoughForARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		restartAt(t, cluster, node, rpc.Limits{SourceRate: 50})
	})
}
