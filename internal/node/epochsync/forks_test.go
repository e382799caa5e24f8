package epochsync

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// forkSeeds is how many forks each test draws.
const forkSeeds = 60

// wander adds some blocks and changes of the validators to a chain.
func wander(d *rand.Rand, network *chaintest.Network, node *chaintest.Node, steps int) {
	for range steps {
		voters := node.Network().Voters()
		seat := voters[d.IntN(len(voters))]
		switch kind := d.IntN(6); {
		case kind == 0 || kind == 1 && len(voters) == 1:
			node.ChangeValidators(network.Rekey(seat))
		case kind <= 2 && len(voters) > 1:
			node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: seat})
		case kind == 3:
			added := chain.Validator(node.Network().Size())
			node.ChangeValidators(chain.Edit{Kind: chain.AddValidator, Validator: added, Key: network.NewValidatorKey().Public(), Address: fmt.Sprint("h:", added)})
		}
		for range 1 + d.IntN(3) {
			node.Finalize()
		}
	}
}

// drawFork returns two chains that part after a common past, and may each have changed their validators since.
func drawFork(seed uint64) (network *chaintest.Network, sides [2]*chaintest.Node) {
	d := rand.New(rand.NewPCG(seed, 0))
	network = chaintest.NewNetwork(1+d.IntN(5), 2, 1000)
	sides = [2]*chaintest.Node{network.NewNode(replica.Options{}), network.NewNode(replica.Options{})}
	wander(d, network, sides[0], d.IntN(3))
	sides[1].Follow(sides[0])
	for _, side := range sides {
		side.Finalize(network.Purchase(0, 1, 1))
		wander(d, network, side, d.IntN(6))
	}
	return network, sides
}

// meet has the sides call each other a few times, each with a key that has a seat on it.
func meet(t *testing.T, sides [2]*chaintest.Node) {
	var keys [2]chain.PublicKey
	for i, side := range sides {
		own := side.Epochs.Branch()
		keys[i] = own.Key(slices.Max(own.Voters()))
	}
	desks := [2]*Desk{deskOf(sides[0], new(taker)), deskOf(sides[1], new(taker))}
	for turn := range 4 {
		from, to := turn%2, 1-turn%2
		connect(t, desks[from], desks[to], keys[from], keys[to])
	}
}

// runs reports whether a node could still lock a block.
func runs(node *chaintest.Node) bool {
	return node.Forks().Open() == nil && node.Epochs.Obstacle() == nil && node.Tips().Locked.Seq >= node.Network().Base.Seq
}

func TestOfTwoSidesThatHaveMetAtMostOneRunsOn(t *testing.T) {
	t.Parallel()
	outcomes := map[int]int{}
	for seed := range uint64(forkSeeds) {
		_, sides := drawFork(seed)
		if sides[0].Network().Base.Hash == sides[1].Network().Base.Hash {
			continue // they link, and compare their locks there
		}
		meet(t, sides)
		running := 0
		for i, side := range sides {
			if side.Restart(); !runs(side) {
				continue
			}
			if running++; len(side.Forks().Evidence()) == 0 {
				t.Errorf("seed %d: side %d runs on, and reports nothing", seed, i)
			}
		}
		if outcomes[running]++; running == 2 {
			t.Errorf("seed %d: both sides run on", seed)
		}
	}
	if outcomes[0] < forkSeeds/10 || outcomes[1] < forkSeeds/10 {
		t.Errorf("the seeds are lopsided: by how many sides run on, they are %v", outcomes)
	}
}

// The thief has retired keys, and executes the operators' true act in a false block. Its epoch then has our committee.
func TestOurOwnLockAfterAForgedBaseHaltsNobody(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	honest, laggard, forged := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	act := honest.ValidatorsAct(network.Rekey(0), network.Rekey(1))
	forged.Finalize()
	forged.FinalizeActs(act)
	honest.FinalizeActs(act)
	honest.EnterEpoch()
	for range 3 {
		honest.Finalize()
	}
	laggard.Follow(honest)
	honest.Finalize()
	lock, _ := honest.Forks().Prove(honest.Tips().Locked.Seq)
	epochs := forged.Network().ProofsAfter(0)
	for name, node := range map[string]*chaintest.Node{"a validator that holds the lock": honest, "one that is behind": laggard} {
		if _ = node.Forks().CheckRival(&replica.Rival{Epochs: epochs, Lock: *lock}); len(epochs) != 1 || node.Forks().Open() != nil {
			t.Errorf("%s has halted, on a side of %d epochs", name, len(epochs))
		}
	}
}

func TestTheEndReachesTheOtherSideOfAFork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(forkSeeds) {
		_, sides := drawFork(seed)
		if err := sides[0].EndChain(); err != nil {
			t.Fatal(err)
		}
		if meet(t, sides); !errors.Is(sides[1].Epochs.Obstacle(), replica.ErrEnded) {
			t.Errorf("seed %d: the other side says %v", seed, sides[1].Epochs.Obstacle())
		}
	}
}

func TestAValidatorThatMissedTheEndHearsOfItFromALaterGeneration(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	late := network.NewNode(replica.Options{})
	heir := late.Successor()
	call(t, late, heir.NewNode(replica.Options{}).Successor().NewNode(replica.Options{}), network.Network.Key(0), network.Network.Key(1), new(taker))
	if known := late.Network().Successor; known == nil || known.ID != heir.Network.ID {
		t.Error("it does not know its chain's successor")
	}
}

// Validators on old images have consented to a restart from a partial block that the chain had long left.
func TestARestartedSideHaltsWhenItMeetsTheChainThatHadGoneOn(t *testing.T) {
	for _, changed := range []bool{false, true} {
		network := chaintest.NewNetwork(3, 2, 1000)
		genuine, images := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
		genuine.Finalize()
		images.Follow(genuine)
		if genuine.Finalize(network.Purchase(0, 1, 1)); changed {
			genuine.ChangeValidators(network.Rekey(1), network.Rekey(2))
		}
		if err := images.Epochs.Learn(network.OrdinaryRestartProof(images.LatestLock(), 8, chain.Edit{Kind: chain.RemoveValidator})); err != nil {
			t.Fatal(err)
		}
		images.EnterEpoch()
		for range 3 {
			genuine.Finalize()
			images.Finalize()
		}
		if meet(t, [2]*chaintest.Node{genuine, images}); runs(images) || !runs(genuine) {
			t.Errorf("with a change of validators: %v, the images run: %v, and the chain runs: %v", changed, runs(images), runs(genuine))
		}
	}
}

// restartSide restarts a chain after its last lock, or after a partial block that nobody has seen locked.
func restartSide(t *testing.T, network *chaintest.Network, side *chaintest.Node, unlocked bool) {
	proof := network.OrdinaryRestartProof(side.LatestLock(), 1)
	if unlocked {
		proof = side.OrdinaryRestartAfter(&side.Propose().Header, 1)
	}
	if err := side.Epochs.Learn(proof); err != nil {
		t.Fatal(err)
	}
	side.Lock(proof.Certificate)
	side.EnterEpoch()
}

// runningAfterRestarts counts the sides of a fork that run on after they have met, if so many of them had restarted.
func runningAfterRestarts(t *testing.T, restarted int, unlocked bool) int {
	network := chaintest.NewNetwork(3, 2, 1000)
	var sides [2]*chaintest.Node
	for i := range sides {
		sides[i] = network.NewNode(replica.Options{})
		if sides[i].Finalize(network.Purchase(0, 1, 1)); i < restarted {
			restartSide(t, network, sides[i], unlocked)
		}
		for range 3 {
			sides[i].Finalize()
		}
	}
	meet(t, sides)
	return len(slices.DeleteFunc(sides[:], func(side *chaintest.Node) bool { return !runs(side) }))
}

func TestAForkHaltsBothSidesThoughTheyHaveRestartedSince(t *testing.T) {
	for _, test := range []struct {
		restarted int
		unlocked  bool
	}{{1, false}, {1, true}, {2, false}, {2, true}} {
		if running := runningAfterRestarts(t, test.restarted, test.unlocked); running > 0 {
			t.Errorf("%+v: %d sides run on", test, running)
		}
	}
}
