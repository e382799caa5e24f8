package chain

import (
	"slices"
	"testing"
)

func TestAnAccumulatorHasTheRootOfTheWholeTree(t *testing.T) {
	var leaves []Hash
	var a Accumulator
	for i := range byte(70) {
		a.With(Hash{0xff}) // a rival branch must leave no trace
		if a.Root() != NewTree(leaves).Root() {
			t.Fatalf("the roots of %d leaves differ", i)
		}
		leaves, a = append(leaves, seed(i)), a.With(seed(i))
	}
}

func TestALockProofReachesOnlyWhatWasCertified(t *testing.T) {
	s := newSample()
	anchor := Anchor{Headers: s.headers[1:], Certificate: s.certificate(s.headers[2])}
	for name, proof := range map[string]LockProof{
		"by its certificate": {Ancestor{Seq: 3, Hash: s.headers[2].Hash}, Anchor{Certificate: anchor.Certificate}},
		"by its header":      {Ancestor{Seq: 2, Hash: s.headers[1].Hash}, anchor},
		"by its child":       {Ancestor{Seq: 1, Hash: s.headers[0].Hash}, anchor},
		"by a path":          s.fork().First,
	} {
		if err := proof.Verify(s.network); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for change, edit := range map[string]func(*LockProof){
			"a later seq":    func(p *LockProof) { p.Seq++ },
			"an earlier seq": func(p *LockProof) { p.Seq-- },
			"another hash":   func(p *LockProof) { p.Hash[0]++ },
			"a longer path":  func(p *LockProof) { p.Path = append(slices.Clip(p.Path), Hash{}) },
			"no certificate": func(p *LockProof) { p.Certificate = nil },
			"a minority":     func(p *LockProof) { p.Certificate = &Certificate{p.Certificate.Ballot, p.Certificate.Votes[1:]} },
		} {
			altered := proof
			if edit(&altered); altered.Verify(s.network) == nil {
				t.Errorf("%s: it holds with %s", name, change)
			}
		}
	}
}

func TestEvidenceOfAForkNeedsTwoTrueSidesThatConflict(t *testing.T) {
	s := newSample()
	fork := s.fork()
	encoded := fork.Append(nil)
	if err := must(Decode[Fork](encoded)).Verify(s.network); err != nil {
		t.Fatal(err)
	}
	for i := range encoded {
		altered := slices.Clone(encoded)
		altered[i] ^= 1
		if f, err := Decode[Fork](altered); err == nil && f.Verify(s.network) == nil {
			t.Errorf("byte %d of %d can be changed", i, len(encoded))
		}
	}
	later := LockProof{Ancestor{Seq: 3, Hash: s.headers[2].Hash}, fork.First.Anchor}
	for _, second := range []LockProof{fork.First, later} {
		if (&Fork{fork.First, second}).Verify(s.network) == nil {
			t.Errorf("one chain conflicts with itself at %d", second.Seq)
		}
	}
}
