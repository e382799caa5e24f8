package chain

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/chain/internal/wide"
)

// mixedPayments has cards, passkeys and plain payments in turn.
func mixedPayments(n int) (payments []Payment) {
	for i := range n {
		p := must([]authenticator{secureChip, usualPasskey}[i%2].sign(Hash{1}, Address{7, byte(i), byte(i >> 8)}))
		if i%3 == 2 {
			p = p.Sign(Hash{1}, 2, 0, sampleSendKey)
		}
		payments = append(payments, p)
	}
	return payments
}

// cutByOwner checks payments as a door does, and puts them in a sub-block whatever the verdicts.
func cutByOwner(payments []Payment) (*SubBlock, []bool) {
	var pointers []*Payment
	for i := range payments {
		pointers = append(pointers, &payments[i])
	}
	sub, good := &SubBlock{Chain: Hash{1}, Lane: 2}, new(Batch).VerifyPayments(pointers)
	for _, p := range pointers {
		sub.Payments = append(sub.Payments, *p)
	}
	sub.Sign(sampleSendKey)
	return sub, good
}

func readHinted(message []byte) (*SubBlock, error) {
	sub, d := new(SubBlock), NewDecoder(message)
	sub.Read(d)
	sub.ReadHints(d)
	return sub, d.Finish()
}

func TestHintsTravelBesideASubBlockAndAreNoPartOfIt(t *testing.T) {
	onEitherProcessor(t, func(t *testing.T) {
		payments := mixedPayments(30)
		bare := SubBlock{Chain: Hash{1}, Lane: 2, Payments: slices.Clone(payments)}
		bare.Sign(sampleSendKey)
		sub, _ := cutByOwner(payments)
		got := must(readHinted(sub.AppendHints(sub.Append(nil))))
		if got.ID != bare.ID || !bytes.Equal(got.Encoded(), bare.Encoded()) || !bytes.Equal(got.Append(nil), bare.Encoded()) || !slices.Equal(payments, bare.Payments) {
			t.Error("hints change a sub-block, or a payment that the caller holds")
		}
		if !wide.Verifies {
			if len(sub.AppendHints(nil)) > 0 {
				t.Error("it sends hints that it does not have")
			}
			return
		}
		var batch Batch
		got.AddTo(&batch, sampleSendKey.Public())
		if len(batch.hinted.items) != 20 || !new(wide.Verifier).AllP256(batch.hinted.signatures) || got.Signatures() != 11+20*hintedP256Cost {
			t.Errorf("%d of 20 have a hint, or some are false, or they count as %d", len(batch.hinted.items), got.Signatures())
		}
	})
}

// spoilEndorsement leaves the send key's signature good.
func spoilEndorsement(p *Payment, way int) {
	e := p.endorsement()
	switch way {
	case 0: // good for crypto/ecdsa
		new(big.Int).Sub(p256Order, new(big.Int).SetBytes(e.Signature[32:])).FillBytes(e.Signature[32:])
	case 1:
		e.Key[0] = 6
	case 2:
		e.Key[64]++
	default:
		e.Signature[way]++
	}
	p.Endorse(e, sampleSendKey)
}

func TestNoHintChangesAVerdict(t *testing.T) {
	signed := mixedPayments(45)
	onEitherProcessor(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(9, 9))
		var batch Batch
		for round := range 60 {
			payments, want := slices.Clone(signed[:1+random.IntN(len(signed))]), []bool{}
			for i := range payments {
				spoiled := payments[i].takesHint() && random.IntN(30) < round%3
				if want = append(want, !spoiled); spoiled {
					spoilEndorsement(&payments[i], random.IntN(2)*random.IntN(60)+random.IntN(3))
				}
			}
			sub, atDoor := cutByOwner(payments)
			for i := range sub.Payments {
				p := &sub.Payments[i]
				if p.takesHint() && (!want[i] || random.IntN(10) < round%4) {
					p.hint = wide.Hint(random.IntN(3))
				}
				if p.AddTo(&batch); p.Verify() != want[i] {
					t.Fatalf("round %d: alone, payment %d is not as it was made", round, i)
				}
				batch.EndItem()
			}
			got := batch.VerifyItems()
			sub.AddTo(&batch, sampleSendKey.Public())
			if !slices.Equal(atDoor, want) || !slices.Equal(got, want) || batch.Verify() == slices.Contains(want, false) {
				t.Fatalf("round %d: want %v, but the door says %v, and a peer %v", round, want, atDoor, got)
			}
		}
	})
}

func FuzzHints(f *testing.F) {
	sub, _ := cutByOwner(mixedPayments(15))
	f.Add(sub.AppendHints(nil))
	f.Add(bytes.Repeat([]byte{1}, 10))
	f.Add([]byte{3})
	f.Fuzz(func(t *testing.T, hints []byte) {
		got, err := readHinted(slices.Concat(sub.Encoded(), hints))
		if wellFormed := len(hints) == 0 || len(hints) == 10 && slices.Max(hints) <= 2; wellFormed != (err == nil) {
			t.Fatalf("%x gives %v", hints, err)
		}
		if err == nil {
			var batch Batch
			if got.AddTo(&batch, sampleSendKey.Public()); got.ID != sub.ID || !batch.Verify() {
				t.Errorf("%x spoils a sub-block", hints)
			}
		}
	})
}

// BenchmarkSchemes is what a validator spends on decoding and checking a payment of another lane.
func BenchmarkSchemes(b *testing.B) {
	all := mixedPayments(6 * 256)
	for first, name := range []string{"p256", "webauthn", "ed25519"} {
		var payments []Payment
		for i := first; i < len(all); i += 6 {
			payments = append(payments, all[i])
		}
		sub, _ := cutByOwner(payments)
		for _, message := range [][]byte{sub.Encoded(), sub.AppendHints(sub.Append(nil))} {
			b.Run(fmt.Sprint(name, "/hints=", len(message) > len(sub.Encoded())), func(b *testing.B) {
				var batch Batch
				for b.Loop() {
					if must(readHinted(message)).AddTo(&batch, sampleSendKey.Public()); !batch.Verify() {
						b.Fatal("it does not verify")
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(payments)), "ns/payment")
				b.ReportMetric(float64(len(message)/len(payments)), "bytes")
			})
		}
	}
}
