package election

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
)

// newcomers watches the validators that the epoch has added, for as long as none of them can have voted with our help.
//
// Their empty disks look like lost ones. But the first of them to rejoin needs more than a minority of witnesses who are sure, or all the
// validators. So if too few of the others are left for that besides those who have watched, none has voted, and every lock has a watcher's vote.
type newcomers struct {
	// first has the id of the only incarnation that we have seen in each of their seats, or 0. It is empty if we do not watch.
	first map[chain.Validator]uint32
}

// addedSeats returns the seats that the latest epoch has filled.
func addedSeats(network *chain.Network) (seats []chain.Validator) {
	for _, edit := range network.EditsAfter(network.Base.Term.Epoch()) {
		if edit.Kind == chain.AddValidator {
			seats = append(seats, edit.Validator)
		}
	}
	return seats
}

// watch is called on entering an epoch. A validator that is not sure of its disk may have been in it before.
func (n *newcomers) watch(network *chain.Network, self chain.Validator, trust chainlog.Trust) {
	added := addedSeats(network)
	if n.first = nil; trust >= chainlog.DiskProven && !slices.Contains(added, self) {
		n.first = map[chain.Validator]uint32{}
		for _, v := range added {
			n.first[v] = 0
		}
	}
}

// hear ends the watch if a newcomer has a disk that counts, or has started again and may have had one.
func (n *newcomers) hear(from chain.Validator, s *State) {
	switch first, watched := n.first[from]; {
	case !watched:
	case s.Trust >= chainlog.DiskUnproven || s.Incarnation.Since != 0 || first != 0 && first != s.Incarnation.ID:
		n.first = nil
	default:
		n.first[from] = s.Incarnation.ID
	}
}

// newcomersNeverVoted reports whether the witnesses show that, given that everyone answers.
func (t *testimony) newcomersNeverVoted(network *chain.Network) bool {
	return t.watchers > 0 && network.Members()-len(addedSeats(network))-t.watchers <= network.Minority()
}
