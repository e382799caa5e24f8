package webhook

import (
	"context"

	"kestrel/internal/index/database"
)

// mostRecorded is about how many results one transaction takes.
const mostRecorded = 2 * fetchSize

// A recording is one courier's results, on their way to the database.
type recording struct {
	attempts []database.Attempt
	done     chan<- error
}

// record saves results, in one transaction with those of all the couriers that are waiting (group commit).
// SQLite has one connection for writing, and the chain's Writer must not queue for it behind a thousand couriers.
func (d *Dispatcher) record(ctx context.Context, attempts []database.Attempt) error {
	done := make(chan error, 1)
	select {
	case d.recordings <- recording{attempts, done}:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runRecorder serves record until the context ends.
func (d *Dispatcher) runRecorder(ctx context.Context) {
	for {
		select {
		case first := <-d.recordings:
			d.commit(ctx, first)
		case <-ctx.Done():
			return
		}
	}
}

func (d *Dispatcher) commit(ctx context.Context, first recording) {
	defer d.config.Watchdog.Begin(loopName)()
	group, attempts := []recording{first}, append([]database.Attempt{}, first.attempts...)
	for waiting := true; waiting && len(attempts) < mostRecorded; {
		select {
		case next := <-d.recordings:
			group, attempts = append(group, next), append(attempts, next.attempts...)
		default:
			waiting = false
		}
	}
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	err := d.pauses.save(ctx, d.config.DB)
	if err == nil && len(attempts) > 0 {
		err = d.config.DB.RecordAttempts(ctx, attempts)
	}
	for _, r := range group {
		r.done <- err
	}
}
