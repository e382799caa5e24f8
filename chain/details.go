package chain

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
)

// Details are the terms that only one [Kind] understands, in that kind's encoding. Ids, signatures, sub-blocks, stored
// receipts, JSON and the index carry them unread. They are well formed or zero, never change, and can be compared with ==.
type Details struct {
	// encoded is the kind's code, and then its bytes.
	encoded string
}

// NewDetails returns the details that a kind encodes as data.
func NewDetails(kind *Kind, data []byte) (Details, error) {
	return parseDetails(append([]byte{kind.Code}, data...))
}

func parseDetails(encoded []byte) (Details, error) { return checkDetails(Details{string(encoded)}) }

func checkDetails(details Details) (Details, error) {
	switch kind := details.Kind(); {
	case kind == nil:
		return Details{}, fmt.Errorf("%w: unknown kind of payment", ErrMalformed)
	case len(details.Data()) > kind.MaxDetails || kind.WellFormed != nil && !kind.WellFormed(details.Data()):
		return Details{}, fmt.Errorf("%w: bad details of a %s", ErrMalformed, kind.Name)
	}
	return details, nil
}

// MaxDetailsSize returns the most bytes that details add to a payment or to a stored receipt.
func MaxDetailsSize() (size int) {
	for _, kind := range kinds {
		if kind.Code != 0 {
			size = max(size, 1+binary.MaxVarintLen16+1+kind.MaxDetails)
		}
	}
	return size
}

// IsZero reports whether there are no details.
func (t Details) IsZero() bool { return t.encoded == "" }

// Kind returns the kind that understands the details, or nil if there are none.
func (t Details) Kind() *Kind { return kindsByCode[t.code()] }

// code returns the kind's code, or 0 if there are no details.
func (t Details) code() uint8 {
	if t.IsZero() {
		return 0
	}
	return t.encoded[0]
}

// Data returns the kind's own bytes, without copying them.
func (t Details) Data() string { return t.encoded[min(1, len(t.encoded)):] }

// Append appends details that are not zero, after their length.
func (t Details) Append(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(t.encoded))), t.encoded...)
}

// Read reads what Append wrote.
func (t *Details) Read(d *Decoder) {
	if d.texts != nil {
		t.ReadInto(d, d.texts)
	} else {
		t.set(d, string(takeDetails(d)))
	}
}

// ReadInto is Read for many details that are dropped together. They share the memory of texts, which spares the collector as many objects.
func (t *Details) ReadInto(d *Decoder, texts *strings.Builder) {
	const shared = 2048
	encoded := takeDetails(d)
	if texts.Cap()-texts.Len() < len(encoded) {
		texts.Reset()
		texts.Grow(max(len(encoded), min(len(encoded)+d.Left(), shared)))
	}
	texts.Write(encoded)
	t.set(d, texts.String()[texts.Len()-len(encoded):])
}

func takeDetails(d *Decoder) []byte { return d.Take(int(min(d.Uvarint(), 1<<30))) }

func (t *Details) set(d *Decoder, encoded string) {
	var err error
	*t, err = checkDetails(Details{encoded})
	d.Require(err == nil, "an unknown kind of payment, or bad details")
}

// DetailsJSON is how JSON carries details. Kind repeats what the first byte of Raw says.
type DetailsJSON struct {
	Kind string `json:"kind"`
	Raw  Bytes  `json:"raw"`
}

// AppendJSON appends what MarshalJSON returns.
func (t Details) AppendJSON(b []byte) []byte {
	if t.IsZero() {
		return append(b, "null"...)
	}
	b = append(append(b, `{"kind":"`...), t.Kind().Name...)
	return append(appendHex(append(b, `","raw":"`...), []byte(t.encoded)), `"}`...)
}

// MarshalJSON implements json.Marshaler.
func (t Details) MarshalJSON() ([]byte, error) { return t.AppendJSON(nil), nil }

// UnmarshalJSON implements json.Unmarshaler. It refuses a kind that this program does not know, which may not be a payment at all.
func (t *Details) UnmarshalJSON(text []byte) error {
	if details, ok := readOwnJSON(text); ok {
		*t = details
		return nil
	}
	var stated *DetailsJSON
	if err := json.Unmarshal(text, &stated); err != nil || stated == nil {
		return err
	}
	details, err := parseDetails(stated.Raw)
	if err != nil {
		return fmt.Errorf("a payment of the kind %q: %w", stated.Kind, err)
	}
	if details.Kind().Name != stated.Kind {
		return fmt.Errorf("%w: the kind of a payment's details differs from their bytes", ErrMalformed)
	}
	*t = details
	return nil
}

// readOwnJSON reads just what AppendJSON writes. A general decoder would take as long for that as for all the rest of a receipt.
func readOwnJSON(text []byte) (Details, bool) {
	var buffer [256]byte
	_, digits, _ := bytes.Cut(bytes.TrimSuffix(text, []byte(`"}`)), []byte(`"raw":"0x`))
	encoded, _ := hex.AppendDecode(buffer[:0], digits) // The comparison finds any mistake.
	details, err := parseDetails(encoded)
	return details, err == nil && bytes.Equal(details.AppendJSON(buffer[:0]), text)
}
