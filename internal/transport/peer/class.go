package peer

import (
	"time"

	"kestrel/internal/transport/datagram"
)

// A Class says what a message needs from the network. Messages of any class may be lost or
// overtake each other, and those of the first two may arrive twice.
type Class uint8

const (
	// Heartbeat is for a small message that the next one supersedes.
	Heartbeat Class = iota
	// Urgent is for a small message that the chain is waiting for.
	Urgent
	// Push is for the steady flow of data that is sent without being asked for.
	Push
	// Reliable is for a message that should survive packet loss, even if that delays it.
	Reliable
	// Bulk is for catching up. It has a connection and a queue of its own.
	Bulk
)

// nearRoundTrip is the distance below which TCP repairs a loss quickly enough for Push. It also
// costs less processor time than datagrams, and slows down when the link is full.
const nearRoundTrip = 8 * time.Millisecond

// slowRoundTrip is the recent round trip from which a near peer counts as far. Its minimum takes seconds to
// follow a longer way, and meanwhile a congestion window that was made for the short one holds sub-blocks up.
const slowRoundTrip = 5 * nearRoundTrip

// route chooses how a message of any class but Bulk travels, given whether the live TCP link is up.
// While it is unclear which way works, small and urgent messages take both.
func route(class Class, size int, linked bool, path datagram.Status) (udp, tcp bool) {
	working := path.State == datagram.Working
	switch {
	case size > datagram.MaxMessage:
		return false, linked
	case class == Heartbeat:
		return true, linked && !working
	case class == Urgent:
		return path.State != datagram.Unproven, linked && !working
	case !linked:
		return path.State >= datagram.Hearing, false
	case class == Push && working && (path.RoundTrip.Min() >= nearRoundTrip || path.RoundTrip.Smoothed() >= slowRoundTrip):
		return true, false
	}
	return false, true
}

// getsParity reports whether a message that goes by datagram is protected against loss. See Mesh.SetScarce.
func getsParity(class Class, scarce bool) bool {
	return class == Urgent || class != Heartbeat && !scarce
}

// Traffic counts bytes, without the headers of TLS, TCP, UDP or IP.
type Traffic struct{ Sent, Received uint64 }

// Stats describes the path to one validator. A figure that has not been measured is zero.
type Stats struct {
	RoundTrip    time.Duration // smoothed
	MinRoundTrip time.Duration // the least of late, which is the distance without any queue
	Loss         float64       // the share of our datagrams that were lost in the last ten seconds or so
	QueuedBytes  int           // waiting for the live TCP connection
	Datagrams    bool          // whether UDP gets through, both ways
}
