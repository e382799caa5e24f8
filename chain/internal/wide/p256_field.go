package wide

import (
	"crypto/elliptic"
	"math/big"
)

// For P-256 an element has five limbs of 52 bits, and holds its number times 2^260, modulo the prime.
// The first four are at most p256LimbMask, and the last at most maxP256Top. So it is below 2^257, and is zero only as 0, p or 2p.
// The kernels rely on that, and TestLimbsStayInBounds proves that they keep to it.
const (
	p256LimbMask = 1<<52 - 1
	maxP256Top   = 1<<49 - 1
)

var (
	p256Curve = elliptic.P256().Params()
	p256Prime = scalarOf(p256Curve.P)

	p256One, p256Three, p256B = p256Constant(big.NewInt(1)), p256Constant(big.NewInt(3)), p256Constant(p256Curve.B)
	// Multiplying by p256Entry brings a plain number into the field's form. Multiplying by one brings it out, to at most p.
	p256Entry = p256Constant(new(big.Int).Lsh(big.NewInt(1), 260))

	p256ZeroForms = func() (zeros [3][5]uint64) {
		for i, limb := range p256Prime.limbs() {
			zeros[1][i] = limb
			if zeros[2][i] += 2 * limb; i < 4 {
				zeros[2][i], zeros[2][i+1] = zeros[2][i]&p256LimbMask, zeros[2][i]>>52
			}
		}
		return zeros
	}()

	infinity = point{y: p256One}
)

func p256Constant(v *big.Int) (e element) {
	s := scalarOf(new(big.Int).Mod(new(big.Int).Lsh(v, 260), p256Curve.P))
	for lane := range 8 {
		e.setPlain(lane, s)
	}
	return e
}

func (s scalar) limbs() [5]uint64 {
	const mask = p256LimbMask
	return [5]uint64{s[0] & mask, (s[0]>>52 | s[1]<<12) & mask, (s[1]>>40 | s[2]<<24) & mask, (s[2]>>28 | s[3]<<36) & mask, s[3] >> 16}
}

func (e *element) setPlain(lane int, s scalar) {
	for i, limb := range s.limbs() {
		e[i][lane&7] = limb
	}
}

// p256Zeros returns the lanes in which the element is zero.
func (e *element) p256Zeros() (found lanes) {
	for lane := range 8 {
		for i := range p256ZeroForms {
			if z := &p256ZeroForms[i]; e[0][lane] == z[0] && *z == [5]uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]} {
				found |= 1 << lane
			}
		}
	}
	return found
}

// keepingInfinity completes a kernel that doubles: that turns infinity into three zeros.
func keepingInfinity(double func(p *point, n int)) func(p *point, n int) {
	return func(p *point, n int) {
		double(p, n)
		blendElementByWords(&p.y, &p256One, int(p.z.p256Zeros()))
	}
}

// A p256Field has room for the steps that take several kernels.
type p256Field struct {
	// base is what raise reads, and power what it writes.
	base, power pair

	ones3, ones30, ones32, spare pair
}

// raise sets power to base^((p - 3) / 4). That exponent is 32 ones, 31 zeros, a one, 96 zeros and 94 ones.
// Then base × power is a square root if there is one, and base × power⁴ is the inverse.
func (f *p256Field) raise() {
	step := func(out, a *pair, n int, by *pair) { kernels.p256.step(out, a, n, by, &f.spare) }
	t, ones2 := &f.power, &f.ones32
	step(ones2, &f.base, 1, &f.base)
	step(&f.ones3, ones2, 1, &f.base)
	step(t, &f.ones3, 3, &f.ones3) // 6 ones
	step(t, t, 6, t)               // 12
	step(t, t, 3, &f.ones3)        // 15
	step(&f.ones30, t, 15, t)
	step(&f.ones32, &f.ones30, 2, ones2)
	step(t, &f.ones32, 32, &f.base)
	step(t, t, 96+32, &f.ones32)
	step(t, t, 32, &f.ones32)
	step(t, t, 30, &f.ones30)
}

// invert leaves zero as it is.
func (f *p256Field) invert(e *element) {
	f.base = pair{*e, *e}
	f.raise()
	kernels.p256.squarePair(&f.power, &f.power, 2)
	kernels.p256.multiply(e, e, &f.power[0])
}

// ySquared sets out, which must not be x, to x³ - 3x + b.
func ySquared(out, x *element) {
	k := &kernels.p256
	k.multiply(out, x, x)
	k.subtract(out, out, &p256Three)
	k.multiply(out, out, x)
	k.add(out, out, &p256B)
}

// isProduct returns the lanes in which a × b is the product.
func (f *p256Field) isProduct(product, a, b *element) lanes {
	t := &f.spare[0]
	kernels.p256.multiply(t, a, b)
	kernels.p256.subtract(t, t, product)
	return t.p256Zeros()
}

// odd returns the lanes whose number is odd. It may be wrong for zero, which is no point's y.
func (f *p256Field) odd(e *element) (found lanes) {
	t := &f.spare[0]
	kernels.p256.multiply(t, e, &one)
	for lane, limb := range t[0] {
		found |= lanes(limb&1) << lane
	}
	return found
}

// store puts eight points and their negatives in a table, from the given place on. In the negated lanes they change places.
func (f *p256Field) store(into *table, first int, x, y *element, negated lanes) {
	rows, minusY := into.rows[2*first:][:16], &f.spare[0]
	kernels.p256.subtract(minusY, &zero, y)
	kernels.storeRows(&rows[0], x, y, &zero)
	kernels.storeRows(&rows[1], x, minusY, &zero)
	for lane := range 8 {
		into.swapped[first+lane] = uint32(negated >> lane & 1)
	}
}
