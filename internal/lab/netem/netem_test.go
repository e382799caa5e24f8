package netem

import (
	"io"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/transport"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// timeCrossing returns how long a byte takes from v0 to r4, while meanwhile runs.
func timeCrossing(path string, meanwhile func()) time.Duration {
	near, far := net.Pipe()
	sender, receiver := must(must(Open(transport.OS{}, path, "v0")).Wrap(near, "r4")), must(must(Open(transport.OS{}, path, "r4")).Wrap(far, "v0"))
	start := time.Now()
	go func() {
		must(sender.Write([]byte{1}))
		check(sender.Close()) // what was sent outlives its sender
		meanwhile()
	}()
	must(io.ReadFull(receiver, make([]byte, 1)))
	return time.Since(start)
}

func TestDistanceAndOverlappingFaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 2, 5, geo.Regions()))
	synctest.Test(t, func(t *testing.T) {
		expect := func(what string, want time.Duration, meanwhile func()) {
			if got := timeCrossing(path, meanwhile); got < want || got > want+healPoll {
				t.Errorf("%s: took %s, want %s", what, got, want)
			}
		}
		expect("four regions apart", 40*time.Millisecond, func() {})

		check(control.Delay([]string{"v0", "r4"}, 80*time.Millisecond))
		expect("only the sender's delay counts", 120*time.Millisecond, func() {})
		check(control.Delay([]string{"v0", "r4"}, -80*time.Millisecond))

		check(control.Isolate([]string{"v0", "r4"}))
		expect("isolated together", 40*time.Millisecond, func() {})

		check(control.Isolate([]string{"v0"}))
		expect("cut until the second isolation heals", 2*time.Second, func() {
			time.Sleep(time.Second)
			check(control.Heal([]string{"v0", "r4"}))
			time.Sleep(time.Second)
			check(control.Heal([]string{"v0"}))
		})
	})
}

func TestClockShiftsAddUpAndHoldForNodesThatJoinLater(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 2, 5, geo.Regions()))
	synctest.Test(t, func(t *testing.T) {
		running := must(Open(transport.OS{}, path, "v0"))
		check(control.ShiftClock([]string{"v0", "r4"}, 2*time.Minute))
		check(control.ShiftClock([]string{"v0"}, -3*time.Minute))
		for node, want := range map[*Emulator]time.Duration{
			running: -time.Minute, must(Open(transport.OS{}, path, "r4")): 2 * time.Minute, must(Open(transport.OS{}, path, "v1")): 0,
		} {
			if got := time.Until(node.WallClock()); got != want {
				t.Errorf("the clock of %q is off by %s, want %s", node.Name(), got, want)
			}
		}
		if got := timeCrossing(path, func() {}); got != 40*time.Millisecond {
			t.Errorf("wrong clocks changed the delay to %s", got)
		}
	})
}

func TestUnknownNodesAreErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network")
	must(Create(path, 2, 1, nil))
	for _, name := range []string{"", "v", "v2", "r1", "r-1", "x0"} {
		if _, err := Open(transport.OS{}, path, name); err == nil {
			t.Errorf("%q joined", name)
		}
	}
}

func TestDatagramsAreDelayedByDistanceAndLostAcrossACut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 2, 5, geo.Regions()))
	synctest.Test(t, func(t *testing.T) {
		sender := must(Open(transport.OS{}, path, "v0"))
		check(control.Delay([]string{"v0"}, 80*time.Millisecond))
		if due, ok := sender.Datagram("r4", 1200); !ok || time.Until(due) != 120*time.Millisecond {
			t.Errorf("due in %s (%t), want 120ms", time.Until(due), ok)
		}
		check(control.Isolate([]string{"r4"}))
		if _, ok := sender.Datagram("r4", 1200); ok {
			t.Error("a datagram crossed a cut")
		}
		if due, ok := sender.Datagram("", 1200); !ok || time.Until(due) != 0 {
			t.Errorf("to a node without a name it is due in %s (%t)", time.Until(due), ok)
		}
	})
}
