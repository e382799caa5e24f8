package database

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
)

// bytesInto scans a column of bytes into an array, such as an address. NULL leaves the array as it is.
type bytesInto []byte

func (into bytesInto) Scan(value any) error {
	if b, ok := value.([]byte); value == nil || ok && len(b) == len(into) {
		copy(into, b)
		return nil
	}
	return fmt.Errorf("the column does not hold %d bytes", len(into))
}

// textInto scans a column of text into a level, an outcome or a reason. NULL leaves it as it is.
type textInto struct{ encoding.TextUnmarshaler }

func (into textInto) Scan(value any) error {
	if value == nil {
		return nil
	}
	text, _ := value.(string)
	return into.UnmarshalText([]byte(text))
}

// amountInto scans an amount. SQL has no unsigned integers, so an amount of 2^63 or more is stored as a negative number.
type amountInto struct{ *chain.Amount }

func (into amountInto) Scan(value any) error {
	number, ok := value.(int64)
	if !ok {
		return fmt.Errorf("the column holds a %T, not an amount", value)
	}
	*into.Amount = chain.Amount(number)
	return nil
}

func signerColumn(r *chain.Receipt) any {
	if !r.HasSigner() {
		return nil
	}
	return r.Signer[:]
}

func detailsColumn(details chain.Details) any {
	if details.IsZero() {
		return nil
	}
	return details.Append(nil)
}

// detailsInto scans what detailsColumn wrote.
type detailsInto struct{ *chain.Details }

func (into detailsInto) Scan(value any) error {
	encoded, ok := value.([]byte)
	if !ok {
		return nil
	}
	d := chain.NewDecoder(encoded)
	into.Read(d)
	return d.Finish()
}

func actColumn(a *chain.Act) any {
	if a == nil {
		return nil
	}
	return a.Append(nil)
}

// actInto scans an encoded administrative act, or NULL.
type actInto struct{ act **chain.Act }

func (into actInto) Scan(value any) (err error) {
	if encoded, ok := value.([]byte); ok {
		*into.act, err = chain.Decode[chain.Act](bytes.Clone(encoded))
	}
	return err
}

// transferColumn encodes an Ethereum transaction after its hash and its nonce, so that reading need not parse it.
func transferColumn(t *chain.Transfer) any {
	if t == nil {
		return nil
	}
	return slices.Concat(t.Hash[:], binary.BigEndian.AppendUint64(nil, t.Nonce), t.Raw)
}

// transferInto scans what transferColumn wrote, or NULL.
type transferInto struct{ transfer **chain.Transfer }

func (into transferInto) Scan(value any) error {
	const nonceAt, rawAt = len(chain.Hash{}), len(chain.Hash{}) + 8
	b, _ := value.([]byte)
	if len(b) > rawAt {
		*into.transfer = &chain.Transfer{Hash: chain.Hash(b), Nonce: binary.BigEndian.Uint64(b[nonceAt:]), Raw: bytes.Clone(b[rawAt:])}
	} else if value != nil {
		return errors.New("the column does not hold a transaction")
	}
	return nil
}

// A statement collects a query's arguments while its text is put together.
type statement struct {
	dialect dialect
	args    []any
}

// arg adds an argument, and returns its placeholder.
func (s *statement) arg(value any) string {
	s.args = append(s.args, value)
	return fmt.Sprint("$", len(s.args))
}

func oneOf[T int64 | string](s *statement, column string, values []T) (condition string) {
	placeholder := s.arg(nil)
	condition, s.args[len(s.args)-1] = s.dialect.oneOf(column, placeholder, append([]T{}, values...))
	return condition
}
