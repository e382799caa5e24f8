package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"kestrel/internal/lab/sim"
)

type simCommand struct {
	Seeds    uint64      `default:"1000" help:"How many seeds to run."`
	First    uint64      `default:"1" help:"The first seed."`
	Failures int         `default:"10" help:"Stop after this many seeds have failed."`
	Weather  sim.Weather `help:"Give every seed this kind of run, such as storm, lossy, overload-links or thin. An unknown name lists them all."`
	Verbose  bool        `help:"Run only the first seed, and tell its story."`
}

func (c *simCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Verbose {
		return sim.Run(c.First, c.Weather, out).Violation
	}
	debug.SetGCPercent(800) // runs make much garbage and keep little
	summary := sim.Sweep(ctx, c.Weather, c.First, c.Seeds, c.Failures)
	fmt.Fprintf(out, "%d runs, %v of simulated time. The slowest to finalize again took %v (seed %d).\nRuns that reached:\n",
		summary.Runs, summary.Simulated.Round(time.Second), summary.Slowest.Recovery.Round(time.Millisecond), summary.Slowest.Seed)
	for _, moment := range slices.Sorted(maps.Keys(summary.Reached)) {
		fmt.Fprintf(out, "%8d  %s\n", summary.Reached[moment], moment)
	}
	for _, failure := range summary.Failures {
		fmt.Fprintln(out, failure.Violation)
	}
	if len(summary.Failures) > 0 {
		return errors.New("promises were broken; replay a seed with --verbose --first SEED, and the same --weather")
	}
	return ctx.Err()
}
