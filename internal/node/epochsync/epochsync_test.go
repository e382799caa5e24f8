package epochsync

import (
	"encoding/binary"
	"log/slog"
	"net"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
)

// A taker notes how far the history that it is given goes.
type taker struct {
	stranded bool
	upTo     uint64
}

func (t *taker) Stranded() bool { return t.stranded }

func (*taker) TurnedAway() {}

func (t *taker) TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error {
	if run[0].Seq == t.upTo+1 {
		t.upTo = certificate.Seq
	}
	return nil
}

// offer has a node call one that knows its epochs but has no blocks, and returns how far that one gets.
func offer(t *testing.T, network *chaintest.Network, giver *chaintest.Node, giverKey, takerKey chain.PublicKey, stranded bool) uint64 {
	empty, taken := network.NewNode(replica.Options{}), &taker{stranded: stranded}
	if err := empty.Learn(giver.Network().ProofsAfter(0)...); err != nil {
		t.Fatal(err)
	}
	call(t, giver, empty, giverKey, takerKey, taken)
	return taken.upTo
}

// call has one node dial another, whose chain is the taker.
func call(t *testing.T, from, to *chaintest.Node, fromKey, toKey chain.PublicKey, taken *taker) {
	log := slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	given := make(chan error)
	go func() {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			err = New(from.Reader, from.Store, new(taker), log).Exchange(t.Context(), conn, toKey, true)
		}
		given <- err
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Log(New(to.Reader, to.Store, taken, log).Exchange(t.Context(), conn, fromKey, false), <-given)
}

// finalize adds a block, with the sub-blocks that history is made of.
func finalize(network *chaintest.Network, node *chaintest.Node, payments ...chain.Payment) {
	node.LockAt(node.Seal(true, nil, payments...).Seq)
	node.Settle()
}

func TestHistoryGoesOnlyToAStrandedValidatorAndComesOnlyFromRecentKeys(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := network.NewNode(replica.Options{})
	for range 2 * catchup.MaxRun {
		finalize(network, node)
	}
	var retired []chain.PublicKey
	for range 2 {
		retired = append(retired, node.Network().Key(2))
		finalize(network, node, *network.Wrap(node.ValidatorsAct(network.Rekey(2))))
		node.EnterEpoch()
	}
	member, all := node.Network().Key(0), node.Network().Base.Seq
	for name, c := range map[string]struct {
		giver, taker chain.PublicKey
		stranded     bool
		want         uint64
	}{
		"from the key that has just been retired": {retired[1], member, true, all},
		"from an older key":                       {retired[0], member, true, 0},
		"from a stranger":                         {network.AccountKeys[0].Public(), member, true, 0},
		"to a retired key":                        {member, retired[1], true, 0},
		"to a validator that has other help":      {retired[1], member, false, 0},
	} {
		if got := offer(t, network, node, c.giver, c.taker, c.stranded); got != c.want {
			t.Errorf("%s: the history went up to %d, want %d", name, got, c.want)
		}
	}
}

func TestANodeBeyondARestartGivesItsHistoryUpToTheBase(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	node := network.NewNode(replica.Options{})
	finalize(network, node)
	base := node.LatestLock()
	finalize(network, node)
	if err := node.Learn(network.RestartProof(base, 1)); err != nil {
		t.Fatal(err)
	}
	if got, want := offer(t, network, node, network.Network.Key(0), network.Network.Key(1), true), base.Headers[0].Seq; got != want {
		t.Errorf("the history went up to %d, want %d", got, want)
	}
}

func TestAValidatorThatWasAddedOnAnUndoneBranchHearsOfTheRestart(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, undone := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	kept.Finalize()
	undone.Follow(kept)
	newcomer := network.NewValidatorKey().Public()
	undone.ChangeValidators(chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: newcomer, Address: "h:1"})
	if err := kept.Learn(network.RestartProof(kept.LatestLock(), 8)); err != nil {
		t.Fatal(err)
	}
	kept.EnterEpoch()
	kept.Finalize()
	if call(t, undone, kept, newcomer, network.Network.Key(0), new(taker)); undone.Obstacle() == nil {
		t.Errorf("it carries on in epoch %d", undone.Network().Epoch)
	}
}

type callFrom struct {
	net.Conn
	host byte
}

func (c callFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func TestIdleStrangersDoNotKeepTheLaterValidatorsFromAnOldDisk(t *testing.T) {
	network := chaintest.NewNetwork(1, 2, 1000)
	old, present := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	present.ChangeValidators(network.Rekey(0))
	desk := New(old.Reader, old.Store, new(taker), slog.New(slog.DiscardHandler))
	// greet calls the old node with a key that it does not know, and claims a later epoch.
	greet := func(host byte) (conn net.Conn, ended chan error) {
		conn, far := net.Pipe()
		t.Cleanup(func() { _ = conn.Close() })
		ended, key := make(chan error, 1), network.NewValidatorKey().Public()
		go func() { ended <- desk.Exchange(t.Context(), callFrom{far, host}, key, false) }()
		_ = binary.Read(conn, binary.BigEndian, new(greeting))
		_ = binary.Write(conn, binary.BigEndian, &greeting{Chain: network.Network.ID, Epoch: 1})
		_ = writeMessage(conn, new(warnings).append(nil))
		_, _ = readMessage(conn)
		return conn, ended
	}
	flood := func() {
		for range 2 * maxStrangers {
			conn, _ := greet(1)
			_, _ = conn.Write([]byte{0}) // This returns once the call has a place, or has been ended.
		}
	}
	flood()
	conn, ended := greet(2)
	proofs := present.Network().ProofsAfter(0).Append(nil)
	proofs = append(chain.AppendCount(nil, len(proofs)), proofs...)
	_, _ = conn.Write(proofs[:1])
	flood()
	_, _ = conn.Write(proofs[1:])
	_ = conn.Close()
	if err := <-ended; err != nil || old.Network().Epoch != 1 {
		t.Errorf("it is in epoch %d: %v", old.Network().Epoch, err)
	}
}

// halfSent returns a node that has taken a restart, and one that has finalized more without it.
func halfSent(t *testing.T, network *chaintest.Network, changes int) (holder, running *chaintest.Node) {
	holder, running = network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	running.Finalize()
	holder.Follow(running)
	if err := holder.Learn(network.RestartProof(holder.LatestLock(), 8, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})); err != nil {
		t.Fatal(err)
	}
	for range changes {
		running.ChangeValidators(network.Rekey(1))
	}
	running.Finalize()
	return holder, running
}

func TestARestartThatTheChainHasOutrunStopsNobodyUntilItHasBegun(t *testing.T) {
	for changes := range 2 {
		for _, holderDials := range []bool{false, true} {
			network := chaintest.NewNetwork(3, 2, 1000)
			holder, running := halfSent(t, network, changes)
			meet := func() {
				if holderDials {
					call(t, holder, running, network.Network.Key(0), network.Network.Key(2), new(taker))
				} else {
					call(t, running, holder, network.Network.Key(2), network.Network.Key(0), new(taker))
				}
			}
			meet()
			if holder.Restart(); !holder.IsOutrun() || running.Obstacle() != nil {
				t.Fatalf("the holder says %v, and the running chain %v", holder.Outrun(), running.Obstacle())
			}
			holder.EnterEpoch() // Others have begun it all the same.
			holder.Finalize()
			if meet(); holder.IsOutrun() || running.Obstacle() == nil {
				t.Errorf("once it has begun, the holder says %v, and the removed validator %v", holder.Outrun(), running.Obstacle())
			}
		}
	}
}

// The restart gives its holder a key that the running chain has never heard of.
func TestAStrangersRestartThatTheChainHasOutrunStopsNobody(t *testing.T) {
	for _, holderDials := range []bool{false, true} {
		network := chaintest.NewNetwork(3, 2, 1000)
		holder, running := halfSent(t, network, 0)
		stranger := network.NewValidatorKey().Public()
		if holderDials {
			call(t, holder, running, stranger, network.Network.Key(2), new(taker))
		} else { // and then it is the caller whom the holder does not know
			call(t, running, holder, stranger, network.Network.Key(0), new(taker))
		}
		if holder.IsOutrun() != holderDials || running.Obstacle() != nil {
			t.Errorf("the holder says %v, and the running chain %v", holder.Outrun(), running.Obstacle())
		}
	}
}

func TestTheLosingSideOfAForkDoesNotOutrunARestart(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, loser := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	kept.Finalize(network.Purchase(0, 1, 1))
	for range 3 {
		loser.Finalize()
	}
	if err := kept.Learn(network.RestartProof(kept.LatestLock(), 8)); err != nil {
		t.Fatal(err)
	}
	if call(t, loser, kept, network.Network.Key(2), network.Network.Key(0), new(taker)); kept.IsOutrun() || loser.Obstacle() == nil {
		t.Errorf("the kept side says %v, and the other %v", kept.Outrun(), loser.Obstacle())
	}
}

func TestTheHolderOfAnOverruledRestartLearnsThatAndPassesItToNobody(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	holder, running := halfSent(t, network, 0)
	holder.EnterEpoch()
	holder.Finalize()
	running.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 8, Protocol: 1}, Overrules: 8}))
	call(t, running, holder, network.Network.Key(2), network.Network.Key(0), new(taker))
	empty := network.NewNode(replica.Options{})
	call(t, empty, holder, network.Network.Key(1), network.Network.Key(0), new(taker))
	if holder.Obstacle() == nil || running.Obstacle() != nil || empty.Network().Epoch != 0 {
		t.Errorf("the holder says %v, the running chain %v, and an empty disk is in epoch %d", holder.Obstacle(), running.Obstacle(), empty.Network().Epoch)
	}
}

func TestTheLosingSideTellsOfAnEarlierEpochsForkAndHaltsNoEmptyDisk(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	loser, winner, empty := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	for range 3 {
		loser.Finalize()
	}
	winner.ChangeValidators(network.Rekey(0))
	for _, other := range []*chaintest.Node{winner, winner, empty, empty} {
		call(t, loser, other, network.Network.Key(1), network.Network.Key(2), new(taker))
	}
	if len(winner.Forks().Noted()) != 1 || winner.Forks().Open() != nil || empty.Forks().Open() != nil || loser.Obstacle() == nil {
		t.Errorf("the winner has noted %v, the empty disk has halted on %v, and the loser says %v", winner.Forks().Noted(), empty.Forks().Open(), loser.Obstacle())
	}
}

func TestAForkIsNoticedThoughBothSidesHaveChangedTheirValidators(t *testing.T) {
	for changes := 1; changes <= 2; changes++ {
		network := chaintest.NewNetwork(3, 2, 1000)
		one, other := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
		one.ChangeValidators(network.Rekey(0))
		for range changes {
			other.ChangeValidators(network.Rekey(1))
		}
		one.Finalize()
		other.Finalize()
		call(t, one, other, one.Network().Key(2), other.Network().Key(2), new(taker))
		if len(one.Forks().Noted()) != 1 || changes == 1 && len(other.Forks().Noted()) != 1 {
			t.Errorf("after %d changes they have noted %v and %v", changes, one.Forks().Noted(), other.Forks().Noted())
		}
	}
}
