package datagram

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// bottleneck returns a fate in which node 0's packets pass a link one at a time, and are dropped if its queue is full.
func bottleneck(perPacket, queue time.Duration) func(from, to int) (time.Duration, bool) {
	var freeAt time.Time
	return func(from, _ int) (time.Duration, bool) {
		waits := max(time.Until(freeAt), 0)
		if from != 0 || waits > queue {
			return 0, from != 0
		}
		freeAt = time.Now().Add(waits + perPacket)
		return waits + perPacket, true
	}
}

// numbered returns a message of four packets that ends in its number.
func numbered(number int, priority Priority) Message {
	return Message{Data: binary.BigEndian.AppendUint32(content(4*maxShard-4), uint32(number)), Priority: priority}
}

func numberOf(message []byte) int { return int(binary.BigEndian.Uint32(message[len(message)-4:])) }

// beat has node 0 push so many sub-blocks and send a vote, and node 1 send a heartbeat. It then waits for a tenth of a second.
func (n *fakeNetwork) beat(subBlocks int) {
	for i := range subBlocks {
		n.nodes[0].Path(1).Send(numbered(i, Pushed))
	}
	n.nodes[0].Path(1).Send(Message{Data: []byte("vote")})
	n.nodes[1].Path(0).Send(Message{Data: []byte("heartbeat")})
	time.Sleep(100 * ms)
}

// count empties node 1's inbox.
func (n *fakeNetwork) count() (votes, subBlocks int) {
	n.locked(func() {
		for _, message := range n.nodes[1].messages {
			if string(message) == "vote" {
				votes++
			}
		}
		subBlocks, n.nodes[1].messages = len(n.nodes[1].messages)-votes, nil
	})
	return votes, subBlocks
}

func TestVotesPassALinkThatIsOfferedThreeTimesWhatItCarries(t *testing.T) {
	for _, queue := range []time.Duration{200 * ms, time.Minute} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			n.traffic(time.Second)
			n.setFate(bottleneck(2*ms, queue)) // 12 sub-blocks in a beat
			for range 15 {
				n.beat(36)
			}
			n.count()
			for range 10 {
				n.beat(36)
			}
			if votes, subBlocks := n.count(); votes < 9 || subBlocks < 90 {
				t.Errorf("behind a queue of %v, %d of 10 votes arrived in a second, and %d of the 120 sub-blocks that fit", queue, votes, subBlocks)
			}
		})
	}
}

func TestASenderSlowsDownForAQueueThatIsTooShortToShowAsDelay(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(bottleneck(2*ms, 15*ms))
		for range 5 {
			n.beat(36)
		}
		before := len(n.sent())
		for range 10 {
			n.beat(36)
		}
		if packets := len(n.sent()) - before; packets > 600 {
			t.Errorf("%d packets were sent in a second, into a link that carries 500", packets)
		}
	})
}

func (n *fakeNetwork) sent() (packets [][]byte) {
	synctest.Wait()
	n.locked(func() { packets = n.packets })
	return packets
}

func TestLostPacketsAreSentAgainAndRandomLossSlowsNothing(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(0.02, 1, 0))
		for range 50 {
			n.beat(10)
		}
		for range 5 {
			n.beat(0)
		}
		if _, subBlocks := n.count(); subBlocks != 500 {
			t.Errorf("%d of 500 sub-blocks arrived", subBlocks)
		}
	})
}

func TestALongerRouteIsNotTakenForAQueue(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.beat(20)
		n.setFate(lose(0, 1, 120*ms))
		for range 5 {
			n.beat(20)
		}
		for range 2 {
			n.beat(0)
		}
		if _, subBlocks := n.count(); subBlocks != 120 {
			t.Errorf("only %d of 120 sub-blocks have arrived", subBlocks)
		}
	})
}

func TestAHealthyPathSendsNoPacketsOnlyToAcknowledge(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.beat(0) // by then the probes that open a path have arrived
		_, before := n.nodes[0].Path(1).Traffic()
		for range 20 {
			n.beat(10)
		}
		if _, after := n.nodes[0].Path(1).Traffic(); int(after-before) != 20*(overhead+len("heartbeat")) {
			t.Errorf("the receiver sent %d bytes, with 20 heartbeats", after-before)
		}
	})
}

func TestARequestedMessageGoesFirstAndIsNotSentTwice(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		const pushed, flying, waiting, fresh = 200, 3, 190, 1000
		for i := range pushed {
			n.nodes[0].Path(1).Send(numbered(i, Pushed))
		}
		for _, number := range []int{flying, waiting, fresh, fresh} {
			repair := numbered(number, Requested)
			repair.Data = repair.Data[8:] // only the end is the same
			n.nodes[0].Path(1).Send(repair)
		}
		time.Sleep(500 * ms)
		var order []int
		for _, message := range n.take(1) {
			order = append(order, numberOf(message))
		}
		if len(order) != pushed+1 || max(slices.Index(order, waiting), slices.Index(order, fresh)) > slices.Index(order, 100) {
			t.Errorf("%d messages arrived, in the order %v", len(order), order)
		}
	})
}

func TestMessagesThatHaveWaitedTooLongAreDropped(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(1, 1, 0))
		for i := range 30 {
			n.nodes[0].Path(1).Send(numbered(1000+i, Requested)) // one of these is always first
			n.beat(20)
		}
		if waiting := n.nodes[0].Path(1).Waiting() / (4 * maxShard); waiting == 0 || waiting > 11*21 {
			t.Errorf("%d messages wait for a peer that gets none", waiting)
		}
		time.Sleep(2 * patience)
		n.setFate(nil)
		n.beat(0)
		n.beat(1)
		if got := n.take(1); len(got) != 3 || !slices.ContainsFunc(got, func(m []byte) bool { return bytes.Equal(m, numbered(0, Pushed).Data) }) {
			t.Errorf("%d messages arrived after the outage, instead of two votes and the new sub-block", len(got))
		}
	})
}

func TestSubBlocksGetNoParityWhileThePathIsCongested(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		packets := func() int {
			before, message := len(n.sent()), Message{Data: content(100), Priority: Pushed, Protect: true}
			n.nodes[0].Path(1).Send(message)
			return len(n.sent()) - before
		}
		n.setFate(lose(0.02, 1, 0))
		if n.traffic(10 * time.Second); packets() == 1 {
			t.Error("a lossy path has no parity")
		}
		n.setFate(bottleneck(2*ms, time.Second))
		n.beat(36)
		if n.traffic(2 * time.Second); packets() != 1 {
			t.Error("there is parity just after the link was full")
		}
	})
}

// steady pushes one message of so many packets in each gap, with heartbeats both ways, and returns how many arrived.
func (n *fakeNetwork) steady(span, gap time.Duration, packets int) int {
	for i := range int(span / gap) {
		n.nodes[0].Path(1).Send(Message{Data: binary.BigEndian.AppendUint32(content(packets*maxShard-4), uint32(i)), Priority: Pushed, Protect: true})
		if time.Duration(i)*gap%(100*ms) == 0 {
			n.nodes[0].Path(1).Send(Message{Data: []byte("vote")})
			n.nodes[1].Path(0).Send(Message{Data: []byte("heartbeat")})
		}
		time.Sleep(gap)
	}
	_, arrived := n.count()
	return arrived
}

func TestALastingOverloadStillDeliversWholeMessages(t *testing.T) {
	for _, c := range []struct {
		packets   int
		perPacket time.Duration
	}{{40, 2 * ms}, {10, 8 * ms}, {10, 6 * ms}, {4, 25 * ms}} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			n.traffic(time.Second)
			n.setFate(bottleneck(c.perPacket, 200*ms))
			n.steady(10*time.Second, 50*ms, c.packets)
			if got, fit := n.steady(5*time.Second, 50*ms, c.packets), int(5*time.Second/c.perPacket)/c.packets; got < fit/2 {
				t.Errorf("%+v: %d arrived, and %d fit", c, got, fit)
			}
		})
	}
}

func TestALostBurstThatIsLongerThanAnAcknowledgementIsSentAgain(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(lose(1, 1, 0))
		for i := range 20 {
			n.nodes[0].Path(1).Send(numbered(i, Pushed))
		}
		time.Sleep(ms)
		n.setFate(nil)
		for range 9 {
			n.beat(0)
		}
		if _, got := n.count(); got != 20 {
			t.Errorf("%d of 20 arrived", got)
		}
	})
}

func TestAMessageLargerThanTheLinksQueueArrives(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.setFate(bottleneck(2*ms, 8*ms))
		for range 5 {
			if got := n.steady(time.Second, time.Second, 48); got != 1 {
				t.Errorf("%d arrived", got)
			}
		}
	})
}

func TestReorderingAndLossDoNotSlowAnEmptyLink(t *testing.T) {
	for _, c := range []struct {
		jitter     time.Duration
		held, loss float64
	}{{}, {jitter: ms}, {jitter: 5 * ms}, {held: 0.05}, {held: 0.2}, {loss: 0.03}, {loss: 0.05}, {loss: 0.1}, {jitter: 2 * ms, loss: 0.01}} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			random := rand.New(rand.NewPCG(1, 2))
			n.setFate(func(from, _ int) (time.Duration, bool) {
				extra := 20*ms + time.Duration(random.Float64()*float64(c.jitter))
				if from == 0 && random.Float64() < c.held {
					extra += 10 * ms
				}
				return extra, from != 0 || random.Float64() >= c.loss
			})
			n.steady(5*time.Second, 50*ms, 10)
			if got := n.steady(5*time.Second, 50*ms, 10); got < 95 {
				t.Errorf("%+v: %d of 100 arrived", c, got)
			}
		})
	}
}

// A lane that takes over half of 300,000 payments a second sends a distant proposer a hundred times as much as it did.
func TestAPathHasRoomAtOnceForHalfOfWhatTheNodeReceives(t *testing.T) {
	simulate(t, 3, func(t *testing.T, n *fakeNetwork) {
		const farther, gap, size = 25 * ms, 2 * ms, 48_000
		n.setFate(func(from, to int) (time.Duration, bool) { return farther * time.Duration((from+to)%2), true })
		push := func(from, to int) { n.nodes[from].Path(to).Send(Message{Data: make([]byte, size), Priority: Pushed}) }
		n.traffic(3 * time.Second)
		for range 400 * ms / gap {
			push(2, 0)
			push(2, 0)
			time.Sleep(gap)
		}
		waiting := 0
		for range 200 * ms / gap {
			push(2, 0)
			push(0, 1)
			time.Sleep(gap)
			waiting = max(waiting, n.nodes[0].Path(1).Waiting())
		}
		if waiting > 0 {
			t.Errorf("sub-blocks waited for the window, for as long as %v", time.Duration(waiting/size)*gap)
		}
	})
}
