package index

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// failingAfter is how long a background task must keep failing to count as a problem.
const failingAfter = 5 * time.Second

// A task is work that can wait. Its step does a part of it, and reports whether more is waiting.
type task struct {
	name string
	step func(context.Context) (more bool, err error)
}

// taskFailures has the errors of the tasks that keep failing.
type taskFailures struct {
	mu     sync.Mutex
	byTask map[string]string
}

// problem is empty if there are none.
func (f *taskFailures) problem() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return strings.Join(slices.Sorted(maps.Values(f.byTask)), "; ")
}

// note takes nil for a success, and reports whether the task has only now begun to fail.
func (f *taskFailures) note(name string, err error) (isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		delete(f.byTask, name)
		return false
	}
	if f.byTask == nil {
		f.byTask = map[string]string{}
	}
	isNew = f.byTask[name] == ""
	f.byTask[name] = fmt.Sprintf("cannot %s: %s", name, describe(err))
	return isNew
}

// report notes a task's outcome, and logs the first of its failures.
func (f *taskFailures) report(name string, err error, log *slog.Logger) {
	if f.note(name, err) {
		log.Warn("cannot "+name, "error", describe(err))
	}
}

// repeat runs a task until the context ends. It pauses whenever nothing is waiting, and gives each step a timeout.
func (t task) repeat(ctx context.Context, pause, timeout time.Duration, failures *taskFailures, log *slog.Logger) {
	succeededAt := time.Now()
	for more := false; more || wait.For(ctx, pause); {
		working, cancel := context.WithTimeout(ctx, timeout)
		waiting, err := t.step(working)
		cancel()
		more = waiting && err == nil
		if err == nil {
			succeededAt = time.Now()
		} else if ctx.Err() != nil || time.Since(succeededAt) < failingAfter {
			continue
		}
		failures.report(t.name, err, log)
	}
}

// tidy looks for restored endpoints, saves totals, and deletes old payments and webhook messages.
// Each task has its own goroutine, since under load one may never finish.
func tidy(ctx context.Context, config Config, db *database.DB, scope database.Scope, fresh *freshness, failures *taskFailures) {
	tasks := []task{
		{"look for restored endpoints", func(ctx context.Context) (bool, error) { return false, db.NoticeEndpoints(ctx) }},
		{"serve every group", func(context.Context) (bool, error) { return false, scope.CheckGroups(config.Groups.All()...) }},
		{"send every group's webhooks", func(ctx context.Context) (bool, error) { return false, db.CheckWithheld(ctx) }},
		{"leave a hung server", func(ctx context.Context) (bool, error) { db.LeaveHungServer(ctx); return false, nil }},
		{"save totals", db.SaveTotals},
		{"delete dropped payments", db.Sweep},
		{"delete dropped totals", db.SweepTotals},
	}
	if config.KeepMonths > 0 {
		tasks = append(tasks, task{"drop old months", func(ctx context.Context) (bool, error) { return false, db.KeepMonths(ctx, config.KeepMonths) }})
	}
	if config.KeepMessages > 0 {
		tasks = append(tasks, task{"delete old webhooks", func(ctx context.Context) (bool, error) {
			return db.ForgetMessages(ctx, fresh.Health().Progress.FinalTime-api.Timestamp(config.KeepMessages.Milliseconds()))
		}})
	}
	var running sync.WaitGroup
	for _, t := range tasks {
		running.Go(func() { t.repeat(ctx, time.Second, 10*databasePatience, failures, config.Log) })
	}
	running.Wait()
}

// dateEdits keeps telling the database how far the chain has got, so that it can date the edits of groups.
func dateEdits(ctx context.Context, db *database.DB, fresh *freshness) {
	for ctx.Err() == nil {
		db.NotePresent(fresh.latestPast())
		waiting, cancel := context.WithTimeout(ctx, 2*pollInterval)
		_, _ = fresh.Present(waiting)
		cancel()
	}
}
