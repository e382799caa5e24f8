package main

import (
	"crypto/elliptic"
	"math/big"
	"math/bits"
)

var p256Prime = elliptic.P256().Params().P

// A montgomerySet can also compute modulo the prime of P-256, in limbs of one width that make up 260 bits.
type montgomerySet interface {
	instructionSet
	// reducedProducts leaves Σ a × b / 2^260 in the accumulator, without carrying it.
	//
	// The prime is -1 modulo any limb. So a step takes the lowest limb m, and adds m × (prime + 1) - m, which clears that limb.
	reducedProducts(terms []term, squared bool)
	// layout returns the bits in a limb, the instruction that masks one, and two spare registers.
	layout() (width int, and string, spare []string)
}

// A term is the limbs of two factors.
type term struct{ a, b []string }

func (ifma) layout() (width int, and string, spare []string) { return 52, "VPANDQ", zs(5, 2) }
func (avx2) layout() (width int, and string, spare []string) { return 26, "VPAND", ys(10, 2) }

func limbsOf(v *big.Int, width int) (limbs []uint64) {
	for bit := 0; bit < 260; bit += width {
		limb := new(big.Int).Rsh(v, uint(bit))
		limbs = append(limbs, limb.Mod(limb, big.NewInt(1<<width)).Uint64())
	}
	return limbs
}

func primePlusOne(width int) []uint64 {
	return limbsOf(new(big.Int).Add(p256Prime, big.NewInt(1)), width)
}

// reducedProducts reduces after each row of a product, so that the next row hides the wait. A square's rows all come first.
func (ifma) reducedProducts(terms []term, squared bool) {
	column := func(k int) string { return z((k + 5) % 10) }
	add := func(a, b string, k int) {
		op("VPMADD52LUQ", a, b, column(k))
		op("VPMADD52HUQ", a, b, column(k+1))
	}
	for k := range 10 {
		op("VPXORQ", z(k), z(k), z(k))
	}
	if squared {
		addSquare(inRegisters(terms[0].a, 20), add)
		terms = nil
	}
	for t := range terms {
		terms[t].b = inRegisters(terms[t].b, 10+5*t)
	}
	const limb, m = "Z25", "Z26"
	for i := range 5 {
		for _, t := range terms {
			move([]string{limb}, t.a[i:])
			for j, b := range t.b {
				add(limb, b, i+j)
			}
		}
		op("VPANDQ", constant(1<<52-1), column(i), m)
		op("VPSRLQ", "$52", column(i), column(i))
		op("VPADDQ", column(i), column(i+1), column(i+1))
		for j, factor := range primePlusOne(52) {
			if factor != 0 {
				add(constant(factor), m, i+j)
			}
		}
	}
}

func addSquare(a []string, add func(a, b string, column int)) {
	for i := range a {
		for j := range i {
			add(a[i], a[j], i+j)
		}
	}
	for k := range 10 {
		op("VPADDQ", z(k), z(k), z(k))
	}
	for i := range a {
		add(a[i], a[i], 2*i)
	}
}

// factorRegisters point to the middle of each factor, from where most limbs have offsets of one byte.
var factorRegisters = []string{"R9", "R10", "R11", "R12"}

const factorMiddle = 128

// reducedProducts calls a subroutine. Written out, the products of one sum of points would overflow the cache of instructions.
func (s avx2) reducedProducts(terms []term, squared bool) {
	for t, term := range terms {
		for i, limbs := range [][]string{term.a, term.b} {
			if isConstant(limbs[0]) {
				limbs = s.copied(limbs)
			}
			op("LEAQ", limbs[factorMiddle/32], factorRegisters[2*t+i])
		}
	}
	op("CALL", productsName(len(terms), squared)+"<>(SB)")
}

func (s avx2) copied(limbs []string) []string {
	copies := s.newLimbs()
	move(s.accumulator(), limbs)
	move(copies, s.accumulator())
	return copies
}

func productsName(terms int, squared bool) string {
	if squared {
		return "square"
	}
	return []string{1: "product", 2: "dot"}[terms]
}

func (s avx2) subroutines() {
	factor := func(n int) []string {
		return series(10, func(i int) string { return at(32*i-factorMiddle, factorRegisters[n]) })
	}
	terms := []term{{factor(0), factor(1)}, {factor(2), factor(3)}}
	subroutine(productsName(1, true), func() { s.writeProducts(terms[:1], true) })
	subroutine(productsName(1, false), func() { s.writeProducts(terms[:1], false) })
	subroutine(productsName(2, false), func() { s.writeProducts(terms, false) })
}

// writeProducts has only ten columns open at a time: the register of one that is cleared takes the next.
func (avx2) writeProducts(terms []term, squared bool) {
	var open [20]bool
	add := func(a, b string, k int) {
		if column := y(k % 10); open[k] {
			op("VPMULUDQ", a, b, "Y13")
			op("VPADDQ", "Y13", column, column)
		} else {
			op("VPMULUDQ", a, b, column)
		}
		open[k] = true
	}
	for i := range 10 {
		for _, t := range terms {
			if move(ys(10, 1), t.a[i:]); squared {
				op("VPADDQ", "Y10", "Y10", "Y11")
			}
			for j := range 10 {
				if counts, twice := termOf(i, j, squared); counts {
					add(t.b[j], y(10+twice), i+j)
				}
			}
		}
		op("VPAND", limbMasks[0], y(i), "Y12")
		op("VPSRLQ", "$26", y(i), y(i))
		op("VPADDQ", y(i), y((i+1)%10), y((i+1)%10))
		for j, factor := range primePlusOne(26) {
			if factor != 0 {
				add(constant(factor), "Y12", i+j)
			}
		}
	}
	op("VPXOR", "Y9", "Y9", "Y9")
}

// montgomery makes a set compute modulo the prime of P-256. Every result is carried at once, so every size is 1.
type montgomery struct{ montgomerySet }

func (s montgomery) function(name, args string, body func()) {
	s.montgomerySet.function(name+"P256", args, body)
}

func (s montgomery) product(a, b []string, squared bool) (size int) {
	s.reducedProducts([]term{{a, b}}, squared)
	s.carry()
	return 1
}

// carry leaves every limb but the last within its width. It does not change the number.
func (s montgomery) carry() {
	width, and, spare := s.layout()
	limbs := s.accumulator()
	for i, next := range limbs[1:] {
		op("VPSRLQ", imm(uint64(width)), limbs[i], spare[0])
		op(and, constant(1<<width-1), limbs[i], limbs[i])
		op("VPADDQ", spare[0], next, next)
	}
}

// fold takes away the bits from 256 on, and adds what they count for: 2^256 = 2^224 - 2^192 - 2^96 + 1. The limbs must have a bias.
func (s montgomery) fold() {
	width, and, spare := s.layout()
	limbs := s.accumulator()
	top := limbs[len(limbs)-1]
	op("VPSRLQ", imm(uint64(width-4)), top, spare[0])
	op(and, constant(1<<(width-4)-1), top, top)
	op("VPADDQ", spare[0], limbs[0], limbs[0])
	for i, bit := range []int{96, 192, 224} {
		op("VPSLLQ", imm(uint64(bit%width)), spare[0], spare[1])
		op([]string{"VPSUBQ", "VPSUBQ", "VPADDQ"}[i], spare[1], limbs[bit/width], limbs[bit/width])
	}
}

// p256 is the arithmetic of a montgomery set.
type p256 struct {
	arithmetic
	set montgomery
}

func newP256(set montgomerySet) *p256 {
	return &p256{arithmetic{instructionSet: montgomery{set}}, montgomery{set}}
}

// number returns a constant, in Montgomery's form.
func (f *p256) number(v *big.Int) *value {
	width, _, _ := f.set.layout()
	v = new(big.Int).Lsh(v, 260)
	return &value{constants(limbsOf(v.Mod(v, p256Prime), width)), 1}
}

// dot returns a × b + c × d, with one reduction.
func (f *p256) dot(a, b, c, d *value) *value {
	f.spill()
	f.set.reducedProducts([]term{{a.limbs, b.limbs}, {c.limbs, d.limbs}}, false)
	f.carry()
	return f.result(1)
}

// plus returns a sum that may be a factor, but is too large to be stored.
func (f *p256) plus(a, b *value) *value {
	f.sum(a, b)
	f.carry()
	return f.result(1)
}

// A multiple is a value times a small number.
type multiple struct {
	times int
	*value
}

// linear returns a sum of multiples, by Horner's rule on their bits. It starts from 16 times the prime, written so that no limb is small.
func (f *p256) linear(multiples ...multiple) *value {
	width, _, _ := f.set.layout()
	bias := limbsOf(new(big.Int).Lsh(p256Prime, 4), width)
	for i := range len(bias) - 1 {
		bias[i], bias[i+1] = bias[i]+8<<width, bias[i+1]-8
	}
	f.spill()
	move(f.accumulator(), constants(bias))
	length := 0
	for _, m := range multiples {
		length = max(length, bits.Len(uint(max(m.times, -m.times))))
	}
	for bit := length - 1; bit >= 0; bit-- {
		for _, m := range multiples {
			if m.times > 0 && m.times>>bit&1 == 1 {
				f.accumulate("VPADDQ", m.value)
			} else if m.times < 0 && -m.times>>bit&1 == 1 {
				f.accumulate("VPSUBQ", m.value)
			}
		}
		if bit > 0 {
			f.accumulate("VPADDQ", &value{limbs: f.accumulator()})
		}
	}
	f.set.fold()
	f.carry()
	return f.result(1)
}
