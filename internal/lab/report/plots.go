package report

import (
	"fmt"
	"time"

	"gonum.org/v1/plot/plotter"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/load"
)

// throughRun plots the waits of the purchases sent in each second, with the faults marked.
func throughRun(run Run) *chart {
	c := newChart(fmt.Sprintf("Wait through the run, at %s payments a second%s", number(run.Rate()), network(run)), "seconds into the run")
	series := func(pick func(load.SecondSummary) load.Millis) (points plotter.XYs) {
		for _, second := range run.Seconds {
			// A wait of zero is that of no purchases.
			if wait := pick(second); wait > 0 {
				points = append(points, plotter.XY{X: float64(second.At) + 0.5, Y: float64(wait)})
			}
		}
		return points
	}
	c.series = []line{
		{"paid, p50", grey, series(func(s load.SecondSummary) load.Millis { return s.Median })},
		{"paid, p99", rust, series(func(s load.SecondSummary) load.Millis { return s.Provisional })},
		{"final, p99", blue, series(func(s load.SecondSummary) load.Millis { return s.Final })},
	}
	c.right = float64(run.Length())
	for _, fault := range run.Faults {
		from, until := float64(fault.Began)/1000, c.right
		if fault.For != nil {
			until = from + time.Duration(*fault.For).Seconds()
		}
		c.bands = append(c.bands, band{faultName(fault), from, until})
	}
	return c
}

// againstLoad plots each run's waits over the load that it was offered.
func againstLoad(runs []Run) *chart {
	runs = byRate(runs)
	shared := network(runs[0])
	for _, run := range runs {
		if network(run) != shared {
			shared = ""
		}
	}
	c := newChart("Wait against load"+shared, "payments offered a second")
	series := func(pick func(Run) load.Millis) (points plotter.XYs) {
		for _, run := range runs {
			points = append(points, plotter.XY{X: run.Rate(), Y: float64(pick(run))})
		}
		return points
	}
	c.series = []line{
		{"paid, p50", grey, series(func(r Run) load.Millis { return r.Provisional.P50 })},
		{"locked, p99", green, series(func(r Run) load.Millis { return r.Locked.P99 })},
		{"paid, p99", rust, series(func(r Run) load.Millis { return r.Provisional.P99 })},
		{"final, p99", blue, series(func(r Run) load.Millis { return r.Final.P99 })},
	}
	c.right, c.dots = 1.03*runs[len(runs)-1].Rate(), true
	return c
}

// network describes the run's, as the end of a title.
func network(run Run) string {
	if s := run.Setting; s.Validators > 0 {
		return fmt.Sprintf(" (%d validators, %s read nodes)", s.Validators, number(float64(s.Readers)))
	}
	return ""
}

func faultName(fault bench.FaultReport) string { return fmt.Sprintf("%s %s", fault.Do, fault.Target) }
