package check

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"kestrel/audit/record"
)

const (
	// staleMS is twice the longest that docs/architecture.md lets a node go without a new head.
	staleMS = 1000
	// haltMS is how long a connected majority may go without a final block: any longer, and a verdict is late.
	haltMS = verdictMS
	// resumeMS is the same for a majority that has only just returned.
	resumeMS = 2500
)

// sightings holds, by seq, when any client first heard of that partial block or a later one.
type sightings []int64

func (s sightings) add(seq uint64, at int64) {
	for seq = min(seq, uint64(len(s)-1)); seq > 0 && at < s[seq]; seq-- {
		s[seq] = at
	}
}

// by returns the latest seq that had been heard of at that time.
func (s sightings) by(at int64) uint64 {
	return uint64(sort.Search(len(s)-1, func(i int) bool { return s[i+1] > at }))
}

func (c *checker) sightings(level string) sightings {
	s := make(sightings, len(c.headers))
	for i := range s {
		s[i] = math.MaxInt64
	}
	for _, e := range c.entries {
		switch {
		case e.Event != nil && rank(e.Event.Type) >= rank(level):
			s.add(e.Event.Position.Seq, e.End)
		case e.Kind == "status" && e.Result != nil && level == "locked":
			s.add(e.Result.Locked.Seq, e.End)
		case e.Kind == "status" && e.Result != nil:
			s.add(e.Result.Final.Seq, e.End)
		}
	}
	return s
}

// currency compares each answer with what other clients knew before it was asked for. So a slow recorder only makes it lenient.
func (c *checker) currency() {
	locked, final := c.sightings("locked"), c.sightings("final")
	c.progress(final)
	for line, e := range c.entries {
		if e.Result == nil || e.Kind == "network" {
			continue
		}
		asOf, known := e.Result.AsOf, locked
		if e.Params.Level == "final" || e.Kind == "governance" {
			known = final
		}
		if asOf.Stale {
			c.Counts["answers marked stale"]++
		} else if seq := known.by(e.Start - staleMS); asOf.Seq < seq {
			c.wrong("6 stale state is not passed off as current", line, "%s as of %d, though %d was known %d ms before the question",
				e.Kind, asOf.Seq, asOf.Seq+1, e.Start-known[asOf.Seq+1])
		}
		if disk, ok := c.diskOf(e); ok && e.Kind != "status" {
			c.Counts["answers after an old or empty disk"]++
			// A read node may lag by staleMS and still be current, so it may also have caught up with one that does.
			if seq := known.by(disk.Start - staleMS); asOf.Seq < seq {
				c.wrong("10 a node with an old or empty disk catches up before it answers", line,
					"%s as of %+v, though %d was known before it stopped", e.Kind, asOf, seq)
			}
		}
	}
}

// diskOf returns the latest change of disk at a call's node before that call.
func (c *checker) diskOf(call record.Entry) (record.Entry, bool) {
	for _, disk := range slices.Backward(c.disks) {
		if disk.Node == call.Node && disk.End <= call.Start {
			return disk, true
		}
	}
	return record.Entry{}, false
}

// progress finds every halt during the load, whichever faults it spans. Only time without a majority is left out.
func (c *checker) progress(final sightings) {
	end := c.load.End
	for _, f := range c.faults {
		end = max(end, f.End)
	}
	const longest = "ms without a final block, at the longest, while a majority was connected"
	for at := c.load.Start; at < end; {
		seq, until := final.by(at), end
		if seq+1 < uint64(len(final)) {
			until = min(end, final[seq+1])
		}
		from, length := c.longestWithMajority(at, until)
		c.Counts[longest] = max(c.Counts[longest], int(length))
		if length >= resumeMS || c.haltsWithoutExcuse(at, until) {
			const rule = "1 a connected majority keeps finalizing"
			c.Late[rule] = append(c.Late[rule], fmt.Sprintf("(%s): nothing final after %d for %d ms", c.context(from), seq, length))
		}
		at = until
	}
}

// haltsWithoutExcuse says whether a period without a final block was too long, although no majority was lost in it.
func (c *checker) haltsWithoutExcuse(from, until int64) bool {
	return until-from > haltMS && !slices.ContainsFunc(c.faults, func(f record.Entry) bool { return !f.Majority && f.Start < until && from < f.End })
}

// longestWithMajority returns the longest part of a period that no fault without a majority touches.
func (c *checker) longestWithMajority(from, until int64) (start, length int64) {
	starts := []int64{from}
	for _, f := range c.faults {
		if from < f.End && f.End < until {
			starts = append(starts, f.End)
		}
	}
	for _, at := range starts {
		stop := until
		for _, f := range c.faults {
			if !f.Majority && f.End > at {
				stop = min(stop, f.Start)
			}
		}
		if stop-at > length {
			start, length = at, stop-at
		}
	}
	return start, length
}
