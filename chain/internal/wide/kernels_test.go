package wide

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func assembly(t *testing.T) string {
	text, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheAssemblyIsCurrent(t *testing.T) {
	if generated, err := exec.CommandContext(t.Context(), "go", "run", "./gen").Output(); err != nil || string(generated) != assembly(t) {
		t.Errorf("kernels_amd64.s is not what its generator prints (%v): run go generate", err)
	}
}

// fieldKernels returns the instructions of each kernel that works on limbs.
func fieldKernels(t *testing.T) map[string]string {
	kernels, all := map[string]string{}, assembly(t)
	for _, text := range strings.Split(all, "\nTEXT ·")[1:] {
		name, _, _ := strings.Cut(text, "(")
		_, body, _ := strings.Cut(text, "\n")
		if body, _, _ = strings.Cut(body, "\tRET\n"); !strings.HasPrefix(name, "sha") {
			kernels[name] = withCallsWrittenOut(body, all)
		}
	}
	return kernels
}

var (
	call           = regexp.MustCompile(`((?:\tLEAQ \d+\(BX\), R\d+\n)*)\tCALL (.*)\n`)
	pointer        = regexp.MustCompile(`(\d+)\(BX\), (R\d+)`)
	throughPointer = regexp.MustCompile(`-?\d+\(R\d+\)`)
)

// withCallsWrittenOut puts each subroutine in the place of its call, with the addresses that its pointers have there.
func withCallsWrittenOut(body, all string) string {
	return call.ReplaceAllStringFunc(body, func(lines string) string {
		parts, pointers := call.FindStringSubmatch(lines), map[string]int{}
		for _, p := range pointer.FindAllStringSubmatch(parts[1], -1) {
			pointers[p[2]+")"], _ = strconv.Atoi(p[1])
		}
		_, called, _ := strings.Cut(all, "\nTEXT "+parts[2]+", NOSPLIT|NOFRAME, $0\n")
		called, _, _ = strings.Cut(called, "\tRET\n")
		return throughPointer.ReplaceAllStringFunc(called, func(operand string) string {
			offset, register, _ := strings.Cut(operand, "(")
			at, _ := strconv.Atoi(offset)
			if base, ok := pointers[register]; ok {
				return fmt.Sprintf("%d(BX)", base+at)
			}
			return "unset"
		})
	})
}

// This runs the assembly itself on intervals. For all inputs within maxLimb, it proves that no sum or product wraps, that
// no difference is negative, that no multiplier is given more bits than it reads, and that every output is within maxLimb again.
func TestLimbsStayInBounds(t *testing.T) {
	kernels := fieldKernels(t)
	if len(kernels) != 34 {
		t.Errorf("found %d kernels", len(kernels))
	}
	for name, body := range kernels {
		if err := checkBounds(name, body); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheCheckOfBoundsFindsMutants(t *testing.T) {
	kernels := fieldKernels(t)
	for _, mutant := range []struct{ kernel, pattern, replacement, want string }{
		{"addRowsIFMA", `0xffffffffffffe00`, "0xffffffffffffe", "negative"},
		{"multiplyIFMA", `\tVPANDQ Z31, Z2, Z2\n`, "", "above maxLimb"},
		{"doubleIFMA", `\tVPANDQ Z31, Z4, Z4\n`, "", "52 bits"},
		{"addPointsIFMA", `\$0x13,`, "$$0x1300,", "wrap"},
		{"squarePairIFMA", `\tVPANDQ Z31, Z0, Z0\n`, "", "grows"},
		{"addIFMA", `\tVPBROADCASTQ AX, Z31\n`, "", "no value"},
		{"addRowsAVX2", `\$0x13,`, "$$0x17,", "32 bits"},
		{"subtractAVX2", `\$0x3fffffe,`, "$$0x1ffffff,", "negative"},
		{"addRowsP256IFMA", `\tVPANDQ.BCST all0xffffffffffff<>.*\n`, "", "negative"},
		{"multiplyP256IFMA", `\tVPANDQ.BCST .*, Z2, Z2\n`, "", "above maxLimb"},
		{"subtractP256IFMA", `VPBROADCASTQ all0x(.*).<>`, "VPBROADCASTQ all0x$1<>", "negative"},
		{"doubleP256AVX2", `\tVPAND Y14, Y3, Y12\n`, "\tVMOVDQU Y3, Y12\n", "32 bits"},
		{"addP256AVX2", `\tVPAND all0x3fffff<>.*\n`, "", "above maxLimb"},
	} {
		body := regexp.MustCompile(mutant.pattern).ReplaceAllString(kernels[mutant.kernel], mutant.replacement)
		if err := checkBounds(mutant.kernel, body); err == nil || !strings.Contains(err.Error(), mutant.want) {
			t.Errorf("%v: got %v", mutant, err)
		}
	}
}

// An interval holds every lane of a vector.
type interval struct{ low, high uint64 }

// A machine has an interval for each register and scratch vector. Other memory belongs to the caller, and always holds limbs.
type machine struct {
	values map[string]interval
	loops  map[string]loop
	// largest returns the most that a limb in the caller's memory may be.
	largest func(operand string) uint64
	// addsUpperHalves is for P-256, whose generator writes the two halves of each product together.
	addsUpperHalves bool
	err             error
}

// A loop notes the values that it reads before it has written them.
type loop struct{ unwritten, inputs map[string]interval }

// largestP256Limb goes by the place in an element. The limbs of a row are not told apart, so each may be full.
func largestP256Limb(operand string) uint64 {
	offset, base, _ := strings.Cut(operand, "(")
	if at, _ := strconv.Atoi(offset); at/64%5 == 4 && !strings.Contains(base, "(") {
		return maxP256Top
	}
	return p256LimbMask
}

func checkBounds(kernel, body string) error {
	m := machine{values: map[string]interval{}, loops: map[string]loop{}, largest: func(string) uint64 { return maxLimb }}
	if strings.Contains(kernel, "P256") {
		m.largest, m.addsUpperHalves = largestP256Limb, true
	}
	for line := range strings.Lines(body) {
		name, operands, _ := strings.Cut(strings.TrimSpace(line), " ")
		if m.step(strings.TrimSuffix(name, ".BCST"), strings.Split(operands, ", ")); m.err != nil {
			return fmt.Errorf("%s %s: %w", name, operands, m.err)
		}
	}
	return nil
}

func (m *machine) require(ok bool, fault string) {
	if !ok && m.err == nil {
		m.err = errors.New(fault)
	}
}

func isCallers(operand string) bool {
	return strings.Contains(operand, "(") && !strings.HasSuffix(operand, "(BX)")
}

func (m *machine) read(operand string) interval {
	if strings.HasPrefix(operand, "$") || strings.HasSuffix(operand, "<>(SB)") { // A constant is named for its value.
		v, err := strconv.ParseUint(strings.Trim(strings.TrimSuffix(operand, "<>(SB)")[strings.IndexAny(operand, "$0"):], "$"), 0, 64)
		m.require(err == nil, "bad number")
		return interval{v, v}
	}
	if isCallers(operand) {
		return interval{0, m.largest(operand)}
	}
	v, ok := m.values[operand]
	m.require(ok, operand+" has no value")
	for _, l := range m.loops {
		if _, ok := l.unwritten[operand]; ok {
			l.inputs[operand] = v
		}
	}
	return v
}

func (m *machine) sum(a, b interval) interval {
	m.require(a.high+b.high >= a.high, "the sum may wrap")
	return interval{a.low + b.low, a.high + b.high}
}

func (m *machine) step(name string, operands []string) {
	in := func(i int) interval { return m.read(operands[i]) }
	target := operands[len(operands)-1]
	var out interval
	switch name {
	case "MOVQ", "MOVL", "LEAQ", "ANDQ", "SHLQ", "ADDQ", "IMUL3Q", "DECQ", "KMOVB", "VZEROUPPER":
		if delete(m.values, target); name != "MOVQ" || !strings.HasPrefix(operands[0], "$") {
			return
		}
		out = in(0)
	case "again:", "half:":
		m.loops[name] = loop{maps.Clone(m.values), map[string]interval{}}
		return
	case "JNZ", "JZ": // If a round ends within the intervals that it began with, so does every later one.
		for place, before := range m.loops[target+":"].inputs {
			now, ok := m.values[place]
			m.require(ok && before.low <= now.low && now.high <= before.high, place+" grows in the loop")
		}
		return
	case "VMOVDQU64", "VMOVDQU", "VMOVQ", "VPBROADCASTQ":
		m.require(len(operands) == 2 || isCallers(target), "a mask keeps old lanes")
		out = in(0)
	case "VPUNPCKLQDQ", "VPUNPCKHQDQ", "VSHUFI64X2", "VPERM2I128":
		a, b := in(len(operands)-3), in(len(operands)-2)
		out = interval{min(a.low, b.low), max(a.high, b.high)}
	case "VPXORQ", "VPXOR":
		m.require(operands[0] == operands[1], "not a clearing")
	case "VPANDQ", "VPAND":
		out.high = min(in(0).high, in(1).high)
	case "VPSRLQ":
		out = interval{in(1).low >> in(0).high, in(1).high >> in(0).low}
	case "VPADDQ":
		out = m.sum(in(0), in(1))
	case "VPSUBQ":
		m.require(in(1).low >= in(0).high, "the difference may be negative")
		out = interval{in(1).low - in(0).high, in(1).high - in(0).low}
	case "VPSLLQ":
		m.require(bits.Len64(in(1).high)+int(in(0).high) <= 64, "the shift may wrap")
		out = interval{in(1).low << in(0).low, in(1).high << in(0).high}
	case "VPMULLQ", "VPMULUDQ":
		m.require(name == "VPMULLQ" || max(in(0).high, in(1).high) < 1<<32, "a factor may have more than 32 bits")
		over, high := bits.Mul64(in(0).high, in(1).high)
		m.require(over == 0, "the product may wrap")
		out = interval{in(0).low * in(1).low, high}
	case "VPMADD52LUQ", "VPMADD52HUQ":
		out = m.sum(in(2), m.halfProduct(in(0), in(1), name == "VPMADD52HUQ"))
	default:
		m.require(false, "unknown instruction")
	}
	if isCallers(target) {
		m.require(out.high <= m.largest(target), "an output may be above maxLimb")
	} else {
		m.values[target] = out
		for _, l := range m.loops {
			delete(l.unwritten, target)
		}
	}
}

func (m *machine) halfProduct(a, b interval, upper bool) interval {
	m.require(max(a.high, b.high) < 1<<52, "a factor may have more than 52 bits")
	high, low := bits.Mul64(a.high, b.high)
	top := high<<12 | low>>52
	switch {
	case upper:
		return interval{0, top}
	case top == 0:
		return interval{0, low}
	}
	m.require(a.low != a.high || m.addsUpperHalves, "a constant's product has an upper half, which no kernel adds")
	return interval{0, 1<<52 - 1}
}
