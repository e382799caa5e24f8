package load

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/chain"
)

const traceHeader = "at_us,payer,payee,amount,validator,purchase"

// ReadTrace reads a schedule from CSV with the header at_us,payer,payee,amount,validator,purchase.
// Rows that share a purchase send the first of them again.
func ReadTrace(in io.Reader, validators int) (Schedule, error) {
	table := csv.NewReader(in)
	table.ReuseRecord, table.TrimLeadingSpace = true, true
	if header, err := table.Read(); err != nil || !slices.Equal(header, strings.Split(traceHeader, ",")) {
		return Schedule{}, fmt.Errorf("a trace starts with the line %s", traceHeader)
	}
	var rows []Row
	var last time.Duration
	firsts := make(map[string]int)
	for {
		fields, err := table.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return Schedule{}, err
		}
		row, err := parseRow(fields, validators, last)
		if err != nil {
			line, _ := table.FieldPos(0)
			return Schedule{}, fmt.Errorf("line %d: %w", line, err)
		}
		first, again := firsts[fields[5]]
		if !again {
			first = len(rows)
			firsts[strings.Clone(fields[5])] = first
		}
		row.Again, row.Number, last = again, uint64(first), row.At
		rows = append(rows, row)
		rows[first].Rows++
	}
	if len(rows) == 0 {
		return Schedule{}, errors.New("the trace has no rows")
	}
	for i := range rows {
		rows[i].Order = rows[rows[i].Number].Order
	}
	return Schedule{Rows: slices.Values(rows), Duration: max(last, time.Second)}, nil
}

func parseRow(fields []string, validators int, previous time.Duration) (Row, error) {
	var numbers [5]uint64
	for i, size := range []int{48, 32, 32, 64, 32} {
		var err error
		if numbers[i], err = strconv.ParseUint(fields[i], 10, size); err != nil {
			return Row{}, fmt.Errorf("%s: %w", strings.Split(traceHeader, ",")[i], err)
		}
	}
	at, validator := time.Duration(numbers[0])*time.Microsecond, chain.Validator(numbers[4])
	switch {
	case at < previous:
		return Row{}, errors.New("the trace is not sorted by time")
	case numbers[4] >= uint64(validators):
		return Row{}, fmt.Errorf("there is no validator %d among %d", numbers[4], validators)
	}
	return Row{At: at, Validator: validator, Order: Order{
		Payer: uint32(numbers[1]), Payee: uint32(numbers[2]), Amount: chain.Amount(numbers[3]), First: at, Entry: validator,
	}}, nil
}
