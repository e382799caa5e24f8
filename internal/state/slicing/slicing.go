// Package slicing cuts a partial block's receipts into slices, so that a node can follow a few accounts and still prove that it misses nothing.
//
// A full node keeps a [Directory] of homes, with which it computes and checks each header's extension. It encodes
// a [Cut] for each child, which calls [Verify] and keeps a [Roster] of its members. docs/protocol.md and ../README.md have the formats.
package slicing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrel/chain"
)

// The tags. Their values are part of the protocol.
const (
	tagListing chain.Tag = 80 + iota
	tagSlice
	tagSlices
	tagMembers
	tagHome
)

var be = binary.BigEndian

// An ID names a slice: a home by its keeper's address, or one of the [AddressSlices] by a number in the last byte.
// No key has such an address. Its text form is the address, or the number in decimal.
type ID chain.Address

// AddressSlices is how many slices hold accounts by the first byte of their address, whether or not they have a home.
const AddressSlices = 256

// Home returns the slice of the home that an account keeps.
func Home(keeper chain.Address) ID { return ID(keeper) }

// ByAddress returns the slice that an account lies in by its address.
func ByAddress(account chain.Address) ID { return numbered(account[0]) }

func numbered(n byte) (id ID) {
	id[len(id)-1] = n
	return id
}

// IsHome reports whether the slice is a home's.
func (id ID) IsHome() bool { return id != numbered(id[len(id)-1]) }

func (id ID) String() string {
	if id.IsHome() {
		return chain.Address(id).String()
	}
	return strconv.Itoa(int(id[len(id)-1]))
}

// ParseID reads what String wrote.
func ParseID(text string) (ID, error) {
	text = strings.TrimSpace(text)
	if n, err := strconv.ParseUint(text, 10, 8); err == nil {
		return numbered(byte(n)), nil
	}
	var keeper chain.Address
	if err := keeper.UnmarshalText([]byte(text)); err != nil {
		return ID{}, fmt.Errorf("a slice is the address of a home's keeper, or a number from 0 to 255: %w", err)
	}
	return Home(keeper), nil
}

func compare[A ~[20]byte](a, b *A) int {
	x, y := [20]byte(*a), [20]byte(*b)
	if order := cmp.Compare(be.Uint64(x[:]), be.Uint64(y[:])); order != 0 {
		return order
	}
	return bytes.Compare(x[:], y[:])
}

// A Set is some slices in rising order, without repeats.
type Set []ID

// NewSet returns the set of some slices.
func NewSet(ids ...ID) Set {
	set := slices.Clone(ids)
	slices.SortFunc(set, func(a, b ID) int { return compare(&a, &b) })
	return slices.Compact(set)
}

// Has reports whether a slice is in the set.
func (s Set) Has(id ID) bool {
	_, found := slices.BinarySearchFunc(s, id, func(a, b ID) int { return compare(&a, &b) })
	return found
}

// Covers reports whether all of another set is in this one.
func (s Set) Covers(other Set) bool {
	return !slices.ContainsFunc(other, func(id ID) bool { return !s.Has(id) })
}

// join is the parent of two hashes, either of which may stand for nothing.
func join(left, right chain.Hash) chain.Hash {
	if left == (chain.Hash{}) && right == (chain.Hash{}) {
		return chain.Hash{}
	}
	return chain.Branch(left, right)
}

// roots are what a header's extension is made of.
type roots struct {
	slices, homes chain.Hash
	// later stands for whatever versions after 5 add.
	later chain.Hash
}

func (r *roots) extension() chain.Hash { return join(join(r.slices, r.homes), r.later) }

func slicesRoot(count int, tree chain.Hash) chain.Hash {
	if count == 0 {
		return chain.Hash{}
	}
	return tagSlices.Sum(be.AppendUint32(nil, uint32(count)), tree[:])
}

// appendHash spends one byte on a hash that is zero.
func appendHash(b []byte, h chain.Hash) []byte {
	if h == (chain.Hash{}) {
		return append(b, 0)
	}
	return append(append(b, 1), h[:]...)
}

func readHash(d *chain.Decoder) (h chain.Hash) {
	if d.Bool() {
		d.Fill(h[:])
		d.Require(h != chain.Hash{}, "a hash is not in its shortest form")
	}
	return h
}

func badProof(format string, args ...any) error {
	return fmt.Errorf("%w: %s", chain.ErrProof, fmt.Sprintf(format, args...))
}
