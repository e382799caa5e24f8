package dial

import (
	"net"
	"sync/atomic"
	"time"
)

// firstWordPatience is how long a new connection may bring nothing before the next one tries another address.
const firstWordPatience = time.Second

// A trial is a connection to one of a name's several addresses. A frozen server's kernel still takes connections,
// so it would win every race. A trial fails if no byte comes in time, or before it is closed. That leaves it open.
type trial struct {
	*net.TCPConn
	settled atomic.Bool
	failed  func()
}

func newTrial(conn *net.TCPConn, failed func()) *trial {
	t := &trial{TCPConn: conn, failed: failed}
	time.AfterFunc(firstWordPatience, t.end)
	return t
}

func (t *trial) end() {
	if !t.settled.Swap(true) {
		t.failed()
	}
}

func (t *trial) Read(p []byte) (int, error) {
	n, err := t.TCPConn.Read(p)
	if n > 0 {
		t.settled.Store(true)
	}
	return n, err
}

func (t *trial) Close() error {
	t.end()
	return t.TCPConn.Close()
}
