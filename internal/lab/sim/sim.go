// Package sim runs a whole network in one goroutine, on simulated links, disks
// and clocks, and checks the promises at every step. One seed gives one run.
//
// Consensus, admission, lanes, ledger, replica, feed and the read node's choice of branch
// are the code that ships. The drivers around them are the simulator's own, and
// so is the record that judges them, which shares no logic with what it judges.
//
// Most runs are a storm of faults, then a calm in which a majority must converge. A few have a loaded
// weather instead, in which processors, disks and links have limits, and a crowd sends more than they can carry.
package sim

import (
	"cmp"
	"context"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Moment is something that a run can reach. Faults are aimed at moments, and
// counting them shows that the runs go where the bugs would be.
type Moment string

// The moments.
const (
	Boot             Moment = "boot"
	Rejoin           Moment = "rejoin"
	Proposal         Moment = "proposal"
	NewTerm          Moment = "new term"
	Lock             Moment = "lock"
	Failover         Moment = "failover"
	Adoption         Moment = "adoption"
	Revocation       Moment = "revocation"
	CatchUp          Moment = "catch-up"
	Brief            Moment = "catch-up in brief"
	Restore          Moment = "snapshot restore"
	Checkpoint       Moment = "checkpoint"
	Amnesia          Moment = "old or empty disk"
	ProvenDisk       Moment = "restart on a proven disk"
	UnsyncedCampaign Moment = "a candidate stopped before its sync"
	WrongClocks      Moment = "lock while most clocks are wrong"
	ColdRestart      Moment = "cold restart"
	Drop             Moment = "dropped send"
	Duplicate        Moment = "duplicate payment"
	Transfer         Moment = "settled transfer"
	VoidTransfer     Moment = "void transfer"
	Rollback         Moment = "rollback told to a subscriber"
	Reset            Moment = "reset told to a subscriber"

	EndOfEpoch Moment = "proposal that ends an epoch"
	NewEpoch   Moment = "new epoch"

	FoundersWiped Moment = "empty disks on all founders"
	SecondChain   Moment = "second chain"
	Ordered       Moment = "order for a cold start"

	Misled        Moment = "final payment on a second chain"
	BarredStart   Moment = "mistaken first start, though a founder has noted its progress"
	MovedBack     Moment = "return from another host that had rejoined"
	PastCommittee Moment = "old or empty disks on a majority of a past committee"
	LoadedCrash   Moment = "crash under load"

	Fork            Moment = "two locked chains"
	Halted          Moment = "halt on a fork"
	LostMajority    Moment = "lost disks or keys of a majority"
	Ended           Moment = "stop for the end of the chain"
	RefusedExport   Moment = "refused export"
	UnlockedBase    Moment = "successor's base that nobody has locked"
	GivenUp         Moment = "answer from a node that has locked more than the successor keeps"
	Successor       Moment = "successor"
	SecondSuccessor Moment = "successor of a successor"

	Issue      Moment = "issue of money"
	Redemption Moment = "redemption"
	StaleAct   Moment = "act on a version that is not current"

	Forgery Moment = "proposal with a forged payment"

	Relayed        Moment = "relayed sub-block"
	Refusal        Moment = "refusal under load"
	FullQueue      Moment = "packet dropped by a full link"
	RandomLoss     Moment = "packet lost at random"
	Retransmission Moment = "retransmission"
)

// A Result is the outcome of one run.
type Result struct {
	Seed uint64
	// Violation has a line for the first miss of each kind, in order of time. A test fails unless it is nil.
	Violation error
	// Unexplained is the same for the misses that have no known cause, and Explained counts the others.
	Unexplained error
	Explained   map[Cause]int
	// Misses counts the broken promises of each kind, in payments where the promise is about payments.
	Misses  map[Miss]int
	Figures map[Figure]float64
	Reached map[Moment]int
	// Simulated is the run's length, and Recovery the part from the last fault until a new block was final.
	Simulated, Recovery time.Duration
	// Trace is a checksum of every message and its time.
	Trace uint32
}

// Run runs one seed. It writes the story to transcript, unless that is nil.
func Run(seed uint64, weather Weather, transcript io.Writer) Result {
	w := newWorld(seed, weather, transcript)
	return w.play(seed, w.run)
}

// A Summary adds up many runs.
type Summary struct {
	Runs int
	// Failures are by rising seed.
	Failures []Result
	// Reached counts the runs that reached each moment.
	Reached   map[Moment]int
	Simulated time.Duration
	Slowest   Result // to recover
}

// Sweep runs consecutive seeds on all processors. It starts no more of them
// once the context has ended or maxFailures have failed.
func Sweep(ctx context.Context, weather Weather, first, count uint64, maxFailures int) Summary {
	summary := Summary{Reached: map[Moment]int{}}
	var mu sync.Mutex
	var taken atomic.Uint64
	var workers sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for ctx.Err() == nil {
				n := taken.Add(1)
				if n > count {
					return
				}
				result := Run(first+n-1, weather, nil)
				mu.Lock()
				if summary.add(result); len(summary.Failures) >= maxFailures {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

func (s *Summary) add(result Result) {
	s.Runs++
	s.Simulated += result.Simulated
	for moment := range result.Reached {
		s.Reached[moment]++
	}
	if result.Recovery > s.Slowest.Recovery {
		s.Slowest = result
	}
	if result.Violation != nil {
		s.Failures = append(s.Failures, result)
	}
}
