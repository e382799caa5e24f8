package peer

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// A lobby holds the connections that have yet to prove who they are. When it is full, the address
// with the most of them loses its oldest. Were newcomers to wait instead, a stranger's idle
// connections would keep every validator from linking.
type lobby struct {
	mutex  sync.Mutex
	guests []guest // the oldest first
}

type guest struct {
	conn   net.Conn
	source netip.Prefix
}

func (l *lobby) enter(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.guests = append(l.guests, guest{conn, sourceOf(conn)}); len(l.guests) <= maxHandshakes {
		return
	}
	counts, most := map[netip.Prefix]int{}, 0
	for _, g := range l.guests {
		counts[g.source]++
		most = max(most, counts[g.source])
	}
	i := slices.IndexFunc(l.guests, func(g guest) bool { return counts[g.source] == most })
	_ = l.guests[i].conn.Close() // which ends its handshake
	l.guests = slices.Delete(l.guests, i, i+1)
}

func (l *lobby) leave(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.guests = slices.DeleteFunc(l.guests, func(g guest) bool { return g.conn == conn })
}

// sourceOf returns an IPv4 address or an IPv6 /64.
func sourceOf(conn net.Conn) (source netip.Prefix) {
	if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		address := tcp.AddrPort().Addr().Unmap()
		source, _ = address.Prefix(min(address.BitLen(), 64))
	}
	return source
}
