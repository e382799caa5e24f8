package client

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Each object or null in a list becomes a structure of some hundreds of bytes, however short its text. So a text may
// hold only as many as a true answer of its length can. A true receipt has over 200 bytes, and the longest answer under a million receipts.
const (
	bytesPerObject = 64
	spareObjects   = 1 << 13
	mostObjects    = 1 << 20
)

// Decode decodes a result that [Conn.Go] delivered. It is several times as fast as encoding/json,
// and refuses a text that would take far more memory than a true answer of the same length.
func Decode(result []byte, into any) error {
	if limit := min(spareObjects+len(result)/bytesPerObject, mostObjects); hasMoreObjects(result, limit) {
		return fmt.Errorf("decoding the answer: its %d bytes hold more than %d objects", len(result), limit)
	}
	if err := json.Unmarshal(result, into); err != nil {
		return fmt.Errorf("decoding the answer: %w", err)
	}
	return nil
}

// hasMoreObjects counts nulls too. It stops at a mistake in the syntax, as decoding will.
func hasMoreObjects(text []byte, limit int) bool {
	// This count costs little beside decoding. But it includes what is inside strings, which a payer chooses, so it can only acquit.
	if bytes.Count(text, []byte("{"))+bytes.Count(text, []byte("null")) <= limit {
		return false
	}
	for tokens := jsontext.NewDecoder(bytes.NewBuffer(text)); limit >= 0; {
		token, err := tokens.ReadToken()
		if err != nil {
			return false
		}
		if kind := token.Kind(); kind == '{' || kind == 'n' {
			limit--
		}
	}
	return true
}
