package cli

import (
	"errors"
	"fmt"
	"time"

	"kestrel/internal/access"
	"kestrel/internal/dial"
	"kestrel/internal/node/screen"
)

// screenFlags keep payments out of a validator's own lane. They are off because only its operator knows whom the law forbids it to serve: journal/screening.md.
type screenFlags struct {
	DenyPayers       string        `placeholder:"FILE" help:"Refuse payments in this lane from the accounts that the file lists in its column 'address'. It is read again when it changes."`
	DenyPayees       string        `placeholder:"FILE" help:"The same for payments to them. It may be the same file."`
	ScreenURL        string        `name:"screen-url" placeholder:"URL" help:"Ask this service about every other payment in this lane; see docs/screening.md."`
	ScreenDeadline   time.Duration `default:"50ms" help:"How long to wait for that service, at most 200ms (default: ${default})."`
	ScreenUnanswered string        `enum:"refuse,pass" default:"refuse" placeholder:"WHAT" help:"If it fails or is late, refuse the payments or pass them (default: ${default})."`
}

func (f *screenFlags) screen(authority *caFlags) (s screen.Screen, err error) {
	if s.Payers, err = access.OpenAccounts(f.DenyPayers); err != nil {
		return s, fmt.Errorf("--deny-payers %s: %w", f.DenyPayers, err)
	}
	if f.DenyPayees == f.DenyPayers {
		s.Payees = s.Payers
	} else if s.Payees, err = access.OpenAccounts(f.DenyPayees); err != nil {
		return s, fmt.Errorf("--deny-payees %s: %w", f.DenyPayees, err)
	}
	passes := f.ScreenUnanswered == "pass"
	if f.ScreenURL == "" {
		if passes {
			return s, errors.New("--screen-unanswered needs --screen-url")
		}
		return s, nil
	}
	trust, err := authority.trust()
	if err != nil {
		return s, err
	}
	if s.Service, err = screen.NewService(f.ScreenURL, f.ScreenDeadline, trust, dial.Context); err != nil {
		return s, fmt.Errorf("--screen-url: %w", err)
	}
	s.Service.PassUnanswered = passes
	return s, nil
}
