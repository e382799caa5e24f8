package netem

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/transport"
)

// Four nodes, each a process, and a client all send out of one site as fast as they can. A busy machine
// only makes them send less, so the real clock cannot fail this. With a link each, they would send four times too much.
func TestSeveralProcessesTogetherAreHeldToASqueeze(t *testing.T) {
	const megabits, payload, lasts = 12, maxFrame - datagramHeader, 500 * ms
	if name := os.Getenv("NETEM_TEST_NODE"); name != "" {
		node, sent := must(Open(transport.OS{}, os.Getenv("NETEM_TEST_FILE"), name)), 0
		for start := time.Now(); time.Since(start) < lasts; time.Sleep(200 * time.Microsecond) {
			if _, ok := node.Datagram("v1", payload); ok {
				sent += maxFrame
			}
		}
		fmt.Println(sent)
		return
	}
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 6, 6, geo.Regions()))
	check(control.Squeeze(0, megabits))
	start, sent := time.Now(), new(meter)

	socket, node := net.Pipe()
	client := must(control.ClientDialer(func(context.Context, string, string) (net.Conn, error) { return socket, nil }, 0, 1)(t.Context(), "tcp", ""))
	defer client.Close()
	go func() { _, _ = io.Copy(sent, node) }()
	go func() { _, _ = client.Write(make([]byte, 64<<20)) }()

	var nodes sync.WaitGroup
	for _, name := range []string{"v0", "v5", "r0", "r5"} {
		nodes.Go(func() {
			process := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run=^"+t.Name()+"$")
			process.Env = append(os.Environ(), "NETEM_TEST_NODE="+name, "NETEM_TEST_FILE="+path)
			var bytes int64
			must(fmt.Sscan(string(must(process.Output())), &bytes))
			sent.Add(bytes)
		})
	}
	nodes.Wait()
	// The queue may still be full, and hold datagrams that have gone ahead of the client.
	if got, most := sent.Load(), int64((time.Since(start)+2*queueLimit).Seconds()*megabits*1e6/8); got == 0 || got > most {
		t.Errorf("%d bytes left the site, where there was room for %d", got, most)
	} else {
		t.Logf("%d bytes of at most %d", got, most)
	}
}
