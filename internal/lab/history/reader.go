package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// ErrDamaged is wrapped by every error about a file that is not a whole history.
var ErrDamaged = errors.New("damaged history")

// Read streams the records of the wanted kinds, or with none named all of
// them. It ends without an error only if the history is whole.
func Read(in io.Reader, wanted ...Kind) iter.Seq2[Record, error] {
	return ReadIf(in, func(kind Kind) bool { return len(wanted) == 0 || slices.Contains(wanted, kind) })
}

// ReadIf is like Read, but asks about each record whether it is wanted.
func ReadIf(in io.Reader, wanted func(Kind) bool) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		r := reader{in: bufio.NewReaderSize(in, bufferSize), wanted: wanted, refusals: map[string]api.Error{}}
		err := r.open()
		for err == nil {
			var record Record
			if record, err = r.next(); record != nil && !yield(record, nil) {
				return
			}
		}
		if !errors.Is(err, errEnd) {
			yield(nil, fmt.Errorf("%w: %w", ErrDamaged, err))
		}
	}
}

// Dump writes a history as JSON lines, for people.
func Dump(out io.Writer, in io.Reader) error {
	encoder := json.NewEncoder(out)
	for record, err := range Read(in) {
		if err != nil {
			return err
		}
		if err := encoder.Encode(map[string]Record{kinds[record.Kind()].name: record}); err != nil {
			return err
		}
	}
	return nil
}

var errEnd = errors.New("the history is over")

type reader struct {
	in       *bufio.Reader
	wanted   func(Kind) bool
	sum      uint32
	prefix   [prefixSize]byte
	body     []byte
	refusals map[string]api.Error
}

func (r *reader) open() error {
	line := make([]byte, len(magic))
	if err := r.fill(line); err != nil {
		return err
	}
	if string(line) != magic {
		return errors.New("it does not start as one")
	}
	return nil
}

// next returns no record for one that is not wanted.
func (r *reader) next() (Record, error) {
	if err := r.fill(r.prefix[:]); err != nil {
		return nil, err
	}
	kind, size := Kind(r.prefix[0]), binary.BigEndian.Uint32(r.prefix[1:])
	if int(kind) >= len(kinds) || size > maxRecord {
		return nil, fmt.Errorf("a record of kind %d and %d bytes", kind, size)
	}
	r.body = slices.Grow(r.body[:0], int(size))[:size]
	if err := r.fill(r.body); err != nil {
		return nil, err
	}
	if kind == kindEnd {
		return nil, r.end()
	}
	r.sum = crc32.Update(crc32.Update(r.sum, castagnoli, r.prefix[:]), castagnoli, r.body)
	if !r.wanted(kind) {
		return nil, nil
	}
	record, c := kinds[kind].blank(), codec{in: chain.NewDecoder(r.body), refusals: r.refusals}
	c.code(record)
	if kind == KindEpochs || kind == KindOpening || kind == KindLater || kind == KindPartial {
		r.body = nil // these point into it
	}
	if err := c.in.Finish(); err != nil {
		return nil, fmt.Errorf("a %s record: %w", kinds[kind].name, err)
	}
	return record, nil
}

func (r *reader) end() error {
	if len(r.body) != 4 || binary.BigEndian.Uint32(r.body) != r.sum {
		return errors.New("its checksum is wrong")
	}
	if _, err := r.in.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.New("it goes on after its end")
	}
	return errEnd
}

func (r *reader) fill(b []byte) error {
	_, err := io.ReadFull(r.in, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("it is truncated")
	}
	return err
}
