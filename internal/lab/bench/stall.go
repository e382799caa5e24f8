package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/wait"
)

// A rhythm returns how long a node runs next, and how long it is then stopped.
type rhythm func() (running, stopped time.Duration)

// takeTime stops a node again and again, as a host with busy neighbours does. It leaves the node running when the context ends.
func takeTime(ctx context.Context, network *devnet.Network, node *devnet.Node, next rhythm) error {
	for {
		running, stopped := next()
		if !wait.For(ctx, running) {
			return nil
		}
		if err := network.Pause(node); err != nil {
			return err
		}
		wait.For(ctx, stopped)
		if err := network.Resume(node); err != nil {
			return err
		}
	}
}

// stallSteps returns how to begin and end a stall. One that is not undone ends with the context.
func (r *run) stallSteps(ctx context.Context, f *scenario.Fault) (apply, undo func(...*devnet.Node) error) {
	var all errgroup.Group
	ctx, end := context.WithCancel(ctx)
	apply = func(nodes ...*devnet.Node) error {
		for _, node := range nodes {
			seed := [32]byte{}
			copy(seed[:], fmt.Sprint(node.Name, " ", f.At, " ", r.Seed))
			random := rand.New(rand.NewChaCha8(seed))
			all.Go(func() error {
				return takeTime(ctx, r.network, node, func() (_, _ time.Duration) { return scenario.DrawStall(f.Percent, random) })
			})
		}
		return nil
	}
	return apply, func(...*devnet.Node) error {
		end()
		return all.Wait()
	}
}

// timeSlice is how often an uneven host takes its processors away.
const timeSlice = 20 * time.Millisecond

// makeUneven takes a changing share of each time slice from a validator, until the load ends.
func (r *run) makeUneven(ctx context.Context, validator int) error {
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(r.schedule.Duration))
	defer cancel()
	random := rand.New(rand.NewPCG(r.Seed, uint64(validator)))
	var running, spell time.Duration
	return takeTime(ctx, r.network, r.network.Validators[validator], func() (_, _ time.Duration) {
		if spell -= timeSlice; spell < timeSlice {
			running = time.Duration(float64(timeSlice) * r.Scenario.Uneven.Speed(validator, r.Scenario.Validators, random.Float64()))
			spell = scenario.ShortestSpell + time.Duration(random.Int64N(int64(scenario.LongestSpell-scenario.ShortestSpell)))
		}
		return running, timeSlice - running
	})
}
