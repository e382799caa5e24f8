package validator

import (
	"math"

	"kestrel/chain"
)

// signers are the keys that a host's records may speak of, as a Bloom filter. The zero value says that an earlier build wrote those, and names no key.
type signers [3]uint64

// anyKey is for records that nobody can account for.
var anyKey = signers{math.MaxUint64, math.MaxUint64, math.MaxUint64}

func signersOf(keys ...chain.PublicKey) (s signers) {
	for _, key := range keys {
		for i := range s {
			s[i] |= 1 << (key[i] % 64)
		}
	}
	return s
}

func (s signers) with(other signers) signers {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

// excludes reports whether the records are surely not those of any of the keys.
func (s signers) excludes(keys ...chain.PublicKey) bool {
	for _, key := range keys {
		if s.with(signersOf(key)) == s {
			return false
		}
	}
	return s != signers{}
}
