package wide

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func number(words []uint64) *big.Int { return inRadix(64, words) }

func inRadix(bits uint, digits []uint64) *big.Int {
	v := new(big.Int)
	for _, digit := range slices.Backward(digits) {
		v.Add(v.Lsh(v, bits), new(big.Int).SetUint64(digit))
	}
	return v
}

func (e *element) value(lane int) *big.Int {
	return inRadix(51, []uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]})
}

func TestTheFieldAtItsBounds(t *testing.T) {
	for name := range eachKernelSet {
		t.Run(name, testTheField)
	}
}

func testTheField(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 5000 {
		var in, out pair
		for i := range 80 {
			in[i/40][i/8%5][i%8] = []uint64{0, limbMask, limbMask - 18, maxLimb, random.Uint64() & limbMask}[random.IntN(5)]
		}
		check := func(name string, want func(z, a, b *big.Int) *big.Int, second int) {
			kernels.canonical(&out[0], &out[0])
			for lane := range 8 {
				if v := want(new(big.Int), in[0].value(lane), in[second].value(lane)); v.Mod(v, prime).Cmp(out[0].value(lane)) != 0 {
					t.Fatalf("%s is wrong in lane %d of %x", name, lane, in)
				}
			}
		}
		kernels.multiply(&out[0], &in[0], &in[1])
		check("multiply", (*big.Int).Mul, 1)
		kernels.add(&out[0], &in[0], &in[1])
		check("add", (*big.Int).Add, 1)
		kernels.subtract(&out[0], &in[0], &in[1])
		check("subtract", (*big.Int).Sub, 1)
		kernels.squarePair(&out, &in, 1)
		check("squarePair", (*big.Int).Mul, 0)
	}
}

func TestScalarsAtTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	draw := func(n int) (words []uint64) {
		for range n {
			words = append(words, []uint64{0, 1, math.MaxUint64, math.MaxUint64, random.Uint64()}[random.IntN(5)])
		}
		return words
	}
	for range 50_000 {
		var x unreduced
		h, s, z := draw(8), draw(4), draw(2)
		z[1] >>= 128 - weightBits
		x.addProduct(h, z)
		x.addProduct(s, z)
		want := new(big.Int).Add(number(h), number(s))
		if want.Mul(want, number(z)).Cmp(number(x[:])) != 0 {
			t.Fatalf("(%x + %x) × %x is not %x", h, s, z, x)
		}
		x = unreduced(draw(len(x)))
		reduced := x.reduce()
		difference := new(big.Int).Sub(number(x[:]), number(reduced[:]))
		if difference.Mod(difference, number(order[:])).Sign() != 0 || number(reduced[:]).BitLen() > 254 {
			t.Fatalf("%x does not reduce to %x", x, reduced)
		}
	}
}

func TestWeightsVaryInEveryBitAndEveryBatch(t *testing.T) {
	ones, zeros := new(big.Int), new(big.Int)
	for range 200 {
		w := newWeights()
		z := w.next()
		ones.Or(ones, number(z[:]))
		zeros.Or(zeros, new(big.Int).Not(number(z[:])))
	}
	if ones.Add(ones, big.NewInt(1)).Cmp(new(big.Int).Lsh(big.NewInt(1), weightBits)) != 0 || zeros.Cmp(big.NewInt(-1)) != 0 {
		t.Errorf("some bits never change: %x, %x", ones, zeros)
	}
}

func TestNoBitOfAnElementPassesForZero(t *testing.T) {
	for name := range eachKernelSet {
		for bit := range 255 {
			var e element
			if e[bit/51][bit%8] = 1 << (bit % 51); e.zeros() != allLanes^1<<(bit%8) {
				t.Fatalf("%s takes 2^%d for zero", name, bit)
			}
		}
		if new(point).smallOrder() != 0 {
			t.Errorf("%s takes four zeros for a point of small order", name)
		}
	}
}

func TestOnlyScalarsBelowTheOrderAreReduced(t *testing.T) {
	for bit := range uint(253) {
		for _, sign := range []int64{-1, 0, 1} {
			distance := new(big.Int).Lsh(big.NewInt(sign), bit)
			s := littleEndian(distance.Add(distance, number(order[:])))
			if _, reduced := readScalar(s[:]); reduced != (sign < 0) {
				t.Fatalf("%x is reduced: %v", s, reduced)
			}
		}
	}
}
