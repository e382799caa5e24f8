// Package record drives nodes through their public API, and writes down all that clients send and get back.
// It needs only addresses: it starts nothing, breaks nothing and judges nothing.
package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrel/audit/wire"
)

// The kinds of entry, besides a call, whose kind is its method's name.
const (
	Load  = "load"  // the period of traffic
	Event = "event" // an event that a subscriber handled
	Fault = "fault" // the period of a fault
	Reset = "disk"  // a node was killed at Start, and started at End with an old or empty disk
)

// Entry is one line of a record. Times are milliseconds since 1970 on the recorder's clock.
type Entry struct {
	Kind   string `json:"kind"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
	Node   string `json:"node,omitzero"`
	Client string `json:"client,omitzero"` // ties together a subscriber's entries, or a send and the questions about it
	Note   string `json:"note,omitzero"`

	Params wire.Params  `json:"params,omitzero"`
	Result *wire.Result `json:"result,omitzero"` // a call with neither Result nor Error was not answered
	Error  *wire.Error  `json:"error,omitzero"`
	Event  *wire.Event  `json:"event,omitzero"`

	Invalid  bool `json:"invalid,omitzero"`  // a send that must not be accepted
	Majority bool `json:"majority,omitzero"` // a fault that leaves a running, connected majority
	Harmless bool `json:"harmless,omitzero"` // a fault that is promised to cost nothing, and is judged as if there were none
	Overload bool `json:"overload,omitzero"` // a fault that leaves too few processors or too little bandwidth for the traffic
	// Validators are the nodes of a load's lanes.
	Validators []string `json:"validators,omitzero"`
	// Touched are the nodes that a fault struck. Without any, it may have struck all.
	Touched []string `json:"touched,omitzero"`

	// These describe a fault of wrong clocks for whoever reads the record. They excuse nothing.
	Clocks   []int `json:"clocks,omitzero"`    // the validators, by place in the genesis, whose clocks were wrong for the whole of a fault
	OffsetMS int64 `json:"offset_ms,omitzero"` // how far those clocks were ahead
}

// Now is the time as entries give it.
func Now() int64 { return time.Now().UnixMilli() }

// Log writes a record. It is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer // keeps its first error for Close
}

// Create starts a record, and refuses to overwrite one.
func Create(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

// Add appends an entry.
func (l *Log) Add(e Entry) {
	line, err := json.Marshal(e)
	if err != nil {
		panic(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = l.buffer.Write(append(line, '\n'))
}

// Close ends the record.
func (l *Log) Close() error { return errors.Join(l.buffer.Flush(), l.file.Close()) }

// Read loads a record, on all processors.
func Read(path string) ([]Entry, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lines := slices.Collect(bytes.Lines(file))
	entries, failures := make([]Entry, len(lines)), make([]error, runtime.NumCPU())
	var group sync.WaitGroup
	for worker := range failures {
		group.Go(func() {
			for i := worker; i < len(lines); i += len(failures) {
				if err := json.Unmarshal(lines[i], &entries[i]); err != nil {
					failures[worker] = fmt.Errorf("%s:%d: %w", path, i+1, err)
					return
				}
			}
		})
	}
	group.Wait()
	return entries, cmp.Or(failures...)
}

// The opening accounts that the audited network must have.
const (
	accounts       = 2000
	openingBalance = 1_000_000_000
)

func payer(i int) wire.Key { return wire.TestKey(fmt.Sprint("audit payer ", i)) }

// Opening returns the opening balances, in millionths.
func Opening() map[wire.Bytes]uint64 {
	balances := map[wire.Bytes]uint64{}
	for i := range accounts {
		balances[payer(i).Address()] = openingBalance
	}
	return balances
}

// AccountsCSV is the opening accounts as `kestrel genesis` takes them.
func AccountsCSV() []byte {
	csv := []byte("address,balance\n")
	for i := range accounts {
		csv = fmt.Appendf(csv, "%s,%d\n", payer(i).Address(), openingBalance/1_000_000)
	}
	return csv
}
