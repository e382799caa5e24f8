package election

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/recovery"
)

// undivided finds out whether our key can have signed for another side of a fork than ours, as far as the election can tell.
type undivided struct {
	// newKey says that the key had no seat before this process held it.
	newKey bool
	// withUs says which peers have voted for our chain, in this epoch and above our fence, and count how many.
	withUs [chain.MaxValidators]bool
	count  int
}

// NoteKey is called when the process is given a further key.
func (c *coldStart) NoteKey(key chain.PublicKey) { c.host.Keys = append(c.host.Keys, key) }

// noteNewKey is called if this process is older than the epoch's first leader.
// A key that is added again is not new: it would sign the handover of its former committee, and may have sealed another side there.
func (c *coldStart) noteNewKey() {
	hadSeat := slices.ContainsFunc(c.Network.Committees(), func(past *chain.Committee) bool {
		isOurs := func(v chain.Validator) bool { return slices.Contains(c.host.Keys, past.Key(v)) }
		return past.Epoch < c.Network.Epoch && slices.ContainsFunc(past.Voters(), isOurs)
	})
	c.undivided.newKey = c.undivided.newKey || !hadSeat && recovery.IsNewcomer(c.Network, c.Self)
}

// NoteVotes is called with the votes in each of a peer's statuses.
func (e *Election) NoteVotes(from chain.Validator, votes []chainlog.SignedBallot) {
	u := &e.undivided
	for _, vote := range votes {
		if !u.withUs[from] && vote.Term.Epoch() == e.Network.Epoch && e.mayJoin(vote.Term.Round()) && e.log.InChain(vote.Ballot) {
			u.withUs[from] = true
			u.count++
		}
	}
}

// Undivided reports whether the key is new, or every other validator has voted for our chain since we started.
func (e *Election) Undivided() bool {
	return e.undivided.newKey || e.neverPledged() || e.CaughtUp() && e.undivided.count+1 == e.Network.Members()
}

// neverPledged reports whether the anchor shows that for the seat's key, and no other key of ours has had a seat.
func (c *coldStart) neverPledged() bool {
	return c.host.NeverPledged && !slices.ContainsFunc(c.Network.Committees(), func(past *chain.Committee) bool {
		return slices.ContainsFunc(c.host.Keys, func(key chain.PublicKey) bool {
			_, seated := past.SeatOf(key)
			return seated && key != c.host.Born
		})
	})
}
