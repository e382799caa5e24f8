package wide

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func small(n int64) *big.Int        { return big.NewInt(n) }
func power(bit uint) *big.Int       { return new(big.Int).Lsh(small(1), bit) }
func modP256(v *big.Int) *big.Int   { return new(big.Int).Mod(v, p256Curve.P) }
func timesP(a, b *big.Int) *big.Int { return modP256(new(big.Int).Mul(a, b)) }

var outOfMontgomery = new(big.Int).ModInverse(power(260), p256Curve.P)

func (e *element) p256Value(lane int) *big.Int {
	return timesP(inRadix(52, []uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}), outOfMontgomery)
}

// setLimbs takes any number below 2^257 as it is.
func (e *element) setLimbs(lane int, v *big.Int) {
	for i := range e {
		e[i][lane] = new(big.Int).And(new(big.Int).Rsh(v, uint(52*i)), small(p256LimbMask)).Uint64()
	}
}

// edgeElement has limbs at their bounds, and numbers beside the multiples of the prime.
func edgeElement(random *rand.Rand) (e element) {
	for lane := range 8 {
		for i := range e {
			e[i][lane] = []uint64{0, 1, p256LimbMask, p256LimbMask, 1<<26 - 1, 1 << 26, p256ZeroForms[1][i], random.Uint64() & p256LimbMask}[random.IntN(8)]
		}
		if e[4][lane] &= maxP256Top; random.IntN(4) == 0 {
			v := beside(new(big.Int).Mul(p256Curve.P, small(random.Int64N(3))), random.Int64N(3)-1)
			e.setLimbs(lane, v.Abs(v))
		}
	}
	return e
}

func TestTheFieldOfP256AtItsBounds(t *testing.T) {
	for name := range eachKernelSet {
		k, random := &kernels.p256, rand.New(rand.NewPCG(5, 5))
		for round := range 2000 {
			in, out := pair{edgeElement(random), edgeElement(random)}, pair{}
			check := func(operation string, want func(z, a, b *big.Int) *big.Int, second int) {
				for lane := range 8 {
					v := modP256(want(new(big.Int), in[0].p256Value(lane), in[second].p256Value(lane)))
					if v.Cmp(out[0].p256Value(lane)) != 0 || out[0].p256Zeros().has(lane) != (v.Sign() == 0) ||
						v.Sign() != 0 && new(p256Field).odd(&out[0]).has(lane) != (v.Bit(0) == 1) {
						t.Fatalf("%s: %s is wrong in lane %d of %x", name, operation, lane, in)
					}
				}
			}
			k.multiply(&out[0], &in[0], &in[1])
			check("multiply", (*big.Int).Mul, 1)
			k.add(&out[0], &in[0], &in[1])
			check("add", (*big.Int).Add, 1)
			k.subtract(&out[0], &in[0], &in[1])
			check("subtract", (*big.Int).Sub, 1)
			k.squarePair(&out, &in, 1)
			check("squarePair", (*big.Int).Mul, 0)
			if out[0] = in[0]; round < 50 {
				check("nothing", func(_, a, _ *big.Int) *big.Int { return a }, 0)
				new(p256Field).invert(&out[0])
				check("invert", func(z, a, _ *big.Int) *big.Int { return z.Exp(a, beside(p256Curve.P, -2), p256Curve.P) }, 0)
			}
		}
	}
}

func TestScalarsOfP256AtTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	draw := func() (s scalar) {
		for i := range s {
			s[i] = []uint64{0, 1, math.MaxUint64, p256Order[i], p256Order[i] - 1, 0x7f7f7f7f7f7f7f7f, 0x7777777777777777, random.Uint64()}[random.IntN(8)]
		}
		return s
	}
	for range 20_000 {
		whole, a, b := draw(), modN(draw().number()), modN(draw().number())
		if got := multiplyModN(scalarOf(a), whole).number(); got.Cmp(overN(timesN(a, whole.number()), power(256))) != 0 {
			t.Fatalf("%x × %x is not %x", a, whole, got)
		}
		if got := subtractModN(scalarOf(a), scalarOf(b)).number(); got.Cmp(modN(new(big.Int).Sub(a, b))) != 0 {
			t.Fatalf("%x - %x is not %x", a, b, got)
		}
		for _, width := range []int{4, 6, 8} {
			offset := digitOffset(width)
			digits := offset.plusModulo(scalarOf(a), &p256Order)
			if digits[4] != offset[4] || modN(new(big.Int).Sub(number(digits[:]), number(offset[:]))).Cmp(a) != 0 {
				t.Fatalf("%x has the digits %x", a, digits)
			}
		}
	}
}

// projective gives each point a z with limbs at their bounds, and adds the prime to some coordinates.
func projective(points []plainPoint, random *rand.Rand) (p point) {
	p.z = edgeElement(random)
	blendElementByWords(&p.z, &p256One, int(p.z.p256Zeros()))
	for lane, q := range points {
		z := timesP(p.z.p256Value(lane), power(260))
		set := func(e *element, v *big.Int) {
			e.setLimbs(lane, new(big.Int).Add(timesP(v, z), new(big.Int).Mul(p256Curve.P, small(random.Int64N(2)))))
		}
		set(&p.x, q.x)
		if set(&p.y, q.y); q.y.Sign() == 0 {
			set(&p.y, small(1))
			set(&p.z, small(0))
		}
	}
	return p
}

func (p *point) isP256(lane int, q plainPoint) bool {
	x, y, z := p.x.p256Value(lane), p.y.p256Value(lane), p.z.p256Value(lane)
	if q.y.Sign() == 0 {
		return x.Sign() == 0 && y.Sign() != 0 && z.Sign() == 0
	}
	return z.Sign() != 0 && x.Cmp(timesP(q.x, z)) == 0 && y.Cmp(timesP(q.y, z)) == 0
}

func TestSumsOfEqualOppositeAndInfinitePoints(t *testing.T) {
	for name := range eachKernelSet {
		k, random, v := &kernels.p256, rand.New(rand.NewPCG(7, 7)), new(Verifier)
		v.points.resize(8)
		for round := range 100 {
			var first, second []plainPoint
			keys, origin := make([]P256Signed, 8), []plainPoint{plainBase, pointFrom(small(0), 1), pointFrom(beside(p256Curve.P, -1), -1), plainBase.times(hashed(round))}[round%4]
			for lane := range 8 {
				first, second = append(first, origin.times(small(random.Int64N(5)-2))), append(second, origin.times(small(random.Int64N(5)-2)))
				keys[lane] = p256Signed(origin, small(1), small(1), small(1), NoHint)
			}
			v.p256.load(keys, 0, &v.points, 0, &v.p256.rs[0])
			doubled, q := projective(first, random), projective(second, random)
			added, mixed, picks, doublings := doubled, doubled, [8]uint32{0, 1, 2, 3, 4, 5, 6, 7}, 1+round%3
			k.double(&doubled, doublings)
			k.addPoints(&added, &q)
			k.addRows(&mixed, &v.points.rows[0], &picks, 1)
			for lane, p := range first {
				if !doubled.isP256(lane, p.times(power(uint(doublings)))) || !added.isP256(lane, p.timesPlus(small(1), second[lane])) ||
					!mixed.isP256(lane, origin.timesPlus(small(int64(1-lane%2*2)), p)) {
					t.Fatalf("%s is wrong in lane %d of round %d", name, lane, round)
				}
			}
		}
	}
}

// oddP256 returns signatures that are good or bad for a rare reason.
func oddP256() (good, bad []P256Signed) {
	n, p, e, s := p256Curve.N, p256Curve.P, hashed("e"), modN(hashed("s"))
	edges := []*big.Int{small(1), small(2), small(16), beside(n, -1), beside(n, -2), new(big.Int).Rsh(n, 1), power(255), power(128), everyByte.number()}
	// Small multiples of G meet the ladder's own, as equal and opposite points, and its sum passes through infinity.
	for _, d := range edges {
		for _, u1 := range append(edges, small(0)) {
			for _, u2 := range []*big.Int{small(1), beside(n, -1), u1, overN(u1, d), overN(negative(u1), d), overN(beside(negative(u1), 1), d)} {
				if modN(u2).Sign() == 0 {
					continue
				}
				R, list := plainBase.times(new(big.Int).Add(u1, timesN(u2, d))), &good
				r := modN(R.x)
				if r.Sign() == 0 { // R is infinity, whose x is zero times any r.
					r, list = p256Curve.Gx, &bad
				}
				*list = append(*list, p256Signed(plainBase.times(d), timesN(u1, overN(r, u2)), r, overN(r, u2), NoHint))
			}
		}
	}
	for _, hash := range []*big.Int{small(0), n, beside(n, 1), p, beside(power(256), -1)} {
		good = append(good, signP256(s, s, hash))
	}
	// An x from the order on counts as itself less the order. But r must be reduced, and r + n must not wrap.
	least, largest, above, under := pointFrom(small(1), 1), pointFrom(beside(p, -1), -1), pointFrom(beside(n, 1), 1), pointFrom(beside(n, -1), -1)
	for _, R := range []plainPoint{least, largest, above, under} {
		good = append(good, recovered(R, e, modN(R.x), s), recovered(R, e, modN(R.x), small(1)), recovered(R, e, modN(R.x), beside(n, -1)))
		unreducedS := recovered(R, e, modN(R.x), small(1))
		beside(n, 1).FillBytes(unreducedS.Signature[32:])
		bad = append(bad, unreducedS)
	}
	for _, R := range []plainPoint{least, pointFrom(small(0), 1)} {
		bad = append(bad, recovered(R, e, new(big.Int).Add(R.x, p256Gap.number()), s))
	}
	bad = append(bad, recovered(above, e, above.x, s), recovered(largest, e, largest.x, s), recovered(least, e, new(big.Int).Add(least.x, n), s))
	// Each number out of its range, or zero.
	honest := honestP256()[0]
	for _, v := range []*big.Int{small(0), n, p, beside(power(256), -1)} {
		for at := range 4 {
			changed := honest
			v.FillBytes([][]byte{changed.Key[:32], changed.Key[32:], changed.Signature[:32], changed.Signature[32:]}[at])
			bad = append(bad, changed)
		}
	}
	// With e = 0 and s = r, R is the key. So these hold for any key, unless its coordinates and its curve are checked.
	selfSigned := func(x, y, r *big.Int) P256Signed { return p256Signed(plainPoint{x, y}, small(0), r, r, NoHint) }
	good = append(good, selfSigned(least.x, least.y, least.x))
	bad = append(bad, selfSigned(new(big.Int).Add(least.x, p), least.y, least.x), selfSigned(least.x, beside(least.y, 1), least.x), selfSigned(small(0), small(0), small(1)))
	// An s that is out of range must not pass for 1.
	for _, outOfRange := range []*big.Int{small(0), n} {
		changed := recovered(least, e, least.x, small(1))
		outOfRange.FillBytes(changed.Signature[32:])
		bad = append(bad, changed)
	}
	// The y of this point is 1, so y + p fits its 32 bytes.
	x, _ := new(big.Int).SetString("09e78d4ef60d05f750f6636209092bc43cbdd6b47e11a9de20a9feb2a50bb96c", 16)
	return append(good, selfSigned(x, small(1), x)), append(bad, selfSigned(x, beside(p, 1), x))
}

func TestOddP256SignaturesAgreeWithTheLibrary(t *testing.T) {
	v := new(Verifier)
	good, bad := oddP256()
	for i, s := range slices.Concat(good, bad) {
		if others := i % 19; agreeP256(t, v, s, others, i%(others+1)) != (i < len(good)) {
			t.Errorf("case %d of %d and %d is not what it was meant to be: %x", i, len(good), len(bad), s)
		}
	}
}

// In these batches the running sums meet the points that are added to them, and their negatives.
func TestABatchOfEqualAndOppositePoints(t *testing.T) {
	v, random := new(Verifier), rand.New(rand.NewPCG(8, 8))
	for _, n := range []int{2, 15, 16, 17, 60, 210, 600} {
		var related []P256Signed
		for i := range n {
			sign := func() *big.Int { return small([]int64{1, -1, 2, -2}[random.IntN(4)]) }
			related = append(related, signP256(sign(), modN(sign()), hashed(i%3)))
		}
		for name := range eachKernelSet {
			for _, all := range [][]P256Signed{related, slices.Repeat(related[:1], n)} {
				if !v.AllP256(all) || slices.Contains(v.EachP256(nil, slices.Clone(all)), false) {
					t.Errorf("%s refused some of %d good signatures", name, n)
				}
			}
		}
	}
}

func TestErrorsOfP256DoNotCancel(t *testing.T) {
	d, k, e := hashed("d"), modN(hashed("k")), modN(hashed("e"))
	signed := signP256(d, k, e)
	with := func(hash *big.Int, hint Hint) P256Signed {
		s := signed
		hash.FillBytes(s.Hash[:])
		s.Hint = hint
		return s
	}
	negated := signed
	modN(negative(signed.s().number())).FillBytes(negated.Signature[32:])
	falseHint := with(e, EvenY+OddY-signed.Hint)
	v := new(Verifier)
	for name := range eachKernelSet {
		// The first pair is off by G / s each way, and the second, whose hints are false, by 2R.
		for _, pair := range [][2]P256Signed{{with(beside(e, 1), signed.Hint), with(beside(e, -1), signed.Hint)}, {falseHint, negated}} {
			for _, distance := range []int{1, 2, 8, 16, 64, 256} {
				if v.AllP256(slices.Concat(pair[:1], honestP256()[:distance-1], pair[1:])) {
					t.Errorf("%s took two errors that are %d apart", name, distance)
				}
			}
		}
	}
}

func FuzzP256AgreesWithTheLibrary(f *testing.F) {
	good, bad := oddP256()
	for _, s := range slices.Concat(good[len(good)-20:], bad[len(bad)-20:]) {
		f.Add(slices.Concat(s.Key[:], s.Signature[:], s.Hash[:]), uint8(0), uint8(3))
	}
	f.Add([]byte{}, uint8(1), uint8(9))
	f.Add([]byte{}, uint8(2), uint8(17))
	v := new(Verifier)
	f.Fuzz(func(t *testing.T, data []byte, way, others uint8) {
		data = append(slices.Clone(data), make([]byte, 160)...)
		s := P256Signed{Key: [64]byte(data), Signature: [64]byte(data[64:]), Hash: [32]byte(data[128:])}
		// Random bytes are never good, so two ways make a good signature out of them.
		e, nonZero := new(big.Int).SetBytes(s.Hash[:]), func(s scalar) *big.Int { return beside(new(big.Int).Mod(s.number(), beside(p256Curve.N, -1)), 1) }
		switch way % 3 {
		case 1:
			s = signP256(nonZero(s.r()), nonZero(s.s()), e)
		case 2:
			if R := pointFrom(modP256(s.r().number()), -1); modN(R.x).Sign() != 0 {
				s = recovered(R, e, modN(R.x), nonZero(s.s()))
			}
		}
		agreeP256(t, v, s, int(others%24), int(others%24)/2)
	})
}

// The formulas for sums promise nothing of a point that is not on the curve, so none may reach them.
func TestABatchRefusesAnRThatIsNoPointsXAtOnce(t *testing.T) {
	v := new(Verifier)
	v.points.resize(32)
	for name := range eachKernelSet {
		for r := range int64(32) {
			all := slices.Clone(honestP256()[:16])
			small(r + 1).FillBytes(all[r%16].Signature[:32])
			if isX := pointFrom(small(r+1), 1).x.Int64() == r+1; v.p256.loadSixteen(all, 0, &v.points, 16) != isX {
				t.Errorf("%s is wrong about %d, which is an x: %v", name, r+1, isX)
			}
		}
	}
}
