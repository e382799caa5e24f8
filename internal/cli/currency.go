package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/currency"

	"kestrel/chain"
	"kestrel/client"
)

// noCurrency is ISO 4217's code for none.
const noCurrency = "XXX"

// money writes an amount with the chain's currency, if it has one.
func money(amount any, code string) string {
	if code == "" || code == noCurrency {
		return fmt.Sprint(amount)
	}
	return fmt.Sprint(amount, " ", code)
}

// describeCurrency goes under a table of amounts.
func describeCurrency(code string) string {
	if money("", code) == "" {
		return ""
	}
	return "Amounts are in " + code + ". "
}

// usualUnit returns a currency's minor unit in ISO 4217, or zero if it has none there.
// The package currency has the decimals that people write, which differ from those and change between its versions.
func usualUnit(code string) chain.Amount {
	switch _, err := currency.ParseISO(code); {
	case err != nil:
		return 0
	case strings.Contains("BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF", code):
		return chain.Unit
	case strings.Contains("BHD IQD JOD KWD LYD OMR TND", code):
		return chain.Unit / 1000
	case code == "CLF":
		return chain.Unit / 10_000
	case code[0] == 'X' && code != "XCD":
		return 0
	}
	return chain.Unit / 100
}

// newerUnits are those of the currencies that the package currency lacks.
var newerUnits = map[string]chain.Amount{
	"MRU": chain.Unit / 100, "SLE": chain.Unit / 100, "VED": chain.Unit / 100, "VES": chain.Unit / 100,
	"XCG": chain.Unit / 100, "ZWG": chain.Unit / 100, "UYW": chain.Unit / 10_000,
}

// checkWholeUnits refuses a price that the chain would decline as odd_amount.
func checkWholeUnits(ctx context.Context, c *client.Client, price chain.Amount, parts []chain.Part) error {
	state, err := c.Governance(ctx)
	if err != nil {
		return err
	}
	for _, part := range append([]chain.Part{{Amount: price}}, parts...) {
		if unit := state.Governance.Unit; part.Amount.Odd(unit) != 0 {
			return exitError{fmt.Errorf("%v is not a multiple of the currency's smallest unit, %v", part.Amount, unit), exitUsage}
		}
	}
	return nil
}

// A smallestUnit is written as an amount, such as 0.01.
type smallestUnit chain.Amount

func (u *smallestUnit) UnmarshalText(text []byte) error {
	amount, err := chain.ParseAmount(string(text))
	if *u = smallestUnit(amount); err != nil {
		return err
	}
	return chain.CheckUnit(amount)
}

type draftUnitCommand struct {
	Unit smallestUnit `arg:"" help:"The smallest amount, such as 0.01. With 0.000001 every amount is allowed."`
	draftFlags
}

func (c *draftUnitCommand) Run(ctx context.Context, out io.Writer) error {
	return c.draft(ctx, out, &chain.SetUnit{Unit: chain.Amount(c.Unit)})
}
