// Package direct reads and writes TCP sockets without telling Go's scheduler.
//
// Go treats every system call as one that may block, and wakes its monitor thread, which
// then naps 20 µs at a time for as long as the program is busy. For a node that is woken often
// and briefly, those naps cost more than its work. A socket's calls never block, so they
// need no monitor. Waiting, deadlines and closing are still the net package's.
package direct

import "net"

// Listener returns a listener whose connections are direct.
func Listener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Conn(conn), nil
}
