package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// saleFlags are the optional terms of a sale.
type saleFlags struct {
	splitFlags
	Hold longDuration `placeholder:"DURATION" help:"Only reserve the amount for so long, such as 30m, 24h or 7d. The payee then captures or releases it."`
}

type splitFlags struct {
	Split []split `sep:"none" placeholder:"ADDRESS=UNITS" help:"Give so much of --amount to another payee, such as a processor. Repeat it for up to 8 parts. All are paid, or none."`
}

// A split is a part as the command line spells it. Its payee is an address or a key file.
type split chain.Part

func (s *split) UnmarshalText(text []byte) error {
	at := strings.LastIndexByte(string(text), '=')
	if at < 0 {
		return errors.New("a part is a payee and an amount, such as 0x12…=1.50")
	}
	return errors.Join((*account)(&s.Payee).UnmarshalText(text[:at]), (*units)(&s.Amount).UnmarshalText(text[at+1:]))
}

func (f *saleFlags) given() bool { return len(f.Split) > 0 || f.Hold != 0 }

func (f *splitFlags) parts() (parts []chain.Part) {
	for _, part := range f.Split {
		parts = append(parts, chain.Part(part))
	}
	return parts
}

// contradict reports whether a saved purchase has other terms than the flags ask for. If the
// command states a whole order, then a flag that is left out asks for no hold, or for no parts.
func (f *saleFlags) contradict(saved *chain.Purchase, wholeOrder bool) bool {
	holds := f.Hold != 0
	// The purchase was made within a lifetime of its expiry.
	if lasts := saved.Sale().HoldUntil.Time().Sub(saved.Expiry.Time()); holds && (lasts-time.Duration(f.Hold)).Abs() > chain.MaxLifetime {
		return true
	}
	return (wholeOrder || len(f.Split) > 0) && !slices.Equal(f.parts(), saved.Sale().Parts) || (wholeOrder || holds) && holds != saved.IsHold()
}

// describePurchase tells a payer what it is about to sign.
func describePurchase(p *chain.Purchase, currency string) string {
	sale, purpose := p.Sale(), ""
	if p.Reference != "" {
		purpose = fmt.Sprintf(" for %q", p.Reference)
	}
	if p.IsHold() {
		return fmt.Sprintf("Holding %v for %v until %s%s\n%s", money(p.Total(), currency), p.Payee, sale.HoldUntil.Time().Format(time.RFC3339), purpose, describeParts(sale.Parts))
	}
	return fmt.Sprintf("Paying %v to %v%s\n%s", money(p.Total(), currency), p.Payee, purpose, describeParts(sale.Parts))
}

func describeParts(parts []chain.Part) string {
	var text strings.Builder
	for _, part := range parts {
		fmt.Fprintf(&text, "  of which %v goes to %v\n", part.Amount, part.Payee)
	}
	return text.String()
}

// legWords tell the legs of holds from money that is simply paid.
var legWords = map[chain.PostingType]string{chain.Held: " held", chain.Captured: " captured"}

// successWord says what a payment has done whose outcome is Paid. A hold has paid nobody.
func successWord(p *chain.Purchase) string {
	switch {
	case p.IsHold():
		return "held"
	case p.IsRelease():
		return "released"
	case p.IsHomeChange():
		return "done"
	}
	if _, cancels := p.Cancels(); cancels {
		return "cancelled"
	}
	return "paid"
}

// levelWord names the level that a payment has reached.
func levelWord(level chain.Level, p *chain.Purchase) string {
	if level == chain.Provisional {
		return successWord(p)
	}
	return levelWords[level]
}

// holdNote adds to a payment's state in a list what it has to do with a hold.
func holdNote(p *api.IndexedPayment) string {
	switch {
	case p.Hold != nil:
		return fmt.Sprintf(" hold of %v, %s", p.Total(), p.Hold.State)
	case p.IsHold():
		return fmt.Sprintf(" hold of %v", p.Total())
	case p.OfHold != nil:
		return " " + p.Kind().Name
	}
	return ""
}
