package wide

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// An affine is a point in big integers. Its methods share no formula with the kernels or the library.
type affine struct{ x, y *big.Int }

var (
	bigOne  = big.NewInt(1)
	bigD    = over(big.NewInt(-121665), big.NewInt(121666))
	neutral = affine{new(big.Int), bigOne}
	base, _ = decode(littleEndian(over(big.NewInt(4), big.NewInt(5))))
)

func modPrime(v *big.Int) *big.Int { return v.Mod(v, prime) }
func plus(a, b *big.Int) *big.Int  { return modPrime(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int { return modPrime(new(big.Int).Sub(a, b)) }
func times(a, b *big.Int) *big.Int { return modPrime(new(big.Int).Mul(a, b)) }
func over(a, b *big.Int) *big.Int  { return times(a, new(big.Int).ModInverse(b, prime)) }

func fromBytes(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func decode(b [32]byte) (p affine, isPoint bool) {
	sign := uint(b[31] >> 7)
	b[31] &= 127
	p.y = modPrime(fromBytes(b[:]))
	squared := times(p.y, p.y)
	if p.x = new(big.Int).ModSqrt(over(minus(squared, bigOne), plus(times(bigD, squared), bigOne)), prime); p.x == nil {
		return p, false
	}
	if p.x.Bit(0) != sign {
		p = p.negated()
	}
	return p, true
}

func (p affine) negated() affine { return affine{minus(prime, p.x), p.y} }

func (p affine) equals(q affine) bool { return p.x.Cmp(q.x) == 0 && p.y.Cmp(q.y) == 0 }

func (p affine) plus(q affine) affine {
	xx, yy := times(p.x, q.x), times(p.y, q.y)
	twist := times(bigD, times(xx, yy))
	return affine{over(plus(times(p.x, q.y), times(p.y, q.x)), plus(bigOne, twist)), over(plus(yy, xx), minus(bigOne, twist))}
}

func (p affine) times(n *big.Int) affine {
	sum := neutral
	for bit := n.BitLen() - 1; bit >= 0; bit-- {
		if sum = sum.plus(sum); n.Bit(bit) == 1 {
			sum = sum.plus(p)
		}
	}
	return sum
}

func isGoodByZIP215(signed Signed) bool {
	key, keyIsPoint := decode(signed.Key)
	r, rIsPoint := decode(*signed.r())
	s, hash := fromBytes(signed.Signature[32:]), sha512.Sum512(slices.Concat(signed.r()[:], signed.Key[:], signed.Digest[:]))
	return keyIsPoint && rIsPoint && s.Cmp(number(order[:])) < 0 &&
		key.times(fromBytes(hash[:])).plus(r).plus(base.times(s).negated()).times(big.NewInt(8)).equals(neutral)
}

func TestVerdictsAgreeWithBigIntegers(t *testing.T) {
	v, random, odd := new(Verifier), rand.New(rand.NewPCG(5, 5)), oddEncodings()
	for i := range 96 {
		s := withTorsion([]byte{byte(i)}, uint8(random.IntN(64)))
		switch i / 8 % 4 {
		case 1:
			s = Signed{Key: odd[random.IntN(len(odd))]}
			*s.r() = odd[random.IntN(8)]
		case 2: // This satisfies the equation.
			*(*[32]byte)(s.Signature[32:]) = littleEndian(plus(fromBytes(s.Signature[32:]), number(order[:])))
		case 3:
			s.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
		}
		if got := agree(t, v, s, []int{7, 70, 230}[i%3], i%8); got != isGoodByZIP215(s) {
			t.Errorf("the verdict on %x is %v", s, got)
		}
	}
}

// What is no point would nearly always fail the equation too, so verdicts cannot show whether it is noticed.
func TestDecompressionAgreesWithBigIntegers(t *testing.T) {
	encodings := oddEncodings()
	for _, s := range honest()[:100] {
		encodings = append(encodings, s.Digest)
	}
	for x := range int64(100) { // The kernels may find so small an x with the prime added, which changes its sign bit.
		if y := new(big.Int).ModSqrt(over(big.NewInt(1+x*x), minus(bigOne, times(bigD, big.NewInt(x*x)))), prime); y != nil {
			encodings = append(encodings, littleEndian(y))
		}
	}
	v, random := new(Verifier), rand.New(rand.NewPCG(6, 6))
	v.points.resize(16)
	for range 100 {
		var group [8]Signed
		for lane := range group {
			group[lane].Key, *group[lane].r() = encodings[random.IntN(len(encodings))], encodings[random.IntN(len(encodings))]
		}
		for name := range eachKernelSet {
			points, sum := v.decompressor.decompress(&group, &v.points, 0, 8), identity
			v.addFrom(&kernels.curveKernels, &v.points, &sum, func(lane int) int { return lane })
			v.addFrom(&kernels.curveKernels, &v.points, &sum, func(lane int) int { return 8 + lane })
			for lane, s := range group {
				key, keyIsPoint := decode(s.Key)
				r, rIsPoint := decode(*s.r())
				if both := keyIsPoint && rIsPoint; points.has(lane) != both || both && !sum.affine(lane).equals(key.plus(r)) {
					t.Fatalf("%s misreads %x or %x", name, s.Key, *s.r())
				}
			}
		}
	}
}

func (p *point) affine(lane int) affine {
	return affine{over(p.x.value(lane), p.z.value(lane)), over(p.y.value(lane), p.z.value(lane))}
}

// extended returns the point in every lane, scaled so that the limbs of one coordinate are at their bounds.
func extended(a affine, random *rand.Rand) (p point) {
	places, values := []*element{&p.x, &p.y, &p.z, &p.t}, []*big.Int{a.x, a.y, bigOne, times(a.x, a.y)}
	for lane := range 8 {
		extreme := lane % 4
		for limb := range 5 {
			places[extreme][limb][lane] = []uint64{1, 1<<26 - 1, limbMask, limbMask + 1, maxLimb, maxLimb - 1<<26}[random.IntN(6)]
		}
		scale := over(places[extreme].value(lane), values[extreme])
		for i, place := range places {
			if i != extreme {
				place.set(lane, new(littleEndian(times(values[i], scale))))
			}
		}
	}
	return p
}

func TestPointsWithLimbsAtTheirBounds(t *testing.T) {
	random, a := rand.New(rand.NewPCG(7, 7)), base
	for range 100 {
		a = a.plus(a)
		for name := range eachKernelSet {
			doubled, added, less := extended(a, random), extended(a, random), extended(a, random)
			kernels.double(&doubled, 1)
			kernels.addPoints(&added, new(extended(base, random)))
			new(Verifier).addFrom(&kernels.curveKernels, minusBaseMultiples(), &less, func(int) int { return 1 })
			for got, want := range map[*point]affine{&doubled: a.plus(a), &added: a.plus(base), &less: a.plus(base.negated())} {
				for lane := range 8 {
					if !got.affine(lane).equals(want) || over(got.t.value(lane), got.z.value(lane)).Cmp(times(want.x, want.y)) != 0 {
						t.Fatalf("%s has %v in lane %d, want %v", name, got.affine(lane), lane, want)
					}
				}
			}
		}
	}
}

// Random scalars almost never carry through a whole word, or have one digit in every place.
func TestSumsOfScalarsWithExtremeDigits(t *testing.T) {
	v, random := new(Verifier), rand.New(rand.NewPCG(8, 8))
	for round := range 45 {
		width, count := 4+round%3*2, 1+random.IntN([]int{4, 256}[round%2])
		offset, firstWeight, total := digitOffset(width), random.IntN(count+1), new(big.Int)
		var scalars []signedDigits
		for i := range count {
			var s scalar
			for w := range s {
				s[w] = []uint64{0, 1<<64 - 1, offset[w], ^offset[w], -offset[w]}[random.IntN(5)]
			}
			if s[3] &= 1<<62 - 1; i >= firstWeight {
				s = scalar{s[0], s[1] & (1<<(weightBits-64) - 1)}
			}
			scalars = append(scalars, offset.plus(s))
			total.Add(total, new(big.Int).Mul(number(s[:]), big.NewInt(int64(i))))
		}
		want := base.negated().times(total)
		for name := range eachKernelSet {
			if v.pippenger.sum(&kernels.curveKernels, &v.sum, minusBaseMultiples(), scalars, firstWeight, width); !v.sum.affine(resultLane).equals(want) {
				t.Fatalf("%s has a wrong sum of %x in digits of %d bits", name, scalars, width)
			}
		}
	}
}
