// Package textfile reads the files that people write, whichever editor or shell saved them.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read is os.ReadFile for text. It drops a byte order mark, and turns
// UTF-16 that has one, as Windows PowerShell's ">" writes it, into UTF-8.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}
