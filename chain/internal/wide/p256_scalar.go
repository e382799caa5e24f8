package wide

import (
	"math/big"
	"math/bits"
)

var (
	p256Order = scalarOf(p256Curve.N)
	// p256OrderFactor is -1 / order, modulo 2^64.
	p256OrderFactor = -new(big.Int).ModInverse(p256Curve.N, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
)

func readBigEndian(b []byte) scalar {
	return scalar{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b)}
}

func scalarOf(v *big.Int) scalar { return readBigEndian(v.FillBytes(make([]byte, 32))) }

func (s scalar) number() *big.Int {
	return new(big.Int).SetBytes(be.AppendUint64(be.AppendUint64(be.AppendUint64(be.AppendUint64(nil, s[3]), s[2]), s[1]), s[0]))
}

// The rest is modulo the order n of P-256. Results are below n.

// subtractModN needs both below n.
func subtractModN(a, b scalar) scalar {
	a, borrow := a.minus(&b)
	var carry uint64
	for i := range a {
		a[i], carry = bits.Add64(a[i], p256Order[i]&-borrow, carry)
	}
	return a
}

// multiplyModN returns a × b / 2^256, after Montgomery. One of them must be below n.
func multiplyModN(a, b scalar) scalar {
	var x unreduced
	x.addProduct(a[:], b[:])
	for i := range 4 {
		x.addProductAt(i, p256Order[:], x[i]*p256OrderFactor)
	}
	// That has cleared four words, and left a number below 2n.
	if less, borrow := scalar(x[4:8]).minus(&p256Order); borrow == x[8] {
		return less
	}
	return scalar(x[4:8])
}

// divisors returns 2^512 / s for each signature, in the memory of out, at the cost of one inversion in all. One whose s is out of range gets that of 1.
func divisors(out []scalar, all []P256Signed) []scalar {
	s := func(i int) scalar {
		if s := all[i].s(); s.inP256Range() {
			return s
		}
		return scalar{1}
	}
	out, product := resized(out, len(all)), scalar{1}
	for i := range all {
		out[i], product = product, multiplyModN(product, s(i))
	}
	v := new(big.Int).ModInverse(product.number(), p256Curve.N)
	inverse := scalarOf(v.Mod(v.Lsh(v, 512), p256Curve.N))
	for i := len(all) - 1; i >= 0; i-- {
		out[i], inverse = multiplyModN(inverse, out[i]), multiplyModN(inverse, s(i))
	}
	return out
}

func (s scalar) inP256Range() bool { return s != scalar{} && s.below(&p256Order) }
