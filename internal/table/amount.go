package table

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"kestrel/chain"
)

// A notation is a way to write numbers.
type notation struct {
	pattern *regexp.Regexp
	// plain leaves the digits, a decimal point and the exponent.
	plain *strings.Replacer
}

var withPoint, withComma = newNotation(".", ","), newNotation(",", ".")

// newNotation allows groups of three digits, and India's of two, with one separator throughout. It allows
// no exponent with a plus sign or above 10, since that is how a spreadsheet writes a number whose digits it has dropped.
func newNotation(decimal, group string) notation {
	groups := []string{group, " ", "\u00a0", "\u202f", "'", "’"}
	replacements := []string{decimal, "."}
	var grouped []string
	for _, g := range groups {
		grouped = append(grouped, fmt.Sprintf(`[1-9]\d{0,2}(%[1]s\d{3})+|[1-9]\d?(%[1]s\d\d)+%[1]s\d{3}`, regexp.QuoteMeta(g)))
		replacements = append(replacements, g, "")
	}
	fraction, exponent := `([`+decimal+`]\d+)?`, `([eE](-0?\d|0?\d|10))?`
	pattern := `^(\d+` + fraction + exponent + `|(` + strings.Join(grouped, "|") + `)` + fraction + `)$`
	return notation{regexp.MustCompile(pattern), strings.NewReplacer(replacements...)}
}

// read never rounds.
func (n notation) read(text string) (chain.Amount, bool) {
	if !n.pattern.MatchString(text) {
		return 0, false
	}
	text = n.plain.Replace(text)
	if amount, err := chain.ParseAmount(text); err == nil {
		return amount, true
	}
	value, ok := new(big.Rat).SetString(text)
	if !ok {
		return 0, false
	}
	value.Mul(value, big.NewRat(int64(chain.Unit), 1))
	return chain.Amount(value.Num().Uint64()), value.IsInt() && value.Num().IsUint64()
}

// An amountColumn reads amounts. One such as 1.250 can be read in two ways, so it waits for the others to show the file's notation.
type amountColumn struct {
	units                []string
	separator            rune
	sawPoints, sawCommas bool
	ambiguous            []ambiguity
	// sawGroups says that a clear amount, such as 1,250.50, has a point or comma between its thousands.
	sawGroups bool
	// thousandths says that the currency is written with three decimals, as the dinar is.
	thousandths bool
}

type ambiguity struct {
	row                  int
	text                 string
	withPoint, withComma chain.Amount
}

func newAmountColumn(code string, separator rune) *amountColumn {
	c := &amountColumn{units: []string{code}, separator: separator}
	if unit, err := currency.ParseISO(code); err == nil {
		c.units = append(c.units, fmt.Sprint(currency.NarrowSymbol(unit)))
		decimals, _ := currency.Standard.Rounding(unit)
		c.thousandths = decimals == 3
	}
	return c
}

// checkCurrency refuses a row's cell that names another currency.
func (c *amountColumn) checkCurrency(cell string) error {
	if cell == "" || slices.ContainsFunc(c.units, func(unit string) bool { return strings.EqualFold(unit, cell) }) {
		return nil
	}
	return fmt.Errorf("its currency is %.60q, but the chain's is %s", cell, cmp.Or(c.units[0], "not named"))
}

func (c *amountColumn) read(cell string, row int) (chain.Amount, error) {
	text := cell
	for _, unit := range c.units {
		text = strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(text, unit), unit))
	}
	byPoint, isPoint := withPoint.read(text)
	byComma, isComma := withComma.read(text)
	switch {
	case !isPoint && !isComma:
		return 0, fmt.Errorf("%.60q is not an amount: write it in full, such as 1250.50, with at most 6 decimals, no sign and no other currency", cell)
	case !isPoint:
		c.sawCommas, c.sawGroups = true, c.sawGroups || strings.Contains(text, ".")
		return byComma, nil
	case !isComma:
		c.sawPoints, c.sawGroups = true, c.sawGroups || strings.Contains(text, ",")
	case byPoint != byComma:
		c.ambiguous = append(c.ambiguous, ambiguity{row, cell, byPoint, byComma})
	}
	return byPoint, nil
}

// resolve decides the ambiguous amounts once all rows are read.
func (c *amountColumn) resolve(rows []Row) ([]Row, error) {
	for _, a := range c.ambiguous {
		amount := a.withPoint
		if c.sawCommas {
			amount = a.withComma
		}
		// One stray cell may be all that shows the notation, so the currency must suggest the same reading. Only a file that groups its thousands gets the larger.
		hasDecimals := amount == min(a.withPoint, a.withComma)
		// Commas between the cells cast doubt on decimal commas, but prove no points: some spreadsheets use them in every locale.
		if c.sawPoints == c.sawCommas || c.sawCommas && c.separator == ',' || hasDecimals != c.thousandths || !hasDecimals && !c.sawGroups {
			return nil, fmt.Errorf("line %d: the amount %q may mean %v or %v: write it without a thousands separator, and with two or four decimals",
				rows[a.row].Line, a.text, min(a.withPoint, a.withComma), max(a.withPoint, a.withComma))
		}
		rows[a.row].Amount = amount
	}
	return rows, nil
}
