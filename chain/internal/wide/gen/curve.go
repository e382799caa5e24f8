package main

func element(base string, i int) []string { return mem(base, 5*i, 5) }

func (f *arithmetic) kernels() {
	out, a, b := element("DI", 0), element("SI", 0), element("DX", 0)
	f.function("multiply", "out a b", func() { f.store(out, f.mul(f.load(a), f.load(b))) })
	f.function("add", "out a b", func() { f.store(out, f.add(f.load(a), f.load(b))) })
	f.function("subtract", "out a b", func() { f.store(out, f.sub(f.load(a), f.load(b))) })
	f.function("canonical", "out a", func() { f.canonical(out, a) })
	f.function("squarePair", "out a n", f.squarePair)
	f.function("addRows", "p rows picks n", func() { loop("CX", f.addRow) })
	f.function("addPoints", "p q twiceD", f.addPoints)
	f.function("double", "p n", func() { loop("SI", f.double) })
	f.function("storeRows", "first a b c", func() {
		f.storeRows(append(append(append(element("SI", 0), b...), element("CX", 0)...), at(0, "CX")))
	})
}

// squarePair runs two chains side by side, which hide each other's latency.
func (f *arithmetic) squarePair() {
	pair := []*value{{f.loopLimbs(0), 1}, {f.loopLimbs(1), 1}}
	for i, x := range pair {
		f.assign(x, f.load(element("SI", i)))
	}
	loop("DX", func() {
		for _, x := range pair {
			f.assign(x, f.mul(x, x))
		}
	})
	for i, x := range pair {
		f.store(element("DI", i), x)
	}
}

// The rest are the complete formulas of Hisil, Wong, Carter and Dawson for a = -1, with their letters.

func (f *arithmetic) loadXYZ(base string) (x, y, z *value) {
	return f.load(element(base, 0)), f.load(element(base, 1)), f.load(element(base, 2))
}

func (f *arithmetic) addRow() {
	row := f.pickRows()
	X, Y, Z := f.loadXYZ("DI")
	difference, sum := f.sub(Y, X), f.add(Y, X)
	C := f.mul(f.load(element("DI", 3)), f.load(row[10:15]))
	f.finishSum(f.mul(difference, f.load(row[5:10])), f.mul(sum, f.load(row[:5])), C, Z)
	op("ADDQ", "$32", "DX")
}

func (f *arithmetic) addPoints() {
	X1, Y1, Z1 := f.loadXYZ("DI")
	X2, Y2, Z2 := f.loadXYZ("SI")
	TT := f.factor(f.mul(f.load(element("DI", 3)), f.load(element("SI", 3))))
	A, B := f.mul(f.sub(Y1, X1), f.sub(Y2, X2)), f.mul(f.add(Y1, X1), f.add(Y2, X2))
	f.finishSum(A, B, f.mul(TT, f.load(element("DX", 0))), f.mul(Z1, Z2))
}

func (f *arithmetic) finishSum(A, B, C, halfD *value) {
	F, G := f.firstFactor(f.minus(f.sum(halfD, halfD), C)), f.factor(f.sum(halfD, halfD, C))
	f.storePoint(f.sub(B, A), F, G, f.add(B, A))
}

func (f *arithmetic) double() {
	X, Y, Z := f.loadXYZ("DI")
	sum := f.add(X, Y)
	A, B, halfC, D := f.mul(X, X), f.mul(Y, Y), f.mul(Z, Z), f.mul(sum, sum)
	H, G, F := f.add(A, B), f.sub(A, B), f.firstFactor(f.minus(f.sum(A, halfC, halfC), B))
	f.storePoint(f.factor(f.minus(f.sum(A, B), D)), F, G, H)
}

func (f *arithmetic) storePoint(E, F, G, H *value) {
	f.store(element("DI", 0), f.mul(F, E))
	f.store(element("DI", 1), f.mul(G, H))
	f.store(element("DI", 3), f.mul(E, H))
	f.store(element("DI", 2), f.mul(F, G))
}
