package chain

// fields reads a kind's details as a [Decoder] reads bytes. It allocates nothing, since legs are asked for many times.
type fields struct {
	rest   string
	failed bool
}

func (f *fields) require(ok bool) {
	if !ok {
		f.rest, f.failed = "", true
	}
}

// done reports whether all was read, and well formed.
func (f *fields) done() bool { return !f.failed && f.rest == "" }

func (f *fields) take(n int) (taken string) {
	if f.require(n <= len(f.rest)); !f.failed {
		taken, f.rest = f.rest[:n], f.rest[n:]
	}
	return taken
}

func (f *fields) fill(field []byte) { copy(field, f.take(len(field))) }

func (f *fields) uint8() uint8 {
	if b := f.take(1); b != "" {
		return b[0]
	}
	return 0
}

func (f *fields) uint32() uint32 {
	if b := f.take(4); b != "" {
		return be.Uint32([]byte(b))
	}
	return 0
}

func (f *fields) uint64() uint64 {
	if b := f.take(8); b != "" {
		return be.Uint64([]byte(b))
	}
	return 0
}

func (f *fields) address() (a Address) {
	f.fill(a[:])
	return a
}

// fence reads one that is there, and so is not zero.
func (f *fields) fence() Fence {
	fence := Fence(f.uint32())
	f.require(fence != 0)
	return fence
}

// lastFence reads one that may end the details.
func (f *fields) lastFence() Fence {
	if f.rest == "" {
		return 0
	}
	return f.fence()
}
