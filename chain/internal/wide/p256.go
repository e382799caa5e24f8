package wide

import (
	"crypto/ecdh"
	"math/big"
	"sync"
)

// A P256Signed is an ECDSA signature of a hash e, with the key Q that should have made it.
// It is good if the point R = (e G + r Q) / s is finite, and its x is r modulo the order.
type P256Signed struct {
	// Key is x and then y, and Signature is r and then s.
	Key, Signature [64]byte
	Hash           [32]byte
	Hint           Hint
}

// A Hint says which of the two points whose x is r is a signature's R. It needs no trust: a false one can only make a batch fail.
type Hint uint8

// The hints, by the y of R.
const (
	NoHint Hint = iota
	EvenY
	OddY
)

func (s *P256Signed) r() scalar { return readBigEndian(s.Signature[:32]) }
func (s *P256Signed) s() scalar { return readBigEndian(s.Signature[32:]) }

// multipliers returns z e / s and z r / s, given the signature's divisor.
func (s *P256Signed) multipliers(divisor, z scalar) (ofBase, ofKey scalar) {
	w := multiplyModN(divisor, z)
	return multiplyModN(w, readBigEndian(s.Hash[:])), multiplyModN(w, s.r())
}

type p256Memory struct {
	p256Field
	x, y, t element
	// rs are the r's of two groups.
	rs       pair
	divisors []scalar
	results  []p256Result
}

// A p256Result is what EachP256 keeps of eight R's until it has inverted all their z's.
type p256Result struct {
	y, z element
	// before is the product of the earlier groups' z's.
	before element
	hinted lanes
}

// p256Padding stands for the signatures past the end. Its key is G, and its r is a point's x.
var p256Padding = func() (s P256Signed) {
	p256Curve.Gx.FillBytes(s.Key[:32])
	p256Curve.Gy.FillBytes(s.Key[32:])
	s.Signature = s.Key
	return s
}()

func p256At(all []P256Signed, i int) *P256Signed {
	if i < len(all) {
		return &all[i]
	}
	return &p256Padding
}

// load puts eight keys in a table, at the given place, and sets r. It returns the lanes whose key is a point, and whose r and s are in range.
func (m *p256Memory) load(all []P256Signed, first int, into *table, place int, r *element) (good lanes) {
	for lane := range 8 {
		s := p256At(all, first+lane)
		x, y := readBigEndian(s.Key[:32]), readBigEndian(s.Key[32:])
		if x.below(&p256Prime) && y.below(&p256Prime) && s.r().inP256Range() && s.s().inP256Range() {
			good |= 1 << lane
		}
		m.x.setPlain(lane, x)
		m.y.setPlain(lane, y)
		r.setPlain(lane, s.r())
	}
	for _, e := range []*element{&m.x, &m.y, r} {
		kernels.p256.multiply(e, e, &p256Entry)
	}
	m.store(into, place, &m.x, &m.y, 0)
	ySquared(&m.t, &m.x)
	return good & m.isProduct(&m.t, &m.y, &m.y)
}

// AllP256 reports whether every signature is good and has its true hint. If it says no, EachP256 must decide.
// It errs with a chance of at most 2^-126, and only by accepting.
//
// With a random z for each signature, it tests that Σ (zr/s) Q + (Σ ze/s) G - Σ z R is infinity. The group's order is prime.
func (v *Verifier) AllP256(all []P256Signed) bool {
	// The keys come first, then G as the padding, and then the -R's.
	m, keys := &v.p256, (len(all)+16)&^15
	v.points.resize(2 * keys)
	for first := 0; first < keys; first += 16 {
		if !m.loadSixteen(all, first, &v.points, keys) {
			return false
		}
	}
	m.divisors = divisors(m.divisors, all)
	width := digitWidth(len(all))
	zeroDigits, weights := digitOffset(width), newWeights()
	v.scalars = resized(v.scalars, keys+len(all))
	for i := len(all); i < keys; i++ {
		v.scalars[i] = zeroDigits
	}
	var minusOfBase scalar
	for i := range all {
		z := weights.next()
		ofBase, ofKey := all[i].multipliers(m.divisors[i], z)
		minusOfBase = subtractModN(minusOfBase, ofBase)
		v.scalars[i], v.scalars[keys+i] = zeroDigits.plusModulo(ofKey, &p256Order), zeroDigits.plus(z)
	}
	v.scalars[len(all)] = zeroDigits.plusModulo(subtractModN(scalar{}, minusOfBase), &p256Order)
	v.pippenger.sum(&kernels.p256, &v.sum, &v.points, v.scalars, len(all)+1, width)
	return (v.sum.z.p256Zeros() &^ v.sum.y.p256Zeros()).has(resultLane)
}

// loadSixteen puts so many keys in a table, and their -R's further on. It reports whether all are points, with r and s in range.
func (m *p256Memory) loadSixteen(all []P256Signed, first int, into *table, further int) bool {
	for half := range 2 {
		if m.load(all, first+8*half, into, first+8*half, &m.rs[half]) != allLanes {
			return false
		}
		ySquared(&m.base[half], &m.rs[half])
	}
	m.raise()
	for half := range 2 {
		kernels.p256.multiply(&m.y, &m.base[half], &m.power[half])
		if m.isProduct(&m.base[half], &m.y, &m.y) != allLanes {
			return false
		}
		var even lanes
		for lane := range 8 {
			if p256At(all, first+8*half+lane).Hint != OddY {
				even |= 1 << lane
			}
		}
		m.store(into, further+first+8*half, &m.rs[half], &m.y, m.odd(&m.y)^even)
	}
	return true
}

// EachP256 appends to good whether each signature is, whatever its hint, and replaces the hint with the true one.
// A bad signature gets none, and nor does one whose R has r plus the order for its x.
func (v *Verifier) EachP256(good []bool, all []P256Signed) []bool {
	m, k := &v.p256, &kernels.p256
	m.divisors, m.results = divisors(m.divisors, all), resized(m.results, (len(all)+7)/8)
	product := &m.rs[1]
	*product = p256One
	for i := range m.results {
		verdicts, hinted := v.eightP256(all, 8*i)
		for lane := range min(8, len(all)-8*i) {
			good = append(good, verdicts.has(lane))
		}
		kernels.blendElement(&v.sum.z, &p256One, int(^hinted)) // A zero would spoil its lane of every group.
		m.results[i] = p256Result{v.sum.y, v.sum.z, *product, hinted}
		k.multiply(product, product, &v.sum.z)
	}
	m.invert(product)
	for i := len(m.results) - 1; i >= 0; i-- {
		result := &m.results[i]
		k.multiply(&m.y, product, &result.before)
		k.multiply(&m.y, &m.y, &result.y)
		k.multiply(product, product, &result.z)
		odd := m.odd(&m.y)
		for lane := range min(8, len(all)-8*i) {
			if all[8*i+lane].Hint = NoHint; result.hinted.has(lane) {
				all[8*i+lane].Hint = EvenY + Hint(odd>>lane&1)
			}
		}
	}
	return good
}

var (
	// An x from the order on gives an r below p256Gap.
	p256Gap, p256OrderInField = scalarOf(new(big.Int).Sub(p256Curve.P, p256Curve.N)), p256Constant(p256Curve.N)
	// everyByte makes up for the G that each of the baseMultiples has too many.
	everyByte = scalar{0x0101010101010101, 0x0101010101010101, 0x0101010101010101, 0x0101010101010101}
)

// eightP256 leaves eight R's in the sum. It returns the lanes that are good, and those of them in which R's x is r itself.
func (v *Verifier) eightP256(all []P256Signed, first int) (good, plain lanes) {
	m, r := &v.p256, &v.p256.rs[0]
	v.points.resize(8)
	good = m.load(all, first, &v.points, 0, r)
	var ofBase, ofKey [8]scalar
	var small lanes
	for lane := range min(8, len(all)-first) {
		s := &all[first+lane]
		ofBase[lane], ofKey[lane] = s.multipliers(m.divisors[first+lane], scalar{1})
		if ofBase[lane] = subtractModN(ofBase[lane], everyByte); s.r().below(&p256Gap) {
			small |= 1 << lane
		}
	}
	v.ladder(&kernels.p256, &ofKey, baseMultiples(), &ofBase)
	good &^= v.sum.z.p256Zeros()
	plain = good & m.isProduct(&v.sum.x, r, &v.sum.z)
	kernels.p256.add(r, r, &p256OrderInField)
	return plain | good&small&m.isProduct(&v.sum.x, r, &v.sum.z), plain
}

// baseMultiples returns G times each number from 1 to 256. A row cannot hold infinity.
var baseMultiples = sync.OnceValue(func() *table {
	all := make([]P256Signed, 256)
	for i := range all {
		key, err := ecdh.P256().NewPrivateKey(big.NewInt(int64(i + 1)).FillBytes(make([]byte, 32)))
		if err != nil {
			panic(err) // It takes every number from 1 to the order.
		}
		all[i].Key = [64]byte(key.PublicKey().Bytes()[1:])
	}
	multiples, m := new(table), new(p256Memory)
	multiples.resize(len(all))
	for first := 0; first < len(all); first += 8 {
		m.load(all, first, multiples, first, &m.rs[0])
	}
	return multiples
})
