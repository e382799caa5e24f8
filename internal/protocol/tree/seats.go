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
	// Spares more are taken as followers that have another parent. Those may also have the places that Followers leave free, until these are wanted.
	Spares int
	// Links counts the followers and those who only listen to the Status.
	Links int
	// Rest is how long a node takes only followers in need, after its last one has left. A follower
	// leaves a validator that is late. Without a rest, the next would try its luck at once.
	Rest time.Duration
}

// The capacities of the two kinds of node. A validator needs its link for consensus, so it leaves the fan-out to read nodes.
var (
	ValidatorCapacity = Capacity{Followers: 1, Reserve: 3, Links: 32, Rest: 30 * time.Second}
	ReaderCapacity    = Capacity{Followers: 12, Reserve: 4, Spares: 4, Links: 96}
)

// A Need says how badly a node wants a stream. The values are part of the relay's protocol.
type Need uint8

// The needs.
const (
	// Better is for a stream in place of one that works.
	Better Need = iota
	// Urgent says that no parent works.
	Urgent
	// Spare is for a second stream, and is asked only of a node whose Status offers that.
	Spare
)

// A Seat is one link's place among a node's followers. The zero value is none.
type Seat struct{ taken, spare bool }

// Taken reports whether the link has a place.
func (s Seat) Taken() bool { return s.taken }

// Seats counts a node's followers against its Capacity.
type Seats struct {
	Capacity
	// taken includes the spares.
	taken, spares int
	restUntil     time.Duration
}

// Taken returns the number of followers.
func (s *Seats) Taken() int { return s.taken }

// Take gives the link a place if it has none and there is room. It reports whether the link has one.
func (s *Seats) Take(now time.Duration, seat *Seat, need Need) bool {
	room, spare := s.Offer(now, *seat)
	if !seat.taken && admits(room, spare, need) {
		*seat = Seat{taken: true, spare: need == Spare}
		if s.taken++; seat.spare {
			s.spares++
		}
	}
	return seat.taken
}

// Vacate undoes a Take, if there was one.
func (s *Seats) Vacate(now time.Duration, seat *Seat) {
	if !seat.taken {
		return
	}
	if s.taken--; seat.spare {
		s.spares--
	} else if s.taken == 0 {
		s.restUntil = now + s.Rest
	}
	*seat = Seat{}
}

// Offer returns the Room and Spare of the Status on a link. Spares make a node crowded only for each other, so it is they who leave.
func (s *Seats) Offer(now time.Duration, seat Seat) (room Room, spare bool) {
	resting, places, firm := now < s.restUntil, s.Followers+s.Spares, s.taken-s.spares
	switch {
	case s.taken >= places+s.Reserve || firm >= s.Followers+s.Reserve:
		room = Full
	case firm > s.Followers || seat.spare && s.taken > places:
		room = Crowded
	case firm == s.Followers || resting:
		room = Filled
	}
	return room, s.taken < places && !resting
}

// penalty is added to the cost of following a node with this room.
func (r Room) penalty() time.Duration {
	if r == Open {
		return 0
	}
	return reservePenalty
}

func admits(room Room, spare bool, need Need) bool {
	if need == Spare {
		return spare
	}
	return room == Open || need == Urgent && room != Full
}
