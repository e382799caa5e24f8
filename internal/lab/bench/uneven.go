package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrel/internal/lab/scenario"
	"kestrel/internal/wait"
)

// timeSlice is how often an uneven host takes its processors away.
const timeSlice = 20 * time.Millisecond

// stealTime pauses a validator for a share of each time slice, as a host with busy neighbours does, until the load ends.
func (r *run) stealTime(ctx context.Context, validator int) error {
	node, random := r.network.Validators[validator], rand.New(rand.NewPCG(r.Seed, uint64(validator)))
	for ctx.Err() == nil && time.Since(r.start) < r.schedule.Duration {
		running := time.Duration(float64(timeSlice) * r.Scenario.Uneven.Speed(validator, r.Scenario.Validators, random.Float64()))
		spell := scenario.ShortestSpell + time.Duration(random.Int64N(int64(scenario.LongestSpell-scenario.ShortestSpell)))
		for range spell / timeSlice {
			wait.Until(ctx, time.Now().Add(running))
			if err := r.network.Pause(node); err != nil {
				return err
			}
			wait.Until(ctx, time.Now().Add(timeSlice-running))
			if err := r.network.Resume(node); err != nil {
				return err
			}
		}
	}
	return nil
}
