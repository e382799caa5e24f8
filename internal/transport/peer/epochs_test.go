package peer

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/epochsync"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/datagram"
)

// A member is a mesh with the replica whose epochs it goes by.
type member struct {
	*node
	chain *chaintest.Node
}

func startMember(t *testing.T, network *chaintest.Network, self chain.Validator, on lan) *member {
	m := &member{&node{inbox: make(chan []byte, 1)}, network.NewNode(replica.Options{})}
	var err error
	m.Mesh, err = Start(Config{
		Network: network.Network, Self: self, Key: network.ValidatorKeys[self], Net: on.Net, Listen: on.addresses[self], Addresses: on.addresses[:network.Network.Size()],
		Desk: deskOf(m.chain), Log: slog.New(slog.DiscardHandler), Down: func(chain.Validator) {},
		Receive: func(_ chain.Validator, message []byte) {
			select {
			case m.inbox <- message:
			default:
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

// deskOf returns the desk of a node that wants no history.
func deskOf(n *chaintest.Node) Desk {
	return epochsync.New(n.Reader, n.Store, current{}, slog.New(slog.DiscardHandler))
}

type current struct{ epochsync.Chain }

func (current) Stranded() bool { return false }

func (m *member) update(t *testing.T, keys ...chain.PrivateKey) {
	t.Helper()
	if err := m.Update(m.chain.Network(), keys); err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// reaches sends by both transports, and reports whether this very message arrives soon.
func reaches(from, to *member, text string) bool {
	from.Send(to.config.Self, Reliable, []byte(text))
	from.remotes[to.config.Self].path.Send(datagram.Message{Data: []byte(text)})
	for timeout := time.After(100 * time.Millisecond); ; {
		select {
		case message := <-to.inbox:
			if string(message) == text {
				return true
			}
		case <-timeout:
			return false
		}
	}
}

func TestARetiredKeyLosesItsLinksAndTheNewOneGetsThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for seat := range chain.Validator(2) { // as the one that dials, and as the one that is dialled
			network, lan := chaintest.NewNetwork(2, 1, 1000), newLAN()
			members := []*member{startMember(t, network, 0, lan), startMember(t, network, 1, lan)}
			rekeyed, other := members[seat], members[1-seat]
			eventually(t, "they link", func() bool { return reaches(rekeyed, other, "first") })

			edit := network.Rekey(seat)
			other.chain.ChangeValidators(edit)
			other.update(t)
			// The thief's mesh is never updated, so it holds on to its links and their secrets.
			eventually(t, "the old key is cut off", func() bool { return !other.Connected(seat) && !reaches(rekeyed, other, "stolen") })
			eventually(t, "the node hears of the epoch", func() bool { return rekeyed.chain.Network().Epoch == 1 })
			if reaches(rekeyed, other, "stolen again") {
				t.Error("the old key linked again")
			}
			rekeyed.update(t, network.KeyOf(edit.Key))
			eventually(t, "the new key links", func() bool { return reaches(rekeyed, other, "rekeyed") && reaches(other, rekeyed, "answer") })
		}
	})
}

func TestAJoinerThatKnowsOnlyTheGenesisIsToldOfItsSeat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, lan := chaintest.NewNetwork(1, 1, 1000), newLAN()
		founder, joiner, joinersKey := startMember(t, network, 0, lan), network.NewNode(replica.Options{}), network.NewValidatorKey()
		waiting, err := Start(Config{
			Network: network.Network, Self: chain.MaxValidators, Key: joinersKey, Net: lan.Net, Listen: lan.addresses[1], Addresses: lan.addresses[:1],
			Desk: deskOf(joiner), Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		defer waiting.Close()

		edit := network.Rekey(0)
		founder.chain.ChangeValidators(edit)
		founder.chain.ChangeValidators(chain.Edit{Kind: chain.AddValidator, Validator: 1, Key: joinersKey.Public(), Address: lan.addresses[1]})
		founder.update(t, network.KeyOf(edit.Key))
		eventually(t, "the joiner knows of its seat", func() bool { return joiner.Network().Has(1) })
	})
}

func TestOnlyAKeyThatHasHadASeatIsToldTheAddresses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, lan := chaintest.NewNetwork(2, 1, 1000), newLAN()
		informed := startMember(t, network, 1, lan)
		informed.chain.ChangeValidators(network.Rekey(0))
		informed.update(t)
		ask := func(key chain.PrivateKey) chain.Epoch {
			asker := network.NewNode(replica.Options{})
			id, err := newIdentity(Config{Network: network.Network, Key: key})
			if err != nil {
				t.Fatal(err)
			}
			conn, err := lan.dial(t, lan.addresses[1])
			if err != nil {
				t.Fatal(err)
			}
			id.tls.NextProtos = []string{callProtocol}
			_ = deskOf(asker).Exchange(t.Context(), tls.Client(conn, id.tls), network.Network.Key(1), true) // What it has learned is what counts.
			return asker.Network().Epoch
		}
		eventually(t, "a retired key is told", func() bool { return ask(network.ValidatorKeys[0]) == 1 })
		if ask(key(7)) != 0 {
			t.Error("a stranger was told")
		}
	})
}

func TestAKeyThatHasHadASeatSendsProofsOnOneConnectionAtATime(t *testing.T) {
	network := chaintest.NewNetwork(2, 1, 1000)
	desk := deskOf(network.NewNode(replica.Options{}))
	id, err := newIdentity(Config{Network: network.Network, Key: network.ValidatorKeys[0]})
	if err != nil {
		t.Fatal(err)
	}
	id.tls.NextProtos = []string{callProtocol}
	// A pipe has no buffer, so a write succeeds only if the desk reads it.
	isRead := func() bool {
		near, far := net.Pipe()
		t.Cleanup(func() { _ = near.Close() })
		go func() { _ = desk.Exchange(t.Context(), tls.Server(far, id.tls), network.Network.Key(0), false) }()
		conn, greeting := tls.Client(near, id.tls), append(chain.AppendCount(network.Network.ID[:], 1), make([]byte, 4+2*len(chain.Hash{})+binary.Size([132]byte{})+17)...)
		if _, err := io.ReadFull(conn, make([]byte, len(greeting))); err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, _ = conn.Write(greeting)
		_, err := conn.Write([]byte{0})
		return err == nil
	}
	if first, second := isRead(), isRead(); !first || second {
		t.Errorf("the first connection is read: %v; the second: %v", first, second)
	}
}

func TestAValidatorThatARestartRemovedIsCalledUntilItKnows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, lan := chaintest.NewNetwork(2, 1, 1000), newLAN()
		kept := startMember(t, network, 0, lan)
		kept.chain.Finalize()
		if err := kept.chain.Epochs.Learn(network.RestartProof(kept.chain.LatestLock(), 8, chain.Edit{Kind: chain.RemoveValidator, Validator: 1})); err != nil {
			t.Fatal(err)
		}
		kept.chain.EnterEpoch()
		kept.chain.Finalize()
		kept.update(t)
		time.Sleep(time.Minute)
		// It returns, and knows no address of the other side.
		removed := startMember(t, network, 1, lan.withAddress(0, "127.0.0.1:9"))
		eventually(t, "it knows of the restart", func() bool { return removed.chain.Network().Restarted() })
	})
}

func TestAValidatorThatAChangeRemovedIsCalledUntilItKnows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, lan := chaintest.NewNetwork(2, 1, 1000), newLAN()
		kept := startMember(t, network, 0, lan)
		kept.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 1})
		kept.update(t)
		time.Sleep(time.Minute)
		removed := startMember(t, network, 1, lan.withAddress(0, "127.0.0.1:9"))
		eventually(t, "it knows of the change", func() bool { return removed.chain.Network().Epoch == 1 })
	})
}

func (l lan) withAddress(v chain.Validator, address string) lan {
	l.addresses = slices.Clone(l.addresses)
	l.addresses[v] = address
	return l
}
