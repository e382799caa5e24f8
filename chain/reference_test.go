package chain

import (
	"strings"
	"testing"
)

// These are published with the vectors.
var (
	validReferences = []string{
		"", " ~", "café", "cafe\u0301", "order_123e4567-e89b-12d3-a456-426614174000", "注文 17", "הזמנה\u200f", "👩\u200d🍳",
		"\u00a0\u2027\u202f\u2065\u206a", "\ufeff\ufffd\U0010ffff", strings.Repeat("x", 64), strings.Repeat("🍰", 16),
	}
	invalidReferences = []string{
		strings.Repeat("x", 65), strings.Repeat("é", 33),
		"\x00", "a\n", "\x1b[2J", "\x1f", "\x7f", "\u009f", "\u2028", "\u202e", "\u2066", "\u2069",
		"caf\xe9", "caf\xc3", "\xc0\xaf", "\xed\xa0\x80", "\xf4\x90\x80\x80",
	}
)

func referenceVectors() object {
	var invalid []Bytes // as bytes, because JSON cannot hold broken UTF-8
	for _, reference := range invalidReferences {
		invalid = append(invalid, Bytes(reference))
	}
	var valid []Bytes
	for _, reference := range validReferences {
		valid = append(valid, Bytes(reference))
	}
	return object{"valid": valid, "invalid": invalid}
}

func TestWhichReferencesAPaymentMayCarry(t *testing.T) {
	decodes := func(reference string) bool {
		payment := Purchase{Reference: reference}.Sign(Hash{1}, 0, 0, NewKey(seed(1)))
		got, err := Decode[Payment](payment.Append(nil))
		return err == nil && got.Reference == reference
	}
	for _, reference := range validReferences {
		if !decodes(reference) {
			t.Errorf("%+q was refused", reference)
		}
	}
	for _, reference := range invalidReferences {
		if decodes(reference) {
			t.Errorf("%+q was accepted", reference)
		}
	}
}
