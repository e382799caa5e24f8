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
				if n.Epochs.Obstacle() != nil || n.Network().Epoch != 0 {
					t.Errorf("a node is in epoch %d: %v", n.Network().Epoch, n.Epochs.Obstacle())
				}
			}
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

func TestAModestRateIsEnoughForARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		restartAt(t, cluster, node, rpc.Limits{SourceRate: 50})
	})
}

func TestARestartIsSafeOnlyOnceAMajorityOfItsValidatorsHoldIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartOn(memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		c := operate(t, cluster, node, rpc.Limits{})
		restart := *draftRestart(t, cluster, c).Change.(*chain.Restart)
		restart.Edits = []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}
		proofs, err := c.ProveRestart(t.Context(), cluster.Act(0, &restart), chaintest.Submitter)
		if err != nil {
			t.Fatal(err)
		}
		for holders, n := range cluster.Nodes { // The first is the one that it removes.
			if err := n.Epochs.Learn(proofs...); err != nil {
				t.Fatal(err)
			}
			if safe := c.RestartIsSafe(t.Context(), proofs); safe != (holders >= n.Network().Quorum()) {
				t.Errorf("with %d of its validators, it is safe: %t", holders, safe)
			}
		}
	})
}
