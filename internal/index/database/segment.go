package database

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sort"

	"kestrel/chain"
)

// A segment is a run of partial blocks with about a million payments.
//
// Payers are as good as random, so an ordinary index on them changes a different page for every payment. Once it is larger
// than the database's cache, each payment costs a read and a write. Here every index key starts with the segment's number.
// All writes then fall in the small part of the index that belongs to the newest segment, however large the table grows.
// In return, a query looks up one key in each segment. journal/index-segments.md has the measurements.
type segment struct {
	number int64
	// The segment holds the partial blocks from firstSeq up to the next segment's. That stays so after a revocation.
	firstSeq       uint64
	paymentsBefore uint64
	totalled       bool
}

const (
	defaultSegmentRows = 1 << 20
	// hashBits is how much of a key is a hash. Keys can collide, so every query also compares the values themselves.
	hashBits = 40
)

// hashOf hashes an account, and for the index on references also a reference.
func hashOf(account *chain.Address, reference string) int64 {
	var buffer [len(account) + chain.MaxReference]byte
	sum := sha256.Sum256(append(append(buffer[:0], account[:]...), reference...))
	return int64(binary.BigEndian.Uint64(sum[:]) >> (64 - hashBits))
}

func (s segment) key(hash int64) int64 { return s.number<<hashBits | hash }

// segments are all of a database's, in order. There is always at least one.
type segments []segment

func loadSegments(ctx context.Context, from querier) (segments, error) {
	all, err := collect(ctx, from, func(s *segment) []any { return []any{&s.number, &s.firstSeq, &s.paymentsBefore, &s.totalled} },
		"SELECT number, first_seq, payments_before, totalled FROM segments ORDER BY number")
	if err == nil && len(all) == 0 {
		err = errors.New("the table segments is empty, as it is while a backup is being restored")
	}
	return all, err
}

// of returns the segment that holds a partial block.
func (all segments) of(seq uint64) segment { return all[all.placeOf(seq)] }

func (all segments) placeOf(seq uint64) int {
	return sort.Search(len(all), func(i int) bool { return all[i].firstSeq > seq }) - 1
}

// keys returns a hash's key in each segment that a span touches.
func (all segments) keys(hash int64, within Span) (keys []int64) {
	if within.From >= within.To {
		return nil
	}
	for _, s := range all[all.placeOf(within.From.seq()) : all.placeOf((within.To-1).seq())+1] {
		keys = append(keys, s.key(hash))
	}
	return keys
}

// A Position orders payments as the chain does. It is the same in every index of one chain.
type Position int64

const positionsPerPartial = 1 << 16

// PositionOf returns the position of the receipt with this index in a partial block.
func PositionOf(seq uint64, index uint32) Position {
	return Position(seq*positionsPerPartial + uint64(index))
}

func (p Position) seq() uint64 { return uint64(p / positionsPerPartial) }

// A Span is the positions from From up to, but not including, To.
type Span struct{ From, To Position }

// Within returns the positions that are in both spans.
func (s Span) Within(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }
