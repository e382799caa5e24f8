package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

func TestManyWhoLagAreFedByEachOther(t *testing.T) {
	c := newCluster(t, 13)
	away, source := c.nodes[:6], c.nodes[6]
	c.isolate(away...)
	c.run(50 * time.Second)
	for _, n := range c.nodes[7:] {
		n.dead = true
	}
	fed := map[chain.Validator]bool{}
	c.lose = func(p packet) bool {
		if p.from == source.Self && p.data[0] == kindHistory && len(p.data) > chain.HeaderSize {
			fed[p.to] = true
		}
		return false
	}
	goal := source.locked().Seq
	c.until("all have the history", func() bool {
		return !slices.ContainsFunc(away, func(n *node) bool { return n.locked().Seq < goal })
	})
	c.expect(len(fed) == fanOut, "the one source fed %d validators itself", len(fed))
	c.expectProgress()
}

func TestAFeedStopsAWindowAheadOfItsReceiver(t *testing.T) {
	c := newCluster(t, 4)
	l, answers := c.corruptFollower(), 0
	c.lose = func(p packet) bool {
		if p.to == l.Self && p.data[0] == kindHistory {
			answers++
		}
		return false
	}
	seq := l.honest[0].locked().Seq
	for end := c.now + 5*time.Second; c.now < end; c.run(answerPatience / 2) {
		l.tell(l.honest[:1], (&wantHistory{seq: seq, onward: true}).encode())
	}
	c.expect(answers == windowAnswers, "%d answers were sent", answers)
}

func TestASourceThatKeepsUsBehindIsLeft(t *testing.T) {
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
		if want, _, _ := Decode(away.Network, p.from, p.data); want.(*wantHistory).seq > 0 {
			wholes, _ := slow.readHistory(want.(*wantHistory).seq)
			answer := encodeHistory(wholes[:1], c.Certify(c.header(slow, want.(*wantHistory).seq)))
			c.wire = append(c.wire, packet{slow.Self, away.Self, answer, c.now + answerPatience/2})
			asked++
		}
		return true
	}
	goal := slow.locked().Seq
	c.until("it has the history", func() bool { return away.locked().Seq >= goal })
	c.expect(asked > 1, "the slow source was asked %d times", asked)
}
