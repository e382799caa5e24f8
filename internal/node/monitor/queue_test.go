package monitor

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	dto "github.com/prometheus/client_model/go"
)

func lostBy(t *testing.T, q *LogQueue) int {
	var metric dto.Metric
	if err := q.Collector().Write(&metric); err != nil {
		t.Fatal(err)
	}
	return int(metric.GetCounter().GetValue())
}

func TestALogThatNobodyReadsHoldsUpNobodyAndCountsWhatItLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // A wait for the reader would be a deadlock.
		const written = 5000
		reader, pipe := io.Pipe()
		q, reported := NewLogQueue(pipe), 0
		q.OnLoss = func(lines int) { reported += lines }
		for range written {
			_, _ = q.Write(append(make([]byte, 1000), '\n'))
		}
		q.Flush()
		lost := lostBy(t, q)
		go func() { q.Flush(); _ = pipe.Close() }()
		text, _ := io.ReadAll(reader)
		if read := bytes.Count(text, []byte("\n")); lost == 0 || read+lost != written || reported != lost {
			t.Fatalf("of %d lines %d were read, %d counted as lost and %d reported", written, read, lost, reported)
		}
		_, _ = q.Write([]byte("to a closed pipe\n"))
		if q.Flush(); lostBy(t, q) != lost+1 {
			t.Fatal("a failed write was not counted")
		}
	})
}
