package chain

// PlaceSize is the size of what AppendPlace appends.
const PlaceSize = 10

// AppendPlace appends where a receipt lies: the seq of its partial block, and its index there.
// The index once had only the last two bytes. Its third takes the place of the seq's first, which was always zero.
func AppendPlace(b []byte, seq uint64, index uint32) []byte {
	return be.AppendUint16(be.AppendUint64(b, uint64(index>>16)<<56|seq), uint16(index))
}

// ReadPlace reads what AppendPlace wrote.
func ReadPlace(d *Decoder) (seq uint64, index uint32) {
	first := d.Uint64()
	return first & (1<<56 - 1), uint32(first>>56)<<16 | uint32(d.Uint8())<<8 | uint32(d.Uint8())
}
