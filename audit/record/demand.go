package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"kestrel/audit/wire"
)

// TenthMS is the period over which demand is counted: that of a partial block.
const TenthMS = 100

// longestDumpLine leaves room for a line that lists millions of opening accounts.
const longestDumpLine = 1 << 30

// Demand counts sends by the tenth of a second since 1970 in which their clients sent them.
type Demand map[int64]int

// Add counts a valid send if it competed for capacity: it was accepted, or refused as overloaded.
// Any other took no room in a block, and a wallet that goes from one closed lane to the next would count many times.
func (d Demand) Add(sent int64, result *wire.Result, failure *wire.Error) {
	if result != nil && result.Acceptance != nil || failure != nil && failure.Data.Reason == "overloaded" {
		d[sent/TenthMS]++
	}
}

// CountDump counts the sends in what `kestrel check --dump` prints.
func CountDump(dump io.Reader) (Demand, error) {
	demand, lines := Demand{}, bufio.NewScanner(dump)
	lines.Buffer(nil, longestDumpLine)
	for number := 1; lines.Scan(); number++ {
		if !bytes.HasPrefix(lines.Bytes(), []byte(`{"send":`)) {
			continue
		}
		var line struct {
			Send struct {
				Asked   time.Time    `json:"asked"`
				Invalid bool         `json:"invalid"`
				Reply   *wire.Result `json:"reply"`
				Error   *wire.Error  `json:"error"`
			} `json:"send"`
		}
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if send := line.Send; !send.Invalid {
			demand.Add(send.Asked.UnixMilli(), send.Reply, send.Error)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if len(demand) == 0 {
		return nil, errors.New("the dump has no sends to count")
	}
	return demand, nil
}

// ReadDemand adds up counts that were saved as JSON. It refuses one that comes twice, which would invent an overload.
func ReadDemand(paths []string) (Demand, error) {
	total, seen := Demand{}, map[string]string{}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if first, ok := seen[string(file)]; ok {
			return nil, fmt.Errorf("%s repeats %s", path, first)
		}
		seen[string(file)] = path
		var part Demand
		if err := json.Unmarshal(file, &part); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for tenth, sends := range part {
			total[tenth] += sends
		}
	}
	return total, nil
}
