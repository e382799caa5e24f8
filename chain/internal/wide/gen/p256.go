package main

import "crypto/elliptic"

func (f *p256) kernels() {
	out, a, b := element("DI", 0), element("SI", 0), element("DX", 0)
	f.function("multiply", "out a b", func() { f.store(out, f.mul(f.load(a), f.load(b))) })
	f.function("add", "out a b", func() { f.store(out, f.linear(multiple{1, f.load(a)}, multiple{1, f.load(b)})) })
	f.function("subtract", "out a b", func() { f.store(out, f.linear(multiple{1, f.load(a)}, multiple{-1, f.load(b)})) })
	f.function("squarePair", "out a n", f.squarePair)
	f.function("addRows", "p rows picks n", func() { loop("CX", f.addRow) })
	f.function("addPoints", "p q", f.addPoints)
	f.function("double", "p n", f.double)
}

// Sums use the complete formulas of Renes, Costello and Batina for a = -3, in projective coordinates.
// They hold for any two points of the curve: equal, opposite or at infinity.

func (f *p256) addRow() {
	row := f.pickRows()
	X1, Y1, Z1 := f.loadXYZ("DI")
	X2, Y2 := f.load(row[:5]), f.load(row[5:10])
	xz, yz := f.plus(f.mul(X2, Z1), X1), f.plus(f.mul(Y2, Z1), Y1)
	f.finishSum(f.mul(X1, X2), f.mul(Y1, Y2), Z1, f.dot(X1, Y2, Y1, X2), yz, xz)
	op("ADDQ", "$32", "DX")
}

func (f *p256) addPoints() {
	X1, Y1, Z1 := f.loadXYZ("DI")
	X2, Y2, Z2 := f.loadXYZ("SI")
	f.finishSum(f.mul(X1, X2), f.mul(Y1, Y2), f.mul(Z1, Z2), f.dot(X1, Y2, Y1, X2), f.dot(Y1, Z2, Z1, Y2), f.dot(X1, Z2, Z1, X2))
}

// finishSum takes xx = X1 X2, xy = X1 Y2 + Y1 X2, and so on.
func (f *p256) finishSum(xx, yy, zz, xy, yz, xz *value) {
	b := f.number(elliptic.P256().Params().B)
	bzz, bxz := f.mul(b, zz), f.mul(b, xz)
	W := f.linear(multiple{3, xx}, multiple{-3, zz})
	A := f.linear(multiple{1, yy}, multiple{3, xz}, multiple{-3, bzz})
	V := f.linear(multiple{3, bxz}, multiple{-9, zz}, multiple{-3, xx})
	B := f.linear(multiple{2, yy}, multiple{-1, A})
	minusYZ := f.linear(multiple{-1, yz})
	f.store(element("DI", 2), f.dot(xy, W, yz, B))
	f.store(element("DI", 0), f.dot(xy, A, minusYZ, V))
	f.store(element("DI", 1), f.dot(A, B, W, V))
}

// double goes through Jacobian coordinates, where a doubling takes half the work. No point has order 2, so the only
// exception is infinity. That comes out as three zeros, which the caller must mend.
func (f *p256) double() {
	outX, outY, outZ := element("DI", 0), element("DI", 1), element("DI", 2)
	X, Y, Z := f.loadXYZ("DI")
	zz := f.mul(Z, Z)
	f.store(outX, f.mul(X, Z))
	f.store(outY, f.mul(Y, zz))
	loop("SI", func() {
		X, Y, Z := f.loadXYZ("DI")
		delta, gamma, twiceY := f.mul(Z, Z), f.mul(Y, Y), f.plus(Y, Y)
		difference, sum := f.linear(multiple{3, X}, multiple{-3, delta}), f.plus(X, delta)
		beta, alpha := f.mul(X, gamma), f.mul(difference, sum)
		minus8Gamma := f.linear(multiple{-8, gamma})
		squared := f.mul(alpha, alpha)
		f.store(outZ, f.mul(twiceY, Z))
		rest := f.linear(multiple{12, beta}, multiple{-1, squared})
		f.store(outX, f.linear(multiple{1, squared}, multiple{-8, beta}))
		f.store(outY, f.dot(gamma, minus8Gamma, alpha, rest))
	})
	X, Z = f.load(outX), f.load(outZ)
	zz = f.mul(Z, Z)
	f.store(outX, f.mul(X, Z))
	f.store(outZ, f.mul(Z, zz))
}
