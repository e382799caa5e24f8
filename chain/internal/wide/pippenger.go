package wide

import (
	"math"
	"math/bits"
)

// signedDigits is a scalar plus an offset, which has the top bit of each digit. So each digit, less that bit, is signed.
type signedDigits [5]uint64

// digitWidth returns the bits in a digit that are cheapest for so many signatures.
func digitWidth(signatures int) int {
	switch {
	case signatures < 56:
		return 4
	case signatures < 200:
		return 6
	}
	return 8
}

// digitOffset returns zero, in digits of this width.
func digitOffset(width int) (offset signedDigits) {
	for bit := width - 1; bit < 64*len(offset); bit += width {
		offset[bit/64] |= 1 << (bit % 64)
	}
	return offset
}

func (d signedDigits) plus(s scalar) signedDigits {
	var carry uint64
	for i, word := range s {
		d[i], carry = bits.Add64(d[i], word, carry)
	}
	d[4] += carry
	return d
}

// plusModulo is plus for a scalar of 256 bits. It takes the order away if the digits below 2^256 could not hold the scalar.
func (d signedDigits) plusModulo(s scalar, order *scalar) signedDigits {
	sum := d.plus(s)
	if sum[4] != d[4] { // Then s + offset - order is positive, and below the offset.
		s, _ = scalar(sum[:4]).minus(order)
		copy(d[:], s[:])
		return d
	}
	return sum
}

// pippenger sums multiples of many points by Pippenger's method, with one digit's place in each lane.
//
// A lane adds its points to one running sum, by falling size of their digit. Σ digit × point is then the total of what the running
// sum was after each size. So the lanes have equal work, and there are no buckets to scatter to.
type pippenger struct {
	running, total point
	// after has the running sum after each size of digit.
	after [maxDigit + 1]point
	// ends has, for each size and lane, how many picks have that size or a larger one.
	ends [256][8]uint32
	// picks has the rows that each lane adds, in order.
	picks [][8]uint32
}

const (
	maxDigit = 128
	// resultLane is where sum leaves its result.
	resultLane = 7
)

// sum sets out to Σ scalar × point. The scalars from firstWeight on are weights, whose high digits are skipped.
func (p *pippenger) sum(k *curveKernels, out *point, points *table, scalars []signedDigits, firstWeight, width int) {
	p.total = *k.identity
	for bit := 255 / (8 * width) * 8 * width; bit >= 0; bit -= 8 * width {
		if bit < weightBits+2 {
			p.sort(points, scalars, bit, width)
		} else {
			p.sort(points, scalars[:firstWeight], bit, width)
		}
		p.addPicks(k, points, 1<<(width-1))
		if bit > 0 {
			k.double(&p.total, 8*width)
		}
	}
	*out, p.running = p.total, *k.identity
	for lane := resultLane - 1; lane >= 0; lane-- {
		p.running.copyLane(resultLane, &p.total, lane)
		k.double(out, width)
		k.addPoints(out, &p.running)
	}
}

// sort fills picks and ends for the eight digits from a bit on, by counting.
func (p *pippenger) sort(points *table, scalars []signedDigits, bit, width int) {
	largest := 1 << (width - 1)
	eightDigits := func(d *signedDigits) uint64 { return d[bit/64]>>(bit%64) | d[bit/64+1]<<(64-bit%64) }
	mask, shift := uint8(2*largest-1), uint(width&63)
	var sizes, negative [256]uint8
	for digit := range 2 * largest {
		if sizes[digit] = uint8(digit - largest); digit < largest {
			sizes[digit], negative[digit] = uint8(largest-digit), 1
		}
	}
	ends := &p.ends
	clear(ends[:largest+1])
	for i := range scalars {
		digits := eightDigits(&scalars[i])
		for lane := range 8 {
			ends[sizes[uint8(digits)&mask]][lane]++
			digits >>= shift
		}
	}
	var start [8]uint32
	for size := largest; size >= 0; size-- {
		for lane := range 8 {
			ends[size][lane], start[lane] = start[lane], start[lane]+ends[size][lane]
		}
	}
	picks := resized(p.picks, len(scalars))
	for i := range scalars {
		digits, row := eightDigits(&scalars[i]), points.rowOf(i)
		for lane := range 8 {
			digit := uint8(digits) & mask
			end := &ends[sizes[digit]][lane]
			picks[*end][lane] = row ^ uint32(negative[digit])
			*end++
			digits >>= shift
		}
	}
	p.picks = picks
}

// addPicks adds Σ digit × point to each lane of the total.
func (p *pippenger) addPicks(k *curveKernels, points *table, largest int) {
	var sizes [8]uint8
	for lane := range sizes {
		sizes[lane] = uint8(largest)
		p.ends[0][lane] = math.MaxUint32 // what a lane adds from its first digit of zero on is never read
	}
	p.running = *k.identity
	for done := uint32(0); ; {
		next := uint32(math.MaxUint32)
		for lane := range sizes {
			for ; p.ends[sizes[lane]][lane] == done; sizes[lane]-- {
				kernels.blendPoint(&p.after[sizes[lane]], &p.running, 1<<lane)
			}
			next = min(next, p.ends[sizes[lane]][lane])
		}
		if next == math.MaxUint32 {
			break
		}
		k.addRows(&p.running, &points.rows[0], &p.picks[done:next][0], int(next-done))
		done = next
	}
	for size := 1; size <= largest; size++ {
		k.addPoints(&p.total, &p.after[size])
	}
}
