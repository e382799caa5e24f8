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

// eight returns the lanes in which 8 × (h A + R - s B) is the identity. It takes h four bits at a time, and s eight.
func (v *Verifier) eight(group *[8]Signed) lanes {
	v.points.resize(16)
	good := v.decompressor.decompress(group, &v.points, 0, 8)
	v.hasher.hash(group)
	var h [8]scalar
	for lane := range group {
		challenge := v.hasher.challenge(lane)
		h[lane] = challenge.reduce()
		if _, reduced := readScalar(group[lane].Signature[32:]); !reduced {
			good &^= 1 << lane
		}
	}
	v.multiples[0] = identity
	for i := 1; i < len(v.multiples); i++ {
		v.multiples[i] = v.multiples[i-1]
		v.addFrom(&v.points, &v.multiples[i], func(lane int) int { return lane })
	}
	bases := minusBaseMultiples()
	v.sum = identity
	for bit := 252; bit >= 0; bit -= 4 {
		kernels.double(&v.sum, 4)
		for lane := range group {
			kernels.blendPoint(&v.term, &v.multiples[h[lane][bit/64]>>(bit%64)&15], 1<<lane)
		}
		kernels.addPoints(&v.sum, &v.term, &twiceD)
		if bit%8 == 0 {
			v.addFrom(bases, &v.sum, func(lane int) int { return int(group[lane].Signature[32+bit/8]) })
		}
	}
	v.addFrom(&v.points, &v.sum, func(lane int) int { return 8 + lane })
	return good & v.sum.smallOrder()
}

// addFrom adds one of a table's points to each lane of a sum.
func (v *Verifier) addFrom(points *table, sum *point, choose func(lane int) int) {
	for lane := range v.picks {
		v.picks[lane] = points.rowOf(choose(lane))
	}
	kernels.addRows(sum, &points.rows[0], &v.picks, 1)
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
