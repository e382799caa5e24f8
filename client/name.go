package client

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// ErrDoubtfulName refuses a new idempotency key, such as a payout's id, that may be an earlier one as another system has stored it.
var ErrDoubtfulName = errors.New("the name has outer spaces, control characters or decomposed accents, so it may be an earlier one in another form")

// checkNewName is only for a name under which nothing has been paid, so that every earlier call can be repeated.
func checkNewName(name string) error {
	isHidden := func(r rune) bool { return unicode.IsControl(r) || r == '\ufeff' }
	if name != strings.TrimSpace(name) || strings.ContainsFunc(name, isHidden) || !norm.NFC.IsNormalString(name) {
		return fmt.Errorf("%w: %+q", ErrDoubtfulName, name)
	}
	return nil
}
