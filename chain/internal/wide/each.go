package wide

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// Each appends to good whether each signature is. It checks one in each lane, so forgeries cost no more than good signatures.
func (v *Verifier) Each(good []bool, all []Signed) []bool {
	for first := 0; first < len(all); first += 8 {
		verdicts := v.eight(v.group(all, first))
		for lane := range min(8, len(all)-first) {
			good = append(good, verdicts.has(lane))
		}
	}
	return good
}

// eight returns the lanes in which 8 × (h A + R - s B) is the identity.
func (v *Verifier) eight(group *[8]Signed) lanes {
	v.points.resize(16)
	good := v.decompressor.decompress(group, &v.points, 0, 8)
	v.hasher.hash(group)
	var h, s [8]scalar
	for lane := range group {
		challenge := v.hasher.challenge(lane)
		read, reduced := readScalar(group[lane].Signature[32:])
		if h[lane], s[lane] = challenge.reduce(), read; !reduced {
			good &^= 1 << lane
		}
	}
	v.ladder(&kernels.curveKernels, &h, minusBaseMultiples(), &s)
	v.addFrom(&kernels.curveKernels, &v.points, &v.sum, func(lane int) int { return 8 + lane })
	return good & v.sum.smallOrder()
}

// ladder sets each lane of the sum to a times that lane's point of v.points, plus 256^i times the base that byte i of b picks.
func (v *Verifier) ladder(k *curveKernels, a *[8]scalar, bases *table, b *[8]scalar) {
	v.multiples[0] = *k.identity
	for i := 1; i < len(v.multiples); i++ {
		v.multiples[i] = v.multiples[i-1]
		v.addFrom(k, &v.points, &v.multiples[i], func(lane int) int { return lane })
	}
	v.sum = *k.identity
	for bit := 252; bit >= 0; bit -= 4 {
		k.double(&v.sum, 4)
		for lane := range a {
			kernels.blendPoint(&v.term, &v.multiples[a[lane][bit/64]>>(bit%64)&15], 1<<lane)
		}
		k.addPoints(&v.sum, &v.term)
		if bit%8 == 0 {
			v.addFrom(k, bases, &v.sum, func(lane int) int { return int(b[lane][bit/64] >> (bit % 64) & 255) })
		}
	}
}

// addFrom adds one of a table's points to each lane of a sum.
func (v *Verifier) addFrom(k *curveKernels, points *table, sum *point, choose func(lane int) int) {
	for lane := range v.picks {
		v.picks[lane] = points.rowOf(choose(lane))
	}
	k.addRows(sum, &points.rows[0], &v.picks, 1)
}

// minusBaseMultiples returns -B times each number below 256.
var minusBaseMultiples = sync.OnceValue(func() *table {
	var multiples table
	multiples.resize(256)
	d, p := new(decompressor), curve.NewEdwardsPoint()
	next := func() [32]byte {
		defer p.Sub(p, curve.ED25519_BASEPOINT_POINT)
		return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p)
	}
	for first := 0; first < 256; first += 16 {
		var group [8]Signed
		for lane := range group {
			group[lane].Key = next()
		}
		for lane := range group {
			*group[lane].r() = next()
		}
		d.decompress(&group, &multiples, first, first+8)
	}
	return &multiples
})
