package seal_test

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestAValidatorThatLostItsDiskSealsOnlyWhereItCanHaveSignedNoRival(t *testing.T) {
	rival := seal.Note{Seq: 1, Hash: chain.Hash{1}}
	for name, test := range map[string]struct {
		note                         seal.Note
		newKey, othersSuffice, signs bool
	}{
		"it has pledged a rival":                 {note: rival, newKey: true},
		"it has pledged a rival, and maybe more": {note: seal.Note{Seq: 1, Hash: chain.Hash{1}, Partial: true}, newKey: true},
		"it may have pledged more":               {note: seal.Note{Hash: chain.Hash{1}, Partial: true}},
		"it may have, but its key is new":        {note: seal.Note{Hash: chain.Hash{1}, Partial: true}, newKey: true, signs: true},
		"it has no note":                         {},
		"it has no note, but its key is new":     {newKey: true, signs: true},
		"a supermajority has pledged its chain":  {note: rival, othersSuffice: true, signs: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			m := b.members[0]
			m.Sealer, m.newKey, b.members[3].down = seal.New(m.Chain, m, test.note), test.newKey, !test.othersSuffice
			for range 2 {
				b.chain.Finalize()
				b.run()
			}
			b.members[3].down = true
			final := b.chain.Finalize().Header
			if b.run(); !test.signs {
				b.expectSealed(1, 0)
			} else if b.expectSealed(1, final.Seq); m.Note().Hash != final.Hash {
				t.Errorf("its note is %+v", m.Note())
			}
			if m.Remembers() != test.signs {
				t.Errorf("it remembers: %t", m.Remembers())
			}
		})
	}
}

// Validators 2 and 3 may be sealing elsewhere with their old keys.
func TestNewKeysVouchForNobodyBeforeTheirHandover(t *testing.T) {
	for _, note := range []seal.Note{{}, {Seq: 1, Hash: chain.Hash{1}}} {
		b := newTable(t)
		m := b.members[0]
		b.chain.ChangeValidators(b.Rekey(2), b.Rekey(3))
		keys := slices.Clone(b.ValidatorKeys)
		keys[2], keys[3] = b.KeyOf(b.chain.Network().Key(2)), b.KeyOf(b.chain.Network().Key(3))
		b.ValidatorKeys = append(keys, b.ValidatorKeys...)
		m.Sealer, m.newKey = seal.New(m.Chain, m, note), true
		for range 3 {
			b.chain.Finalize()
			b.run()
		}
		if m.Sure() || m.Seals().Handovers.To(1).Has(0) {
			t.Errorf("with the note %+v, it has handed over", note)
		}
	}
}

func TestANewHostWithItsAnchorsNoteSealsBesideADeadValidator(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.chain.Finalize()
	b.run()
	m.Node = b.NewNode(replica.Options{})
	m.Sealer, b.members[3].down = seal.New(m.Chain, m, m.Note()), true
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(0, final)
}

func TestANewHostWithItsAnchorsNoteHandsOverWithoutADeadValidator(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.chain.Finalize()
	b.run()
	m.Node = b.NewNode(replica.Options{})
	m.Sealer, b.members[3].down = seal.New(m.Chain, m, m.Note()), true
	b.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(0, final)
}

func TestAValidatorThatReturnsInAPauseGetsTheLastSeal(t *testing.T) {
	b := newTable(t)
	b.members[3].down = true
	sealed := b.chain.Finalize().Header.Seq
	b.run()
	b.members[0].down, b.members[1].down, b.members[3].down = true, true, false
	for range 20 {
		b.chain.Finalize()
	}
	b.run()
	b.run()
	b.expectSealed(3, sealed)
}

func TestAValidatorGetsTheLastSealAsSoonAsSealingCountsAsPaused(t *testing.T) {
	b := newTable(t)
	b.members[3].down = true
	sealed := b.chain.Finalize().Header.Seq
	b.run()
	b.members[0].down, b.members[1].down, b.members[3].down = true, true, false
	for range 5 {
		b.chain.Finalize()
	}
	b.run()
	b.run()
	b.expectSealed(3, sealed)
}

func TestARemovedValidatorOnABackupHandsOverOnlyIfItsNoteLeadsToTheBase(t *testing.T) {
	for _, noted := range []string{"an ancestor", "the base", "a rival"} {
		b := newTable(t)
		m := b.members[3]
		m.stopsAt = b.chain.Finalize().Header.Seq
		b.run()
		pledged := b.chain.Finalize().Header
		b.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
		b.chain.Finalize()
		if noted == "the base" {
			pledged = b.chain.Network().Base
		}
		if noted == "a rival" {
			pledged.Hash[0]++
		}
		if err := m.Epochs.Learn(b.chain.Network().ProofsAfter(0)...); err != nil {
			t.Fatal(err)
		}
		m.Sealer, m.rejoining, b.members[2].down = seal.New(m.Chain, m, seal.Note{Seq: pledged.Seq, Hash: pledged.Hash}), true, true
		for _, from := range []uint64{m.stopsAt, pledged.Seq} {
			b.run()
			m.Seals().Handovers.TakePath(&b.chain.Forks().AsRival(from).ToBase)
		}
		if b.run(); m.Seals().Handovers.To(1).Has(3) == (noted == "a rival") {
			t.Errorf("with a note of %s, the handover is %+v", noted, m.Seals().Handovers.To(1))
		}
	}
}

func TestKnownIssueAHandoverCannotDoWithoutADeadValidatorAndALostNote(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.chain.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
	m.Sealer, m.newKey, b.members[3].down = seal.New(m.Chain, m, seal.Note{}), true, true
	b.run()
	act := b.chain.Network().WaiverAct(b.chain.Network().Committee)
	for _, key := range b.OperatorKeys {
		act.Approve(key)
	}
	if err := b.members[1].Seals().Handovers.Take(&chain.Handover{Epoch: 1, Waiver: &chain.EndProof{Act: act}}); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		b.chain.Finalize()
		b.run()
	}
	if m.Seals().Handovers.To(1).Has(0) {
		t.Error("a validator that may have sealed another side has handed over")
	}
	knownissue.Expect(t, "two votes are too few for a waiver", len(m.Seals().Handovers.To(1).Votes) == 2 && m.Seals().Latest().Seq() == 0)
}

// Keys 2 and 3 may have sealed another side. The newcomer has replaced 3, and 2 still has its seat.
func TestANewcomerDoesNotHandOverWithAFormerKeyThatItGetsLater(t *testing.T) {
	for _, former := range []chain.Validator{2, 3} {
		b := newTable(t)
		m, old, edit := b.members[3], b.ValidatorKeys[former], b.Rekey(3)
		b.chain.ChangeValidators(edit)
		m.Sealer, m.newKey, m.keys = seal.New(m.Chain, m, seal.Note{}), true, []chain.PrivateKey{b.KeyOf(edit.Key)}
		b.members[2].down, b.members[1].down = true, former == 2
		if b.run(); former == 2 { // With the vote of 3, the newcomer is sure before it gets the key.
			if err := m.Seals().Handovers.Take(&chain.Handover{Epoch: 1, Votes: b.chain.Handover(1, 4).Votes[3:]}); err != nil {
				t.Fatal(err)
			}
			b.run()
		}
		m.keys = append(m.keys, old)
		b.run()
		m.Sealer, m.newKey = seal.New(m.Chain, m, m.Note()), false
		if b.run(); m.Seals().Handovers.To(1).Has(former) {
			t.Errorf("it has handed over with key %d", former)
		}
	}
}

// Key 3 may have sealed another side, of which the note of validator 0 knows nothing.
func TestANoteDoesNotVouchForAnotherValidatorsKey(t *testing.T) {
	for _, given := range []string{"before its first step", "at a restart", "while it runs"} {
		b := newTable(t)
		m := b.members[0]
		if given != "before its first step" {
			b.chain.Finalize()
			b.run()
		}
		if given == "at a restart" {
			m.Sealer = seal.New(m.Chain, m, m.Note())
		}
		b.chain.ChangeValidators(b.Rekey(3))
		m.keys, b.members[3].down = []chain.PrivateKey{b.ValidatorKeys[3], b.ValidatorKeys[0]}, true
		if b.run(); m.Seals().Handovers.To(1).Has(3) || len(m.reportersAtTheEnd()) != 1 {
			t.Errorf("given that key %s, it has handed over with it, or would report for it", given)
		}
		if !m.Seals().Handovers.To(1).Has(0) {
			t.Errorf("given that key %s, it does not hand over with its own", given)
		}
	}
}

func TestAHostThatTakesOverAnotherSeatSealsOnlyOnceItIsVouchedFor(t *testing.T) {
	b := newTable(t)
	sealed := b.chain.Finalize().Header.Seq
	b.run()
	m := b.members[3]
	m.Sealer, b.members[0].down = seal.New(m.Chain, m, b.members[0].Note()), true
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(1, sealed)
	m.newKey = true
	b.run()
	b.expectSealed(1, final)
}

func (m *member) reportersAtTheEnd() []chain.PrivateKey {
	if err := m.EndChain(); err != nil {
		m.table.Fatal(err)
	}
	m.step()
	return m.Reporters()
}

func TestANewcomerDoesNotReportForAFormerKeyThatItGetsLater(t *testing.T) {
	for _, newcomer := range []bool{false, true} {
		b := newTable(t)
		m, edit := b.members[3], b.Rekey(3)
		b.chain.ChangeValidators(edit)
		both := []chain.PrivateKey{b.KeyOf(edit.Key), b.ValidatorKeys[3]}
		if m.keys = both; newcomer {
			m.Sealer, m.newKey, m.keys = seal.New(m.Chain, m, seal.Note{}), true, both[:1]
		}
		b.run()
		want := len(m.keys)
		m.keys = both
		if got := m.reportersAtTheEnd(); len(got) != want || got[0].Public() != edit.Key {
			t.Errorf("a host that began with %d keys reports for %v", want, got)
		}
	}
}

func TestAValidatorThatHasReportedSealsNothingAfterItLosesTheEnd(t *testing.T) {
	for _, backup := range []bool{false, true} {
		b := newTable(t)
		m, sealed := b.members[0], b.chain.Finalize().Header.Seq
		b.run()
		if m.diskHangs = true; m.reportersAtTheEnd() != nil {
			t.Error("it reports before its note is saved")
		}
		m.diskHangs = false
		if m.step(); len(m.Reporters()) != 1 {
			t.Fatal("it does not report")
		}
		note := m.Note()
		m.Node, note.Partial = b.NewNode(replica.Options{}), backup
		m.Sealer, m.newKey, b.members[3].down = seal.New(m.Chain, m, note), true, true
		b.chain.Finalize()
		b.run()
		b.expectSealed(1, sealed)
	}
}

func TestASnapshotDoesNotHideANotedRival(t *testing.T) {
	for _, test := range []struct{ partial, rival bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		b := newTable(t)
		m, pledged := b.members[0], b.chain.Finalize().Header
		if test.rival {
			pledged.Hash[0]++
		}
		for range 3 * ancestry.Width {
			b.chain.Finalize()
		}
		if err := m.RestoreFrom(b.chain); err != nil {
			t.Fatal(err)
		}
		m.Sealer, m.newKey, b.members[3].down = seal.New(m.Chain, m, seal.Note{Seq: pledged.Seq, Hash: pledged.Hash, Partial: test.partial}), true, true
		if b.run(); m.Sure() || m.Seals().Latest() != nil {
			t.Errorf("%+v: it signs without the hash at its note", test)
		}
		for id, wanted := m.AncestryLog().Want(); wanted; id, wanted = m.AncestryLog().Want() {
			if _, err := m.AncestryLog().Add(id, b.chain.Ancestry().FullTile(id)); err != nil {
				t.Fatal(err)
			}
		}
		b.chain.Finalize()
		if b.run(); (m.Seals().Latest() == nil) != test.rival {
			t.Errorf("%+v: with that hash, it has sealed up to %d", test, m.Seals().Latest().Seq())
		}
	}
}

func TestAnEndByRetiredOperatorsLeavesTheNoteWhenItLapses(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	b.chain.FinalizeActs(b.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{b.AccountKeys[0].Public()}}))
	if m.reportersAtTheEnd(); !m.Note().Ended() {
		t.Fatal("it has not noted the end")
	}
	b.members[3].down = true
	final := b.chain.Finalize().Header.Seq
	b.run()
	b.expectSealed(1, final)
}

// A liar and validators 0 and 1 may have sealed the rival. Validator 1 has kept its note, and 0 has lost its own.
func TestALostNoteBesideANotedRivalSealsNothing(t *testing.T) {
	b := newTable(t)
	m, voter := b.members[0], b.members[1]
	m.Sealer = seal.New(m.Chain, m, seal.Note{})
	voter.Sealer = seal.New(voter.Chain, voter, seal.Note{Seq: 1, Hash: chain.Hash{1}})
	b.chain.Finalize()
	b.run()
	b.expectSealed(0, 0)
}
