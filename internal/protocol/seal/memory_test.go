package seal_test

import (
	"testing"

	"kestrel/chain"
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
