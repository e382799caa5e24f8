package wide

// A point is eight points of the curve, one in each lane, in extended coordinates. One of P-256 is projective, and has no use for t.
type point struct{ x, y, z, t element }

var identity = point{zero, one, one, zero}

// minusBase encodes -B, the point with y = 4/5 and an odd x.
var minusBase = func() [32]byte {
	y := fraction(4, 5)
	y[31] |= 128
	return y
}()

func (p *point) copyLane(to int, q *point, from int) {
	p.x.copyLane(to, &q.x, from)
	p.y.copyLane(to, &q.y, from)
	p.z.copyLane(to, &q.z, from)
	p.t.copyLane(to, &q.t, from)
}

func blendPointByWords(out, a *point, mask int) {
	for lane := range lanes(mask).all {
		out.copyLane(lane, a, lane)
	}
}

// smallOrder returns the lanes in which eight times the point is the identity. It overwrites the point.
func (p *point) smallOrder() lanes {
	kernels.double(p, 3)
	kernels.subtract(&p.y, &p.y, &p.z)
	return p.x.zeros() & p.y.zeros() &^ p.z.zeros()
}

// A row is one affine point, as the limbs of y+x, y-x and 2dxy, or for P-256 of x and y, so that any lane can pick it.
type row [16]uint64

// A table has two rows for each point: the point and its negative, in either order.
type table struct {
	rows []row
	// swapped is 1 for a point that comes after its negative.
	swapped []uint32
}

func (t *table) resize(points int) {
	t.rows, t.swapped = resized(t.rows, 2*points), resized(t.swapped, points)
}

// rowOf returns the row of point i. That of its negative differs in the lowest bit.
func (t *table) rowOf(i int) uint32 { return uint32(2*i) | t.swapped[i] }
