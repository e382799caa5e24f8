package chain

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// MaxReference is the longest reference, in bytes of UTF-8.
const MaxReference = 64

// CheckReference reports whether a purchase may carry this reference.
func CheckReference(reference string) error {
	switch {
	case len(reference) > MaxReference:
		return fmt.Errorf("%w: a reference must be at most %d bytes of UTF-8", ErrMalformed, MaxReference)
	case isPrintableASCII(reference):
	case !utf8.ValidString(reference):
		return fmt.Errorf("%w: a reference must be valid UTF-8", ErrMalformed)
	case strings.ContainsFunc(reference, controlsDisplay):
		return fmt.Errorf("%w: a reference cannot hold control characters or line breaks", ErrMalformed)
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// controlsDisplay reports whether a character could command a terminal, start a new line in a log,
// or reverse the text that follows it. Any payer can write a reference, and shops print them.
//
// The ranges are written out because all validators must agree on them. Package unicode's
// tables change with the version of Go.
func controlsDisplay(r rune) bool {
	return r < 0x20 || 0x7f <= r && r <= 0x9f || // C0, delete and C1
		0x2028 <= r && r <= 0x202e || // line and paragraph separators, bidirectional embeddings and overrides
		0x2066 <= r && r <= 0x2069 // bidirectional isolates
}

func appendReference(b []byte, reference string) []byte {
	return append(append(b, byte(len(reference))), reference...)
}

func readReference(d *Decoder, length int) string {
	reference := d.text(length)
	d.Require(CheckReference(reference) == nil, "bad reference")
	return reference
}
