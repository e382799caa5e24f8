package wide

import (
	"math/big"
	"math/bits"
	"slices"
)

// An element is eight numbers modulo 2^255 - 19, one in each lane, as five limbs of 51 bits.
// A limb is at most maxLimb. The kernels rely on that, and TestLimbsStayInBounds proves that they keep to it.
// p256_field.go gives its other use.
type element [5][8]uint64

const (
	limbMask = 1<<51 - 1
	maxLimb  = limbMask + 1<<42
)

// lanes has a bit for each lane.
type lanes uint8

const allLanes lanes = 255

func (l lanes) has(lane int) bool { return l>>lane&1 == 1 }

func (l lanes) all(yield func(lane int) bool) {
	for ; l != 0 && yield(bits.TrailingZeros8(uint8(l))); l &= l - 1 {
	}
}

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	zero, one    = element{}, inEveryLane(fraction(1, 1))
	curveD       = inEveryLane(fraction(-121665, 121666))
	twiceD       = inEveryLane(fraction(-2*121665, 121666))
	sqrtMinusOne = inEveryLane(littleEndian(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime)))
)

func fraction(numerator, denominator int64) [32]byte {
	v := new(big.Int).ModInverse(big.NewInt(denominator), prime)
	return littleEndian(v.Mod(v.Mul(v, big.NewInt(numerator)), prime))
}

func littleEndian(v *big.Int) (b [32]byte) {
	slices.Reverse(v.FillBytes(b[:]))
	return b
}

func inEveryLane(b [32]byte) (e element) {
	for lane := range 8 {
		e.set(lane, &b)
	}
	return e
}

// set ignores the top bit, and takes values above the prime, as ZIP-215 asks.
func (e *element) set(lane int, b *[32]byte) {
	lane &= 7
	e[0][lane] = le.Uint64(b[0:]) & limbMask
	e[1][lane] = le.Uint64(b[6:]) >> 3 & limbMask
	e[2][lane] = le.Uint64(b[12:]) >> 6 & limbMask
	e[3][lane] = le.Uint64(b[19:]) >> 1 & limbMask
	e[4][lane] = le.Uint64(b[24:]) >> 12 & limbMask
}

func (e *element) copyLane(to int, a *element, from int) {
	to, from = to&7, from&7
	e[0][to], e[1][to], e[2][to], e[3][to], e[4][to] = a[0][from], a[1][from], a[2][from], a[3][from], a[4][from]
}

func blendElementByWords(out, a *element, mask int) {
	for lane := range lanes(mask).all {
		out.copyLane(lane, a, lane)
	}
}

// zeros makes the element canonical, and returns the lanes in which it is zero.
func (e *element) zeros() (found lanes) {
	kernels.canonical(e, e)
	for lane := range 8 {
		found |= lanes(((e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane])-1)>>63) << lane
	}
	return found
}
