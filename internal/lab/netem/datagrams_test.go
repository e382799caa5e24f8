package netem

import (
	"net/netip"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
	"kestrel/internal/transport/datagram"
)

func TestAnEmulatedSocketDelaysAndDropsEachPacket(t *testing.T) {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	address := netip.MustParseAddrPort(must(claims.Addresses(1))[0])
	delays, started := []time.Duration{200 * time.Millisecond, -1, 0}, time.Now()
	socket := emulate(must(datagram.Listen(address, 4)), func(int, int) (time.Time, bool) {
		delay := delays[0]
		delays = delays[1:]
		return started.Add(delay), delay >= 0
	})
	t.Cleanup(socket.Close)
	arrivals := make(chan string, 100)
	go socket.Serve(func(data []byte, _ netip.AddrPort, _ time.Duration) { arrivals <- string(data) })
	for _, packet := range []string{"slow", "lost", "fast"} {
		socket.Write(0, address, []byte(packet))
	}
	for seen := map[string]bool{}; !seen["slow"] || !seen["fast"]; {
		got := <-arrivals
		if seen[got] = true; got == "lost" || got == "slow" && time.Since(started) < 200*time.Millisecond {
			t.Fatalf("%q arrived after %v", got, time.Since(started))
		}
	}
}
