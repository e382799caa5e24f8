package seal_test

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/seal"
)

func TestAValidatorThatLostItsDiskSealsOnlyWhereItCanHaveSignedNoRival(t *testing.T) {
	rival := seal.Note{Seq: 1, Hash: chain.Hash{1}}
	for name, test := range map[string]struct {
		note                            seal.Note
		undivided, othersSuffice, signs bool
	}{
		"it has pledged a rival":                {note: rival, undivided: true},
		"it has no note":                        {},
		"it has no note, and all are with it":   {undivided: true, signs: true},
		"a supermajority has pledged its chain": {note: rival, othersSuffice: true, signs: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTable(t)
			m := b.members[0]
			m.Sealer, m.undivided, b.members[3].down = seal.New(m.Reader, m, test.note), test.undivided, !test.othersSuffice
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
		m.Sealer, m.undivided = seal.New(m.Reader, m, note), true
		for range 3 {
			b.chain.Finalize()
			b.run()
		}
		if m.Sure() || m.Seals().Handovers.To(1).Has(0) {
			t.Errorf("with the note %+v, it has handed over", note)
		}
	}
}

// Validator 3 and one liar may have sealed another side with this key.
func TestKnownIssueANewHostBesideADeadValidatorPausesSealing(t *testing.T) {
	b := newTable(t)
	m := b.members[0]
	m.Sealer, b.members[3].down = seal.New(m.Reader, m, seal.Note{}), true
	for range 3 {
		b.chain.Finalize()
		b.run()
	}
	knownissue.Expect(t, "three of four seal nothing", m.Seals().Latest().Seq() == 0)
}
