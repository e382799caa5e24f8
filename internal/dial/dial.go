// Package dial opens the programs' TCP connections, and never waits for the first of several servers.
//
// Names mean what the system says. It tries name servers in turn for 5 s each, and package net a name's addresses in turn.
// Callers have shorter deadlines than that. So here a look-up outlasts them, and the attempts overlap, as in RFC 8305.
package dial

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// headStart is RFC 8305's delay between attempts.
const headStart = 250 * time.Millisecond

// A Func opens a connection, as a net.Dialer's DialContext does.
type Func = func(ctx context.Context, network, address string) (net.Conn, error)

var connections = Race[net.Conn]{HeadStart: headStart, Discard: func(loser net.Conn) { _ = loser.Close() }}

// Context is a Func with the default options.
func Context(ctx context.Context, network, address string) (net.Conn, error) {
	return With(new(net.Dialer))(ctx, network, address)
}

// With returns a Func that makes each attempt with the dialer's options. Its Control sees every address that is tried.
func With(dialer *net.Dialer) Func { return through(Lookup, dialer.DialContext) }

func through(lookup func(context.Context, string) ([]string, error), dial Func) Func {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, _ := net.SplitHostPort(address) // The dialer reports a malformed one.
		if network != "tcp" || host == "" || isIP(host) {
			return dial(ctx, network, address)
		}
		ips, err := lookup(ctx, host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		conn, failures := connections.First(ctx, address, ips, func(ctx context.Context, ip string) (net.Conn, error) {
			conn, err := dial(ctx, network, net.JoinHostPort(ip, port))
			if tcp, ok := conn.(*net.TCPConn); ok && len(ips) > 1 {
				conn = newTrial(tcp, func() { connections.passOver(address, ips, ip) })
			}
			return conn, err
		})
		if failures != nil {
			return nil, failures[0]
		}
		return conn, nil
	}
}

func isIP(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}
