package peer

import "kestrel/internal/transport/datagram"

// A Class says what a message needs from the network. Messages of any class may be lost or
// overtake each other, and all but the last two may arrive twice.
type Class uint8

const (
	// Heartbeat is for a small message that the next one supersedes.
	Heartbeat Class = iota
	// HeartbeatAlone is a Heartbeat for a full link. It discards the Push and Repair messages that wait, and takes TCP only if no datagram gets through.
	HeartbeatAlone
	// Urgent is for a small message that the chain is waiting for.
	Urgent
	// Push is for the steady flow of data that is sent without being asked for. It is under congestion control, so the classes above never wait behind it.
	Push
	// Repair is for such data that the addressee has asked for. See datagram.Requested.
	Repair
	// Reliable is for a message that should survive packet loss, even if that delays it.
	Reliable
	// Bulk is for catching up. It has a connection of its own.
	Bulk
)

// A Route is the ways that a message takes: by datagram, over the live connection, or over the bulk one.
type Route struct{ UDP, Live, Bulk bool }

// Route chooses how a message travels, given whether the live connection is up. While it is unclear
// which way works, small and urgent messages take both. Without datagrams, data keeps out of their connection.
// A quiet path is usually a silent peer's, which would not read a flood either. If it is alive, it asks for what it lacks.
func (c Class) Route(size int, linked bool, path datagram.State) Route {
	working, data := path == datagram.Working, c == Push || c == Repair
	switch {
	case c == Bulk:
		return Route{Bulk: true}
	case size > datagram.MaxMessage:
	case c == HeartbeatAlone:
		return Route{UDP: true, Live: linked && path < datagram.Faulty}
	case c == Heartbeat:
		return Route{UDP: true, Live: linked && !working}
	case c == Urgent:
		return Route{UDP: path != datagram.Unproven, Live: linked && !working}
	case !linked:
		return Route{UDP: path >= datagram.Hearing}
	case data && path == datagram.Faulty: // What spoils the datagrams may spoil TCP too, and the smaller ones may still pass.
		return Route{UDP: true, Bulk: true}
	case data && working, c == Push && path == datagram.Quiet:
		return Route{UDP: true}
	}
	return Route{Live: linked && !data, Bulk: linked && data}
}

// Datagram returns a message of this class as it goes by UDP.
func (c Class) Datagram(data []byte) datagram.Message {
	priority := [Bulk + 1]datagram.Priority{Push: datagram.Pushed, Repair: datagram.Requested}[c]
	return datagram.Message{Data: data, Priority: priority, Protect: c > HeartbeatAlone, Discards: c == HeartbeatAlone}
}

// Traffic counts bytes, without the headers of TLS, TCP, UDP or IP.
type Traffic struct{ Sent, Received uint64 }

// Stats describes the path to one validator.
type Stats struct {
	Loss        float64 // the share of our datagrams that were lost in the last ten seconds or so
	QueuedBytes int     // waiting for the congestion window, or for the live TCP connection
	Datagrams   bool    // whether UDP gets through, both ways
}
