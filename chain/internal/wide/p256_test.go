package wide

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// A plainPoint is a point of P-256 as the standard library has it, with two zeros for infinity.
type plainPoint struct{ x, y *big.Int }

//nolint:staticcheck // Nothing else in the standard library adds and multiplies points.
func (p plainPoint) timesPlus(k *big.Int, q plainPoint) plainPoint {
	x, y := elliptic.P256().ScalarMult(p.x, p.y, modN(k).Bytes())
	x, y = elliptic.P256().Add(x, y, q.x, q.y)
	return plainPoint{x, y}
}

func (p plainPoint) times(k *big.Int) plainPoint { return p.timesPlus(k, plainInfinity) }
func (p plainPoint) hint() Hint                  { return EvenY + Hint(p.y.Bit(0)) }

var plainBase, plainInfinity = plainPoint{p256Curve.Gx, p256Curve.Gy}, plainPoint{new(big.Int), new(big.Int)}

func modN(v *big.Int) *big.Int            { return new(big.Int).Mod(v, p256Curve.N) }
func timesN(a, b *big.Int) *big.Int       { return modN(new(big.Int).Mul(a, b)) }
func overN(a, b *big.Int) *big.Int        { return timesN(a, new(big.Int).ModInverse(b, p256Curve.N)) }
func beside(a *big.Int, b int64) *big.Int { return new(big.Int).Add(a, big.NewInt(b)) }
func negative(a *big.Int) *big.Int        { return new(big.Int).Neg(a) }

func hashed(seed ...any) *big.Int {
	hash := sha256.Sum256(fmt.Append(nil, seed...))
	return new(big.Int).SetBytes(hash[:])
}

// pointFrom returns the first point whose x is at least this.
func pointFrom(x *big.Int, step int64) plainPoint {
	for ; ; x = beside(x, step) {
		if _, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{2}, x.FillBytes(make([]byte, 32))...)); y != nil {
			return plainPoint{x, y}
		}
	}
}

func p256Signed(key plainPoint, e, r, s *big.Int, hint Hint) (signed P256Signed) {
	for i, v := range []*big.Int{key.x, key.y, r, s, e} {
		v.FillBytes([][]byte{signed.Key[:32], signed.Key[32:], signed.Signature[:32], signed.Signature[32:], signed.Hash[:]}[i])
	}
	signed.Hint = hint
	return signed
}

// signP256 signs with a secret d and a nonce k.
func signP256(d, k, e *big.Int) P256Signed {
	R := plainBase.times(k)
	return p256Signed(plainBase.times(d), e, modN(R.x), overN(new(big.Int).Add(e, timesN(R.x, d)), k), R.hint())
}

// recovered returns a signature that leads to R, under whatever key that takes. It has r in it, even if R's x is another.
func recovered(R plainPoint, e, r, s *big.Int) P256Signed {
	return p256Signed(R.timesPlus(overN(s, r), plainBase.times(overN(negative(e), r))), e, r, s, R.hint())
}

var honestP256 = sync.OnceValue(func() []P256Signed {
	all := make([]P256Signed, 2200)
	for i := range all {
		all[i] = signP256(hashed("key", i), hashed("nonce", i), hashed("hash", i))
	}
	return all
})

// byLibrary returns the library's verdict, and the hint with which a batch should pass.
func byLibrary(s *P256Signed) (good bool, hint Hint) {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), append([]byte{4}, s.Key[:]...))
	r, divisor := s.r().number(), s.s().number()
	if err != nil || !ecdsa.Verify(key, s.Hash[:], r, divisor) {
		return false, NoHint
	}
	Q := plainPoint{new(big.Int).SetBytes(s.Key[:32]), new(big.Int).SetBytes(s.Key[32:])}
	R := Q.timesPlus(overN(r, divisor), plainBase.times(overN(new(big.Int).SetBytes(s.Hash[:]), divisor)))
	if R.x.Cmp(r) != 0 {
		return true, NoHint
	}
	return true, R.hint()
}

// agreeP256 puts a signature among honest ones, checks both methods against the library with either hint, and returns the verdict.
func agreeP256(t *testing.T, v *Verifier, s P256Signed, others, place int) bool {
	t.Helper()
	want, hint := byLibrary(&s)
	all := slices.Insert(slices.Clone(honestP256()[others:2*others]), place, s)
	wantNear := slices.Clone(all[place&^7 : min(place&^7+9, len(all))])
	wants := slices.Repeat([]bool{true}, len(wantNear))
	wants[place%8], wantNear[place%8].Hint = want, hint
	for name := range eachKernelSet {
		for _, all[place].Hint = range []Hint{EvenY, OddY} {
			if got := v.AllP256(all); got != (all[place].Hint == hint) {
				t.Fatalf("%s: at %d of %d, AllP256 says %v of %x, whose hint is %d", name, place, len(all), got, all[place], hint)
			}
		}
		near := slices.Clone(wantNear)
		for i := range near {
			near[i].Hint = Hint((i + others) % 4)
		}
		if got := v.EachP256(nil, near); !slices.Equal(got, wants) || !slices.Equal(near, wantNear) {
			t.Fatalf("%s: EachP256 says %v, want %v, or gives a false hint, with %x", name, got, wants, s)
		}
	}
	return want
}

func TestOneFlippedBitSpoilsAP256BatchOfAnySize(t *testing.T) {
	v, random := new(Verifier), rand.New(rand.NewPCG(1, 1))
	for n := 0; n < 530; n += 1 + n/70*6 {
		s := honestP256()[n]
		if !agreeP256(t, v, s, n, random.IntN(n+1)) {
			t.Fatalf("%x is bad", s)
		}
		[][]byte{s.Key[:], s.Hash[:], s.Signature[:32], s.Signature[32:]}[random.IntN(4)][random.IntN(32)] ^= 1 << random.IntN(8)
		if agreeP256(t, v, s, n, random.IntN(n+1)) {
			t.Fatalf("%x is good", s)
		}
	}
}

// BenchmarkP256Kernels is for comparing each kernel with its count of instructions.
func BenchmarkP256Kernels(b *testing.B) {
	v, picks := new(Verifier), make([][8]uint32, 100)
	for name := range eachKernelSet {
		k := &kernels.p256
		v.sum, v.term = infinity, infinity
		for kernel, hundred := range map[string]func(){
			"addRows":    func() { k.addRows(&v.sum, &baseMultiples().rows[0], &picks[0], 100) },
			"double":     func() { k.double(&v.sum, 100) },
			"squarePair": func() { k.squarePair(&v.p256.base, &v.p256.base, 100) },
			"addPoints": func() {
				for range 100 {
					k.addPoints(&v.sum, &v.term)
				}
			},
		} {
			b.Run(name+"/"+kernel, func(b *testing.B) {
				for b.Loop() {
					hundred()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(100*b.N), "ns/step")
			})
		}
	}
}

func BenchmarkP256(b *testing.B) {
	all, v := slices.Clone(honestP256()), new(Verifier)
	measure := func(name string, n int, check func(some []P256Signed) bool) {
		b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
			for b.Loop() {
				if !check(all[rand.N(len(all)-n):][:n]) {
					b.Fatal("good signatures were refused")
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/signature")
		})
	}
	measure("library", 1, func(some []P256Signed) bool {
		key, _ := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), append([]byte{4}, some[0].Key[:]...))
		return ecdsa.Verify(key, some[0].Hash[:], some[0].r().number(), some[0].s().number())
	})
	for name := range eachKernelSet {
		for _, n := range []int{8, 16, 64, 128, 256, 512, 2048} {
			measure(name+"/hinted", n, v.AllP256)
		}
		for _, n := range []int{8, 128} {
			measure(name+"/each", n, func(some []P256Signed) bool { return v.EachP256(nil, some)[0] })
		}
	}
}
