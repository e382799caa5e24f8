package main

import "strings"

// avx2 multiplies 32 bits in four lanes. So it splits each limb into 26 and 25 bits, and runs a kernel once for each half of the lanes.
type avx2 struct{}

// These hold constants. The last three are the limbs of twice the prime.
var (
	limbMasks                        = [2]string{"Y14", "Y15"}
	nineteenInMemory, mask51InMemory = at(0, "BX"), at(32, "BX")
	lowestBias, evenBias, oddBias    = at(64, "BX"), at(96, "BX"), at(128, "BX")
	limbShifts                       = [2]string{"$26", "$25"}
)

// secondHalf says how many bytes further on an argument has its last four lanes, if it is no element or point.
var secondHalf = map[string]uint64{"n": 0, "rows": 0, "picks": 16, "first": 4 * 256}

func (avx2) function(name, args string, body func()) {
	bareFunction(name+"AVX2", args, func() {
		scratch(5, 32)
		places := []string{limbMasks[0], limbMasks[1], nineteenInMemory, mask51InMemory, lowestBias, evenBias, oddBias}
		for i, v := range []uint64{1<<26 - 1, 1<<25 - 1, 19, 1<<51 - 1, 2 * (1<<26 - 19), 2 * (1<<26 - 1), 2 * (1<<25 - 1)} {
			op("MOVQ", imm(v), "AX")
			op("VMOVQ", "AX", "X10")
			op("VPBROADCASTQ", "X10", "Y10")
			op("VMOVDQU", "Y10", places[i])
		}
		op("MOVQ", "$1", "R8")
		label("half")
		loadArguments(args)
		for i, arg := range strings.Fields(args) {
			stride, listed := secondHalf[arg]
			if !listed {
				stride = 32
			}
			op("IMUL3Q", imm(stride), "R8", "AX")
			op("ADDQ", "AX", argumentRegisters[i])
		}
		body()
		op("DECQ", "R8")
		op("JZ", "half")
	})
}

func (avx2) accumulator() []string               { return ys(0, 10) }
func (avx2) newLimbs() []string                  { return scratch(10, 32) }
func (s avx2) loopLimbs(int) []string            { return s.newLimbs() }
func (avx2) largestFactors() (first, second int) { return 8, 3 }

func (s avx2) unpack(element []string) []string {
	limbs := s.newLimbs()
	for i, whole := range element {
		op("VMOVDQU", whole, "Y10")
		op("VPSRLQ", limbShifts[0], "Y10", "Y11")
		op("VPAND", limbMasks[0], "Y10", "Y10")
		move(limbs[2*i:][:2], ys(10, 2))
	}
	return limbs
}

func (avx2) pack(element []string) {
	for i, whole := range element {
		op("VPSLLQ", limbShifts[0], y(2*i+1), "Y10")
		op("VPADDQ", y(2*i), "Y10", "Y10")
		op("VMOVDQU", "Y10", whole)
	}
}

// carry runs two chains side by side.
func (avx2) carry() {
	for _, i := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
		next := y((i + 1) % 10)
		op("VPSRLQ", limbShifts[i%2], y(i), "Y10")
		op("VPAND", limbMasks[i%2], y(i), y(i))
		op("VPADDQ", "Y10", next, next)
		if i == 9 { // 2^255 = 1 + 2 + 16. This carry is too long to multiply.
			for _, shift := range []string{"$1", "$4"} {
				op("VPSLLQ", shift, "Y10", "Y11")
				op("VPADDQ", "Y11", next, next)
			}
		}
	}
}

func (avx2) addBias() (size int) {
	op("VPADDQ", lowestBias, y(0), y(0))
	for i := 1; i < 10; i++ {
		op("VPADDQ", []string{evenBias, oddBias}[i%2], y(i), y(i))
	}
	return 2
}

// product takes 19 times the second factor in the terms that pass 2^255. A term of two odd limbs counts twice.
func (s avx2) product(a, b []string, squared bool) (size int) {
	times19, lowest := s.newLimbs(), 1
	if squared {
		lowest = 5
	}
	op("VMOVDQU", nineteenInMemory, "Y10")
	for j := 9; j >= lowest; j-- {
		op("VPMULUDQ", b[j], "Y10", "Y11")
		op("VMOVDQU", "Y11", times19[j])
	}
	for i := range 10 {
		op("VMOVDQU", a[i], "Y10")
		doubled := 0 // Y11 gets twice the limb, and Y12 four times
		for j := range 10 {
			counts, doublings := termOf(i, j, squared)
			if !counts {
				continue
			}
			for doublings += i & j & 1; doubled < doublings; doubled++ {
				op("VPADDQ", y(10+doubled), y(10+doubled), y(11+doubled))
			}
			second, column := [][]string{b, times19}[(i+j)/10][j], y((i+j)%10)
			if i == 0 {
				op("VPMULUDQ", second, y(10+doublings), column)
			} else {
				op("VPMULUDQ", second, y(10+doublings), "Y13")
				op("VPADDQ", "Y13", column, column)
			}
		}
	}
	s.carry()
	return 1
}

func (avx2) canonical(out, a []string) {
	subtractPrime(out, a, ys(0, 6), mask51InMemory, nineteenInMemory, "VPAND")
}

func (avx2) pickRows() []string {
	limbs := scratch(16, 32)
	for quarter := range 4 {
		for lane := range 4 {
			op("VMOVDQU", pickRow(lane, 32*quarter), y(lane))
		}
		transpose4(ys(0, 4), ys(4, 4))
		move(limbs[4*quarter:][:4], ys(0, 4))
	}
	return limbs
}

func (avx2) storeRows(limbs []string) {
	for quarter := range 4 {
		move(ys(0, 4), limbs[4*quarter:])
		transpose4(ys(0, 4), ys(4, 4))
		move(series(4, func(lane int) string { return at(256*lane+32*quarter, "DI") }), ys(0, 4))
	}
}
