package direct

import (
	"context"
	"net"
	"syscall"
)

// A DialFunc opens a TCP connection, as a net.Dialer's DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer returns a way to open direct connections. Unless allow is nil, it may refuse the IP address and port that a name resolved to.
func Dialer(allow func(address string) error) DialFunc {
	dialer := new(net.Dialer)
	if allow != nil {
		dialer.Control = func(_, address string, _ syscall.RawConn) error { return allow(address) }
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return Conn(conn), nil
	}
}
