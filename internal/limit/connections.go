package limit

import (
	"cmp"
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
)

// A ConnState says how much is lost if a connection is closed to make room.
type ConnState int

const (
	// Unproven is for a connection that has yet to show who it is.
	Unproven ConnState = iota
	// Idle is for one that waits for a request.
	Idle
	// Active is for one that is in use.
	Active
	// Protected is for one that another limit bounds. It is never closed, and is no part of a crowd.
	Protected
)

// The reasons for which Admit refuses.
var (
	ErrFull       = errors.New("too many connections")
	ErrSourceFull = errors.New("too many connections from one address")
)

// Connections bounds a server's connections. When it is full, the source with most gives one up, so the shares tend
// to max-min fairness. Were newcomers simply refused, a stranger's idle connections would keep everybody out.
// Loopback and private addresses, where a proxy usually is, are together sure of half against the crowds outside.
type Connections struct {
	// Max bounds them all, and MaxPerSource, unless it is zero, those of one source that are not Protected.
	Max, MaxPerSource int
	// Few is how many a source may have without being a crowd. Only a crowd loses active connections, or failing that a subnet with as many.
	Few int

	mu      sync.Mutex
	conns   map[net.Conn]*heldConn
	sources map[netip.Prefix]*sourceConns
	crowds  map[*sourceConns]struct{}
	all     byState
	// subnets lists the active connections of each, the oldest first. crowded has those with more than Few.
	subnets, crowded map[netip.Prefix]*list.List
	// inside counts the connections from loopback and private addresses that are not Protected.
	inside int
}

// byState lists the connections in each state, the oldest first.
type byState [Protected + 1]list.List

// unused returns the connection that has least to lose, or nil if all are in use.
func (b *byState) unused() *list.Element { return cmp.Or(b[Unproven].Front(), b[Idle].Front()) }

type sourceConns struct {
	prefix netip.Prefix
	in     byState
}

func (s *sourceConns) exposed() int {
	return s.in[Unproven].Len() + s.in[Idle].Len() + s.in[Active].Len()
}
func (s *sourceConns) size() int { return s.exposed() + s.in[Protected].Len() }

type heldConn struct {
	source                    *sourceConns
	state                     ConnState
	inSource, inAll, inSubnet *list.Element
}

func (h *heldConn) isExposedInside() bool { return h.state != Protected && isInside(h.source.prefix) }

// Admit counts a new connection, until Release. If another has to make way, it returns that one for the caller to close.
func (l *Connections) Admit(conn net.Conn, state ConnState) (evicted net.Conn, err error) {
	prefix := SourceOf(conn.RemoteAddr().String())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		l.conns, l.sources, l.crowds = map[net.Conn]*heldConn{}, map[netip.Prefix]*sourceConns{}, map[*sourceConns]struct{}{}
		l.subnets, l.crowded = map[netip.Prefix]*list.List{}, map[netip.Prefix]*list.List{}
	}
	source := cmp.Or(l.sources[prefix], &sourceConns{prefix: prefix})
	var victim *list.Element
	switch {
	case l.MaxPerSource > 0 && source.exposed() >= l.MaxPerSource:
		victim, err = source.in[Unproven].Front(), ErrSourceFull // Behind a proxy, strangers share the address of those who may come in.
	case len(l.conns) >= l.Max:
		victim, err = l.victimFor(source), ErrFull
	}
	if victim != nil {
		evicted = victim.Value.(net.Conn)
		l.remove(evicted)
	} else if err != nil {
		return nil, err
	}
	l.add(conn, source, state)
	return evicted, nil
}

// victimFor chooses whom a newcomer replaces. Crowds pay first, and never gain at the cost of
// a source that is none: everybody is unproven during the handshake.
func (l *Connections) victimFor(newcomer *sourceConns) *list.Element {
	var largest *sourceConns
	mostUnproven := &newcomer.in[Unproven]
	for crowd := range l.crowds {
		if (largest == nil || crowd.exposed() > largest.exposed()) && l.yields(crowd.prefix, newcomer.prefix, crowd.exposed()-newcomer.exposed()) {
			largest = crowd
		}
		if crowd.in[Unproven].Len() > mostUnproven.Len() {
			mostUnproven = &crowd.in[Unproven]
		}
	}
	switch {
	case largest != nil:
		return cmp.Or(largest.in.unused(), largest.in[Active].Back())
	case mostUnproven.Len() > l.Few:
		return mostUnproven.Front()
	case newcomer.exposed() <= l.Few:
		return cmp.Or(l.all.unused(), l.victimBySubnet(subnetOf(newcomer.prefix)))
	case isInside(newcomer.prefix) && l.inside < l.Max/2:
		return cmp.Or(l.victimBySubnet(subnetOf(newcomer.prefix)), newcomer.in[Idle].Front(), newcomer.in[Unproven].Front())
	}
	return cmp.Or(newcomer.in[Idle].Front(), newcomer.in[Unproven].Front())
}

// yields reports whether a crowd that has so many more connections than a newcomer gives one up.
func (l *Connections) yields(crowd, newcomer netip.Prefix, lead int) bool {
	switch {
	case isInside(crowd) && !isInside(newcomer) && l.inside <= l.Max/2:
		return false
	case !isInside(crowd) && isInside(newcomer) && l.inside < l.Max/2:
		return true
	}
	return lead >= 2 // It will still have as many.
}

// victimBySubnet is for a server that is full of small sources. Neighbouring addresses are cheap to come by.
func (l *Connections) victimBySubnet(newcomer netip.Prefix) *list.Element {
	largest := new(list.List)
	own := cmp.Or(l.subnets[newcomer], largest).Len()
	for subnet, active := range l.crowded {
		if active.Len() > largest.Len() && l.yields(subnet, newcomer, active.Len()-own) {
			largest = active
		}
	}
	return largest.Back()
}

// Mark changes the state of a connection, if it is counted.
func (l *Connections) Mark(conn net.Conn, state ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held := l.conns[conn]; held != nil && held.state != state {
		l.remove(conn)
		l.add(conn, held.source, state)
	}
}

// State returns that of a connection, and whether it is counted.
func (l *Connections) State(conn net.Conn) (_ ConnState, counted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held := l.conns[conn]; held != nil {
		return held.state, true
	}
	return Unproven, false
}

// Release frees a connection's place, if it has one.
func (l *Connections) Release(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns[conn] != nil {
		l.remove(conn)
	}
}

// Len returns how many connections are counted.
func (l *Connections) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

func (l *Connections) add(conn net.Conn, source *sourceConns, state ConnState) {
	held := &heldConn{source: source, state: state, inSource: source.in[state].PushBack(conn), inAll: l.all[state].PushBack(conn)}
	if l.conns[conn] = held; held.isExposedInside() {
		l.inside++
	}
	if subnet := subnetOf(source.prefix); state == Active {
		active := cmp.Or(l.subnets[subnet], new(list.List))
		if l.subnets[subnet], held.inSubnet = active, active.PushBack(conn); active.Len() > l.Few {
			l.crowded[subnet] = active
		}
	}
	if l.sources[source.prefix] = source; source.exposed() > l.Few {
		l.crowds[source] = struct{}{}
	}
}

func (l *Connections) remove(conn net.Conn) {
	held := l.conns[conn]
	delete(l.conns, conn)
	held.source.in[held.state].Remove(held.inSource)
	l.all[held.state].Remove(held.inAll)
	if held.isExposedInside() {
		l.inside--
	}
	if subnet := subnetOf(held.source.prefix); held.inSubnet != nil {
		active := l.subnets[subnet]
		if active.Remove(held.inSubnet); active.Len() <= l.Few {
			delete(l.crowded, subnet)
		}
		if active.Len() == 0 {
			delete(l.subnets, subnet)
		}
	}
	if held.source.exposed() <= l.Few {
		delete(l.crowds, held.source)
	}
	if held.source.size() == 0 {
		delete(l.sources, held.source.prefix)
	}
}
