package wide

import (
	"math"
	"math/bits"
)

// signedDigits is a scalar plus an offset, which has the top bit of each digit. So each digit, less that bit, is signed.
type signedDigits [5]uint64

// digitWidth returns the bits in a digit that are cheapest for so many signatures. [inBytes] must know each.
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
	// digits and places are room for sorting. For each lane and digit, places has first a count, and then where the next pick goes.
	digits []uint64
	places [8][256]uint32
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
	p.digits = resized(p.digits, len(scalars))
	for i := range scalars {
		p.digits[i] = inBytes(scalars[i][bit/64]>>(bit%64)|scalars[i][bit/64+1]<<(64-bit%64), width)
	}
	p.places = [8][256]uint32{}
	countDigits(&p.places, p.digits)
	for lane := range 8 {
		places, end := &p.places[lane], uint32(0)
		for size := 1 << (width - 1); size >= 0; size-- {
			if digit := uint8(128 - size<<(8-width)); size > 0 {
				places[digit], end = end, end+places[digit]
			}
			if digit := 128 + size<<(8-width); digit < 256 {
				places[digit], end = end, end+places[digit]
			}
			p.ends[size][lane] = end
		}
	}
	p.picks = resized(p.picks, len(scalars))
	placeRows(p.picks, &p.places, p.digits, points)
}

// inBytes moves eight digits of 4, 6 or 8 bits to the top of a byte each. So 128 is zero, and a lower byte is negative.
func inBytes(digits uint64, width int) uint64 {
	switch width {
	case 4:
		digits = digits&0xffff | digits&0xffff0000<<16
		digits = digits&0xff000000ff | digits&0xff000000ff00<<8
		return (digits&0x000f000f000f000f | digits&0x00f000f000f000f0<<4) << 4
	case 6:
		digits = digits&0xffffff | digits&0xffffff000000<<8
		digits = digits&0xfff00000fff | digits&0xfff00000fff000<<4
		return (digits&0x003f003f003f003f | digits&0x0fc00fc00fc00fc0<<2) << 2
	}
	return digits
}

// countDigits and placeRows are apart, and have the lanes written out, so that all their values stay in registers.
//
//go:noinline
func countDigits(counts *[8][256]uint32, digits []uint64) {
	for _, d := range digits {
		counts[0][uint8(d)]++
		counts[1][uint8(d>>8)]++
		counts[2][uint8(d>>16)]++
		counts[3][uint8(d>>24)]++
		counts[4][uint8(d>>32)]++
		counts[5][uint8(d>>40)]++
		counts[6][uint8(d>>48)]++
		counts[7][uint8(d>>56)]++
	}
}

//go:noinline
func placeRows(picks [][8]uint32, places *[8][256]uint32, digits []uint64, points *table) {
	for i, d := range digits {
		negative := points.rowOf(i) ^ 1
		place := func(lane int, digit uint8) {
			at := places[lane][digit]
			places[lane][digit], picks[at][lane] = at+1, negative^uint32(digit>>7)
		}
		place(0, uint8(d))
		place(1, uint8(d>>8))
		place(2, uint8(d>>16))
		place(3, uint8(d>>24))
		place(4, uint8(d>>32))
		place(5, uint8(d>>40))
		place(6, uint8(d>>48))
		place(7, uint8(d>>56))
	}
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
