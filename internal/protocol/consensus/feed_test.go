package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

func TestManyWhoLagAreFedByEachOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 13)
	away, source := c.nodes[:6], c.nodes[6]
	c.isolate(away...)
	c.run(50 * time.Second)
	for _, n := range c.nodes[7:] {
		n.dead = true
	}
	fed := map[chain.Validator]bool{}
	c.lose = func(p packet) bool {
		if p.from == source.Self && p.data[0] == kindHistory && len(p.data) > chain.MaxHeaderSize {
			fed[p.to] = true
		}
		return false
	}
	goal := source.locked().Seq
	c.until("all have the history", func() bool {
		return !slices.ContainsFunc(away, func(n *node) bool { return n.locked().Seq < goal })
	})
	c.expect(len(fed) == catchup.FanOut, "the one source fed %d validators itself", len(fed))
	c.expectProgress()
}

func TestAFeedStopsAWindowAheadOfItsReceiver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l, answers := c.corruptFollower(), 0
	c.lose = func(p packet) bool {
		if p.to == l.Self && p.data[0] == kindHistory {
			answers++
		}
		return false
	}
	seq := l.honest[0].locked().Seq
	for end := c.now + 5*time.Second; c.now < end; c.run(catchup.AnswerTimeout / 2) {
		l.tell(l.honest[:1], encodeCatchUp(&catchup.Request{Seq: seq, Onward: true}))
	}
	c.expect(answers == catchup.WindowAnswers, "%d answers were sent", answers)
}

func TestASourceThatKeepsUsBehindIsLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	away, slow := c.nodes[0], c.nodes[1]
	c.isolate(away)
	c.run(10 * time.Second)
	c.nodes[2].delay, c.nodes[3].delay = 5*tick, 5*tick
	asked := 0
	c.lose = func(p packet) bool {
		if p.to != slow.Self || p.data[0] != kindWantHistory {
			return p.to == away.Self && p.data[0] == kindRaft
		}
		if p.want().Seq > 0 {
			wholes, _ := slow.readHistory(p.want().Seq, catchup.ChunkSize)
			answer := encodeHistory(wholes[:1], c.Certify(c.header(slow, p.want().Seq)))
			c.wire = append(c.wire, packet{slow.Self, away.Self, answer, c.now + catchup.AnswerTimeout/2})
			asked++
		}
		return true
	}
	goal := slow.locked().Seq
	c.until("it has the history", func() bool { return away.locked().Seq >= goal })
	c.expect(asked > 1, "the slow source was asked %d times", asked)
}

func encodeHistory(wholes [][]byte, certificate *chain.Certificate) []byte {
	return encodeCatchUp(&catchup.StoredHistory{Wholes: wholes, Certificate: certificate})
}

func (n *node) readHistory(from uint64, limit int) ([][]byte, *chain.Certificate) {
	history := n.server.Read(from, limit)
	return history.Wholes, history.Certificate
}

func (p packet) want() *catchup.Request {
	if p.data[0] != kindWantHistory {
		return nil
	}
	want := new(catchup.Request)
	want.Read(chain.NewDecoder(p.data[1:]))
	return want
}

// A narrowLink brings one validator its history. The senders share it evenly, and all that they send must pass.
type narrowLink struct {
	bytesPerTick float64
	queues       [chain.MaxValidators][]packet
	passed       [chain.MaxValidators]float64
}

func (l *narrowLink) take(p packet) bool {
	if p.data[0] == kindHistory {
		l.queues[p.from] = append(l.queues[p.from], p)
	}
	return p.data[0] == kindHistory
}

func (l *narrowLink) tick() (arrived []packet) {
	var senders []int
	for v, queue := range l.queues {
		if len(queue) > 0 {
			senders = append(senders, v)
		}
	}
	for _, v := range senders {
		if l.passed[v] += l.bytesPerTick / float64(len(senders)); l.passed[v] >= float64(len(l.queues[v][0].data)) {
			arrived, l.queues[v], l.passed[v] = append(arrived, l.queues[v][0]), l.queues[v][1:], 0
		}
	}
	return arrived
}

// These are the times that an answer of 1 MiB takes at 10, 3 and 1 Mbit/s.
func TestAChainResumesThatWaitsForAValidatorOnASlowLink(t *testing.T) {
	t.Parallel()
	for _, perAnswer := range []time.Duration{840 * time.Millisecond, 2800 * time.Millisecond, 8400 * time.Millisecond} {
		for _, size := range []int{3, 7} {
			t.Run(fmt.Sprint(perAnswer, " ", size), func(t *testing.T) {
				t.Parallel()
				const answers = 2 * catchup.WindowAnswers
				c := newCluster(t, size)
				away, source := c.nodes[0], c.nodes[1]
				c.isolate(away)
				c.noSnapshots = true
				c.run(answers * catchup.MaxRun * chain.PartialInterval)
				for _, n := range c.nodes[size/2+1:] {
					n.dead = true
				}
				link := narrowLink{bytesPerTick: float64(len(encodeHistory(source.readHistory(1, catchup.ChunkSize)))) * float64(tick) / float64(perAnswer)}
				c.lose = link.take
				goal := source.locked().Seq
				c.within(3*answers*perAnswer, "it has the history", func() bool {
					c.wire = append(c.wire, link.tick()...)
					return away.locked().Seq >= goal
				})
				c.expectProgress()
			})
		}
	}
}

func TestARunThatTakesLongToReachItsCertificateArrives(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	away, source := c.nodes[0], c.nodes[1]
	c.isolate(away)
	c.run(5 * time.Second)
	c.nodes[2].dead = true
	goal := source.locked().Seq
	c.lose = func(p packet) bool {
		want := p.want()
		if want != nil && want.Seq > 0 { // as if each partial block filled an answer
			wholes, _ := source.readHistory(want.Seq, catchup.ChunkSize)
			var certificate *chain.Certificate
			if want.Seq%env.MaxUnlocked == 0 || want.Seq == goal {
				certificate = c.Certify(c.header(source, want.Seq))
			}
			c.wire = append(c.wire, packet{source.Self, away.Self, encodeHistory(wholes[:1], certificate), c.now + catchup.AnswerTimeout/2})
		}
		return want != nil || p.to == away.Self && p.data[0] == kindRaft
	}
	c.within(time.Minute, "it has the history", func() bool { return away.locked().Seq >= goal })
}

func TestLiarsWhoHoldEveryFeedKeepNobodyOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	away, liars := c.nodes[0], c.nodes[1:1+catchup.FanOut]
	c.isolate(away)
	c.run(5 * time.Second)
	away.delay = 300 * time.Millisecond
	c.lose = func(p packet) bool {
		return p.to == away.Self && (p.data[0] == kindRaft || slices.Contains(liars, c.nodes[p.from]))
	}
	goal := liars[0].locked().Seq
	c.until("it has the history", func() bool {
		for _, liar := range liars {
			if c.now%(catchup.AnswerTimeout/4) == 0 {
				for v := range liar.health.Others() {
					liar.Send(v, wire.Heartbeat, encodeCatchUp(&catchup.Request{Seq: liar.locked().Seq, Onward: true}))
				}
			}
		}
		return away.locked().Seq >= goal
	})
}

func TestNearSourcesThatNeverAnswerCannotTakeTurns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	away, honest := c.nodes[0], c.nodes[4]
	c.isolate(away)
	c.run(5 * time.Second)
	honest.delay = 5 * tick
	c.lose = func(p packet) bool {
		return p.to == away.Self && (p.data[0] == kindRaft || p.data[0] == kindHistory && p.from != honest.Self)
	}
	goal := honest.locked().Seq
	c.until("it has the history", func() bool { return away.locked().Seq >= goal })
}

func TestABegunSnapshotDoesNotExcuseSlowHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.run(5 * time.Second)
	l := c.corruptFollower()
	l.catchUpThrough(func(want *catchup.Request) []byte {
		if !want.Onward && want.Snapshot.Offset == 0 {
			start := chain.AppendCount(nil, 2*catchup.ChunkSize) // of a head that is too long to be checked yet
			return encodeCatchUp(&catchup.SnapshotChunk{At: replica.SnapshotCursor{ID: 1}, Data: append(start, make([]byte, catchup.ChunkSize)...)})
		}
		wholes, _ := l.readHistory(want.Seq, catchup.ChunkSize)
		answer := encodeHistory(wholes[:1], c.Certify(c.header(l.node, want.Seq)))
		c.wire = append(c.wire, packet{l.Self, l.honest[0].Self, answer, c.now + catchup.AnswerTimeout/2})
		return (&mempool.WantBodies{}).Encode()
	})
}

func TestAWindowOfHistoryIsTakenOneAnswerAtAStep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	away := c.nodes[0]
	c.isolate(away)
	c.run(40 * time.Second)
	c.lose = nil
	c.until("the feed has begun", func() bool { return away.Counts.Fetched > 0 })
	away.paused = true
	c.run(20 * tick)
	away.paused = false
	for goal := c.nodes[1].locked().Seq; away.locked().Seq < goal; {
		before := away.Counts.Fetched
		c.step()
		c.expect(away.Counts.Fetched-before <= catchup.MaxRun, "%d partial blocks in one step", away.Counts.Fetched-before)
	}
}
