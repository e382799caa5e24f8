// Package waittrace says where a run's payments waited on their way to 'paid', step by step.
//
// Each node writes a file of what it did to sub-blocks and partial blocks, and when. The load keeps the times of a
// sample of its purchases, with the sub-block that accepted each and the partial block that showed it. Explain joins the two.
package waittrace

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
)

// Suffix follows a node's name in that of its file.
const Suffix = ".waits"

const (
	// An entry is the step, the lane, the number, and the step's start and end in nanoseconds since 1970.
	entrySize = 2 + 3*8
	// writeInterval is also how much a node that is killed loses.
	writeInterval = 200 * time.Millisecond
)

type entry struct {
	step        monitor.Step
	lane        chain.Validator
	number      uint64
	from, until time.Time
}

func (e entry) append(b []byte) []byte {
	b = append(b, byte(e.step), byte(e.lane))
	for _, word := range [...]uint64{e.number, uint64(e.from.UnixNano()), uint64(e.until.UnixNano())} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return b
}

// Open returns a tracer that adds to a file for as long as the process lives. It goes by the host's own clock, which no fault sets.
func Open(path string) (monitor.Tracer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var waiting, writing []byte
	go func() {
		for range time.Tick(writeInterval) {
			mu.Lock()
			waiting, writing = writing[:0], waiting
			mu.Unlock()
			_, _ = file.Write(writing) // The report counts the purchases that it could not trace.
		}
	}()
	return func(step monitor.Step, lane chain.Validator, number uint64, took time.Duration) {
		now := time.Now()
		mu.Lock()
		defer mu.Unlock()
		waiting = entry{step, lane, number, now.Add(-took), now}.append(waiting)
	}, nil
}

// readFile visits a file's entries, without a last one that was cut short.
func readFile(path string, visit func(entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var b [entrySize]byte
	word := func(i int) uint64 { return binary.BigEndian.Uint64(b[2+8*i:]) }
	for in := bufio.NewReaderSize(file, 1<<16); ; {
		if _, err := io.ReadFull(in, b[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(entry{monitor.Step(b[0]), chain.Validator(b[1]), word(0), time.Unix(0, int64(word(1))), time.Unix(0, int64(word(2)))})
	}
}
