package check

import (
	"maps"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// This file knows why a running majority may wait: a validator whose disk may be old does not vote until it has
// enough witnesses. See "Rejoining" in docs/consensus.md. The first promise allows for that only after a long stop.
// Any other such wait is a known issue, and is reported as one.

// A disk is what a validator can show of its memory.
type disk uint8

const (
	sureDisk disk = iota
	// provenDisk is that of a validator which has yet to rejoin after a short stop. It waits only if others do, so its own wait is not recorded.
	provenDisk
	unprovenDisk
	emptyDisk
)

// knownWaits names the known issue of a wait on each kind of disk.
var knownWaits = [...]string{
	unprovenDisk: "a running majority waited for witnesses after a reboot or a restore",
	emptyDisk:    "a running majority waited for witnesses for an empty disk",
}

// A doubt is why a validator waits for witnesses.
type doubt struct {
	disk disk
	// promisedFrom is the end of its first long stop in this wait, if it had one.
	promisedFrom time.Time
}

func (c *checker) isLongStop(f *history.Fault) bool {
	return c.diskAfter(f) >= unprovenDisk && f.Until.Sub(f.From) > c.network.Protocol.Rules().MarkerLifetime
}

// diskAfter returns what the fault's validators have when it ends.
func (c *checker) diskAfter(f *history.Fault) disk {
	switch {
	case f.Do == history.DoWipe:
		return emptyDisk
	case f.Do == history.DoReboot || f.Do == history.DoRewind || f.Do == history.DoKill && f.Until.Sub(f.From) > c.network.Protocol.Rules().MarkerLifetime:
		return unprovenDisk
	case f.Do == history.DoKill:
		return provenDisk
	}
	return sureDisk
}

// addWaitsForWitnesses counts a validator as down from its start on a disk in doubt until the first moment at which
// it has enough witnesses. That goes by the faults alone, and not by what any node says that it waits for.
func (c *checker) addWaitsForWitnesses() {
	ended := slices.DeleteFunc(slices.Clone(c.faults), func(f *history.Fault) bool { return f.Until.IsZero() })
	slices.SortFunc(ended, func(a, b *history.Fault) int { return a.Until.Compare(b.Until) })
	disks, waits := map[string]disk{}, map[string]*history.Fault{}
	exact := newFaultIndex(c.faults, 0, func(*history.Fault) time.Duration { return 0 })
	var all []*history.Fault
	for i, f := range ended {
		for _, node := range validatorsOf(f) {
			if disks[node] = max(disks[node], c.diskAfter(f)); disks[node] >= unprovenDisk && waits[node] == nil {
				waits[node] = &history.Fault{Do: history.DoKill, Nodes: []string{node}, From: f.Until}
				all = append(all, waits[node])
				c.doubts[waits[node]] = &doubt{}
			}
			if d := c.doubts[waits[node]]; d != nil {
				if d.disk = disks[node]; d.promisedFrom.IsZero() && c.isLongStop(f) {
					d.promisedFrom = f.Until
				}
			}
		}
		if i+1 < len(ended) && ended[i+1].Until.Equal(f.Until) {
			continue
		}
		inTouch := c.inTouchAfter(f.Until, exact)
		for _, kind := range []disk{provenDisk, unprovenDisk, emptyDisk} { // each kind become witnesses for the next
			if c.enoughWitnesses(kind, inTouch, disks) {
				for _, node := range inTouch {
					if disks[node] != kind {
						continue
					}
					if disks[node] = sureDisk; waits[node] != nil {
						waits[node].Until, waits[node] = f.Until, nil
					}
				}
			}
		}
	}
	c.faults = append(c.faults, slices.DeleteFunc(all, func(wait *history.Fault) bool { return wait.Until.Equal(wait.From) })...)
	c.indexFaults()
}

// checkWaits reports the slots strictly between two others, which have no block, if only waits that the promise does not allow for excuse them.
func (c *checker) checkWaits(after, before chain.Slot) {
	worst := unprovenDisk
	waited := c.longestHalt(after, before, func(at time.Time) bool {
		unpromised := func(f *history.Fault) bool {
			d := c.doubts[f]
			return d != nil && inForce(f, at) && (d.promisedFrom.IsZero() || at.Before(d.promisedFrom))
		}
		if !c.majorityWithout(at, func(f *history.Fault) bool { return inForce(f, at) && !unpromised(f) }) || c.majorityUp(at) {
			return false
		}
		c.outages.eachAt(at, func(f *history.Fault) {
			if unpromised(f) {
				worst = max(worst, c.doubts[f].disk)
			}
		})
		return true
	})
	if waited <= c.promised.halt {
		return
	}
	blamed := &c.known
	if c.limits.Strict {
		blamed = &c.findings
	}
	blamed.violate(Durable, knownWaits[worst], "for %v between slots %d and %d", waited, after, before)
}

// inTouchAfter returns the validators that can be each other's witnesses just after this time.
func (c *checker) inTouchAfter(at time.Time, faults faultIndex) []string {
	up := map[string]bool{}
	for _, v := range c.network.Voters() {
		up[validatorName(v)] = true
	}
	faults.eachAt(at, func(f *history.Fault) {
		if takesOut(f) && !at.Before(f.From) && (f.Until.IsZero() || at.Before(f.Until)) {
			goesOn := f.Do == history.DoIsolate && len(validatorsOf(f)) >= c.network.Quorum() // and it is the others who are cut off
			maps.DeleteFunc(up, func(node string, _ bool) bool { return slices.Contains(f.Nodes, node) != goesOn })
		}
	})
	return slices.Collect(maps.Keys(up))
}

// enoughWitnesses reports whether one of those in touch may rejoin, if it has this kind of disk.
func (c *checker) enoughWitnesses(own disk, inTouch []string, disks map[string]disk) bool {
	var count [emptyDisk + 1]int
	for _, node := range inTouch {
		count[disks[node]]++
	}
	sure := count[sureDisk] + count[provenDisk]
	minority, withData := c.network.Minority(), sure+count[unprovenDisk]
	switch {
	case len(inTouch) == c.network.Members(): // the lab gives the order
		return withData > minority
	case len(inTouch) < c.network.Quorum() || own == emptyDisk && withData < c.network.Quorum() && !c.network.Protocol.Rules().OneHistory:
		return false
	}
	// A proven disk counts only among a majority that is sure.
	return sure >= c.network.Quorum() || count[sureDisk] > minority
}
