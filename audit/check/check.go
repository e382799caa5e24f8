// Package check replays a record against the promises, with its own model of the chain.
// Each rule's name begins with the number of its promise in PROMISES.md.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// Report lists findings by rule.
type Report struct {
	Wrong  map[string][]string // wrong answers, which no fault or slow machine excuses
	Late   map[string][]string // broken promises of time, which a starved machine also breaks
	Counts map[string]int      // what the record held, to show that the rules had something to judge
}

func (r Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	section := func(title string, findings map[string][]string) {
		fmt.Fprintf(&text, "%s: %d rules broken\n", title, len(findings))
		for _, rule := range slices.Sorted(maps.Keys(findings)) {
			cases := findings[rule]
			fmt.Fprintf(&text, "  %s: %d times\n", rule, len(cases))
			for _, i := range slices.Compact([]int{0, len(cases) / 2, len(cases) - 1}) {
				fmt.Fprintf(&text, "    %s\n", cases[i])
			}
		}
	}
	section("wrong", r.Wrong)
	section("late", r.Late)
	return text.String()
}

type checker struct {
	Report
	model
	entries []record.Entry
	faults  []record.Entry
	disks   []record.Entry
	load    record.Entry
	calmEnd int64
	crowd   Crowd

	// Only the pass over the sends has this.
	offered record.Demand
}

// Check judges a record whose load ran without faults for the first calm of its time.
func Check(entries []record.Entry, opening map[wire.Bytes]uint64, calm time.Duration, crowd Crowd) Report {
	c := &checker{entries: entries, crowd: crowd, Report: newReport()}
	for _, e := range entries {
		switch e.Kind {
		case record.Load:
			c.load, c.calmEnd = e, e.Start+calm.Milliseconds()
		case record.Fault:
			c.faults = append(c.faults, e)
			c.Counts["faults"]++
		case record.Reset:
			c.disks = append(c.disks, e)
		}
	}
	if c.replay(opening) {
		c.together((*checker).answers, (*checker).sends, (*checker).streams, (*checker).currency)
	}
	return c.Report
}

func newReport() Report {
	return Report{map[string][]string{}, map[string][]string{}, map[string]int{}}
}

// together runs passes that only read the model, each into a report of its own, and adds those up.
func (c *checker) together(passes ...func(*checker)) {
	var group sync.WaitGroup
	parts := make([]checker, len(passes))
	for i, pass := range passes {
		parts[i] = *c
		parts[i].Report = newReport()
		group.Go(func() { pass(&parts[i]) })
	}
	group.Wait()
	for _, part := range parts {
		for rule, cases := range part.Wrong {
			c.Wrong[rule] = append(c.Wrong[rule], cases...)
		}
		for rule, cases := range part.Late {
			c.Late[rule] = append(c.Late[rule], cases...)
		}
		for name, count := range part.Counts {
			c.Counts[name] += count
		}
	}
}

// calm says whether the time is so long before the first fault that a payment of then has had its 1.5 s.
// The same holds within a harmless fault.
func (c *checker) calm(at int64) bool {
	return at+verdictMS < c.calmEnd || slices.ContainsFunc(c.faults, func(f record.Entry) bool {
		return f.Harmless && f.Start <= at && at+verdictMS < f.End
	})
}

// feltAt says whether a payment of that time can have met the fault, or its aftermath.
func feltAt(f record.Entry, at int64) bool { return f.Start <= at+verdictMS && at < f.End+recoveryMS }

// touches says whether the fault struck any of these nodes.
func touches(f record.Entry, nodes []string) bool {
	return len(f.Touched) == 0 || slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(f.Touched, node) })
}

// connected says whether these nodes were with a connected majority for a payment of that time.
// A record without faults does not say what happened after its calm.
func (c *checker) connected(at int64, nodes ...string) bool {
	return len(c.faults) > 0 && !slices.ContainsFunc(c.faults, func(f record.Entry) bool {
		return feltAt(f, at) && (!f.Majority || touches(f, nodes))
	})
}

// spared says whether a payment of that time, through these nodes, was beyond the reach of every fault.
// A fault strikes the proposer first, so its beginning reaches everyone.
func (c *checker) spared(at int64, nodes ...string) bool {
	return c.calm(at) || c.connected(at, nodes...) && !slices.ContainsFunc(c.faults, func(f record.Entry) bool {
		return feltAt(f, at) && at < f.Start+verdictMS
	})
}

// overloaded says whether the lab was making an overload then, or had ended one less than a verdict's time before.
func (c *checker) overloaded(at int64) bool {
	return slices.ContainsFunc(c.faults, func(f record.Entry) bool { return f.Overload && f.Start <= at && at < f.End+verdictMS })
}

// context names the latest fault that had begun by then.
func (c *checker) context(at int64) string {
	context := "no fault"
	for _, f := range c.faults {
		if f.Start <= at {
			context = fmt.Sprintf("%d ms into %q of %d ms", at-f.Start, f.Note, f.End-f.Start)
		}
	}
	return context
}

func (c *checker) describe(line int, format string, args []any) string {
	e := c.entries[line]
	return fmt.Sprintf("line %d, %s %s (%s): %s", line+1, e.Node, e.Client, c.context(e.End), fmt.Sprintf(format, args...))
}

func (c *checker) wrong(rule string, line int, format string, args ...any) {
	c.Wrong[rule] = append(c.Wrong[rule], c.describe(line, format, args))
}

func (c *checker) late(rule string, line int, format string, args ...any) {
	c.Late[rule] = append(c.Late[rule], c.describe(line, format, args))
}
