package consensus

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/election"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// FuzzDecode starts from one real message of each kind, and hands whatever decodes to a live core.
func FuzzDecode(f *testing.F) {
	c, seeds := newPlanningCluster(f, 3), map[[2]byte]packet{}
	c.lose = func(p packet) bool {
		kind := [2]byte{p.data[0]}
		if p.data[0] == kindRaft {
			kind[1] = p.data[1]
		}
		seeds[kind] = p
		return false
	}
	c.pay(c.nodes[0])
	c.run(2 * time.Second)
	c.start(0, new(store.Memory))
	c.expectProgress()
	for _, p := range seeds {
		f.Add(uint8(p.from), p.data)
	}
	f.Add(uint8(0), (&mempool.WantBodies{Refs: []chain.Ref{{Lane: 100}}}).Encode())
	f.Add(uint8(0), (&plan{parent: c.nodes[1].locked().Hash, slot: c.slot(), names: []chain.Ref{{Lane: 100}}}).encode())
	f.Add(uint8(0), encodeCatchUp(&catchup.SnapshotChunk{Data: []byte{1}}))

	f.Fuzz(func(t *testing.T, sender uint8, data []byte) {
		from := chain.Validator(sender % 3)
		message, sub, err := Decode(c.Genesis.Network, from, data)
		if (err == nil) != (message != nil || sub != nil) {
			t.Fatalf("decoded %v and %v, with the error %v", message, sub, err)
		}
		var sentAt time.Duration
		if _, ok := message.(*mempool.Stamp); ok {
			sentAt = wire.ReadMicros(chain.NewDecoder(data[1:]))
		}
		if sub != nil && !bytes.Equal(encodeStamped(sub, sentAt), data) {
			t.Fatal("a sub-block has two encodings")
		}
		c.t, c.wire = t, nil
		n := c.twinOf(c.nodes[(from+1)%3])
		n.receive(from, data)
		n.Advance()
	})
}

// twinOf returns a new core, outside the cluster, with a validator's term and locked chain. Its witnesses tell it that no round has
// passed. On a copy of the disk its fence would lie above the present round, and it would ignore most of what it gets.
func (c *cluster) twinOf(original *node) *node {
	n := c.start(original.Self, new(store.Memory))
	c.nodes[n.Self] = original
	for _, witness := range c.others(n) {
		s := status{health: health.Status{Heartbeat: health.Heartbeat{Boot: witness.Boot, SentAt: c.now}}}
		s.state.Trust, s.ack.Echo = chainlog.DiskRejoined, health.Echo{Boot: n.Boot, SentAt: c.now}
		s.receipt = election.Receipt{Verdict: election.Saved, ID: n.log.Incarnation.ID}
		n.receive(witness.Self, s.encode(s.encodeShared()))
	}
	n.Advance()
	c.giveHistory(n, original.Replica.Reader, original.Store)
	n.log.Raft.Raise(original.log.Raft.Term())
	c.expect(n.fence() == 2 && n.locked().Hash == original.locked().Hash, "the twin is not ready: %v", n)
	return n
}

// TestHostileMessages has one validator send well-formed nonsense, close enough to the
// truth to get past the first checks. A liar can delay the chain, but must not crash a
// validator, grow its memory, frame it, or leave damage that outlasts the lies.
func TestHostileMessages(t *testing.T) {
	t.Parallel()
	rapid.Check(t, hostileMessages)
}

func FuzzHostileMessages(f *testing.F) { f.Fuzz(rapid.MakeFuzz(hostileMessages)) }

func hostileMessages(t *rapid.T) {
	c := newCluster(t, 4)
	n := c.proposerAfter(rapid.Uint8Range(1, 4).Draw(t, "part"))
	n.dead = true
	h := hostile{t, &liar{node: n, c: c, honest: c.others(n)}}
	actions := map[string]func(*node){
		"append": h.append, "reply": h.reply, "status": h.status, "sub-block": h.body, "request": h.request,
		"pay":  func(n *node) { _, _ = n.Admit(new(c.payment(n.Self))) },
		"wait": func(*node) { c.run(time.Duration(rapid.IntRange(1, 150).Draw(t, "ms")) * time.Millisecond) },
	}
	names := append(slices.Sorted(maps.Keys(actions)), "append", "append", "append")
	for range rapid.IntRange(1, 30).Draw(t, "actions") {
		victim := h.honest[rapid.IntRange(0, 2).Draw(t, "victim")]
		victim.bannedUntil[h.Self] = 0 // or the first lie would hide all the others
		actions[rapid.SampledFrom(names).Draw(t, "action")](victim)
		c.step()
		pending, votes := victim.queueLengths(h.Self)
		c.expect(pending <= 3*maxPending && votes <= chainlog.VotesKept, "a queue has outgrown its limit")
		for _, partial := range victim.partials() {
			c.expect(victim.log.Raft.Has(raftlog.PlaceOf(&partial.Header)), "partial block %d is not in the log", partial.Seq)
		}
	}
	c.expectProgress()
	h.expectOnlyTheLiarAccused()
	for _, n := range h.honest {
		c.restart(n)
	}
}

// queueLengths returns how many messages are pending, and how many of a validator's votes are kept.
// Both are only memory, which no behaviour shows, so it reads them by reflection.
func (n *node) queueLengths(voter chain.Validator) (pending, votes int) {
	inbox := reflect.ValueOf(n.follower).Elem().FieldByName("inbox")
	latest := reflect.ValueOf(n.log).Elem().FieldByName("votes").FieldByName("latest")
	return inbox.Len(), latest.Index(int(voter)).Len()
}

type hostile struct {
	t *rapid.T
	*liar
}

// near returns the truth, or something close to it, or something absurd.
func (h hostile) near(truth uint64, label string) uint64 {
	return rapid.SampledFrom([]uint64{truth, truth, truth, truth + 1, max(truth, 1) - 1, truth + 7, 0, 1 << 51}).Draw(h.t, label)
}

func (h hostile) term(victim *node) chain.Term {
	return chain.Round(h.near(uint64(victim.log.Raft.Term().Round()), "round")).Term(h.Self)
}

func (h hostile) place(truth raftlog.Place) raftlog.Place {
	return raftlog.Place{Term: chain.Term(h.near(uint64(truth.Term), "term")), Index: h.near(truth.Index, "index")}
}

// append continues the victim's chain from any of its partial blocks.
func (h hostile) append(victim *node) {
	parent := *victim.partials()[rapid.IntRange(0, len(victim.partials())-1).Draw(h.t, "parent")]
	ancestors := victim.ancestorsOf(parent.Seq)
	m := raftlog.Message{Term: h.term(victim), Place: raftlog.PlaceOf(&parent.Header)}
	if rapid.Bool().Draw(h.t, "elsewhere") {
		m.Place = h.place(victim.log.Raft.Last())
	}
	previous := m.Place.Term
	for i := range rapid.IntRange(1, 4).Draw(h.t, "entries") {
		if previous < m.Term {
			previous = rapid.SampledFrom([]chain.Term{m.Term, m.Term, previous + 1}).Draw(h.t, "opens")
			m.Entries = append(m.Entries, raftlog.Entry{Term: previous})
			continue
		}
		whole := &chain.Whole{Partial: chain.Partial{Header: parent.Child(), Marks: parent.Marks}}
		whole.Term, whole.Index, whole.Slot = m.Term, m.Place.Index+1+uint64(i), chain.Slot(h.near(uint64(whole.Slot), "slot"))
		whole.Closes = whole.Part == chain.PartialsPerBlock || rapid.Bool().Draw(h.t, "closes")
		whole.Next = chain.Validator(rapid.IntRange(0, 3).Draw(h.t, "next"))
		ancestors = ancestors.With(parent.Hash)
		whole.Ancestors = ancestors.Root()
		h.commitTo(whole, nil)
		m.Entries = append(m.Entries, h.entry(whole))
		parent = whole.Partial
	}
	h.tell([]*node{victim}, chainlog.EncodeRaft(&m))
}

// ancestorsOf returns the accumulator over the partial blocks before one that is locked or in the tail.
func (n *node) ancestorsOf(seq uint64) chain.Accumulator {
	edge, _ := n.Replica.Ancestry().EdgeAt(n.locked().Seq)
	ancestors := edge.Accumulator()
	for _, partial := range n.partials()[:seq-n.locked().Seq] {
		ancestors = ancestors.With(partial.Hash)
	}
	return ancestors
}

func (h hostile) reply(victim *node) {
	m := raftlog.Message{
		Kind: raftlog.Kind(rapid.IntRange(1, 3).Draw(h.t, "kind")), Term: victim.log.Raft.Term(), Place: h.place(victim.log.Raft.Last()),
		Refused: rapid.Bool().Draw(h.t, "refused"), Hint: h.near(victim.locked().Index, "hint"),
	}
	if m.Kind == raftlog.KindVoteRequest {
		m.Term = h.term(victim)
	}
	h.tell([]*node{victim}, chainlog.EncodeRaft(&m))
}

// status votes only for what is locked or does not exist. A liar that both
// usurps a term and votes in it can fork the chain: see docs/threat-model.md.
func (h hostile) status(victim *node) {
	h.tellStatus([]*node{victim}, func(s *status) {
		s.state.Term, s.state.Last = h.term(victim).Round().Start(), h.place(victim.log.Raft.Last())
		s.locked, s.state.Fence = h.near(victim.locked().Seq, "locked"), chain.Round(h.near(2, "fence"))
		s.state.Stalled, s.state.Fit = rapid.Bool().Draw(h.t, "stalled"), rapid.Bool().Draw(h.t, "fit")
		end := wire.AppendMark(nil, chain.Mark{Epoch: 1, Number: h.near(h.number, "mark")})
		s.lane.Read(chain.NewDecoder(wire.AppendVarints(end, uint64(h.Slot()), 1)))
		s.votes = []chainlog.SignedBallot{h.signed(chain.Ballot{Term: s.state.Last.Term, Seq: s.locked, Hash: victim.locked().Hash})}
	})
}

func (h hostile) body(victim *node) {
	h.tell([]*node{victim}, mempool.EncodeSubBlock(h.subBlock(func(s *chain.SubBlock) {
		s.Mark.Number, s.LastSlot = h.near(s.Mark.Number, "number"), chain.Slot(h.near(uint64(s.LastSlot), "last slot"))
	})))
}

func (h hostile) request(victim *node) {
	seq, offset := h.near(victim.locked().Seq, "seq"), h.near(0, "offset")
	offer, _ := victim.Replica.Snapshots.OfferSnapshot(0, replica.SnapshotCursor{})
	at := replica.SnapshotCursor{ID: offer.From.ID, Held: uint32(h.near(0, "held")), Offset: offset}
	messages := [][]byte{
		encodeCatchUp(&catchup.Request{Seq: seq, Snapshot: at}),
		encodeCatchUp(&catchup.Request{Seq: seq, Snapshot: at, Onward: true}),
		(&mempool.WantBodies{Refs: []chain.Ref{{Lane: chain.Validator(seq % 128), Mark: chain.Mark{Epoch: 1, Number: offset}}}}).Encode(),
		encodeCatchUp(&catchup.SnapshotChunk{At: at, Data: []byte{1}}),
		encodeHistory(victim.readHistory(seq, catchup.ChunkSize)),
		encodeCatchUp(&catchup.Request{Seq: seq, Snapshot: at, Locked: h.near(victim.locked().Seq, "locked")}),
		encodeCatchUp(&catchup.TileRequest{TileID: ancestry.TileID{Tier: uint8(offset % 8), Index: seq}}),
	}
	h.tell([]*node{victim}, messages[rapid.IntRange(0, len(messages)-1).Draw(h.t, "request")])
}
