// Package dial opens the programs' TCP connections, and never waits for the first of several servers.
//
// Names mean what the system says. It tries name servers in turn for 5 s each, and package net a name's addresses in turn.
// Callers have shorter deadlines than that. So here a look-up outlasts them, and the attempts overlap, as in RFC 8305.
package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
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
		n := name{address, ips, func(ctx context.Context, ip string) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(ip, port))
		}}
		conn, failures := connections.First(ctx, address, ips, n.connect)
		if failures != nil {
			return nil, failures[0]
		}
		return conn, nil
	}
}

// A name is a host and port, with the host's addresses.
type name struct {
	address string
	ips     []string
	dial    func(ctx context.Context, ip string) (net.Conn, error)
}

func (n name) connect(ctx context.Context, ip string) (net.Conn, error) {
	conn, err := n.dial(ctx, ip)
	if err != nil || len(n.ips) == 1 {
		return conn, err
	}
	return newTrial(ctx, conn, rivals{
		passOver: func() { connections.passOver(n.address, n.ips, ip) },
		ask:      func(ctx context.Context, opening []byte) *answered { return n.askOthers(ctx, ip, opening) },
	}), nil
}

// askOthers says an opening to the addresses after one, and lets later connections begin at the first that answers.
func (n name) askOthers(ctx context.Context, silent string, opening []byte) *answered {
	race := Race[*answered]{HeadStart: firstWordPatience, Discard: func(loser *answered) { _ = loser.Close() }}
	place := slices.Index(n.ips, silent)
	winner, failures := race.First(ctx, n.address, slices.Concat(n.ips[place+1:], n.ips[:place]), func(ctx context.Context, ip string) (*answered, error) {
		conn, err := n.dial(ctx, ip)
		if err != nil {
			return nil, err
		}
		return say(ctx, conn, opening)
	})
	if failures == nil {
		connections.remember(n.address, race.winners[n.address])
	}
	return winner
}

func isIP(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}
