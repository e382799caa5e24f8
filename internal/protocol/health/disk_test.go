package health

import (
	"testing"
	"time"
)

func TestASlowSyncIsABacklogOnlyIfThePaymentsMakeItSlow(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		sync       func(payments int) time.Duration
		backlogged bool
	}{
		"every sync is slow":    {func(int) time.Duration { return 350 * ms }, false},
		"every payment is slow": {func(payments int) time.Duration { return time.Duration(payments) * 2 * ms }, true},
	} {
		d, now, written, payments := newDiskMeter(), time.Duration(0), uint64(0), 100
		for i := range 13 { // 1,000 a second, of which each sync takes all that came during the last
			took := 2 * ms
			if i >= 10 {
				took = test.sync(payments)
			}
			now, written = now+max(took, 100*ms), written+uint64(payments)
			d.synced(now, took, written)
			payments = int(max(took, 100*ms) / ms)
			if backlog := d.backlog(now, 0, written+uint64(payments)); backlog > TargetDelay && !test.backlogged || i == 12 && test.backlogged && backlog <= TargetDelay {
				t.Errorf("%s: after sync %d the backlog is %v", name, i, backlog)
			}
		}
	}
}

func TestALaneOutlastsAnOldLockOnlyOnSlowDisksWithoutLoad(t *testing.T) {
	const slow = 350 * time.Millisecond
	for name, test := range map[string]struct {
		change func(*Monitor)
		want   time.Duration
	}{
		"every disk is slow":            {func(*Monitor) {}, time.Second},
		"a queue makes others' seem so": {func(m *Monitor) { m.syncTime = 0 }, 0},
		"lanes are short of room":       {func(m *Monitor) { m.load.OthersFull = true }, 0},
		"there is a backlog":            {func(m *Monitor) { m.load.Backlog = slow }, 0},
		"a queue lengthens round trips": {func(m *Monitor) { m.syncTime, m.majorityRoundTrip = 0, slow }, 0},
	} {
		m := calmMonitor(5)
		m.syncTime, m.majoritySync = slow, slow
		if test.change(m); m.LockSlack() != test.want {
			t.Errorf("%s: the slack is %v", name, m.LockSlack())
		}
	}
}
