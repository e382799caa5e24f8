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
	if err := empty.Epochs.Learn(giver.Network().ProofsAfter(0)...); err != nil {
		t.Fatal(err)
	}
	call(t, giver, empty, giverKey, takerKey, taken)
	return taken.upTo
}

// call has one node dial another, whose chain is the taker.
func call(t *testing.T, from, to *chaintest.Node, fromKey, toKey chain.PublicKey, taken *taker) {
	connect(t, deskOf(from, new(taker)), deskOf(to, taken), fromKey, toKey)
}

func deskOf(node *chaintest.Node, own Chain) *Desk {
	return New(node.Reader, node.Store, own, slog.New(slog.DiscardHandler))
}

func connect(t *testing.T, from, to *Desk, fromKey, toKey chain.PublicKey) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	given := make(chan error)
	go func() {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			err = from.Exchange(t.Context(), conn, toKey, true)
		}
		given <- err
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Log(to.Exchange(t.Context(), conn, fromKey, false), <-given)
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

func TestARemovedValidatorLearnsThatItsChainLeadsToTheBase(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	node, removed := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	node.Finalize()
	removed.Follow(node)
	node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	node.Finalize()
	for range 2 {
		call(t, removed, node, network.Network.Key(2), network.Network.Key(0), new(taker))
	}
	if !removed.Seals().Handovers.LeadsTo(&node.Network().Base) {
		t.Error("it could not hand over")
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
	if len(winner.Forks().Noted()) != 1 || winner.Forks().Open() != nil || empty.Forks().Open() != nil || loser.Epochs.Obstacle() == nil {
		t.Errorf("the winner has noted %v, the empty disk has halted on %v, and the loser says %v", winner.Forks().Noted(), empty.Forks().Open(), loser.Epochs.Obstacle())
	}
}

func TestAForkHaltsBothSidesThoughBothHaveChangedTheirValidators(t *testing.T) {
	for changes := 1; changes <= 2; changes++ {
		for _, stranger := range []bool{false, true} {
			network := chaintest.NewNetwork(3, 2, 1000)
			one, other, ally := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
			one.ChangeValidators(network.Rekey(0))
			for range changes {
				other.ChangeValidators(network.Rekey(1))
			}
			one.Finalize()
			other.Finalize()
			ally.Follow(one)
			oneKey, otherKey := one.Network().Key(2), other.Network().Key(2)
			if stranger {
				oneKey, otherKey = one.Network().Key(0), other.Network().Key(1)
				call(t, other, one, otherKey, oneKey, new(taker))
			}
			call(t, one, other, oneKey, otherKey, new(taker))
			call(t, one, ally, oneKey, ally.Network().Key(1), new(taker))
			for name, node := range map[string]*chaintest.Node{"one side": one, "the other": other, "a validator that met only its own side": ally} {
				if node.Restart(); node.Forks().Open() == nil || node.Forks().Open().Verify(node.Network()) != nil {
					t.Errorf("after %d changes, %s has halted on %v", changes, name, node.Forks().Open())
				}
			}
		}
	}
}

// The thief has the two keys that the chain has retired, and an act that the operators signed and never submitted.
func TestASideThatOnlyRetiredKeysHaveSignedIsNotedAndHaltsNobody(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	honest, forged := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	honest.ChangeValidators(network.Rekey(0), network.Rekey(1))
	forged.ChangeValidators(network.Rekey(2))
	honest.Finalize()
	forged.Finalize()
	call(t, forged, honest, network.Network.Key(0), network.Network.Key(2), new(taker))
	if len(honest.Forks().Noted()) != 1 || honest.Forks().Open() != nil {
		t.Errorf("it has noted %v, and halted on %v", honest.Forks().Noted(), honest.Forks().Open())
	}
}

func TestASideHaltsThoughItHasYetToReachTheOthersChangeOfValidators(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	behind, ahead := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	behind.ChangeValidators(network.Rekey(0))
	behind.Finalize()
	for range 5 {
		ahead.Finalize()
	}
	ahead.ChangeValidators(network.Rekey(1))
	ahead.Finalize()
	call(t, ahead, behind, network.Network.Key(2), network.Network.Key(2), new(taker))
	if fork := behind.Forks().Open(); fork == nil || fork.Verify(behind.Network()) != nil || ahead.Forks().Open() == nil {
		t.Errorf("they have halted on %v and %v", fork, ahead.Forks().Open())
	}
}

func TestSidesThatHaveRetiredEachOthersKeysBothHalt(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	one, other := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	for node, removed := range map[*chaintest.Node]chain.Validator{one: 2, other: 1} {
		node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: removed})
		node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 0})
		node.Finalize()
	}
	if call(t, one, other, network.Network.Key(1), network.Network.Key(2), new(taker)); one.Forks().Open() == nil || other.Forks().Open() == nil {
		t.Errorf("they have halted on %v and %v", one.Forks().Open(), other.Forks().Open())
	}
}

// The other side's certificates are signed by validators 0 and 1.
func TestAnEarlierEpochsForkHaltsASideInWhichItsVotersAreStillAMajority(t *testing.T) {
	for name, halts := range map[string]bool{"another key": true, "a voter's key": false, "outnumbered for a while": false} {
		for _, lead := range []int{1, 8} {
			network := chaintest.NewNetwork(3, 2, 1000)
			unchanged, changed, ally := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
			changed.Finalize(network.Purchase(0, 1, 1))
			for range lead {
				unchanged.Finalize()
			}
			switch name {
			case "another key":
				changed.ChangeValidators(network.Rekey(2))
			case "a voter's key":
				changed.ChangeValidators(network.Rekey(1))
			default:
				changed.ChangeValidators(chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: network.NewValidatorKey().Public(), Address: "h:1"})
				changed.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
			}
			ally.Follow(changed)
			ours, _ := changed.Forks().Prove(1)
			theirs, _ := unchanged.Forks().Prove(1)
			for node, fork := range map[*chaintest.Node]*chain.Fork{changed: {First: *theirs, Second: *ours}, ally: {First: *ours, Second: *theirs}} {
				err := node.Forks().Record(fork)
				if node.Restart(); err != nil || len(node.Forks().Evidence()) != 1 || (node.Forks().Open() != nil) != halts {
					t.Errorf("%s: it has halted on %v, of %d forks: %v", name, node.Forks().Open(), len(node.Forks().Evidence()), err)
				}
			}
		}
	}
}

func TestARemovedValidatorWithoutItsDiskLearnsThatItsNoteLeadsToTheBase(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	node, removed := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	noted := node.Finalize().Header
	removed.Seals().Handovers.SeekPathFrom(noted.Seq, noted.Hash)
	node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	node.Finalize()
	for range 2 {
		call(t, removed, node, network.Network.Key(2), network.Network.Key(0), new(taker))
	}
	if !removed.Seals().Handovers.FoundPath() {
		t.Error("it could not hand over")
	}
}

func TestEveryHandoverReachesTheOtherEndWhoeverDials(t *testing.T) {
	for holder := range 2 {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
		nodes := [2]*chaintest.Node{network.NewNode(replica.Options{}), network.NewNode(replica.Options{})}
		for range 20 {
			nodes[holder].ChangeValidators(network.Rekey(2))
			if err := nodes[holder].Seals().Handovers.Take(nodes[holder].Handover(nodes[holder].Network().Epoch, 3)); err != nil {
				t.Fatal(err)
			}
		}
		from, to := deskOf(nodes[0], new(taker)), deskOf(nodes[1], new(taker))
		for range 6 {
			connect(t, from, to, network.Network.Key(0), network.Network.Key(1))
		}
		if lacking := nodes[1-holder].Seals().Handovers.Lacking(); lacking != nil || nodes[1-holder].Network().Epoch != 20 {
			t.Errorf("with node %d as the holder, the other lacks %+v", holder, lacking)
		}
	}
}
