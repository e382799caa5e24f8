// Package table reads lists of addresses and amounts as spreadsheets save them, and makes text safe to open in one.
//
// Cells may be separated by commas, semicolons or tabs. Columns are found by name, in any order and letter case.
// Other columns, empty rows and whatever stands above the header are skipped. What could be read in two ways is an error.
package table

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"kestrel/chain"
)

// A Layout says what a table must have besides the column "address".
type Layout struct {
	// Amount names the column of amounts, if there is one. Reference names that of their references, likewise.
	Amount, Reference string
	// Currency is the code, such as EUR, of the only currency that may be named beside an amount, or in a column "currency".
	Currency string
	// From and Until name columns of times, which a table may lack, and a row may leave empty.
	From, Until string
}

// A Row is one entry of a table.
type Row struct {
	// Line is where the row begins in the file, from 1.
	Line      int
	Address   chain.Address
	Amount    chain.Amount
	Reference string
	// From and Until are zero unless the row gives them.
	From, Until time.Time
	// unchecked says that the address has no checksum.
	unchecked bool
}

// Unchecked returns the addresses that were written without a checksum, and so may have a typo.
func Unchecked(rows []Row) (addresses []chain.Address) {
	for _, row := range rows {
		if row.unchecked && row.Address.String() != strings.ToLower(row.Address.String()) {
			addresses = append(addresses, row.Address)
		}
	}
	return addresses
}

// errEncoding is about a cell that is needed. Other columns may be in any encoding.
var errEncoding = errors.New(`the file is not in UTF-8: save it as "CSV UTF-8"`)

// Read returns a table's rows in order, or an error that names the first line that is wrong.
func Read(from io.Reader, layout Layout) ([]Row, error) {
	names := []string{"address"}
	if layout.Amount != "" {
		names = append(names, layout.Amount)
	}
	if layout.Reference != "" {
		names = append(names, layout.Reference)
	}
	text := bufio.NewReader(&lineEnds{from: transform.NewReader(from, unicode.BOMOverride(transform.Nop))})
	head, err := findHeader(text, names)
	if err != nil {
		return nil, err
	}
	var rows []Row
	records, amounts := newRecords(text, head.separator), newAmountColumn(layout.Currency, head.separator)
	for {
		cells, err := records.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", head.line+broken.StartLine, broken.Err)
		}
		switch {
		case errors.Is(err, io.EOF):
			return amounts.resolve(rows)
		case err != nil:
			return nil, err
		}
		line, _ := records.FieldPos(0)
		row := Row{Line: head.line + line}
		if slices.ContainsFunc(cells, head.hidesRow) {
			return nil, fmt.Errorf("line %d: a quotation mark opens a cell that swallows other rows: remove the mark", row.Line)
		} else if !tidy(cells) {
			continue
		}
		if err = row.fill(head, cells, amounts, len(rows)); err == nil {
			err = errors.Join(head.readTime(cells, layout.From, &row.From), head.readTime(cells, layout.Until, &row.Until))
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
		rows = append(rows, row)
	}
}

func (r *Row) fill(head *header, record []string, amounts *amountColumn, index int) error {
	cells, err := head.pick(record)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(cells, isNotText) {
		return errEncoding
	}
	r.unchecked = !hasChecksum(cells[0])
	if r.Address, err = parseAddress(cells[0]); err != nil || len(cells) == 1 {
		return err
	}
	for _, column := range head.currencies {
		if isNotText(record[column]) {
			return errEncoding
		}
		if err := amounts.checkCurrency(record[column]); err != nil {
			return err
		}
	}
	if r.Amount, err = amounts.read(cells[1], index); err != nil || len(cells) == 2 {
		return err
	}
	// Systems store accents in different ways, and a reference must stay the same when another saves the file.
	r.Reference = norm.NFC.String(cells[2])
	return chain.CheckReference(r.Reference)
}

func isNotText(text string) bool { return !utf8.ValidString(text) }

// hasChecksum reports whether an address has its digits in mixed case.
func hasChecksum(address string) bool {
	return strings.ContainsAny(address, "abcdef") && strings.ContainsAny(address, "ABCDEF")
}

func parseAddress(cell string) (address chain.Address, _ error) {
	if !strings.HasPrefix(cell, "0x") && !strings.HasPrefix(cell, "0X") {
		return address, fmt.Errorf("%.60q is not an address: if this row holds a total or a note, delete it", cell)
	}
	if !hasChecksum(cell) {
		cell = strings.ToLower(cell)
	}
	if err := address.UnmarshalText([]byte(cell)); err != nil {
		return address, fmt.Errorf("%.60q is not an address: %w", cell, err)
	}
	return address, nil
}

func newRecords(from io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(from)
	records.Comma, records.FieldsPerRecord = separator, -1
	records.TrimLeadingSpace = separator != '\t' // It would swallow empty cells.
	return records
}

// tidy trims the cells, and reports whether any holds something.
func tidy(cells []string) (filled bool) {
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
		filled = filled || cells[i] != ""
	}
	return filled
}

// A header is the line that names the columns.
type header struct {
	line      int
	separator rune
	width     int
	names     []string
	// columns has the place of each name that was asked for.
	columns []int
	// currencies has the places of the columns that name a row's currency.
	currencies []int
}

// mostTitleLines is how far down the header may stand.
const mostTitleLines = 100

// findHeader reads up to the first line that holds all the names.
func findHeader(text *bufio.Reader, names []string) (*header, error) {
	fewestMissing, title := names, []string{}
	for number := 1; number <= mostTitleLines; number++ {
		line, err := text.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if line == "" && number == 1 {
			return nil, errors.New("the file is empty")
		}
		for _, separator := range ",;\t" {
			cells := cellsOf(line, separator)
			missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(cells, name) })
			if len(missing) == 0 {
				return newHeader(title, separator, cells, names)
			} else if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
		title = append(title, line)
	}
	if text := strings.Join(title, ""); strings.ContainsRune(text, 0) { // as in a workbook, or in UTF-16 without its mark
		return nil, errEncoding
	} else if isNotText(text) {
		return nil, fmt.Errorf("no column is named %s, and %w", strings.Join(fewestMissing, " or "), errEncoding)
	}
	return nil, fmt.Errorf("no column is named %s: a line above the rows must name the columns, such as %s",
		strings.Join(fewestMissing, " or "), strings.Join(names, ","))
}

// cellsOf returns a line's cells in lower case.
func cellsOf(line string, separator rune) []string {
	cells, _ := newRecords(strings.NewReader(strings.ToLower(line)), separator).Read() // A title need not be CSV.
	tidy(cells)
	return cells
}

func newHeader(title []string, separator rune, cells, names []string) (*header, error) {
	h := &header{line: len(title) + 1, separator: separator, width: len(cells), names: cells}
	for _, name := range names {
		column := slices.Index(cells, name)
		if slices.Contains(cells[column+1:], name) {
			return nil, fmt.Errorf("line %d: two columns are named %s", h.line, name)
		}
		h.columns = append(h.columns, column)
	}
	for column, name := range cells {
		if slices.Contains([]string{"currency", "currency code", "currency_code", "currencycode", "ccy"}, name) {
			h.currencies = append(h.currencies, column)
		}
	}
	for i, line := range title { // Sorting a sheet can move its header down.
		if cells, err := h.pick(cellsOf(line, separator)); err == nil && strings.HasPrefix(cells[0], "0x") {
			return nil, fmt.Errorf("line %d: a row stands above the header, which is on line %d", i+1, h.line)
		}
	}
	return h, nil
}

// readTime takes only a time with its offset, since a day or a local time could be any zone's.
func (h *header) readTime(cells []string, name string, into *time.Time) (err error) {
	column := slices.Index(h.names, name)
	if name == "" || column < 0 || cells[column] == "" {
		return nil
	}
	if *into, err = time.Parse(time.RFC3339, strings.Replace(cells[column], " ", "T", 1)); err != nil {
		return fmt.Errorf("%s: %.60q is not a time with its zone, such as 2027-01-31T17:30:00Z", name, cells[column])
	}
	return nil
}

// hidesRow reports whether a quoted cell spans lines, and would have an address in a cell of its own without its quotes.
func (h *header) hidesRow(cell string) bool {
	if !strings.Contains(cell, "\n") || !strings.ContainsRune(cell, h.separator) {
		return false
	}
	pieces := strings.FieldsFunc(strings.ToLower(cell), func(r rune) bool { return r == '\n' || r == h.separator })
	return slices.ContainsFunc(pieces, func(piece string) bool { return strings.HasPrefix(strings.TrimSpace(piece), "0x") })
}

// pick returns the cells that were asked for. A row of another width may have an amount that was split or cut short.
func (h *header) pick(cells []string) ([]string, error) {
	switch {
	case len(cells) > h.width:
		return nil, fmt.Errorf("it has %d cells, but the header has %d: put quotes around a cell that holds %q", len(cells), h.width, h.separator)
	case len(cells) < h.width:
		return nil, fmt.Errorf("it has only %d of the header's %d cells: %.60q", len(cells), h.width, strings.Join(cells, string(h.separator)))
	}
	picked := make([]string, len(h.columns))
	for i, column := range h.columns {
		picked[i] = cells[column]
	}
	return picked, nil
}

// lineEnds turns CR and CR LF into LF. Package csv does not know the first, which Excel's "CSV (Macintosh)" has.
type lineEnds struct {
	from    io.Reader
	afterCR bool
}

func (l *lineEnds) Read(buffer []byte) (int, error) {
	n, err := l.from.Read(buffer)
	kept := buffer[:0]
	for _, b := range buffer[:n] {
		if b == '\r' {
			kept = append(kept, '\n')
		} else if b != '\n' || !l.afterCR {
			kept = append(kept, b)
		}
		l.afterCR = b == '\r'
	}
	return len(kept), err
}
