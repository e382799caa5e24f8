package check

import (
	"slices"
	"time"

	"kestrel/internal/lab/history"
)

// faultIndexes let a rule look only at the faults near a moment, so that a run with thousands is checked as quickly as one with few.
// An index may offer more faults than a rule needs, and never fewer: the rule still tests each.
type faultIndexes struct {
	// nearby has every fault, for as long as any rule can care. The others have a fault only while it can be felt.
	nearby faultIndex
	// onClients has those that can lie between a client and a node that is running, for as long as nearby does. squeezes has the squeezes.
	onClients, squeezes faultIndex
	// outages has those that take nodes out altogether, and weakenings those that leave a link or a node with less capacity.
	outages, weakenings faultIndex
	// takenOut has, by validator, those that keep it from a majority. silenced has, by node, those that keep news from its clients.
	takenOut, silenced map[string]faultIndex
	// felts has every fault, and weakLinks those that only weaken links, for as long as nearby does.
	felts, weakLinks faultIndex
	// readiness says when a majority was ready.
	readiness stepFunction
	// firstStruck is when each node's first fault began.
	firstStruck map[string]time.Time
}

// indexFaults must follow the last change to the faults.
func (c *checker) indexFaults() {
	longest := func(f *history.Fault) time.Duration {
		return max(c.recovery(f), c.outer.recovery, c.outer.stale, stallReach*time.Second, time.Duration(f.By))
	}
	those := func(keep func(*history.Fault) bool) []*history.Fault {
		return slices.DeleteFunc(slices.Clone(c.faults), func(f *history.Fault) bool { return !keep(f) })
	}
	isOutage := func(f *history.Fault) bool { return takesOut(f) && f.Do != history.DoSlow }
	c.faultIndexes = faultIndexes{
		nearby: newFaultIndex(c.faults, max(foresight, inFlight), longest),
		onClients: newFaultIndex(those(func(f *history.Fault) bool {
			return f.Do == history.DoSqueeze || f.Do == history.DoSlow || f.Do == history.DoVanish
		}), foresight, longest),
		felts: newFaultIndex(c.faults, inFlight, c.recovery), weakLinks: newFaultIndex(those(weakensLinks), foresight, longest),
		squeezes:   newFaultIndex(those(func(f *history.Fault) bool { return f.Do == history.DoSqueeze }), 0, c.recovery),
		outages:    newFaultIndex(those(isOutage), inFlight, c.recovery),
		weakenings: newFaultIndex(those(func(f *history.Fault) bool { return !isOutage(f) }), inFlight, c.recovery),
		takenOut:   map[string]faultIndex{}, silenced: map[string]faultIndex{}, firstStruck: map[string]time.Time{},
	}
	takenOut, silenced := map[string][]*history.Fault{}, map[string][]*history.Fault{}
	for _, f := range c.faults {
		for _, node := range f.Nodes {
			if takesOut(f) && !isReader(node) {
				takenOut[node] = append(takenOut[node], f)
			}
			if takesOut(f) || isReader(node) && f.Do == history.DoThrottle {
				silenced[node] = append(silenced[node], f)
			}
			if first, struck := c.firstStruck[node]; !struck || f.From.Before(first) {
				c.firstStruck[node] = f.From
			}
		}
	}
	for node, faults := range takenOut {
		c.takenOut[node] = newFaultIndex(faults, inFlight, c.recovery)
	}
	for node, faults := range silenced {
		c.silenced[node] = newFaultIndex(faults, 0, c.recovery)
	}
	c.readiness = newStepFunction(c.felts, c.findMajorityReady)
}

// A stepFunction holds a function of time that changes only at the edges of some faults' windows.
type stepFunction struct {
	edges []time.Time
	// values has that before the first edge, and then for each edge those at it and after it.
	values []bool
}

func newStepFunction(x faultIndex, value func(time.Time) bool) (f stepFunction) {
	for _, window := range x {
		f.edges = append(f.edges, window.from, window.until)
	}
	slices.SortFunc(f.edges, time.Time.Compare)
	f.edges, f.values = slices.CompactFunc(f.edges, time.Time.Equal), []bool{value(time.Time{})}
	for _, edge := range f.edges {
		f.values = append(f.values, value(edge), value(edge.Add(time.Nanosecond)))
	}
	return f
}

func (f *stepFunction) at(t time.Time) bool {
	i, atEdge := slices.BinarySearchFunc(f.edges, t, time.Time.Compare)
	if atEdge {
		return f.values[2*i+1]
	}
	return f.values[2*i]
}

// A faultIndex is an interval tree. It is sorted by the windows' starts, and the middle of each range is that range's root.
type faultIndex []faultWindow

type faultWindow struct {
	fault       *history.Fault
	from, until time.Time
	// latest is the last until in the range whose root this is.
	latest time.Time
}

// never is the end of a fault that was not undone.
var never = time.Unix(1<<40, 0)

// newFaultIndex widens each fault by so much before and after.
func newFaultIndex(faults []*history.Fault, before time.Duration, after func(*history.Fault) time.Duration) faultIndex {
	x := make(faultIndex, len(faults))
	for i, f := range faults {
		if x[i] = (faultWindow{fault: f, from: f.From.Add(-before), until: never}); !f.Until.IsZero() {
			x[i].until = f.Until.Add(after(f))
		}
	}
	slices.SortStableFunc(x, func(a, b faultWindow) int { return a.from.Compare(b.from) })
	x.noteLatest()
	return x
}

func (x faultIndex) noteLatest() time.Time {
	if len(x) == 0 {
		return time.Time{}
	}
	middle := len(x) / 2
	x[middle].latest = slices.MaxFunc([]time.Time{x[:middle].noteLatest(), x[middle].until, x[middle+1:].noteLatest()}, time.Time.Compare)
	return x[middle].latest
}

// anyDuring tries the faults whose windows touch a span of time, the latest first, until one matches.
func (x faultIndex) anyDuring(from, until time.Time, matches func(*history.Fault) bool) bool {
	middle := len(x) / 2
	if len(x) == 0 || x[middle].latest.Before(from) {
		return false
	}
	if root := &x[middle]; !root.from.After(until) {
		if x[middle+1:].anyDuring(from, until, matches) || !root.until.Before(from) && matches(root.fault) {
			return true
		}
	}
	return x[:middle].anyDuring(from, until, matches)
}

func (x faultIndex) anyAt(at time.Time, matches func(*history.Fault) bool) bool {
	return x.anyDuring(at, at, matches)
}

// eachAt visits the faults whose windows hold a time.
func (x faultIndex) eachAt(at time.Time, visit func(*history.Fault)) {
	x.anyAt(at, func(f *history.Fault) bool { visit(f); return false })
}
