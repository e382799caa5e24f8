package cli

import (
	"io"
	"log/slog"

	"kestrel/internal/node/monitor"
)

// openLog returns a service's log, which never waits for its reader. Flush the queue at the end.
func openLog(out io.Writer, format string, level slog.Level) (*slog.Logger, *monitor.LogQueue) {
	queue := monitor.NewLogQueue(out)
	log := monitor.NewLogger(queue, format == "json", level)
	queue.OnLoss = func(lines int) {
		log.Warn("lines of this log were lost, because its reader did not take them", "lines", lines)
	}
	return log, queue
}

// A serviceError has ended a service, which must exit even if nobody reads that.
type serviceError struct{ error }

func (e serviceError) Unwrap() error { return e.error }
