package seal_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

// A table is four Sealers, which follow one chain as far as a test lets them.
type table struct {
	testing.TB
	*chaintest.Network
	chain   *chaintest.Node
	members []*member
	now     time.Duration
}

type member struct {
	*chaintest.Node
	*seal.Sealer
	table *table
	index chain.Validator
	inbox []seal.Received
	sent  [][]byte
	// newKey is as in seal.Standing.
	newKey bool
	// keys, if not nil, replace those of its seat.
	keys []chain.PrivateKey
	// These are its faults.
	down, rejoining, diskHangs, deaf, forges bool
	stopsAt                                  uint64
	cutFrom                                  *member
}

func newTable(t testing.TB) *table {
	net := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 0)
	b := &table{TB: t, Network: net, chain: net.NewNode(replica.Options{})}
	for v := range chain.Validator(4) {
		m := &member{Node: net.NewNode(replica.Options{}), table: b, index: v}
		m.Sealer, b.members = seal.New(m.Chain, m, seal.Note{Hash: m.Locked().Header.Hash}), append(b.members, m)
	}
	return b
}

func (m *member) Send(to chain.Validator, _ wire.Class, message []byte) {
	if m.sent = append(m.sent, message); m.forges {
		message = slices.Clone(message)
		message[len(message)-9]++
	}
	received, err := seal.Decode(m.index, message)
	if err != nil {
		m.table.Fatal(err)
	}
	if peer := m.table.members[to]; !peer.deaf && !peer.down && m.cutFrom != peer && peer.cutFrom != m {
		peer.inbox = append(peer.inbox, received)
	}
}

func (m *member) step() {
	inbox := m.inbox
	m.inbox = nil
	keys := m.keys
	if keys == nil {
		keys = m.table.ValidatorKeys[m.index:][:1]
	}
	m.Step(m.table.now, seal.Standing{Keys: keys, CaughtUp: !m.rejoining, NewKey: m.newKey, Committed: m.Locked().Header.Seq}, inbox)
	if !m.diskHangs && m.BeginSync() {
		m.Synced()
	}
}

// run gives all that are up the chain, and a few seconds.
func (b *table) run() {
	for range 40 {
		b.now += seal.Interval / 2
		for _, m := range b.members {
			if !m.down {
				m.FollowUpTo(b.chain, cmp.Or(m.stopsAt, b.chain.Tips().Shown.Seq))
				m.step()
			}
		}
	}
}

func (b *table) expectSealed(v int, seq uint64) {
	b.Helper()
	if got := b.members[v].Seals().Latest().Seq(); got != seq {
		b.Fatalf("validator %d has sealed up to %d, and not %d", v, got, seq)
	}
}

func TestNoSealComesFromAValidatorThatMayNotSign(t *testing.T) {
	for name, fault := range map[string]func(*member) *bool{
		"rejoining": func(m *member) *bool { return &m.rejoining },
		"unsynced":  func(m *member) *bool { return &m.diskHangs },
		"forging":   func(m *member) *bool { return &m.forges },
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			b.members[3].down, *fault(b.members[0]) = true, true
			final := b.chain.Finalize().Header.Seq
			if b.run(); b.members[1].Seals().Pledges() != nil {
				t.Fatal("its pledge has counted")
			}
			*fault(b.members[0]) = false
			b.run()
			b.expectSealed(1, final)
		})
	}
}

func TestAForgerDoesNotHoldTheOthersUp(t *testing.T) {
	b := newTable(t)
	b.members[0].forges = true
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(1, final)
}

func TestSignaturesGoRoundACutLink(t *testing.T) {
	b := newTable(t)
	b.members[3].down, b.members[0].cutFrom = true, b.members[1]
	final := b.chain.Finalize().Header.Seq
	b.run()
	for v := range 3 {
		b.expectSealed(v, final)
	}
}

func TestPledgesThatMakeNoSealAreKeptAsTestimony(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.members[2].down, b.members[3].down = true, true
	for range 4 {
		b.chain.Finalize()
		b.run()
	}
	m.Sealer, b.members[1].down, m.inbox = seal.New(m.Chain, m, m.Note()), true, nil
	for range 2 {
		b.chain.Finalize()
		b.run()
	}
	var voters []chain.Validator
	for _, a := range m.Seals().Testimony() {
		for _, vote := range a.Votes {
			voters = append(voters, vote.Voter)
		}
	}
	if !slices.Equal(voters, []chain.Validator{0, 1}) {
		t.Errorf("after a restart, it has kept the pledges of %v", voters)
	}
}

func TestOneThatMissedBothRoundsOfTheLastBlockIsSentItsSeal(t *testing.T) {
	b := newTable(t)
	b.members[0].deaf = true
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(0, 0)
	b.members[0].deaf = false
	b.run()
	b.expectSealed(0, final)
}

func TestNothingIsSignedAfterTheEndEvenIfItsSyncCameBefore(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	m.Finalize()
	m.step()
	if err := m.EndChain(); err != nil {
		t.Fatal(err)
	}
	if m.step(); len(m.sent) > 0 {
		t.Errorf("it has sent %x", m.sent)
	}
}

func TestAnEpochSealsNothingUntilItsHandover(t *testing.T) {
	b := newTable(t)
	b.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 2}, chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
	final := b.chain.Finalize().Header.Seq
	b.members[2].down, b.members[3].down = true, true
	b.run()
	b.expectSealed(0, 0)
	b.members[3].down, b.members[3].rejoining = false, true
	b.run()
	b.expectSealed(0, final)
}

func TestARemovedValidatorThatMissedItsLastBlockHandsOverOnAPathToIt(t *testing.T) {
	b := newTable(t)
	m := b.members[3]
	m.stopsAt = b.chain.Finalize().Header.Seq
	b.run()
	b.chain.Finalize()
	b.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 2}, chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
	final := b.chain.Finalize().Header.Seq
	if err := m.Epochs.Learn(b.chain.Network().ProofsAfter(0)...); err != nil {
		t.Fatal(err)
	}
	path := b.chain.Forks().AsRival(m.stopsAt).ToBase
	m.Seals().Handovers.TakePath(&chain.Ancestor{Seq: path.Seq, Hash: path.Hash})
	b.members[2].down, m.rejoining = true, true
	b.run()
	b.expectSealed(0, m.stopsAt)
	m.Seals().Handovers.TakePath(&path)
	b.run()
	b.expectSealed(0, final)
}

func TestAValidatorThatKnowsOfALaterEpochPledgesNothingInItsOwn(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.chain.Finalize()
	m.Follow(b.chain)
	m.step()
	b.chain.ChangeValidators(b.Rekey(3))
	if err := m.Epochs.Learn(b.chain.Network().ProofsAfter(0)...); err != nil {
		t.Fatal(err)
	}
	if m.step(); len(m.sent) > 0 {
		t.Errorf("it has sent %x", m.sent)
	}
	if m.step(); m.Seals().Handovers.To(1).Has(0) {
		t.Error("it has handed over, without the base")
	}
}

// Whatever a peer sends, a Sealer keeps nothing but what the honest ones have signed.
func FuzzSealer(f *testing.F) {
	prepare := func(t testing.TB) *table {
		b := newTable(t)
		b.chain.ChangeValidators(b.Rekey(3))
		b.chain.Finalize()
		return b
	}
	b := prepare(f)
	b.run()
	for _, message := range b.members[1].sent {
		f.Add(message)
	}
	sealed := b.members[1].Seals()
	f.Add(sealed.Latest().Append([]byte{seal.Kind, 2}))
	f.Add(chain.Equivocations{{First: *sealed.Latest(), Second: *sealed.Pledges(), Ancestor: new(chain.Ancestor)}}.Append(sealed.Testimony().Append([]byte{seal.Kind, 4})))
	f.Fuzz(func(t *testing.T, data []byte) {
		received, err := seal.Decode(1, data)
		if err != nil {
			return
		}
		b := prepare(t)
		m := b.members[0]
		m.Follow(b.chain)
		m.inbox = append(m.inbox, received)
		m.step()
		if seals := m.Seals(); seals.Latest() != nil || len(seals.Culprits()) > 0 || m.Network().VerifyHandover(seals.Handovers.To(1)) != nil {
			t.Fatal("it has believed the message")
		}
	})
}

func TestAnEmptyDiskFetchesAllHandoversAndSaysSoMeanwhile(t *testing.T) {
	for _, kept := range []bool{true, false} {
		b := newTable(t)
		m, holder := b.members[0], b.members[1]
		for range 80 {
			b.chain.ChangeValidators(b.Rekey(3))
		}
		holder.Follow(b.chain)
		for epoch := chain.Epoch(1); kept && epoch <= 80; epoch++ {
			if err := holder.Seals().Handovers.Take(b.chain.Handover(epoch, 4)); err != nil {
				t.Fatal(err)
			}
		}
		b.members[2].down, b.members[3].down = true, true
		m.Follow(b.chain)
		if m.step(); !m.Seals().Handovers.Awaited() {
			t.Error("it lacks the handovers, and does not say so")
		}
		if b.run(); kept && m.Seals().Handovers.Lacking() != nil {
			t.Errorf("after %v it lacks the handover to epoch %d", b.now, m.Seals().Handovers.Lacking().Epoch)
		}
		b.run()
		if b.run(); m.Seals().Handovers.Awaited() {
			t.Errorf("a peer has kept them: %t, and it still awaits them", kept)
		}
	}
}
