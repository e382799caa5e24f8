package bench

import "testing"

func TestStolenTimeIsAShareOfAllTheHostsTime(t *testing.T) {
	const before = "100 0 50 1000 10 0 5 20 70 0"
	got := hostTimeBetween("h", before, "300 0 100 1400 60 10 45 270 170 0")
	if want := (HostTime{Host: "h", Stolen: 25, Busy: 30, Kernel: 10, Disk: 5}); got == nil || *got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, after := range []string{"", before} {
		if got := hostTimeBetween("h", before, after); got != nil {
			t.Errorf("after %q, got %+v", after, got)
		}
	}
}
