package chain

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
)

// testEveryByteIsSigned changes each byte in turn, and wants the value refused each time.
func testEveryByteIsSigned[T any, P codable[T]](t *testing.T, value P, verify func(P) bool) {
	if !verify(value) {
		t.Fatalf("the true %T was refused", value)
	}
	for i := range value.Append(nil) {
		data := value.Append(nil)
		data[i] ^= 1
		if changed, err := Decode[T, P](data); err == nil && verify(changed) {
			t.Errorf("byte %d of a %T can be changed", i, value)
		}
	}
}

func TestSignaturesCoverEveryByte(t *testing.T) {
	s := newSample()
	testEveryByteIsSigned(t, &s.whole.SubBlocks[0].Payments[0], (*Payment).Verify)
	testEveryByteIsSigned(t, &s.whole.Partial, func(p *Partial) bool { return s.network.VerifyHeader(&p.Header) == nil })
	testEveryByteIsSigned(t, s.certificate(s.headers[0]), func(c *Certificate) bool { return s.network.VerifyCertificate(c) == nil })
	var batch Batch // used again after failures too
	verify := func(sub *SubBlock) bool {
		sub.AddTo(&batch, s.network.Validators[2])
		return batch.Verify()
	}
	testEveryByteIsSigned(t, s.whole.SubBlocks[0], verify)
	if !verify(s.whole.SubBlocks[0]) || batch.Len() != 0 || !batch.Verify() {
		t.Error("a batch was not left empty")
	}
}

func TestSignaturesArePlainEd25519(t *testing.T) {
	secret, digest := seed(5), Hash{6}
	key, standard := NewKey(secret), ed25519.NewKeyFromSeed(secret[:])
	if key.Sign(digest) != Signature(ed25519.Sign(standard, digest[:])) || key.Public() != PublicKey(standard[32:]) || key.Seed() != secret {
		t.Fatal("the standard library disagrees")
	}
}

// Libraries differ on these, and validators that differed would fork.
func TestBatchAndSingleChecksAgreeOnOddPoints(t *testing.T) { onEitherProcessor(t, testOddPoints) }

func testOddPoints(t *testing.T) {
	others := goodSignatures(250)
	identity, orderFour := [32]byte{1}, [32]byte{}
	unreduced := [32]byte(append(append([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f)) // the identity, as y = p + 1
	offCurve := [32]byte{2}
	groupOrder := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	for i, c := range []struct {
		key, r, s [32]byte
		want      bool
	}{
		{key: identity, r: orderFour, want: true},
		{key: orderFour, r: identity, want: true},
		{key: unreduced, r: unreduced, want: true},
		{key: offCurve, r: identity},
		{key: identity, r: identity, s: groupOrder},
	} {
		signature := Signature(append(c.r[:], c.s[:]...))
		for _, count := range []int{0, 1, 8, 30, len(others)} {
			var whole, forged Batch
			for _, batch := range []*Batch{&whole, &forged} {
				batch.Add(c.key, Hash{}, signature)
				for _, s := range others[:count] {
					batch.Add(s.Key, s.Digest, s.Signature)
				}
			}
			forged.EndItem()
			forged.Add(others[0].Key, Hash{}, others[0].Signature)
			forged.EndItem()
			if got := [3]bool{PublicKey(c.key).Verify(Hash{}, signature), whole.Verify(), forged.VerifyItems()[0]}; got != [3]bool{c.want, c.want, c.want} {
				t.Errorf("case %d alone, among %d, and beside a forgery: %v, want %v", i, count, got, c.want)
			}
		}
	}
}

func TestACertificateNeedsAMajorityOnOneBallot(t *testing.T) {
	s := newSample()
	later := s.headers[0]
	later.Term = Round(2).Term(2)
	for name, spoil := range map[string]func(c *Certificate){
		"half":         func(c *Certificate) { c.Votes = c.Votes[:2] },
		"a vote twice": func(c *Certificate) { c.Votes[1] = c.Votes[0] },
		"a stranger":   func(c *Certificate) { c.Votes[2].Voter = 4 },
		"two terms":    func(c *Certificate) { c.Votes[2] = s.certificate(later).Votes[2] },
	} {
		c := s.certificate(s.headers[0])
		if spoil(c); !errors.Is(s.network.VerifyCertificate(c), ErrSignature) {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestNothingCarriesOverToAnotherChain(t *testing.T) {
	s := newSample()
	g := s.network.Genesis
	g.Name += "2"
	other := must(NewNetwork(g))
	if other.VerifyHeader(&s.headers[0]) == nil || other.VerifyCertificate(s.certificate(s.headers[0])) == nil {
		t.Fatal("the same keys' signatures were accepted")
	}
}

func TestOnlyATermsOwnerMayPropose(t *testing.T) {
	s := newSample()
	for term, want := range map[Term]bool{Round(9).Term(3): true, Round(9).Term(2): false, Round(9).Term(4): false, Round(9).Start(): false} {
		h := Header{Term: term}
		if h.Sign(s.network.ID, s.validators[3]); (s.network.VerifyHeader(&h) == nil) != want || term.Round() != 9 {
			t.Errorf("validator 3 may sign in term %d: want %v", term, want)
		}
	}
}

func TestAGenesisNeedsDistinctValidators(t *testing.T) {
	many := make([]PublicKey, MaxValidators+1)
	for i := range many {
		many[i][0] = byte(i)
	}
	for _, validators := range [][]PublicKey{nil, many, {many[1], many[2], many[1]}} {
		if _, err := NewNetwork(Genesis{Validators: validators}); err == nil {
			t.Errorf("%d validators were accepted", len(validators))
		}
	}
}
