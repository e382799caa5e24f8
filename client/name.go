package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// ErrDoubtfulName refuses a new idempotency key, such as a payout's id, that may be an earlier one as another system has stored it.
var ErrDoubtfulName = errors.New("the name may be an earlier one in another form")

// checkNewName is only for a name under which nothing has been paid, so that every earlier call can be repeated.
func checkNewName(name string, isUsed func(name string) bool) error {
	isHidden := func(r rune) bool { return unicode.IsControl(r) || r == '\ufeff' }
	if name != strings.TrimSpace(name) || strings.ContainsFunc(name, isHidden) || !norm.NFC.IsNormalString(name) {
		return fmt.Errorf("%w: %+q has outer spaces, control characters or decomposed accents", ErrDoubtfulName, name)
	}
	for _, form := range formsOf(name) {
		if isUsed(form) {
			return fmt.Errorf("%w: %+q has been used, so repeat the call with that", ErrDoubtfulName, form)
		}
	}
	return nil
}

// widestColumn is the most bytes that a database may have padded a name to.
const widestColumn = 64

// formsOf returns a clean name, and what files, databases and other systems make of it. Version 0.2.0 took
// all of these. The ledger keeps only their hashes, so they cannot be cleaned and compared.
func formsOf(name string) (forms []string) {
	for _, body := range slices.Compact([]string{name, norm.NFD.String(name)}) {
		for _, before := range []string{"", " ", "\t", "\n", "\ufeff"} {
			for _, after := range []string{"", " ", "\t", "\r", "\n", "\r\n", "\u00a0", "\x00"} {
				forms = append(forms, before+body+after)
			}
		}
	}
	for padded := name + "  "; len(padded) <= widestColumn; padded += " " {
		forms = append(forms, padded)
	}
	return forms
}
