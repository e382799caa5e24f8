package tree

import "time"

// Room says whether a node would take another follower.
type Room uint8

// The amounts of room, from most to least.
const (
	Open Room = iota
	// Filled and Crowded nodes take only followers in need. A Crowded one
	// already has some, and would like as many to leave.
	Filled
	Crowded
	Full
)

// A Capacity bounds what a node spends on those below it.
type Capacity struct {
	// Followers get the stream. Reserve more are taken if they have no working
	// upstream, so that a repair never waits for the dead to give up their places.
	Followers, Reserve int
	// Links counts the followers and those who only listen to the Status.
	Links int
	// Rest is how long a node takes only followers in need, after its last one has left. A follower
	// leaves a validator that is late. Without a rest, the next would try its luck at once.
	Rest time.Duration
}

// The capacities of the two kinds of node. A validator needs its link for consensus, so it leaves the fan-out to read nodes.
var (
	ValidatorCapacity = Capacity{Followers: 1, Reserve: 3, Links: 32, Rest: 30 * time.Second}
	ReaderCapacity    = Capacity{Followers: 16, Reserve: 4, Links: 96}
)

// Seats counts a node's followers against its Capacity.
type Seats struct {
	Capacity
	taken     int
	restUntil time.Duration
}

// Taken returns the number of followers.
func (s *Seats) Taken() int { return s.taken }

// Take reports whether there is room for one more follower, and if so counts it.
func (s *Seats) Take(now time.Duration, urgent bool) bool {
	if !s.Room(now).admits(urgent) {
		return false
	}
	s.taken++
	return true
}

// Vacate undoes a Take.
func (s *Seats) Vacate(now time.Duration) {
	if s.taken--; s.taken == 0 {
		s.restUntil = now + s.Rest
	}
}

// Room returns what the node's Status should say.
func (s *Seats) Room(now time.Duration) Room {
	switch {
	case s.taken >= s.Followers+s.Reserve:
		return Full
	case s.taken > s.Followers:
		return Crowded
	case s.taken == s.Followers || now < s.restUntil:
		return Filled
	}
	return Open
}

// penalty is added to the cost of following a node with this room.
func (r Room) penalty() time.Duration {
	if r == Open {
		return 0
	}
	return reservePenalty
}

func (r Room) admits(urgent bool) bool { return r == Open || urgent && r != Full }
