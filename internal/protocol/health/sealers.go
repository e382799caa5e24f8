package health

import (
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// SealLag is how far behind the usual lock the validators that a seal needs are run, while they limit the chain. One that sheds is nearer.
	SealLag = 4 * chain.PartialInterval
	// A validator's speed is averaged over speedMemory. It shows once its lock has advanced for steadyAdvance, with no pause that long.
	speedMemory, steadyAdvance = 500 * time.Millisecond, time.Second
)

// A follower is how one validator keeps up with the chain.
type follower struct {
	// locked is its lock, which it reached at advancedAt. It has been advancing since the time since.
	locked            uint64
	advancedAt, since time.Duration
	// pace is how much of the chain's time it gets through in a second, and throughput how many payments.
	pace, throughput float64
}

// update takes its lock, and how many payments lie between that and its last.
func (f *follower) update(now, elapsed time.Duration, locked uint64, payments float64) {
	gained := timeBetween(f.locked, locked)
	if !f.advances(now) {
		f.since = now
	}
	if locked > f.locked {
		f.advancedAt = now
	}
	f.locked, f.throughput = locked, Approach(f.throughput, payments/elapsed.Seconds(), elapsed, speedMemory)
	f.pace = Approach(f.pace, gained.Seconds()/elapsed.Seconds(), elapsed, speedMemory)
}

func (f *follower) advances(now time.Duration) bool { return now-f.advancedAt < steadyAdvance }

func (f *follower) counts(now time.Duration) bool {
	return f.advances(now) && now-f.since >= steadyAdvance
}

// A tally has how many payments each of the latest partial blocks holds.
type tally struct {
	sizes [1024]float32
	// executed counts all that we had executed when our log ended at head.
	head, executed uint64
}

func (t *tally) update(head, executed uint64) {
	for seq := max(t.head, head-min(head, uint64(len(t.sizes)))) + 1; seq <= head; seq++ {
		t.sizes[seq%uint64(len(t.sizes))] = float32(executed-t.executed) / float32(head-t.head)
	}
	if head != t.head {
		t.head, t.executed = head, executed
	}
}

// between returns the payments after one seq and up to another, as far as it knows them.
func (t *tally) between(from, to uint64) (payments float64) {
	for seq := max(from, t.head-min(t.head, uint64(len(t.sizes)))) + 1; seq <= min(to, t.head); seq++ {
		payments += float64(t.sizes[seq%uint64(len(t.sizes))])
	}
	return payments
}

// measureSealers finds how far behind the last validator that a seal needs is, and how many payments a second it can take.
//
// It goes by locks, and not by reports. One that trails may have no backlog, since it is sent only the history that it can take.
// A validator that is down or stuck, has only just returned, or spares a thin link does not count, because refusals would not help it.
func (m *Monitor) measureSealers(w *Work) Flow {
	m.tally.update(w.Head, m.env.Counts.Executed)
	now, elapsed := m.env.Now, max(m.env.Now-m.measuredAt, time.Millisecond)
	var room [chain.MaxValidators]Flow
	flows, usual := room[:0], median(m.Detector, w.Locked, func(v chain.Validator) uint64 { return m.progress[v].Locked })
	count := func(v chain.Validator, locked uint64, said *Report, roundTrip time.Duration) {
		f := &m.followers[v]
		if f.update(now, elapsed, locked, m.tally.between(f.locked, locked)); f.counts(now) && said.Backoff == 0 {
			// A long route is no backlog, though a backlog lengthens the round trip too. SealLag allows for a usual route.
			lag := max(timeBetween(locked, usual)-max(roundTrip-chain.PartialInterval-said.Backlog, 0), 0)
			// One that races through history with few payments shows no limit of its own.
			flows = append(flows, Flow{max(f.throughput, f.pace/2*m.load.Throughput), lag})
		}
	}
	count(m.Self, w.Locked, &m.own, 0)
	for v := range m.Living() {
		count(v, m.progress[v].Locked, &m.flows.peers[v].Report, m.Peers[v].RoundTrip())
	}
	return lastNeeded(flows, m.env.Network.Supermajority())
}

// lastNeeded returns the lag and the speed that three quarters of the validators stay within, and at least as many as a seal needs.
// The difference is slack, so that seals go on when a few more fail. It is zero if too few are left for any seal.
func lastNeeded(flows []Flow, supermajority int) Flow {
	if len(flows) < supermajority {
		return Flow{}
	}
	needed := max(supermajority, len(flows)*3/4)
	last := Flow{Lateness: nth(flows, needed-1, func(f *Flow) time.Duration { return f.Lateness })}
	// Only one that is behind shows all that it can take. Of those, the quickest will be level first.
	behind := slices.DeleteFunc(flows, func(f Flow) bool { return f.Lateness < min(last.Lateness, SealLag) })
	last.Rate = nth(behind, len(flows)-needed, func(f *Flow) float64 { return f.Rate })
	return last
}
