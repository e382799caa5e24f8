package replica_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

const firstSlot = 4_000_000

// A world is a few replicas under Raft's rules, and the truth to judge their answers by.
type world struct {
	network *chaintest.Network
	members []*member
	leader  *member
	term    chain.Term
	// archive holds exactly the locked chain, and never fails.
	archive   *chaintest.Node
	frames    map[chain.Hash]*chain.Frame
	bases     map[chain.Term]chain.Hash // the head that each term's proposer built on
	purchases []chain.Purchase
	client    subscriber
}

type member struct {
	*chaintest.Node
	known     chain.Term // the latest term that it has heard of
	proposing bool       // it has led, and has not heard of a later term
	lossy     bool       // it may have gaps in its history
}

func newWorld() *world {
	w := &world{
		network: chaintest.NewNetwork(1, 4, firstSlot),
		frames:  map[chain.Hash]*chain.Frame{}, bases: map[chain.Term]chain.Hash{},
	}
	w.archive = w.network.NewNode(replica.Options{})
	for _, options := range []replica.Options{{CheckpointEvery: 2}, {CheckpointEvery: 3, Retain: 2}, {CheckpointEvery: 5}} {
		w.members = append(w.members, &member{Node: w.network.NewNode(options), lossy: options.Retain > 0})
	}
	origin := w.network.Network.Origin().Header
	w.frames[origin.Hash] = &chain.Frame{Header: origin}
	w.client = subscriber{cursor: w.archive.Feed.Start(), head: &origin, revokedBy: map[chain.Hash]chain.Term{}}
	return w
}

func (w *world) pick(t *rapid.T) *member { return w.members[rapid.IntRange(0, 2).Draw(t, "member")] }

// ancestor returns the frame at seq on the branch that ends with head, or nil.
func (w *world) ancestor(head chain.Hash, seq uint64) *chain.Frame {
	frame := w.frames[head]
	for frame.Header.Seq > seq {
		frame = w.frames[frame.Header.Parent]
	}
	if frame.Header.Seq < seq {
		return nil
	}
	return frame
}

func (w *world) contains(head chain.Hash, h *chain.Header) bool {
	frame := w.ancestor(head, h.Seq)
	return frame != nil && frame.Header.Hash == h.Hash
}

// elect gives the lead to a member, who keeps some of its tail, even if a later term had revoked that.
func (w *world) elect(t *rapid.T) {
	m, locked := w.pick(t), &w.archive.Locked().Header
	if !w.contains(m.Head().Header.Hash, locked) {
		m.Follow(w.archive)
	}
	keep := rapid.Uint64Range(locked.Seq, m.Head().Header.Seq).Draw(t, "keep")
	m.Term = w.term
	m.Fork(keep)
	w.leader, w.term, w.bases[m.Term] = m, m.Term, m.Head().Header.Hash
	m.known, m.proposing = m.Term, true
}

func (w *world) propose(t *rapid.T) {
	if m := w.pick(t); m.proposing {
		w.stream(t, m, rapid.Bool().Draw(t, "closes"))
	}
}

func (w *world) stream(t *rapid.T, m *member, closes bool) {
	w.network.Slot += rapid.SampledFrom([]chain.Slot{0, 0, 1, 9}).Draw(t, "idle slots")
	var purchases []chain.Purchase
	for range rapid.IntRange(0, 2).Draw(t, "payments") {
		amount := rapid.SampledFrom([]chain.Amount{0, 1, 70 * chain.Unit}).Draw(t, "amount")
		w.purchases = append(w.purchases, w.network.Purchase(len(w.purchases)%4, len(w.purchases)%3, amount))
		age := rapid.IntRange(0, min(5, len(w.purchases)-1)).Draw(t, "age")
		purchases = append(purchases, w.purchases[len(w.purchases)-1-age])
	}
	executed := m.Build(closes, purchases...)
	w.frames[executed.Header.Hash] = &executed.Frame
	m.Adopt(executed)
	m.Show(executed.Header.Seq)
	m.Settle()
}

// progress has the latest proposer stream a partial block, and lock one of its own.
func (w *world) progress(t *rapid.T) {
	m := w.leader
	if m == nil || !m.proposing {
		w.elect(t)
		m = w.leader
	}
	w.stream(t, m, rapid.Bool().Draw(t, "closes"))
	seq := m.Head().Header.Seq - rapid.Uint64Range(0, 1).Draw(t, "lag")
	if seq > w.archive.Locked().Header.Seq && m.At(seq).Header.Term == m.Term {
		for next := w.archive.Head().Header.Seq + 1; next <= seq; next++ {
			executed, err := w.archive.Verify(w.archive.Head(), w.ancestor(m.Head().Header.Hash, next))
			if err != nil {
				t.Fatal(err)
			}
			w.archive.Adopt(executed)
		}
		w.archive.LockAt(seq)
		m.LockAt(seq)
	}
}

func (w *world) follow(t *rapid.T) {
	m, source := w.pick(t), w.pick(t)
	tips, locked := source.Tips(), &m.Locked().Header
	if m == source || tips.Shown.Term < m.known || tips.Oldest > locked.Seq+1 || !w.contains(tips.Shown.Hash, locked) {
		return
	}
	if tips.Shown.Term > m.known {
		m.known, m.proposing = tips.Shown.Term, false
	}
	m.FollowUpTo(source.Node, tips.Shown.Seq-min(rapid.Uint64Range(0, 2).Draw(t, "short"), tips.Shown.Seq))
}

func (w *world) restore(t *rapid.T) {
	m, source := w.pick(t), w.pick(t)
	if _, _, ok := source.Snapshots.Snapshot(); !ok {
		return
	}
	if err := m.RestoreFrom(source.Node); err == nil {
		m.known, m.proposing, m.lossy = max(m.known, m.Head().Header.Term), false, true
		m.Settle()
	} else if !errors.Is(err, replica.ErrOldSnapshot) {
		t.Fatal(err)
	}
}

func (w *world) crash(t *rapid.T) {
	m := w.pick(t)
	m.Disk.Crash(rapid.IntRange(0, m.Disk.Unsynced()).Draw(t, "surviving batches"))
	m.Restart()
	m.Show(m.Head().Header.Seq)
	m.proposing = false
}

// checkPayments compares a member's answers with a plain search of the branch that it shows.
func (w *world) checkPayments(t *rapid.T) {
	m := w.pick(t)
	tips := m.Tips()
	for i, purchase := range w.purchases {
		id, lastSlot := w.network.ID(purchase), purchase.Expiry.LastSlot()-17
		want := w.expectedPayment(&tips, id, lastSlot)
		got, err := m.Payments.Payment(id, lastSlot, i%4 == 0)
		if errors.Is(err, replica.ErrPruned) && m.lossy && w.mayBePruned(&tips, &want) {
			continue
		}
		if err != nil || got.State != want.State || got.Scope != want.Scope || want.Receipt != nil && *got.Receipt != *want.Receipt {
			t.Fatalf("purchase %d: got %+v, %v; want %+v", i, got, err, want)
		}
		if got.Proof != nil {
			if level, err := got.Proof.Verify(w.network.Network, &got.Receipt.Receipt); err != nil || level.String() != string(got.State) {
				t.Fatalf("purchase %d is %s, but its proof gives %v, %v", i, got.State, level, err)
			}
		}
	}
}

func (w *world) mayBePruned(tips *replica.Tips, want *api.Payment) bool {
	if want.Receipt != nil {
		return want.Receipt.Seq < tips.Oldest
	}
	edge := w.ancestor(tips.Shown.Hash, min(tips.Oldest, tips.Shown.Seq))
	return want.State == api.StateExpired && want.ID.Expiry().LastSlot() <= edge.Header.Slot
}

func (w *world) expectedPayment(tips *replica.Tips, id chain.ID, lastSlot chain.Slot) api.Payment {
	for frame := w.frames[tips.Shown.Hash]; frame.Header.Seq > 0; frame = w.frames[frame.Header.Parent] {
		i := slices.IndexFunc(frame.Receipts, func(r chain.Receipt) bool { return r.ID == id && r.Outcome.Settles() })
		if i < 0 {
			continue
		}
		h := &frame.Header
		want := api.Payment{ID: id, State: api.StateProvisional}
		want.Receipt = &api.Receipt{Receipt: frame.Receipts[i], Seq: h.Seq, Block: h.Block, Part: h.Part, Index: uint32(i), Time: api.TimeOf(h.Slot)}
		if h.Seq <= tips.Locked.Seq {
			want.State = api.StateLocked
		}
		if h.Seq <= tips.Final.Seq {
			if want.State = api.StateFinal; want.Receipt.Outcome == chain.Declined {
				want.Scope = api.ScopePurchase
			}
		}
		return want
	}
	switch {
	case tips.Final.Slot >= id.Expiry().LastSlot():
		return api.Payment{ID: id, State: api.StateExpired, Scope: api.ScopePurchase}
	case tips.Final.Slot >= lastSlot:
		return api.Payment{ID: id, State: api.StateDropped}
	}
	return api.Payment{ID: id, State: api.StatePending}
}

// heal brings every member to one final head, where the subscriber must arrive too.
func (w *world) heal(t *rapid.T) {
	w.elect(t)
	for w.archive.Final().Header.Term != w.term {
		w.archive.Follow(w.leader.Node)
		w.archive.Term = w.term
		executed := w.archive.Finalize()
		w.frames[executed.Header.Hash] = &executed.Frame
	}
	for _, m := range w.members {
		m.Follow(w.archive)
		m.known = w.term
	}
	w.client.read(t, w, w.pick(t), 10_000)
	if final := &w.archive.Final().Header; w.client.head.Hash != final.Hash || w.client.final != final.Seq {
		t.Fatalf("the subscriber is stuck at %d, final %d; the chain is at %d", w.client.head.Seq, w.client.final, final.Seq)
	}
}

func TestAnswersAndFeedSurviveForksCrashesAndSnapshots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld()
		read := func(t *rapid.T) { w.client.read(t, w, w.pick(t), rapid.IntRange(1, 20).Draw(t, "events")) }
		actions := []func(*rapid.T){
			w.propose, w.propose, w.propose, w.progress, w.elect, w.follow, w.follow, read, read, read, w.restore, w.crash, w.checkPayments,
		}
		for range 30 * rapid.IntRange(1, 8).Draw(t, "length") {
			actions[rapid.IntRange(0, len(actions)*64-1).Draw(t, "action")%len(actions)](t)
		}
		w.heal(t)
		w.checkPayments(t)
	})
}
