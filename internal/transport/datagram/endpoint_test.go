package datagram

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const oneWay = 20 * time.Millisecond

// A fakeNetwork joins endpoints in memory. Node 0 has a session with each of the others.
type fakeNetwork struct {
	nodes []*fakeNode

	mutex sync.Mutex
	// fate decides what happens to each packet. It may be nil.
	fate    func(from, to int) (extra time.Duration, ok bool)
	packets [][]byte // sent by node 0
	written int      // by any node
	// hostMTU is what the sockets report. Packets above pathMTU are lost, unless that is 0.
	hostMTU, pathMTU int
}

type fakeNode struct {
	*Endpoint
	network *fakeNetwork
	index   int
	closed  chan struct{}

	// The network's mutex guards these.
	address  netip.AddrPort
	messages [][]byte
	blocked  chan struct{} // holds up messages from node 1
}

type fakeSocket struct{ *fakeNode }

func (s fakeSocket) Serve(Handler) { <-s.closed }
func (s fakeSocket) Close()        { close(s.closed) }

func (s fakeSocket) Write(peer int, address netip.AddrPort, packet []byte) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	to, from := n.nodes[peer], s.address
	if n.written++; s.index == 0 {
		n.packets = append(n.packets, bytes.Clone(packet))
	}
	extra, ok := time.Duration(0), to.address == address && (n.pathMTU == 0 || len(packet) <= n.pathMTU)
	if ok && n.fate != nil {
		extra, ok = n.fate(s.index, to.index)
	}
	if packet := bytes.Clone(packet); ok {
		// Timers that are due together fire in no fixed order.
		time.AfterFunc(oneWay+extra+time.Duration(n.written), func() { to.handle(packet, from, 0) })
	}
}

func port(number int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(number)) }

// simulate runs a test on a fake clock, once all paths work.
func simulate(t *testing.T, size int, test func(*testing.T, *fakeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := new(fakeNetwork)
		for i := range size {
			node := &fakeNode{network: n, index: i, address: port(1 + i), closed: make(chan struct{})}
			node.Endpoint = Start(fakeSocket{node}, i, size, node.receive)
			defer node.Close()
			n.nodes = append(n.nodes, node)
		}
		for peer := 1; peer < size; peer++ {
			n.open(t, peer, byte(peer))
		}
		time.Sleep(4 * oneWay)
		test(t, n)
	})
}

func (n *fakeNetwork) open(t *testing.T, peer int, seed byte) {
	var secret [SecretSize]byte
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(secret[:])
	if n.nodes[peer].Path(0).Open(&secret, netip.AddrPort{}, nil) != nil || n.nodes[0].Path(peer).Open(&secret, port(1+peer), nil) != nil {
		t.Fatal("cannot open a session")
	}
}

func (node *fakeNode) receive(from int, message []byte) {
	var blocked chan struct{}
	node.network.locked(func() { node.messages, blocked = append(node.messages, message), node.blocked })
	if blocked != nil && from == 1 {
		<-blocked
	}
}

func (n *fakeNetwork) locked(do func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	do()
}

func (n *fakeNetwork) setFate(fate func(from, to int) (time.Duration, bool)) {
	n.locked(func() { n.fate = fate })
}

// lose returns a fate that loses a share of node 0's packets to the first so many peers, and delays them all.
func lose(share float64, peers int, extra time.Duration) func(from, to int) (time.Duration, bool) {
	random := rand.New(rand.NewPCG(1, 2))
	return func(from, to int) (time.Duration, bool) {
		if from != 0 || to > peers {
			return 0, true
		}
		return extra, random.Float64() >= share
	}
}

// take waits for packets in flight, and returns the messages that have reached a node since the last call.
func (n *fakeNetwork) take(node int) (messages [][]byte) {
	time.Sleep(2 * oneWay)
	n.locked(func() { messages, n.nodes[node].messages = n.nodes[node].messages, nil })
	return messages
}

// traffic has node 0 send 50 small messages a second to each peer.
func (n *fakeNetwork) traffic(span time.Duration) {
	for range span / (20 * time.Millisecond) {
		for peer := 1; peer < len(n.nodes); peer++ {
			n.nodes[0].Path(peer).Send(Message{Data: []byte("steady")})
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// sendCounting sends a message from node 0, and returns its packets.
func (n *fakeNetwork) sendCounting(peer int, message []byte, protect bool) (packets [][]byte) {
	synctest.Wait()
	before := 0
	n.locked(func() { before = len(n.packets) })
	n.nodes[0].Path(peer).Send(Message{Data: message, Protect: protect})
	synctest.Wait()
	n.locked(func() { packets = n.packets[before:] })
	return packets
}

// parity returns the number of parity packets that a message of eight packets gets just now.
func (n *fakeNetwork) parity(peer int) int {
	return len(n.sendCounting(peer, make([]byte, 8*maxShard), true)) - 8
}

func content(size int) []byte {
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(message)
	return message
}

func TestACleanPathCarriesEverySizeWithoutParity(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		for size, want := range map[int]int{1: 1, maxShard: 1, maxShard + 1: 2, 12000: 10, MaxMessage: (MaxMessage + maxShard - 1) / maxShard} {
			packets := n.sendCounting(1, content(size), true)
			if len(packets) != want || len(packets[0]) > MaxPacket {
				t.Errorf("%d bytes took %d packets of %d", size, len(packets), len(packets[0]))
			}
			if got := n.take(1); len(got) != 1 || !bytes.Equal(got[0], content(size)) {
				t.Errorf("%d bytes did not arrive once and whole", size)
			}
		}
		for i, node := range n.nodes {
			status := node.Path(1 - i).Status()
			if status.State < Quiet || status.Loss != 0 || status.RoundTrip.Round(time.Millisecond) != 2*oneWay {
				t.Errorf("node %d reports %+v", i, status)
			}
		}
	})
}

func TestAPathThatCarriesOnlyHeartbeatsIsNeverQuiet(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		// The two ends beat at slightly different paces, so that every order of their packets occurs.
		for tick := range 3000 {
			for i, pace := range []int{12, 11} {
				if tick%pace == 0 {
					n.nodes[i].Path(1 - i).Send(Message{Data: []byte("beat")})
				}
				if state := n.nodes[i].Path(1 - i).Status().State; state != Working {
					t.Fatalf("after %d ticks, node %d reports the state %d", tick, i, state)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestParitySavesMessagesFromLoss(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(0.02, 1, 0))
		n.traffic(10 * time.Second)
		n.take(1)
		const count = 1000
		for i := range count {
			n.nodes[0].Path(1).Send(Message{Data: binary.BigEndian.AppendUint16(content(5000), uint16(i)), Protect: true})
			time.Sleep(10 * time.Millisecond)
		}
		got := n.take(1)
		if len(got) < count-5 || len(got) > count { // about 80 would be lost without parity
			t.Errorf("%d of %d messages arrived", len(got), count)
		}
		for _, message := range got {
			if !bytes.Equal(message[:5000], content(5000)) {
				t.Fatal("a message was rebuilt wrongly")
			}
		}
		if loss := n.nodes[0].Path(1).Status().Loss; loss < 0.01 || loss > 0.03 {
			t.Errorf("measured a loss of %v", loss)
		}
		if packets := n.sendCounting(1, []byte("heartbeat"), false); len(packets) != 1 {
			t.Errorf("an unprotected message took %d packets", len(packets))
		}
	})
}

func TestLossOnManyPathsIsAnsweredQuicklyAndForgottenSlowly(t *testing.T) {
	simulate(t, 40, func(t *testing.T, n *fakeNetwork) {
		n.traffic(5 * time.Second)
		n.setFate(lose(0.01, 38, 0))
		n.traffic(time.Second)
		if n.parity(39) == 0 {
			t.Error("a path that has seen no loss of its own has no parity, a second after the others began to lose")
		}
		n.traffic(5 * time.Second)
		n.setFate(nil)
		if n.traffic(15 * time.Second); n.parity(39) == 0 {
			t.Error("the loss was forgotten within 15 s")
		}
		if n.traffic(45 * time.Second); n.parity(39)+n.parity(1) != 0 {
			t.Error("there is parity a minute after the last loss")
		}
	})
}

func TestAFewTerriblePathsRaiseOnlyTheirOwnParity(t *testing.T) {
	simulate(t, 40, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(0.3, 4, 0))
		n.traffic(3 * time.Second)
		if bad, good := n.parity(1), n.parity(5); bad != maxParity(8) || good != 0 {
			t.Errorf("the parity is %d on a bad path and %d on a good one", bad, good)
		}
	})
}

func TestOnlyRandomLossRaisesParity(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, fault := range map[string]struct {
		fate  func(from, to int) (time.Duration, bool)
		loses bool
	}{
		"congestion": {lose(0.1, 1, 50*time.Millisecond), true},
		"outage":     {lose(1, 1, 0), true},
		"reordering": {func(int, int) (time.Duration, bool) { return time.Duration(random.IntN(28)) * time.Millisecond, true }, false},
	} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			n.traffic(time.Second)
			n.setFate(fault.fate)
			n.traffic(3 * time.Second)
			n.setFate(nil)
			n.traffic(500 * time.Millisecond)
			if parity, loss := n.parity(1), n.nodes[0].Path(1).Status().Loss; parity != 0 || (loss > 0) != fault.loses {
				t.Errorf("after %s the parity is %d, and the loss %v", name, parity, loss)
			}
		})
	}
}

func TestASessionSurvivesAnOutageOfAnyLength(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(1, 1, 0))
		for range 70 { // more packets than RTP's sequence number can count
			for range 1000 {
				n.nodes[0].Path(1).Send(Message{Data: []byte("lost")})
			}
			time.Sleep(30 * time.Millisecond)
		}
		if a, b := n.nodes[0].Path(1).Status().State, n.nodes[1].Path(0).Status().State; a != Hearing || b != Silent {
			t.Errorf("with one direction cut, the states are %v and %v", a, b)
		}
		n.setFate(nil)
		n.nodes[0].Path(1).Send(Message{Data: []byte("healed")})
		if got := n.take(1); len(got) != 1 {
			t.Errorf("got %q", got)
		}
	})
}

func TestForgedAndReplayedPacketsChangeNothing(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		victim, stranger := n.nodes[1], port(999)
		n.setFate(lose(1, 1, 0))
		packet := n.sendCounting(1, []byte("once"), false)[0]
		n.setFate(nil)
		for i := range packet {
			forged := bytes.Clone(packet)
			forged[i] ^= 1
			victim.handle(forged, stranger, 0)
			victim.handle(bytes.Clone(packet[:i]), stranger, 0)
		}
		n.nodes[0].handle(bytes.Clone(packet), stranger, 0) // reflected
		if got := append(n.take(0), n.take(1)...); len(got) != 0 {
			t.Fatalf("accepted %q", got)
		}
		victim.handle(bytes.Clone(packet), port(1), 0)
		_, before := victim.Path(0).Traffic()
		victim.handle(bytes.Clone(packet), stranger, 0)
		if _, after := victim.Path(0).Traffic(); after != before {
			t.Error("a replay was accepted")
		}
		victim.Path(0).Send(Message{Data: []byte("reply")})
		if a, b := n.take(0), n.take(1); len(a) != 1 || len(b) != 1 {
			t.Errorf("the ends got %q and %q", a, b)
		}
	})
}

func TestRepliesFollowAPeerWhoseAddressChanges(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.locked(func() { n.nodes[0].address = port(500) })
		n.nodes[0].Path(1).Send(Message{Data: []byte("moved")})
		n.take(1)
		n.nodes[1].Path(0).Send(Message{Data: []byte("reply")})
		if got := n.take(0); len(got) != 1 {
			t.Errorf("got %q", got)
		}
	})
}

func TestPacketsInFlightSurviveNewKeysButNotTheEnd(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.sendCounting(1, []byte("under the old keys"), false)
		n.open(t, 1, 77)
		if got := n.take(1); len(got) != 1 {
			t.Errorf("got %q", got)
		}
		n.sendCounting(1, []byte("late"), false)
		n.nodes[1].Path(0).End()
		if got := n.take(1); len(got) != 0 {
			t.Errorf("got %q after the end", got)
		}
	})
}

func TestABlockedReceiverHoldsUpOnePeerAndBoundedMemory(t *testing.T) {
	simulate(t, 3, func(t *testing.T, n *fakeNetwork) {
		blocked := make(chan struct{})
		n.locked(func() { n.nodes[0].blocked = blocked })
		n.nodes[1].Path(0).Send(Message{Data: []byte("blocks")})
		n.take(0)
		for range 2 * maxInbox / MaxMessage {
			n.nodes[1].Path(0).Send(Message{Data: make([]byte, MaxMessage)})
			time.Sleep(time.Millisecond)
		}
		n.nodes[2].Path(0).Send(Message{Data: []byte("passes")})
		if got := n.take(0); len(got) != 1 || string(got[0]) != "passes" {
			t.Errorf("%d messages arrived", len(got))
		}
		close(blocked)
		if held := len(n.take(0)); held == 0 || held*MaxMessage > maxInbox {
			t.Errorf("%d messages were held", held)
		}
	})
}

func TestAnyLargeEnoughSetOfShardsRebuildsTheMessage(t *testing.T) {
	var a assembler
	random := rand.New(rand.NewPCG(5, 6))
	for i := range uint64(300) {
		message := content(1 + random.IntN(MaxMessage>>(i%8)))
		count, _ := layout(len(message), ordinary)
		shards := split(message, ordinary, maxParity(count))
		for arrived, index := range random.Perm(len(shards)) {
			got := a.add(&packet{sequence: 100*i + uint64(index), offset: uint16(index), index: index, length: len(message), shard: shards[index]})
			if complete := arrived+1 == count; complete && !bytes.Equal(got, message) || !complete && got != nil {
				t.Fatalf("shard %d of %d gave %d bytes of %d", arrived+1, count, len(got), len(message))
			}
		}
	}
}

func TestParityIsTheLeastThatMeetsTheTarget(t *testing.T) {
	for _, c := range []struct {
		shards int
		loss   float64
		want   int
	}{{10, 0, 0}, {1, 0.0001, 0}, {1, 0.01, 1}, {1, 0.03, 2}, {10, 0.001, 1}, {4, 0.01, 2}, {10, 0.01, 3}, {4, 0.03, 3}, {10, 0.03, 4}, {10, 0.5, 4}, {1, 1, 2}} {
		if got := parityFor(c.shards, c.loss); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// FuzzPackets plays a peer that has the keys, and then a stranger.
func FuzzPackets(f *testing.F) {
	first := (&packet{sequence: 7, length: 2, shard: []byte("hi")}).appendPlain(nil, 0)
	parity := (&packet{sequence: 9, index: 2, length: 2, shard: []byte("hi"), hasEcho: true}).appendPlain(nil, 0)
	half := (&packet{sequence: 3, index: 3, length: 1400, shard: make([]byte, 700)}).appendPlain(nil, 0)
	f.Add(first, parity)
	f.Add(half, half)
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var s session
		for i, data := range [][]byte{a, b} {
			if p, ok := parsePlain(data, 0); ok {
				s.arrived(time.Unix(int64(i), 0), 0, &p)
				if message := s.assembler.add(&p); message != nil && len(message) != p.length {
					t.Errorf("a message of %d bytes, announced as %d", len(message), p.length)
				}
			}
		}
		in, err := newCipher(new([SecretSize]byte), 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		if _, ok := peekSSRC(a); ok {
			if _, ok := in.open(bytes.Clone(a)); ok {
				t.Errorf("accepted %x", a)
			}
		}
	})
}
