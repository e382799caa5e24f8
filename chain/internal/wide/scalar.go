package wide

import (
	cryptorand "crypto/rand"
	"math/big"
	"math/bits"
	"math/rand/v2"
)

// A scalar multiplies a point. Its words are little-endian. For Ed25519 it is below 2^254, but need not be below the group's order.
type scalar [4]uint64

// order is that of the base point: 2^252, plus a number of 125 bits.
var order = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// readScalar reads 32 bytes, and reports whether they are below the order.
func readScalar(b []byte) (s scalar, reduced bool) {
	for i := range s {
		s[i] = le.Uint64(b[8*i:])
	}
	return s, s.below(&order)
}

// minus returns s - t modulo 2^256, and 1 if that has borrowed.
func (s scalar) minus(t *scalar) (_ scalar, borrow uint64) {
	s[0], borrow = bits.Sub64(s[0], t[0], 0)
	s[1], borrow = bits.Sub64(s[1], t[1], borrow)
	s[2], borrow = bits.Sub64(s[2], t[2], borrow)
	s[3], borrow = bits.Sub64(s[3], t[3], borrow)
	return s, borrow
}

func (s scalar) below(t *scalar) bool {
	_, borrow := s.minus(t)
	return borrow == 1
}

// An unreduced number has room for a 512-bit hash times a weight.
type unreduced [10]uint64

// addProduct adds a × b. The sum must fit.
func (x *unreduced) addProduct(a, b []uint64) {
	for j, factor := range b {
		x.addProductAt(j, a, factor)
	}
}

// addProductAt adds a × factor, from word j on.
func (x *unreduced) addProductAt(j int, a []uint64, factor uint64) {
	var carry uint64
	words := x[j:][:len(a)]
	for i, word := range a {
		high, low := bits.Mul64(word, factor)
		low, c := bits.Add64(low, words[i], 0)
		high, _ = bits.Add64(high, 0, c)
		words[i], c = bits.Add64(low, carry, 0)
		carry, _ = bits.Add64(high, 0, c)
	}
	for i := j + len(a); carry != 0; i++ {
		x[i], carry = bits.Add64(x[i], carry, 0)
	}
}

// wordValues has what each word of an unreduced number from the fifth on counts for, modulo the order.
var wordValues = func() (values [6]scalar) {
	modulus := new(big.Int)
	for i, word := range order {
		modulus.Add(modulus, new(big.Int).Lsh(new(big.Int).SetUint64(word), uint(64*i)))
	}
	for i := range values {
		value := littleEndian(new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(64*(4+i))), modulus))
		values[i], _ = readScalar(value[:])
	}
	return values
}()

// reduce returns a scalar that equals x modulo the order.
func (x *unreduced) reduce() (s scalar) {
	folded := unreduced{x[0], x[1], x[2], x[3]}
	for i := range wordValues {
		folded.addProduct(wordValues[i][:], x[4+i:][:1])
	}
	// That is q × 2^252 + r, with q below 2^68. With the order as 2^252 + c, it equals r + order - q c, which is positive.
	var qc unreduced
	qc.addProduct(order[:2], []uint64{folded[3]>>60 | folded[4]<<4, folded[4] >> 60})
	folded[3] &= 1<<60 - 1
	var carry, borrow uint64
	for i := range s {
		s[i], carry = bits.Add64(folded[i], order[i], carry)
		s[i], borrow = bits.Sub64(s[i], qc[i], borrow)
	}
	return s
}

// weightBits is the size of a weight. As signed digits, it needs two bits more.
const weightBits = 126

// weights are what a batch multiplies each signature's equation by. A forger who knew them could make errors cancel.
type weights struct{ random rand.ChaCha8 }

func newWeights() (w weights) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	w.random.Seed(seed)
	return w
}

func (w *weights) next() scalar {
	return scalar{w.random.Uint64(), w.random.Uint64() >> (128 - weightBits)}
}
