package chain

import (
	"errors"
	"math/big"
)

// This file reads as much of RLP, Ethereum's encoding, as a transfer needs: one flat list of
// strings and lists. Every value has one encoding and all others are refused, so a transaction has one hash.

var errRLP = errors.New("rlp: the transaction is malformed, or not in its shortest encoding")

// An item's first byte is one of these, plus its length if that is short, or else plus rlpLongest and the length of its length.
const (
	rlpString  = 0x80
	rlpList    = 0xc0
	rlpLongest = 55
)

// An rlpReader takes items off the front of a list's contents. After a failure it returns zero values.
type rlpReader struct {
	rest   []byte
	failed bool
}

func (r *rlpReader) fail() []byte {
	r.rest, r.failed = nil, true
	return nil
}

// item returns the contents of the next item, which must be of the kind rlpString or rlpList.
func (r *rlpReader) item(kind byte) []byte {
	if len(r.rest) == 0 || (r.rest[0] >= rlpList) != (kind == rlpList) {
		return r.fail()
	}
	start, size := 1, uint64(r.rest[0]-kind)
	switch {
	case r.rest[0] < rlpString: // A small byte stands for itself.
		start, size = 0, 1
	case size == 1 && kind == rlpString && len(r.rest) > 1 && r.rest[1] < rlpString:
		return r.fail()
	case size > rlpLongest:
		if start += int(size - rlpLongest); start > len(r.rest) || r.rest[1] == 0 {
			return r.fail()
		}
		if size = bigEndian(r.rest[1:start]); size <= rlpLongest {
			return r.fail()
		}
	}
	if size > uint64(len(r.rest)-start) {
		return r.fail()
	}
	contents := r.rest[start:][:size]
	r.rest = r.rest[start+len(contents):]
	return contents
}

// digits returns the bytes of an unsigned integer, which has no leading zero.
func (r *rlpReader) digits() []byte {
	if digits := r.item(rlpString); len(digits) == 0 || digits[0] != 0 {
		return digits
	}
	return r.fail()
}

func (r *rlpReader) big() *big.Int { return new(big.Int).SetBytes(r.digits()) }

func (r *rlpReader) uint64() uint64 {
	digits := r.digits()
	if len(digits) > 8 {
		digits = r.fail()
	}
	return bigEndian(digits)
}

func bigEndian(digits []byte) (n uint64) {
	for _, digit := range digits {
		n = n<<8 | uint64(digit)
	}
	return n
}

// appendRLPList appends a list whose contents have fewer than 256 bytes, as a transfer's do.
func appendRLPList(b, contents []byte) []byte {
	if len(contents) > rlpLongest {
		return append(append(b, rlpList+rlpLongest+1, byte(len(contents))), contents...)
	}
	return append(append(b, rlpList+byte(len(contents))), contents...)
}
