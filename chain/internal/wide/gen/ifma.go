package main

import "fmt"

// ifma is AVX-512 with its 52-bit multiplier. It works on five limbs of 51 bits, as elements have them in memory.
type ifma struct{}

// These registers hold constants.
const mask51, nineteen, firstBias, laterBias = "Z31", "Z30", "Z29", "Z28"

func (ifma) function(name, args string, body func()) {
	function(name+"IFMA", args, func() {
		for i, v := range []uint64{(1<<51 - 1) << 9, (1<<51 - 19) << 9, 19, 1<<51 - 1} {
			op("MOVQ", imm(v), "AX")
			op("VPBROADCASTQ", "AX", z(28+i))
		}
		body()
	})
}

func (ifma) accumulator() []string               { return zs(0, 5) }
func (ifma) newLimbs() []string                  { return scratch(5, 64) }
func (ifma) loopLimbs(number int) []string       { return zs(10+5*number, 5) }
func (ifma) unpack(element []string) []string    { return element }
func (ifma) pack(element []string)               { move(element, zs(0, 5)) }
func (ifma) largestFactors() (first, second int) { return 1, 1 }

func (ifma) carry() {
	for i := range 5 {
		op("VPSRLQ", "$51", z(i), z(5+i))
		op("VPANDQ", mask51, z(i), z(i))
	}
	op("VPMADD52LUQ", nineteen, z(9), z(0))
	for i := range 4 {
		op("VPADDQ", z(5+i), z(i+1), z(i+1))
	}
}

func (ifma) addBias() (size int) {
	for i, bias := range []string{firstBias, laterBias, laterBias, laterBias, laterBias} {
		op("VPADDQ", bias, z(i), z(i))
	}
	return 512
}

// product sums ten columns. An upper half counts twice, since it weighs 2^52, and so does a square's term off the diagonal.
// So it adds the terms that count four times, doubles the columns, adds those that count twice, and so on.
func (ifma) product(a, b []string, squared bool) (size int) {
	if a = inRegisters(a, 10); squared {
		b = a
	} else {
		b = inRegisters(b, 15)
	}
	var used [10]bool
	for k := range used {
		op("VPXORQ", z(k), z(k), z(k))
	}
	for doublings := 2; doublings >= 0; doublings-- {
		for k := range used {
			if used[k] {
				op("VPADDQ", z(k), z(k), z(k))
			}
		}
		for upper, instruction := range []string{"VPMADD52LUQ", "VPMADD52HUQ"} {
			for i := range 5 {
				for j := range 5 {
					if counts, twice := termOf(i, j, squared); counts && upper+twice == doublings {
						op(instruction, a[i], b[j], z(i+j+upper))
						used[i+j+upper] = true
					}
				}
			}
		}
	}
	for k := range 5 { // 2^255 = 19
		op("VPMULLQ", nineteen, z(k+5), z(k+5))
		op("VPADDQ", z(k+5), z(k), z(k))
	}
	return 256
}

// termOf says whether a product needs the term of two limbs. A square takes half of them, and twice is 1 for those that it doubles.
func termOf(i, j int, squared bool) (counts bool, twice int) {
	if squared && i < j {
		return true, 1
	}
	return !squared || i == j, 0
}

func inRegisters(limbs []string, first int) []string {
	if limbs[0][0] == 'Z' {
		return limbs
	}
	move(zs(first, 5), limbs)
	return zs(first, 5)
}

func (ifma) canonical(out, a []string) {
	subtractPrime(out, a, zs(0, 6), mask51, nineteen, "VPANDQ")
}

// subtractPrime makes an element canonical in six registers, by adding 19 and dropping 2^255 if that much comes out.
func subtractPrime(out, a, registers []string, mask, nineteen, and string) {
	limbs, carry := registers[:5], registers[5]
	move(registers, append(a[:5:5], nineteen))
	for _, limb := range limbs {
		op("VPADDQ", limb, carry, carry)
		op("VPSRLQ", "$51", carry, carry)
	}
	op("VPMULUDQ", nineteen, carry, carry)
	for _, limb := range limbs {
		op("VPADDQ", carry, limb, limb)
		op("VPSRLQ", "$51", limb, carry)
		op(and, mask, limb, limb)
	}
	move(out, limbs)
}

// pickRow returns the address of some bytes of a lane's row.
func pickRow(lane, offset int) string {
	op("MOVL", at(4*lane, "DX"), "AX")
	op("SHLQ", "$7", "AX")
	return fmt.Sprintf("%d(SI)(AX*1)", offset)
}

func (ifma) pickRows() []string {
	limbs := scratch(15, 64)
	for half := range 2 {
		for lane := range 8 {
			op("VMOVDQU64", pickRow(lane, 64*half), z(lane))
		}
		transpose8(zs(8, 8), zs(0, 8))
		move(limbs[8*half:][:8-half], zs(8, 8))
	}
	return limbs
}

func (ifma) storeRows(limbs []string) {
	for half := range 2 {
		move(zs(0, 8), limbs[8*half:])
		transpose8(zs(8, 8), zs(0, 8))
		move(series(8, func(lane int) string { return at(256*lane+64*half, "DI") }), zs(8, 8))
	}
}

func blends() {
	blend := func(vectors int) {
		op("KMOVB", "DX", "K1")
		move(zs(0, vectors), mem("SI", 0, vectors))
		for i, out := range mem("DI", 0, vectors) {
			op("VMOVDQU64", z(i), "K1", out)
		}
	}
	function("blendElementIFMA", "out a mask", func() { blend(5) })
	function("blendPointIFMA", "out a mask", func() { blend(20) })
}
