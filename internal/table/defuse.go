package table

import (
	"strings"
	"unicode"
)

// Defuse keeps a spreadsheet from running a reference, which any payer can choose, as a formula.
// A spreadsheet may skip what is invisible, and may take the full-width signs for the plain ones.
// It may also begin a new cell at a semicolon, and then at a comma too, since it no longer sees the field's quotes.
func Defuse(reference string) string {
	var safe strings.Builder
	split := strings.Contains(reference, ";")
	for at, begins := 0, true; at < len(reference); at++ {
		if begins && mayBeFormula(reference[at:]) {
			safe.WriteByte('\'')
		}
		safe.WriteByte(reference[at])
		begins = reference[at] == ';' || split && reference[at] == ','
	}
	return safe.String()
}

func mayBeFormula(cell string) bool {
	visible := strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) || r == '"' })
	return strings.IndexAny(visible, "=+-@'＝＋－＠") == 0
}
