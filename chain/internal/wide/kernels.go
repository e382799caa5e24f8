package wide

// curveKernels is the arithmetic of one curve and its field. An output may also be an input, and a count must be at least 1.
type curveKernels struct {
	identity *point

	multiply, add, subtract func(out, a, b *element)
	// squarePair squares both elements n times.
	squarePair func(out, a *pair, n int)

	// addRows adds to each lane the n rows that picks names for it.
	addRows   func(p *point, rows *row, picks *[8]uint32, n int)
	addPoints func(p, q *point)
	double    func(p *point, n int)
}

// step sets out to a^(2^n) × by, and spoils spare.
func (k *curveKernels) step(out, a *pair, n int, by, spare *pair) {
	k.squarePair(spare, a, n)
	k.multiply(&out[0], &spare[0], &by[0])
	k.multiply(&out[1], &spare[1], &by[1])
}

// A kernelSet is the arithmetic for one instruction set.
type kernelSet struct {
	name string
	// fewest is the smallest batch of Ed25519 signatures that it checks sooner than the library does.
	fewest int

	// The embedded ones are Ed25519's, and so is canonical.
	curveKernels
	p256 curveKernels

	// canonical gives each lane its value below the prime, in limbs of 51 bits.
	canonical func(out, a *element)
	// These copy the lanes whose bits are set in mask.
	blendElement func(out, a *element, mask int)
	blendPoint   func(out, a *point, mask int)

	// storeRows writes the lanes of three elements to every second row.
	storeRows func(first *row, a, b, c *element)

	// These are nil where the standard library is about as fast.
	sha512x8  func(state *[8][8]uint64, words *[16][8]uint64)
	sha256x16 func(state *[16][32]byte, messages *byte, blocks int)
}

// kernels is the fastest set that this processor can run, or empty.
var kernels = append(runnableKernels(), kernelSet{})[0]

// Fewest is the smallest batch that is worth giving to a Verifier.
var Fewest = kernels.fewest

// Verifies reports whether this processor can run a Verifier, and Hashes whether it can run SHA256.
var Verifies, Hashes = kernels.multiply != nil, kernels.sha256x16 != nil
