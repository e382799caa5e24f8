package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

// widestColumn is the most characters that a database may have padded a name to, and longestRun the most of any other padding.
const widestColumn, longestRun = 64, 8

// formsOf returns a clean name, and what files, databases and other systems make of it. Version 0.2.0 took
// all of these. The ledger keeps only their hashes, so they cannot be cleaned and compared.
func formsOf(name string) (forms []string) {
	befores, afters := []string{"", " ", "\t", "\n", "\ufeff"}, []string{"", " ", "\t", "\r", "\n", "\r\n", "\u00a0", "\x00"}
	for _, after := range afters {
		for _, before := range befores {
			forms = append(forms, before+name+after, before+norm.NFD.String(name)+after)
		}
		for _, more := range afters {
			forms = append(forms, name+after+more, after+more+name)
		}
		for count := 3; count <= longestRun; count++ {
			forms = append(forms, name+strings.Repeat(after, count), strings.Repeat(after, count)+name)
		}
	}
	blanks := []string{"", " ", "\t", "  ", " \t", "\t ", "\t\t"}
	for _, before := range blanks {
		for _, after := range blanks {
			for _, lineEnd := range []string{"", "\r", "\n", "\r\n"} {
				forms = append(forms, before+name+after+lineEnd, "\ufeff"+before+name+after+lineEnd)
			}
		}
	}
	for count := 1; utf8.RuneCountInString(name)+count <= widestColumn; count++ {
		forms = append(forms, name+strings.Repeat(" ", count), name+strings.Repeat("\x00", count), strings.Repeat(" ", count)+name)
	}
	slices.Sort(forms)
	return append([]string{name}, slices.DeleteFunc(slices.Compact(forms), func(form string) bool { return form == name })...)
}
