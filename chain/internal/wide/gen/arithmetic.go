package main

// An instructionSet computes modulo 2^255 - 19. Each step leaves its result in the accumulator.
type instructionSet interface {
	// function writes a kernel that runs its body on all eight lanes.
	function(name, args string, body func())
	accumulator() []string
	// newLimbs returns a place for a value. Those of a loop may be registers.
	newLimbs() []string
	loopLimbs(number int) []string

	// unpack returns the limbs of an element in memory. pack stores the accumulator, which has been carried, as an element.
	unpack(element []string) []string
	pack(element []string)
	carry()
	// addBias adds a multiple of the prime that has this size, so that a value can be subtracted.
	addBias() (size int)
	// largestFactors returns the sizes that the two factors of a product may have.
	largestFactors() (first, second int)
	product(a, b []string, squared bool) (size int)

	canonical(out, a []string)
	// pickRows returns as three elements the rows at SI that the picks at DX name.
	pickRows() []string
	// storeRows writes 16 limbs of each lane to every second row at DI.
	storeRows(limbs []string)
}

// A value is a field element within a kernel. Its limbs are at most about size times as large as after a carry.
// The sizes only decide where carries go: a test proves the bounds from the assembly.
type value struct {
	limbs []string
	size  int
}

// arithmetic turns formulas into instructions. The latest value stays in the accumulator until that is needed.
type arithmetic struct {
	instructionSet
	latest *value
}

func (f *arithmetic) spill() {
	if f.latest != nil {
		f.latest.limbs = f.newLimbs()
		move(f.latest.limbs, f.accumulator())
		f.latest = nil
	}
}

func (f *arithmetic) result(size int) *value {
	f.latest = &value{size: size}
	return f.latest
}

func (f *arithmetic) load(element []string) *value {
	f.spill()
	return &value{f.unpack(element), 1}
}

// carried puts a value in the accumulator, and carries it.
func (f *arithmetic) carried(v *value) {
	if f.latest != v {
		f.spill()
		move(f.accumulator(), v.limbs)
	}
	if f.latest = v; v.size > 1 {
		f.carry()
		v.size = 1
	}
}

// store is the last use of a value, and so is assign.
func (f *arithmetic) store(element []string, v *value) {
	f.carried(v)
	f.pack(element)
	f.latest = nil
}

func (f *arithmetic) assign(variable, v *value) {
	f.carried(v)
	move(variable.limbs, f.accumulator())
	f.latest = nil
}

func (f *arithmetic) sum(first *value, others ...*value) *value {
	f.spill()
	move(f.accumulator(), first.limbs)
	size := first.size
	for _, v := range others {
		f.accumulate("VPADDQ", v)
		size += v.size
	}
	return f.result(size)
}

// minus subtracts from the latest value.
func (f *arithmetic) minus(latest, v *value) *value {
	latest.size += f.addBias()
	f.accumulate("VPSUBQ", v)
	return latest
}

func (f *arithmetic) accumulate(instruction string, v *value) {
	for i, limb := range f.accumulator() {
		op(instruction, v.limbs[i], limb, limb)
	}
}

// factor carries the latest value, unless it can be the second factor of a product as it is. firstFactor allows more.
func (f *arithmetic) factor(v *value) *value {
	if _, largest := f.largestFactors(); v.size > largest {
		f.carried(v)
	}
	return v
}

func (f *arithmetic) firstFactor(v *value) *value {
	if largest, _ := f.largestFactors(); v.size > largest {
		f.carried(v)
	}
	return v
}

func (f *arithmetic) add(a, b *value) *value { return f.factor(f.sum(a, b)) }
func (f *arithmetic) sub(a, b *value) *value { return f.factor(f.minus(f.sum(a), b)) }

func (f *arithmetic) mul(a, b *value) *value {
	f.spill()
	return f.result(f.product(a.limbs, b.limbs, a == b))
}
