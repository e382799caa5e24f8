package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/store"
)

// The wire has no commit index to falsify. Acknowledgements are all that is left to lie about.
func TestFalseAcknowledgementsLockNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	l := c.corruptFollower()
	proposer := c.nodes[l.head().Proposer()]
	c.isolate(proposer)
	locked := proposer.locked().Seq
	c.until("the proposer has cut more", func() bool { return proposer.head().Seq > locked })
	last := proposer.log.Raft.Last()
	for _, index := range []uint64{last.Index, last.Index + 1, 1<<62 - 1, 0} {
		for _, refused := range []bool{false, true} {
			l.tell([]*node{proposer}, chainlog.EncodeRaft(&raftlog.Message{
				Kind: raftlog.KindAppendReply, Term: last.Term, Place: raftlog.Place{Term: last.Term, Index: index}, Refused: refused, Hint: index,
			}))
		}
	}
	c.run(time.Second)
	c.expect(proposer.locked().Seq == locked && proposer.shown() == locked, "an acknowledgement counted as a vote")

	c.lose = nil // and the others overwrite what the proposer's Raft takes for committed
	c.expectProgress()
}

func TestForgedVotesLockNothing(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(l *liar, proposers chainlog.SignedBallot) chainlog.SignedBallot{
		"unsigned": func(_ *liar, v chainlog.SignedBallot) chainlog.SignedBallot {
			return chainlog.SignedBallot{Ballot: v.Ballot}
		},
		"another's vote": func(_ *liar, v chainlog.SignedBallot) chainlog.SignedBallot { return v },
		"another term":   func(l *liar, v chainlog.SignedBallot) chainlog.SignedBallot { v.Term++; return l.signed(v.Ballot) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			l := c.corruptFollower()
			proposer := c.nodes[l.head().Proposer()]
			c.isolate(proposer)
			locked := proposer.locked().Seq
			c.until("the proposer has voted alone", func() bool { return len(proposer.ownVotes()) == 2 })
			vote := forge(l, proposer.ownVotes()[1])
			l.tellStatus([]*node{proposer}, func(s *status) { s.votes = []chainlog.SignedBallot{vote} })
			c.run(5 * tick)
			c.expect(proposer.locked().Seq == locked, "the vote counted")
			c.lose = nil
			c.expectProgress()
		})
	}
}

var absurdStatuses = map[string]func(*status){
	"the last term": func(s *status) { s.state.Term = chain.MaxTerm },
	"a far round": func(s *status) {
		s.state.Term = (s.state.Term.Round() + 1000).Term(0)
		s.state.Last.Term = s.state.Term
	},
	"a log after terms": func(s *status) { s.state.Last.Term = chain.MaxTerm },
	"all is locked":     func(s *status) { s.locked = 1<<64 - 1 },
	"a far mark":        func(s *status) { s.lane.Mark = chain.Mark{Epoch: 1<<64 - 1, Number: 1<<64 - 1} },
	"the longest log":   func(s *status) { s.state.Last = raftlog.Place{Term: s.state.Term, Index: 1<<62 - 1} },
	"a far fence":       func(s *status) { s.state.Fence = 1<<64 - 1 },
	"a fast clock":      func(s *status) { s.health.Clock.Wall = 1<<62 - 1 },
	"a far chain time":  func(s *status) { s.health.Clock.Chain = 1<<62 - 1 },
	"no chain time":     func(s *status) { s.health.Clock.Chain = 0 },
	"a far floor":       func(s *status) { s.health.Clock.Floor = 1<<62 - 1 },
	"a stopped clock":   func(s *status) { s.health.Clock.Wall = 0 },
	"always stalled":    func(s *status) { s.state.Stalled = true },
	"no capacity":       func(s *status) { s.health.Load.Throughput = 0 },
	"a long backlog":    func(s *status) { s.health.Load.Backlog, s.health.Reach = 1<<62-1, 1<<62-1 },
	"a late lane":       func(s *status) { s.health.Load.LaneDelay = time.Hour },
	"full links": func(s *status) {
		s.health.Load.Lateness, s.health.Load.Full, s.ack.Lateness = time.Hour, true, time.Hour
	},
}

// A restart needs witnesses, and that of a proposer needs a failover too. Both go by statuses.
func TestAbsurdStatusesStopNeitherFailoverNorRejoining(t *testing.T) {
	t.Parallel()
	for name, edit := range absurdStatuses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			l := c.corruptFollower()
			l.muteStatuses()
			lie := func() { l.tellStatus(l.honest, func(s *status) { s.state.Fit = false; edit(s) }) }
			lie()
			c.step()
			restarted, goal := c.restart(c.nodes[l.head().Proposer()]), l.head().Block+3
			c.until("all is well again", func() bool {
				lie()
				report(0, c.others(l.node)...)
				return restarted.View().Voting && restarted.finalBlock() >= goal
			})
			for _, n := range c.others(l.node) {
				c.expect(n.head().Slot+1 >= c.slot() && n.head().Slot <= c.slot(), "the head's slot is %d in slot %d", n.head().Slot, c.slot())
				delay := n.report(0)
				c.expect(delay == 0, "the liar makes validator %d see a delay of %v", n.Self, delay)
			}
		})
	}
}

func TestALiarCannotWalkValidatorsApart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	l.dead = true
	for i, victim := range l.honest {
		for step := range 100 * i {
			l.tellStatus([]*node{victim}, func(s *status) { s.state.Term = (s.state.Term.Round() + chain.Round(1+step)).Start() })
		}
	}
	c.step()
	for _, n := range l.honest {
		lead := n.log.Raft.Term().Round() - l.log.Raft.Term().Round()
		c.expect(lead <= maxRoundLead, "validator %d went %d rounds ahead", n.Self, lead)
	}
	c.expectProgress()
}

func TestAMajorityReachesAValidatorThatALiarLedFarAhead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(1)
	l.dead = true
	victim := l.honest[0]
	// The furthest that it believes, and the handover takes it one round further.
	whole := l.draft()
	whole.Term, whole.Index = (whole.Term.Round() + maxRoundLead).Term(l.Self), whole.Index+1
	whole.Closes, whole.Next = true, victim.Self
	l.tellAppend(l.honest[:1], victim.log.Raft.Last(), raftlog.Entry{Term: whole.Term}, l.entry(whole))
	c.step()
	c.step() // it campaigns once it has synced that round
	c.expect(!l.honest[1].hearsCandidate(victim.log.Raft.Term().Round(), victim), "the victim is within reach")
	c.expectProgress()
}

func TestSmallRequestsBuyLimitedWork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	sub := l.subBlock(func(s *chain.SubBlock) { s.Payments = slices.Repeat(s.Payments, 128) })
	l.tell(l.honest, mempool.EncodeSubBlock(sub))
	c.until("it is locked", func() bool { return l.honest[0].locked().Marks[l.Self] == sub.Mark })
	served := 0
	c.lose = func(p packet) bool {
		if p.to == l.Self && (p.data[0] == kindSubBlock || p.data[0] == kindHistory) {
			served += len(p.data)
			return true
		}
		return false
	}
	const flood = 10 * tick
	for range flood / tick {
		for range 20 {
			l.tell(l.honest[:1], (&mempool.WantBodies{Refs: slices.Repeat([]chain.Ref{sub.Ref()}, 10)}).Encode())
			l.tell(l.honest[:1], encodeCatchUp(&catchup.Request{Seq: 1}))
		}
		c.step()
	}
	limit := int((flood+health.ServedBurst)*health.ServedPerSecond/time.Second) + catchup.ChunkSize
	c.expect(served > 0 && served < limit, "served %d bytes, with a limit of %d", served, limit)
}

// catchUpThrough wipes a validator, whose first source is a liar with these answers.
// The validator must end up on the true chain all the same.
func (l *liar) catchUpThrough(answer func(*catchup.Request) []byte) *node {
	c, asked := l.c, 0
	for _, n := range l.honest {
		n.delay = 5 * tick // so that the liar is nearest
	}
	victim := c.start(l.honest[0].Self, new(store.Memory))
	c.lose = func(p packet) bool {
		if p.to != l.Self || p.data[0] != kindWantHistory {
			return asked == 0 && p.to == victim.Self && p.from != l.Self
		}
		l.tell([]*node{victim}, answer(p.want()))
		asked++
		return true
	}
	c.expectProgress()
	c.expect(asked > 0, "the liar was never asked")
	for account := range 2 {
		got, _ := victim.Replica.Balance(c.Address(account), chain.Final)
		want, _ := l.Replica.Balance(c.Address(account), chain.Final)
		c.expect(got == want, "account %d has %v, want %v", account, got, want)
	}
	return victim
}

var falseHistories = map[string]func(*liar, *catchup.History){
	"no certificate": func(_ *liar, h *catchup.History) { h.Certificate = nil },
	"only its own vote": func(l *liar, h *catchup.History) {
		h.Certificate.Votes = slices.Repeat([]chain.Vote{{Voter: l.Self, Signature: l.signed(h.Certificate.Ballot).Signature}}, 3)
	},
	"a partial block left out": func(_ *liar, h *catchup.History) { h.Wholes = slices.Delete(h.Wholes, 1, 2) },
	"a partial block of its own": func(l *liar, h *catchup.History) {
		h.Wholes[0].Term, h.Wholes[0].Receipts = h.Wholes[0].Term.Round().Term(l.Self), chain.Hash{1}
		l.entry(&h.Wholes[0])
	},
	"another's certificate": func(_ *liar, h *catchup.History) { h.Wholes = h.Wholes[:2] },
	"a changed payment": func(_ *liar, h *catchup.History) {
		for _, whole := range h.Wholes {
			for _, sub := range whole.SubBlocks {
				sub.Payments[0].Amount++
			}
		}
	},
	"a forged sub-block": func(_ *liar, h *catchup.History) {
		for _, whole := range h.Wholes {
			for _, sub := range whole.SubBlocks {
				sub.Signature[0]++
			}
		}
	},
	"always the beginning": func(l *liar, h *catchup.History) {
		h.Wholes, h.Certificate = h.Wholes[:1], l.c.Certify(&h.Wholes[0].Header)
	},
}

func TestFalseHistoryIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, edit := range falseHistories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.pay(c.nodes[0])
			c.run(2 * time.Second)
			l := c.corruptFollower()
			victim := l.catchUpThrough(func(*catchup.Request) []byte {
				m, _, err := Decode(l.Network, l.Self, encodeHistory(l.readHistory(1, catchup.ChunkSize)))
				c.check(err)
				h := m.(*catchUpMessage).body.(*catchup.History)
				edit(l, h)
				var wholes [][]byte
				for i := range h.Wholes {
					wholes = append(wholes, h.Wholes[i].Append(nil))
				}
				return encodeHistory(wholes, h.Certificate)
			})
			// These lead to the true chain, so only the rejection shows that they were checked.
			if name == "only its own vote" || name == "a forged sub-block" {
				c.expect(victim.Counts.Rejected > 0, "the forgery was taken")
			}
		})
	}
}

func TestOnlyATrueSnapshotIsLoaded(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*catchup.SnapshotChunk){
		"true":            func(*catchup.SnapshotChunk) {},
		"changed ledger":  func(s *catchup.SnapshotChunk) { s.Data[len(s.Data)-1]++ },
		"changed header":  func(s *catchup.SnapshotChunk) { s.Data[100]++ },
		"cut short":       func(s *catchup.SnapshotChunk) { s.Data = s.Data[:len(s.Data)-1] },
		"endless trickle": func(s *catchup.SnapshotChunk) { s.Data = s.Data[:1] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.pay(c.nodes[0])
			c.run(3 * time.Second)
			l := c.corruptFollower()
			victim := l.catchUpThrough(func(want *catchup.Request) []byte {
				offer, ok := l.Replica.Snapshots.OfferSnapshot(want.Seq-1, want.Snapshot)
				if !ok {
					return encodeHistory(l.readHistory(want.Seq, catchup.ChunkSize))
				}
				chunk := &catchup.SnapshotChunk{At: offer.From, Data: l.Replica.Snapshots.ReadSnapshot(offer.From, catchup.ChunkSize)}
				edit(chunk)
				return encodeCatchUp(chunk)
			})
			loaded, rejected := victim.Counts.Restored > 0, victim.Counts.Rejected > 0
			c.expect(loaded == (name == "true") && rejected != loaded, "loaded: %v, rejected: %v", loaded, rejected)
		})
	}
}
