package health

import (
	"time"

	"kestrel/chain"
)

// diskSample is how many payments a disk must have written lately for its speed to be believed.
const diskSample = 200

// A diskMeter measures how many payments a second the disk can write.
//
// How long a commit has waited tells of an overload too late: each sync takes all that came during the last,
// so by the time that one is slow, the next is far slower. The speed tells as soon as the payments arrive.
type diskMeter struct {
	Meter
	// overhead is how long a sync takes without any payments. There is such a sync at most handovers.
	overhead time.Duration
	// written counts the payments that were synced by the time syncedAt.
	written  uint64
	syncedAt time.Duration
}

func newDiskMeter() diskMeter {
	return diskMeter{Meter: Meter{Memory: chain.SlotDuration, Sample: diskSample}}
}

// synced notes a sync, for which the oldest commit had waited so long.
func (d *diskMeter) synced(now, waited time.Duration, written uint64) {
	if took := min(waited, now-d.syncedAt); written == d.written {
		d.overhead += (took - d.overhead) / 4
	} else {
		d.Add(now, max(took-2*d.overhead, time.Microsecond), int(written-d.written)) // twice, because it varies
	}
	d.written, d.syncedAt = written, now
}

// backlog returns how much longer the disk needs until it has written so many payments in all.
func (d *diskMeter) backlog(now, waited time.Duration, payments uint64) time.Duration {
	return d.Time(int(payments-d.written)) - min(waited, now-d.syncedAt)
}
