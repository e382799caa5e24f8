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
	// overhead is how long a sync takes without any payments. There is such a sync at most handovers, unless the disk is slow.
	overhead time.Duration
	// last is the latest sync, and largest the most payments that a recent one has held.
	last    diskSync
	largest float64
	// written counts the payments that were synced by the time syncedAt.
	written  uint64
	syncedAt time.Duration
}

func newDiskMeter() diskMeter {
	return diskMeter{Meter: Meter{Memory: chain.SlotDuration, Sample: diskSample}}
}

// synced notes a sync, for which the oldest commit had waited so long.
func (d *diskMeter) synced(now, waited time.Duration, written uint64) {
	sync := diskSync{took: min(waited, now-d.syncedAt), payments: int(written - d.written)}
	overhead, shown := sync.overheadBeside(d.last)
	switch excess := sync.took - d.Time(sync.payments); {
	case float64(sync.payments) <= 1.5*d.largest && excess > 4*d.overhead+idleDelay:
		d.overhead = excess // It is no larger than the quick ones before it, so the load is not what has slowed it.
	case shown && overhead > 2*d.overhead+idleDelay:
		d.Meter, d.overhead = newDiskMeter().Meter, overhead // What seemed to be the payments' time was not.
	case shown:
		d.overhead += (overhead - d.overhead) / 4
	}
	if sync.payments > 0 {
		d.Add(now, max(sync.took-2*d.overhead, time.Microsecond), sync.payments) // twice, because it varies
	}
	d.largest = max(Approach(d.largest, 0, now-d.syncedAt, 2*time.Second), float64(sync.payments))
	d.written, d.syncedAt, d.last = written, now, sync
}

// ordinaryWait returns how long a commit may wait before that counts as a backlog. It may wait for the sync before its own.
func (d *diskMeter) ordinaryWait() time.Duration { return max(ordinarySync, 2*d.overhead) }

type diskSync struct {
	took     time.Duration
	payments int
}

// overheadBeside returns how long a sync would take without payments, if two syncs differ enough in size to show that.
func (s diskSync) overheadBeside(other diskSync) (overhead time.Duration, shown bool) {
	if s.payments == 0 {
		return s.took, true
	}
	if s.payments > other.payments {
		s, other = other, s
	}
	if 3*s.payments > 2*other.payments || s.payments == 0 {
		return 0, false
	}
	perPayment := max(other.took-s.took, 0) / time.Duration(other.payments-s.payments)
	return max(min(s.took, other.took)-perPayment*time.Duration(s.payments), 0), true
}

// backlog returns how much longer the disk needs until it has written so many payments in all.
func (d *diskMeter) backlog(now, waited time.Duration, payments uint64) time.Duration {
	return d.Time(int(payments-d.written)) - min(waited, now-d.syncedAt)
}
