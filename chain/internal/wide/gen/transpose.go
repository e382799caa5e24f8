package main

// quarters transposes the 128-bit quarters of four vectors in place.
func quarters(a, b, c, d string, t []string) {
	op("VSHUFI64X2", "$0x88", b, a, t[0])
	op("VSHUFI64X2", "$0xdd", b, a, t[1])
	op("VSHUFI64X2", "$0x88", d, c, t[2])
	op("VSHUFI64X2", "$0xdd", d, c, t[3])
	op("VSHUFI64X2", "$0x88", t[2], t[0], a)
	op("VSHUFI64X2", "$0x88", t[3], t[1], b)
	op("VSHUFI64X2", "$0xdd", t[2], t[0], c)
	op("VSHUFI64X2", "$0xdd", t[3], t[1], d)
}

// transpose8 turns eight rows of 64-bit words into columns, and spoils the rows.
func transpose8(out, in []string) {
	for i := 0; i < 8; i += 2 {
		op("VPUNPCKLQDQ", in[i+1], in[i], out[i])
		op("VPUNPCKHQDQ", in[i+1], in[i], out[i+1])
	}
	quarters(out[0], out[2], out[4], out[6], in)
	quarters(out[1], out[3], out[5], out[7], in[4:])
}

// transpose16 does the same for 32-bit words, in place.
func transpose16(r, t []string) {
	for i := 0; i < 16; i += 4 {
		op("VPUNPCKLDQ", r[i+1], r[i], t[0])
		op("VPUNPCKHDQ", r[i+1], r[i], t[1])
		op("VPUNPCKLDQ", r[i+3], r[i+2], t[2])
		op("VPUNPCKHDQ", r[i+3], r[i+2], t[3])
		op("VPUNPCKLQDQ", t[2], t[0], r[i])
		op("VPUNPCKHQDQ", t[2], t[0], r[i+1])
		op("VPUNPCKLQDQ", t[3], t[1], r[i+2])
		op("VPUNPCKHQDQ", t[3], t[1], r[i+3])
	}
	for j := range 4 {
		quarters(r[j], r[4+j], r[8+j], r[12+j], t)
	}
}

// transpose4 turns four rows of 64-bit words into columns, in place.
func transpose4(r, t []string) {
	for i := 0; i < 4; i += 2 {
		op("VPUNPCKLQDQ", r[i+1], r[i], t[i])
		op("VPUNPCKHQDQ", r[i+1], r[i], t[i+1])
	}
	for i := range 2 {
		op("VPERM2I128", "$0x20", t[2+i], t[i], r[i])
		op("VPERM2I128", "$0x31", t[2+i], t[i], r[2+i])
	}
}
