package limit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// A visitor is a connection from the address 192.0.2.host.
type visitor struct {
	net.Conn
	host byte
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, v.host)} }

type connFrom struct {
	net.Conn
	address string
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.address)} }

// open makes up to so many active connections from an address, and returns a count of those that are still open.
func open(l *Connections, address string, count int) (left func() int) {
	conns := make([]net.Conn, count)
	for i := range conns {
		conns[i] = &connFrom{address: address}
		_, _ = l.Admit(conns[i], Active)
	}
	return func() (left int) {
		for _, conn := range conns {
			if _, counted := l.State(conn); counted {
				left++
			}
		}
		return left
	}
}

func TestAProxyInsideIsSureOfHalfWheneverItComes(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "10.1.2.3", "fd00::1"} {
		for _, turn := range []int{0, 16} {
			l := &Connections{Max: 680, MaxPerSource: 510, Few: 4}
			var proxy func() int
			for i := range 17 {
				if i == turn {
					proxy = open(l, address, l.Max)
				} else {
					open(l, fmt.Sprint("192.0.2.", i), l.Max)
				}
			}
			if proxy() != l.Max/2 {
				t.Errorf("%s, after %d strangers, has %d connections", address, turn, proxy())
			}
		}
	}
}

func TestAProxyInsideIsSureOfHalfAfterASubnetOfSmallCallers(t *testing.T) {
	for _, form := range []string{"192.0.2.%d", "2001:db8:0:%x::1"} {
		l := &Connections{Max: 100, Few: 4}
		for i := range 50 {
			open(l, fmt.Sprintf(form, i), 2)
		}
		if proxy := open(l, "10.1.2.3", l.Max); proxy() != l.Max/2 {
			t.Errorf("after %s, the proxy has %d connections", form, proxy())
		}
	}
}

func TestOneSubnetsAddressesCannotFillAServer(t *testing.T) {
	for _, form := range []string{"192.0.2.%d", "2001:db8:0:%x::1"} {
		l := &Connections{Max: 100, Few: 4}
		early := open(l, "198.51.100.1", l.Few)
		for i := range 250 {
			open(l, fmt.Sprintf(form, i), 1)
		}
		late := open(l, "203.0.113.1", l.Few)
		if open(l, fmt.Sprintf(form, 251), 1); early() != l.Few || late() != l.Few {
			t.Errorf("beside %s, two shops have %d and %d connections", form, early(), late())
		}
	}
}

func TestAFloodPushesOutOnlyItsOwnHandshakes(t *testing.T) {
	l := Connections{Max: 100, Few: 1}
	conns := []net.Conn{&visitor{host: 1}}
	for range 2 * l.Max {
		conns = append(conns, &visitor{host: 2})
	}
	for _, conn := range conns {
		if _, err := l.Admit(conn, Unproven); err != nil {
			t.Fatal(err)
		}
	}
	_, lone := l.State(conns[0])
	if _, first := l.State(conns[1]); !lone || first || l.Len() != l.Max {
		t.Errorf("left: the lone one %v, the flood's first %v, and %d in all", lone, first, l.Len())
	}
}

func TestConnectionsKeepTheirBoundsAndSpareWhatTheyShould(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 1)), Connections{Max: 40, MaxPerSource: 20, Few: 3}
	var conns []net.Conn
	states := map[net.Conn]ConnState{}
	count := func(host byte) (all int) {
		for conn, state := range states {
			if conn.(*visitor).host == host && state != Protected {
				all++
			}
		}
		return all
	}
	for range 10_000 {
		conn := &visitor{host: byte(random.IntN(1 + random.IntN(20)))}
		before := count(conn.host) // It is over the bound only if some have lost their protection.
		evicted, err := l.Admit(conn, Unproven)
		if state := states[evicted]; state == Protected || state == Active && count(evicted.(*visitor).host) <= l.Few {
			t.Fatalf("a connection in state %d was closed", state)
		}
		if delete(states, evicted); err == nil {
			conns, states[conn] = append(conns, conn), Unproven
		}
		if l.Len() != len(states) || l.Len() > l.Max || count(conn.host) > max(l.MaxPerSource, before) {
			t.Fatalf("%d are counted, %d are open, and %d from one source", l.Len(), len(states), count(conn.host))
		}
		other := conns[max(len(conns)-1-random.IntN(60), random.IntN(2)*random.IntN(len(conns)))]
		if _, open := states[other]; open && random.IntN(4) > 0 {
			states[other] = ConnState(random.IntN(int(Protected) + 1))
			l.Mark(other, states[other])
		} else {
			delete(states, other)
			l.Release(other)
		}
	}
	for _, conn := range conns {
		l.Release(conn)
	}
	if len(l.conns)+len(l.sources)+len(l.crowds)+len(l.subnets)+len(l.crowded) > 0 || l.all.unused() != nil {
		t.Error("something is left of closed connections")
	}
}
