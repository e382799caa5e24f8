package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// ErrMalformed is wrapped by every error about bytes or text that encode nothing valid.
var ErrMalformed = errors.New("malformed")

// A Decoder reads big-endian fields from untrusted bytes. After its first
// failure it returns zeros, so a caller reads a whole value and checks once.
type Decoder struct {
	rest []byte
	err  error
	// texts, if not nil, has room for the next short texts, of which about expectedTexts may come.
	texts         *strings.Builder
	expectedTexts int
}

// Decode reads one value that must fill data exactly.
func Decode[T any, P interface {
	*T
	Read(*Decoder)
}](data []byte) (*T, error) {
	d, value := NewDecoder(data), new(T)
	P(value).Read(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return value, nil
}

// NewDecoder returns a Decoder at the start of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{rest: data} }

// Require fails the decoding unless ok holds.
func (d *Decoder) Require(ok bool, otherwise string) {
	if !ok {
		d.fail(otherwise)
	}
}

// fail is apart so that its callers can be inlined.
//
//go:noinline
func (d *Decoder) fail(why string) {
	if d.err == nil {
		d.rest, d.err = nil, fmt.Errorf("%w: %s", ErrMalformed, why)
	}
}

// Finish reports the first failure, or bytes left over.
func (d *Decoder) Finish() error {
	d.Require(len(d.rest) == 0, "trailing bytes")
	return d.err
}

// Failed reports whether anything read so far was malformed.
func (d *Decoder) Failed() bool { return d.err != nil }

// More reports whether there are bytes left, and no failure.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Left returns how many bytes are unread.
func (d *Decoder) Left() int { return len(d.rest) }

// Take returns the next n bytes without copying them, or nil.
func (d *Decoder) Take(n int) []byte {
	if n < 0 || n > len(d.rest) {
		d.fail("truncated")
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

// gatherTexts has about so many calls of text share their memory, which spares the collector as many objects.
func (d *Decoder) gatherTexts(count int) { d.texts, d.expectedTexts = new(strings.Builder), count }

// text returns a copy of the next n bytes.
func (d *Decoder) text(n int) string {
	taken := d.Take(n)
	if d.texts == nil || len(taken) == 0 {
		return string(taken)
	}
	if d.expectedTexts--; d.texts.Cap()-d.texts.Len() < n {
		d.texts.Reset()
		d.texts.Grow(n * (1 + max(d.expectedTexts, 0)))
	}
	d.texts.Write(taken)
	return d.texts.String()[d.texts.Len()-n:]
}

// Rest returns all that has not been read, without copying it.
func (d *Decoder) Rest() []byte { return d.Take(len(d.rest)) }

// Fill copies the next len(field) bytes into field.
func (d *Decoder) Fill(field []byte) { copy(field, d.Take(len(field))) }

// Uint8 reads one byte.
func (d *Decoder) Uint8() uint8 {
	if b := d.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Uint32 reads four bytes.
func (d *Decoder) Uint32() uint32 {
	if b := d.Take(4); b != nil {
		return be.Uint32(b)
	}
	return 0
}

// Uint64 reads eight bytes.
func (d *Decoder) Uint64() uint64 {
	if b := d.Take(8); b != nil {
		return be.Uint64(b)
	}
	return 0
}

// Uvarint reads an unsigned LEB128 number in its shortest form.
func (d *Decoder) Uvarint() uint64 {
	value, n := binary.Uvarint(d.rest)
	if n < 1 || n > 1 && d.rest[n-1] == 0 {
		d.fail("bad varint")
		return 0
	}
	d.rest = d.rest[n:]
	return value
}

// Bool reads one byte that must be 0 or 1.
func (d *Decoder) Bool() bool {
	b := d.Uint8()
	d.Require(b <= 1, "bad flag")
	return b == 1
}

// Count reads a four-byte length of at most limit items, each of at least
// itemSize bytes. A length that the remaining bytes cannot hold fails, so a
// short message cannot cause a large allocation.
func (d *Decoder) Count(limit, itemSize int) int {
	n := uint64(d.Uint32())
	d.Require(n <= uint64(limit) && n*uint64(itemSize) <= uint64(len(d.rest)), "too many items")
	if d.err != nil {
		return 0
	}
	return int(n)
}

// AppendBool appends what Decoder.Bool reads.
func AppendBool(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendCount appends what Decoder.Count reads.
func AppendCount(b []byte, n int) []byte { return be.AppendUint32(b, uint32(n)) }

var be = binary.BigEndian
