package monitor

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// mostQueuedBytes is how much of a log may wait for its reader, beside as much that is being written.
	mostQueuedBytes = 1 << 20
	// flushPatience is how long a stopping program waits for its log's reader.
	flushPatience = time.Second
)

// A LogQueue stands between a program and its log's reader, so that no caller ever waits for that. Each Write is one line.
// Lines that find no room, or cannot be written, are lost and counted.
type LogQueue struct {
	// OnLoss, unless it is nil, is told how many lines were lost, once the reader takes lines again. It may write one.
	OnLoss func(lines int)

	out io.Writer

	mu             sync.Mutex
	lines          [][]byte
	size           int
	lost, reported int
	// drained is nil unless a goroutine is writing, which closes it when it has finished.
	drained chan struct{}
}

// NewLogQueue returns a queue in front of a writer.
func NewLogQueue(out io.Writer) *LogQueue { return &LogQueue{out: out} }

// Write never waits, and never fails.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= mostQueuedBytes {
		q.lost++
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *LogQueue) drain() {
	for lines := q.take(); lines != nil; lines = q.take() {
		failed := 0
		for _, line := range lines { // A pipe keeps each whole, even if other processes share it.
			if _, err := q.out.Write(line); err != nil {
				failed++
			}
		}
		if lost := q.settle(failed); lost > 0 && q.OnLoss != nil {
			q.OnLoss(lost)
		}
	}
}

// take returns all that is queued. If that is nothing, the writing is over.
func (q *LogQueue) take() (lines [][]byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, q.lines, q.size = q.lines, nil, 0; lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// settle counts failed writes. If there were none, it returns the losses that have yet to be reported.
func (q *LogQueue) settle(failed int) (unreported int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lost += failed; failed == 0 {
		unreported, q.reported = q.lost-q.reported, q.lost
	}
	return unreported
}

// Flush waits until all is written, but at most for a second.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}

// Collector returns the count of lost lines.
func (q *LogQueue) Collector() prometheus.CounterFunc {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "kestrel_log_lines_lost_total", Help: "Lines of the log that were dropped, because its reader did not take them.",
	}, func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return float64(q.lost)
	})
}
