// Package direct reads and writes TCP sockets without telling Go's scheduler.
//
// Go treats every system call as one that may block, and wakes its monitor thread, which
// then naps 20 µs at a time for as long as the program is busy. For a node that is woken often
// and briefly, those naps cost more than its work. A socket's calls never block, so they
// need no monitor. Waiting, deadlines and closing are still the net package's.
package direct

import (
	"context"
	"net"
)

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

// Dial is a net.Dialer's DialContext, for a direct connection.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return DialWith(ctx, new(net.Dialer), network, address)
}

// DialWith is Dial with a dialer's settings.
func DialWith(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return Conn(conn), nil
}
