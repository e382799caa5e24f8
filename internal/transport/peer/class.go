package peer

import "time"

// A Class says what a message needs from the network. Messages of any class may be lost,
// and all but Reliable and Bulk may also overtake each other.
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

// Stats describes the path to one validator. A figure that has not been measured is zero.
type Stats struct {
	RoundTrip    time.Duration // smoothed
	MinRoundTrip time.Duration // the least of late, which is the distance without any queue
	Loss         float64       // the share of our datagrams that did not arrive
	QueuedBytes  int           // waiting for the live TCP connection
	Datagrams    bool          // whether UDP gets through
}
