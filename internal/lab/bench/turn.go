package bench

import (
	"context"

	"kestrel/internal/lab/scenario"
)

// A turn orders one fault against the others where the scenario gives them the same instant.
// Each fault runs on its own goroutine, so without turns their timers would race. There are two rules:
//
//   - When one fault ends as another begins, the end comes first.
//   - Faults that begin together are all in force before any of them ends. So a node that is
//     both rewound and rebooted does not start in between. A fault that waits for a cue takes
//     no part in this rule, since its cue may come only once the others have ended.
type turn struct {
	begun, ended chan struct{}
	// beginAfter and endAfter hold the channels of other turns.
	beginAfter, endAfter []chan struct{}
}

// takeTurns returns a turn for each fault.
func takeTurns(faults []scenario.Fault) []*turn {
	turns := make([]*turn, len(faults))
	for i := range turns {
		turns[i] = &turn{begun: make(chan struct{}), ended: make(chan struct{})}
	}
	for i, fault := range faults {
		for j, other := range faults {
			switch own := turns[i]; {
			case other.At == fault.At && !other.Cued():
				own.endAfter = append(own.endAfter, turns[j].begun)
			case other.At < fault.At && other.For != nil && other.At+*other.For == fault.At:
				own.beginAfter = append(own.beginAfter, turns[j].ended)
			}
		}
	}
	return turns
}

// begin waits until the fault may begin, and applies it.
func (t *turn) begin(ctx context.Context, apply func() error) error {
	return step(ctx, t.beginAfter, apply, t.begun)
}

// end waits until the fault may end, and undoes it.
func (t *turn) end(ctx context.Context, undo func() error) error {
	return step(ctx, t.endAfter, undo, t.ended)
}

// step leaves done open if it fails. The run then ends, and so does the context of those that wait for it.
func step(ctx context.Context, after []chan struct{}, act func() error, done chan struct{}) error {
	for _, other := range after {
		select {
		case <-other:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := act(); err != nil {
		return err
	}
	close(done)
	return nil
}
