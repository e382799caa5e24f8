package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
)

func TestAPartialBlockThatNamesNoLaneStopsNobody(t *testing.T) {
	t.Parallel()
	for _, inLists := range []bool{false, true} {
		c := newCluster(t, 4)
		l := c.corruptProposer(2)
		whole := l.draft()
		whole.Refs = []chain.Ref{{Lane: 100, Mark: chain.Mark{Epoch: 1, Number: 1}}}
		entry := l.entry(whole)
		if inLists {
			entry.Data = chainlog.EncodeEntry(&chain.Partial{Header: whole.Header})
		}
		l.tellAppend(l.honest, raftlog.Place{Term: whole.Term, Index: whole.Index - 1}, entry)
		if inLists {
			l.tell(l.honest, (&chainlog.Lists{Partial: whole.Partial}).Encode())
		}
		c.run(5 * tick)
		c.expect(l.honest[0].Banned(l.Self), "the liar is not banned")
		c.expectProgress(l.honest...)
	}
}

func TestARetiredKeyCannotFrameItsSuccessor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	framed, witness := c.nodes[1], c.nodes[2]
	l, retired := &liar{node: c.nodes[0], c: c}, framed.Key
	c.expect(c.propose(l.node, chain.FirstProtocol, c.rekey(framed)) == nil, "the act was refused")
	c.untilEpoch(1)
	for _, after := range []time.Duration{0, 5 * time.Second} { // while its last sub-blocks still count, and later
		c.run(after)
		sub := l.subBlock(func(s *chain.SubBlock) { s.Lane, s.Payments[0].Signature = framed.Self, chain.Signature{} })
		sub.Sign(retired)
		l.tell([]*node{witness}, mempool.EncodeSubBlock(sub))
		c.run(2 * tick)
		c.expect(!witness.Banned(framed.Self), "after %v, the seat's new key is banned for what the old one signed", after)
	}
}

func TestARetiredKeyCannotMakeItsLaneLookLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	framed, witness := c.nodes[1], c.nodes[2]
	l, retired := &liar{node: c.nodes[0], c: c}, framed.Key
	c.expect(c.propose(l.node, chain.FirstProtocol, c.rekey(framed)) == nil, "the act was refused")
	c.untilEpoch(1)
	c.run(5 * time.Second)
	sub := l.subBlock(func(s *chain.SubBlock) { s.Lane, s.Payments = framed.Self, []chain.Payment{c.payment(framed.Self)} })
	sub.Sign(retired)
	l.tell([]*node{witness}, encodeStamped(sub, time.Microsecond))
	c.run(2 * tick)
	late := witness.health.Ack(framed.Self, chain.Mark{}).Lateness
	c.expect(late == 0, "the lane seems %v late", late)
}

func TestRequestsThatWaitBuyLimitedWork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	sub := l.subBlock(func(s *chain.SubBlock) { s.Payments = slices.Repeat(s.Payments, 512) })
	served := 0
	c.lose = func(p packet) bool {
		if p.to == l.Self && p.data[0] == kindSubBlock {
			served += len(p.data)
			return true
		}
		return false
	}
	want := (&mempool.WantBodies{Refs: slices.Repeat([]chain.Ref{{Lane: sub.Lane, Mark: sub.Mark}}, maxDeferred)}).Encode()
	want[patientByte] = 1
	l.tell(l.honest[:1], want)
	l.tell(l.honest[:1], mempool.EncodeSubBlock(sub))
	c.step()
	limit := int(health.ServedBurst*health.ServedPerSecond/time.Second) + len(mempool.EncodeSubBlock(sub))
	c.expect(served > 0 && served <= limit, "served %d bytes, with a limit of %d", served, limit)
}

func TestARelaySendsEachValidatorOneCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	relay, target, copies := l.honest[0], l.honest[1], 0
	c.lose = func(p packet) bool {
		if p.from == relay.Self && p.data[0] == kindSubBlock {
			copies++
		}
		return false
	}
	l.tell([]*node{relay}, mempool.EncodeRelayed(slices.Repeat([]chain.Validator{target.Self}, 7), mempool.EncodeSubBlock(l.subBlock(nil))))
	c.step()
	c.expect(copies <= 1, "it sent %d copies", copies)
}

func TestARequestForEntriesFromAnAbsurdIndexStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	l.tell(l.honest, (&chainlog.WantEntries{Locked: math.MaxUint64}).Encode())
	c.expectProgress()
}

func TestARetiredKeyCannotFrameARelay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	relay, witness := c.nodes[1], c.nodes[2]
	l, retired := &liar{node: c.nodes[0], c: c}, c.nodes[0].Key
	c.expect(c.propose(l.node, chain.FirstProtocol, c.rekey(l.node)) == nil, "the act was refused")
	c.untilEpoch(1)
	c.run(5 * time.Second)
	sub := l.subBlock(func(s *chain.SubBlock) { s.Payments[0].Signature[0]++ })
	sub.Sign(retired)
	l.tell([]*node{relay}, mempool.EncodeRelayed([]chain.Validator{witness.Self}, mempool.EncodeSubBlock(sub)))
	c.run(5 * tick)
	c.expect(relay.Banned(l.Self) && !witness.Banned(relay.Self), "the wrong one is banned")
}
