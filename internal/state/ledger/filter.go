package ledger

// A filter is a Bloom filter of the hashes of all that one layer holds: accounts, ids and records' keys. Most look-ups miss
// in most layers, and this is small enough to stay in the caches, unlike the tables. Its length is a power of two.
type filter []uint64

func (f filter) word(hash uint32) *uint64 { return &f[int(hash>>12)&(len(f)-1)] }

func filterBits(hash uint32) uint64 { return 1<<(hash%64) | 1<<(hash>>6%64) }

func (f filter) add(hash uint32) { *f.word(hash) |= filterBits(hash) }

func (f filter) mayHave(hash uint32) bool { return filterBits(hash)&^*f.word(hash) == 0 }

// sift returns the indexes of the hashes that the filter may have, in room. It has no branch to mispredict.
func (f filter) sift(room []uint16, hashes []uint32) []uint16 {
	n := 0
	for i, hash := range hashes {
		room[n] = uint16(i)
		n += oneIf(f.mayHave(hash))
	}
	return room[:n]
}

// oneIf compiles to no branch.
func oneIf(b bool) (n int) {
	if b {
		n = 1
	}
	return n
}
