package hosts

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/scenario"
)

const (
	// lateLimit is how long after it was due a fault may begin.
	lateLimit = 2 * chain.SlotDuration
	// leastLoad is the least of the load that must follow a late fault for it to count as tested.
	leastLoad = 2 * chain.SlotDuration
)

// lateness lists the faults that began late. On a shared machine it tolerates those that the load still tested.
func (p *Plan) lateness(outcomes []outcome, m *bench.Measured, sharedMachine bool) (failures, tolerated []string) {
	end := m.Start.Add(m.Results.Duration)
	for i, f := range p.Scenario.Faults {
		began := m.Faults[i].From
		if began.IsZero() {
			continue
		}
		// Whoever applies a real network's fault keeps its time. Any other is in force only once the last host has done its share.
		byHosts := !p.leftToNetwork(&f)
		for _, o := range outcomes {
			if own := o.Faults[i].From; byHosts && own.After(began) {
				began = own
			}
		}
		undoneBefore := func(o outcome) bool { return !o.Faults[i].Until.IsZero() && !o.Faults[i].Until.After(began) }
		at := m.Start.Add(time.Duration(f.At))
		due := at
		if f.Cued() {
			due = devnet.FirstDue(at, uint8(f.AfterPartial))
		}
		late, left := began.Sub(due) > lateLimit, end.Sub(began)
		what := fmt.Sprintf("%s %s at %s began %s late", f.Do, f.Target, f.At, began.Sub(due).Round(time.Millisecond))
		switch underLoad := at.Before(end); {
		case underLoad && left <= 0:
			failures = append(failures, what+", after the load had ended")
		case underLoad && late && left < loadNeeded(&f, end.Sub(at)):
			failures = append(failures, what+", too late for the load to test it")
		case byHosts && slices.ContainsFunc(outcomes, undoneBefore):
			failures = append(failures, what+" on one host, after another had undone it")
		case late && byHosts && sharedMachine:
			tolerated = append(tolerated, what)
		case late && byHosts:
			failures = append(failures, fmt.Sprintf("%s, and the limit is %s", what, lateLimit))
		}
	}
	return failures, tolerated
}

// loadNeeded returns how much load must follow a late fault: half of what it was to have while in force, and at least leastLoad.
func loadNeeded(f *scenario.Fault, planned time.Duration) time.Duration {
	if f.For != nil {
		planned = min(planned, time.Duration(*f.For))
	}
	return max(planned/2, leastLoad)
}
