package consensus

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/store"
)

// A liar has a validator's key and its core's knowledge. The core runs on, but its appends are lost.
type liar struct {
	*node
	c      *cluster
	honest []*node
	number uint64 // of its last sub-block
}

// corruptProposer returns the proposer, once this part of its block is locked.
func (c *cluster) corruptProposer(part uint8) *liar {
	n := c.proposerAfter(part)
	c.lose = func(p packet) bool { return p.from == n.Self && p.isRaft(raftlog.KindAppend) }
	return &liar{node: n, c: c, honest: c.others(n)}
}

// corruptFollower returns the validator that proposed last, and so is furthest from its turn.
func (c *cluster) corruptFollower() *liar {
	n := c.nodes[(int(c.proposerAfter(1).Self)+len(c.nodes)-1)%len(c.nodes)]
	return &liar{node: n, c: c, honest: c.others(n)}
}

func (l *liar) tell(to []*node, data []byte) {
	for _, n := range to {
		l.c.wire = append(l.c.wire, packet{l.Self, n.Self, data, l.c.now})
	}
}

// subBlock returns the next sub-block of the liar's lane, with two payments, signed after an edit.
func (l *liar) subBlock(edit func(*chain.SubBlock)) *chain.SubBlock {
	l.number++
	sub := &chain.SubBlock{
		Chain: l.Network.ID, Lane: l.Self, Mark: chain.Mark{Epoch: 1, Number: l.number}, LastSlot: l.c.slot() + 1,
		Payments: []chain.Payment{l.c.payment(l.Self), l.c.payment(l.Self)},
	}
	if edit != nil {
		edit(sub)
	}
	sub.Sign(l.Key)
	return sub
}

// draft returns the liar's next partial block, as true as one with these sub-blocks can be.
func (l *liar) draft(subs ...*chain.SubBlock) *chain.Whole {
	head := l.head()
	whole := &chain.Whole{Partial: chain.Partial{Header: head.Child(), Marks: slices.Clone(head.Marks)}, SubBlocks: subs}
	whole.Term, whole.Index, whole.Next = head.Term, head.Index+1, head.Next
	for _, sub := range subs {
		whole.Refs, whole.Marks[sub.Lane] = append(whole.Refs, sub.Ref()), sub.Mark
	}
	executed := l.Replica.Execute(l.Replica.Head(), 0, whole.Slot, whole.Unexecuted())
	whole.Ancestors, whole.Extension = executed.Header.Ancestors, executed.Header.Extension
	l.commitTo(whole, executed.Receipts)
	return whole
}

func (l *liar) commitTo(whole *chain.Whole, receipts []chain.Receipt) {
	whole.Count, whole.Receipts = uint32(len(receipts)), chain.ReceiptsRoot(receipts)
}

// entry signs a partial block.
func (l *liar) entry(whole *chain.Whole) raftlog.Entry {
	whole.Commit(whole.ListsHash(), nil, l.Network.Protocol)
	whole.Sign(l.Network.ID, l.Key)
	return raftlog.Entry{Term: whole.Term, Data: chainlog.EncodeEntry(&whole.Partial)}
}

func (l *liar) tellAppend(to []*node, after raftlog.Place, entries ...raftlog.Entry) {
	l.tell(to, chainlog.EncodeRaft(&raftlog.Message{Term: entries[len(entries)-1].Term, Place: after, Entries: entries}))
}

// stream sends a partial block and its bodies, and waits until they have had their effect.
func (l *liar) stream(to []*node, whole *chain.Whole) {
	for _, sub := range whole.SubBlocks {
		l.tell(to, mempool.EncodeSubBlock(sub))
	}
	l.tellAppend(to, raftlog.Place{Term: whole.Term, Index: whole.Index - 1}, l.entry(whole))
	l.c.run(5 * tick)
}

// tellStatus sends a true status after an edit.
func (l *liar) tellStatus(to []*node, edit func(*status)) {
	for _, n := range to {
		s := &status{state: l.election.State(), locked: l.locked().Seq}
		s.health.Heartbeat = health.Heartbeat{Boot: l.Boot, SentAt: l.c.now, Clock: l.Clock.Report(l.c.time(), 0)}
		s.ack.Echo = l.health.Ack(n.Self, chain.Mark{}).Echo
		s.receipt = l.election.ReceiptFor(n.Self)
		edit(s)
		l.tell([]*node{n}, s.encode(s.encodeShared()))
	}
}

// muteStatuses leaves the liar's statuses to the test.
func (l *liar) muteStatuses() {
	l.c.lose = func(p packet) bool { return p.from == l.Self && p.data[0] == kindStatus }
}

func (l *liar) signed(ballot chain.Ballot) chainlog.SignedBallot {
	return chainlog.SignedBallot{Ballot: ballot, Signature: l.Key.Sign(ballot.Digest(l.Network.ID))}
}

// If this fails, the tests of false partial blocks prove nothing.
func TestALiarsTruePartialBlockIsLocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(3)
	whole := l.draft(l.subBlock(nil), l.subBlock(nil))
	whole.StateBlock++
	whole.StateRoot, _ = l.Replica.StateRoot(whole.StateBlock)
	l.stream(l.honest, whole)
	c.expect(c.locked[whole.Seq] == whole.Hash, "it was not locked")
}

var falsePartials = map[string]func(*liar) *chain.Whole{
	"forged payment": func(l *liar) *chain.Whole {
		return l.draft(l.subBlock(func(s *chain.SubBlock) {
			s.Payments[1].Amount++
			s.Payments[1].ID = l.c.ID(s.Payments[1].Purchase)
		}))
	},
	"payment for another lane": func(l *liar) *chain.Whole {
		return l.draft(l.subBlock(func(s *chain.SubBlock) { s.Payments[1] = l.c.payment(l.honest[0].Self) }))
	},
	"foreign lane": func(l *liar) *chain.Whole {
		return l.draft(l.subBlock(func(s *chain.SubBlock) {
			s.Lane, s.Payments = l.honest[0].Self, []chain.Payment{l.c.payment(l.honest[0].Self)}
		}))
	},
	"sub-block cut short": func(l *liar) *chain.Whole {
		return l.draft(l.tamper(func(s *chain.SubBlock) { s.Payments = s.Payments[:1] }))
	},
	"sub-block shuffled": func(l *liar) *chain.Whole {
		return l.draft(l.tamper(func(s *chain.SubBlock) { slices.Reverse(s.Payments) }))
	},
	"sub-block executed in part": func(l *liar) *chain.Whole {
		return l.misreport(func(r []chain.Receipt) []chain.Receipt { return r[:3] })
	},
	"sub-blocks interleaved": func(l *liar) *chain.Whole {
		return l.misreport(func(r []chain.Receipt) []chain.Receipt { return []chain.Receipt{r[0], r[2], r[1], r[3]} })
	},
	"false receipt": func(l *liar) *chain.Whole {
		return l.misreport(func(r []chain.Receipt) []chain.Receipt { r[1].Outcome = chain.Declined; return r })
	},
	"sub-blocks out of order": func(l *liar) *chain.Whole {
		first, second := l.subBlock(nil), l.subBlock(nil)
		return l.draft(second, first)
	},
	"sub-block repeated": func(l *liar) *chain.Whole {
		sub := l.subBlock(nil)
		return l.draft(sub, sub)
	},
	"sub-block repeated from the partial block before": func(l *liar) *chain.Whole {
		row, _ := l.Store.Get(store.Wholes, l.head().Seq)
		before, _ := chain.Decode[chain.Whole](row)
		return l.draft(before.SubBlocks[0])
	},
	"sub-block past its last slot": func(l *liar) *chain.Whole {
		return l.draft(l.subBlock(func(s *chain.SubBlock) { s.LastSlot -= 2 }))
	},
	"sub-block that would stay pooled for ever": func(l *liar) *chain.Whole {
		sub := l.subBlock(func(s *chain.SubBlock) { s.LastSlot = 1 << 60 })
		whole := l.draft(sub)
		l.stream(l.honest, whole) // the second time, the append is waiting for it
		return whole
	},
	"body withheld": func(l *liar) *chain.Whole {
		whole := l.draft(l.subBlock(nil))
		whole.SubBlocks = nil
		return whole
	},
	"false marks":       edited(func(w *chain.Whole) { w.Marks[0].Epoch = 1 << 60 }),
	"too few marks":     edited(func(w *chain.Whole) { w.Marks = w.Marks[:1] }),
	"false state root":  edited(func(w *chain.Whole) { w.StateBlock, w.StateRoot = w.StateBlock+1, chain.Hash{1} }),
	"false slices":      edited(func(w *chain.Whole) { w.Extension[0]++ }),
	"false ancestors":   edited(func(w *chain.Whole) { w.Ancestors[0]++ }),
	"state root edited": edited(func(w *chain.Whole) { w.StateRoot = chain.Hash{1} }),
	"false parent":      edited(func(w *chain.Whole) { w.Parent = chain.Hash{1} }),
	"gap in the seq":    edited(func(w *chain.Whole) { w.Seq++ }),
	"slot changed":      edited(func(w *chain.Whole) { w.Slot++ }),
	"no such successor": edited(func(w *chain.Whole) { w.Next = 100 }),
	"another's term":    edited(func(w *chain.Whole) { w.Term = (w.Term.Round() + 1).Term((w.Proposer() + 1) % 4) }),
}

func edited(edit func(*chain.Whole)) func(*liar) *chain.Whole {
	return func(l *liar) *chain.Whole {
		whole := l.draft()
		edit(whole)
		return whole
	}
}

// tamper returns an honest lane's sub-block, changed after its owner signed it.
func (l *liar) tamper(edit func(*chain.SubBlock)) *chain.SubBlock {
	owner := l.honest[0]
	sub := l.subBlock(func(s *chain.SubBlock) {
		s.Lane, s.Mark.Epoch, s.Payments = owner.Self, 1<<20, []chain.Payment{l.c.payment(owner.Self), l.c.payment(owner.Self)}
	})
	sub.Sign(owner.Key)
	edit(sub)
	sub, _ = chain.Decode[chain.SubBlock](sub.Append(nil))
	return sub
}

// misreport returns a partial block of two good sub-blocks, with edited receipts.
func (l *liar) misreport(edit func([]chain.Receipt) []chain.Receipt) *chain.Whole {
	whole := l.draft(l.subBlock(nil), l.subBlock(nil))
	l.commitTo(whole, edit(l.Replica.Execute(l.Replica.Head(), 0, whole.Slot, whole.Unexecuted()).Receipts))
	return whole
}

func TestAFalsePartialBlockIsNeverShown(t *testing.T) {
	t.Parallel()
	const control = "no lie" // If this were refused too, the lies could all be refused for another reason.
	lies := maps.Clone(falsePartials)
	lies[control] = func(l *liar) *chain.Whole { return l.draft(l.subBlock(nil)) }
	for _, version := range []chain.Protocol{chain.FirstProtocol, chain.LatestProtocol} {
		for name, forge := range lies {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				t.Parallel()
				c := newClusterIn(t, version, 4)
				c.pay(c.others(c.proposerAfter(2))[2])
				l := c.corruptProposer(3)
				whole, seq := forge(l), l.head().Seq
				l.stream(l.honest, whole)
				c.expectProgress(l.honest...)
				c.expect(c.held[whole.Hash] == (name == control), "whether a validator took it is %v", c.held[whole.Hash])
				c.expect(name == control || c.header(l.honest[0], seq+1).Hash != whole.Hash, "it is in the chain")
			})
		}
	}
}

func TestASlotFromTheFutureIsNeverShown(t *testing.T) {
	t.Parallel()
	for lead, want := range map[chain.Slot]bool{0: true, 20: false, 1 << 62: false} {
		c := newCluster(t, 4)
		next := c.nodes[c.proposerAfter(4).head().Next]
		c.until("the successor is followed", func() bool { return next.log.Raft.Leading() })
		c.run(10 * tick)
		c.lose = func(p packet) bool { return p.from == next.Self && p.isRaft(raftlog.KindAppend) }
		l := &liar{node: next, c: c, honest: c.others(next)}
		whole := l.draft()
		whole.Term, whole.Index, whole.Slot = l.log.Raft.Term(), l.log.Raft.Last().Index+1, whole.Slot+lead
		l.stream(l.honest, whole)
		c.expectProgress(l.honest...)
		c.expect(c.header(l.honest[0], whole.Seq).Hash == whole.Hash == want, "a lead of %d slots: taken is not %v", lead, want)
	}
}

func TestAProposerCannotHoldItsTurnWithEndlessAnnouncements(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(1)
	whole, block := l.draft(), l.head().Block
	whole.Parent = chain.Hash{1}
	for l.honest[0].finalBlock() < block {
		c.expect(whole.Index < l.head().Index+50, "the proposer has held up the chain for 5 s")
		l.stream(l.honest, whole)
		c.run(90 * time.Millisecond)
		whole.Index++
	}
}

func TestAnAppendCannotSmuggleEntriesBeforeOneThatIsHeld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(2)
	victim, term := l.honest[0], l.log.Raft.Term()
	place := raftlog.Place{Term: term, Index: l.head().Index}
	first := l.draft()
	l.stream(l.honest[:1], first)
	later := (term.Round() + 1).Term(l.Self)
	l.tellAppend(l.honest[:1], raftlog.PlaceOf(&first.Header), raftlog.Entry{Term: later})
	c.run(2 * tick)

	l.tellAppend(l.honest[:1], place, raftlog.Entry{Term: term + 1}, raftlog.Entry{Term: later})
	c.run(2 * tick)
	c.expect(victim.head().Hash == first.Hash && victim.log.Raft.Has(raftlog.PlaceOf(&first.Header)), "the log and the chain differ")
	c.restart(victim)
	c.expectProgress(c.others(l.node)...)
}

func TestALongRunOfEmptyTermsDoesNotStopTheChain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	victim := l.honest[0]
	entries := make([]raftlog.Entry, 64)
	for i := range entries {
		entries[i].Term = (victim.log.Raft.Term().Round() + 2).Term(l.Self) - chain.Term(63-i)
	}
	l.tellAppend(l.honest[:1], victim.log.Raft.Last(), entries...)
	c.run(2 * tick)
	c.expect(len(victim.log.Raft.Tail()) == 64, "the victim holds %d entries", len(victim.log.Raft.Tail()))
	l.dead = true
	c.expectProgress()
	c.expect(c.total(rejections) == 0, "an honest validator's message was rejected")
}
