package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
)

// diskSample is how many payments a disk must have written lately for its speed to be believed.
const diskSample = 200

// A diskPace measures how many payments a second the disk can write.
//
// How long a commit has waited tells of an overload too late: each sync takes all that came during the last,
// so by the time that one is slow, the next is far slower. The speed tells as soon as the payments arrive.
type diskPace struct {
	meter admission.Meter
	// overhead is how long a sync takes without any payments. There is such a sync at most handovers.
	overhead time.Duration
	// durable counts the payments that were synced by the time syncedAt.
	durable  uint64
	syncedAt time.Duration
}

func newDiskPace() diskPace {
	return diskPace{meter: admission.Meter{Memory: chain.SlotDuration, Sample: diskSample}}
}

// synced notes that the waiting commits up to the ticket have become durable.
func (p *diskPace) synced(now time.Duration, waiting []unsynced, ticket Ticket) {
	if len(waiting) == 0 || waiting[0].ticket > ticket {
		return
	}
	took, before := p.busyFor(now, waiting), p.durable
	for _, commit := range waiting {
		if commit.ticket <= ticket {
			p.durable = commit.executed
		}
	}
	if p.syncedAt = now; p.durable == before {
		p.overhead += (took - p.overhead) / 4
	} else {
		p.meter.Add(now, max(took-2*p.overhead, time.Microsecond), int(p.durable-before)) // twice, because it varies
	}
}

// busyFor returns how long the present sync has been running.
func (p *diskPace) busyFor(now time.Duration, waiting []unsynced) time.Duration {
	if len(waiting) == 0 {
		return 0
	}
	return now - max(waiting[0].committedAt, p.syncedAt)
}

// backlog returns how much longer the disk needs until it has written so many payments in all.
func (p *diskPace) backlog(now time.Duration, waiting []unsynced, payments uint64) time.Duration {
	return p.meter.Time(int(payments-p.durable)) - p.busyFor(now, waiting)
}
