package bench

import (
	"reflect"
	"testing"
)

func TestStolenTimeIsAShareOfAllTheHostsTime(t *testing.T) {
	const before = "100 0 50 1000 10 0 5 20 70 0"
	got := hostTimeBetween("h", before, "300 0 100 1400 60 10 45 270 170 0")
	if want := (HostTime{Host: "h", Stolen: 25, Busy: 30, Kernel: 10, Disk: 5}); got == nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, after := range []string{"", before} {
		if got := hostTimeBetween("h", before, after); got != nil {
			t.Errorf("after %q, got %+v", after, got)
		}
	}
}

func TestATunnelsTrafficCountsOnce(t *testing.T) {
	const heading = "Inter-| Receive | Transmit\n face |bytes packets errs drop fifo frame compressed multicast|bytes packets\n"
	const before = heading + "  lo: 0 0 0 0 0 0 0 0 5 0\neth0: 7 0 0 0 0 0 0 0 100 0\ntun0: 7 0 0 0 0 0 0 0 10 0\n"
	const after = heading + "  lo: 0 0 0 0 0 0 0 0 9000 0\neth0: 9 0 0 0 0 0 0 0 1200 0\ntun0: 9 0 0 0 0 0 0 0 1010 0\n"
	if got := mostSentBetween(before, after); got != 1100 {
		t.Errorf("got %v", got)
	}
}

func TestACounterIsFoundUnderItsName(t *testing.T) {
	const reading = "Ip: Forwarding InReceives\nIp: 1 500\nTcp: OutSegs RetransSegs InErrs\nTcp: 900 12 3\n"
	if got, missing := counter(reading, "RetransSegs"), counter(reading, "TCPTimeouts"); got != 12 || missing != 0 {
		t.Errorf("got %d and %d", got, missing)
	}
}
