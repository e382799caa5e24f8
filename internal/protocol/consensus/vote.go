package consensus

import (
	"slices"

	"kestrel/chain"
)

// votesKept is how many of each validator's latest votes are counted.
const votesKept = 12

type signedBallot struct {
	chain.Ballot
	signature chain.Signature
}

func (v signedBallot) append(b []byte) []byte { return append(v.Append(b), v.signature[:]...) }

// A tally holds each validator's latest votes. Their signatures are checked only
// when a majority agrees, and then in one batch.
type tally [][]signedBallot

// add records a vote, and reports whether it is new.
func (t tally) add(voter chain.Validator, vote signedBallot) bool {
	if slices.Contains(t[voter], vote) {
		return false
	}
	t[voter] = append(t[voter][max(len(t[voter])-votesKept+1, 0):], vote)
	return true
}

// count returns the votes on exactly this ballot. Votes from different terms never add up.
func (t tally) count(ballot chain.Ballot, into []chain.Vote) []chain.Vote {
	for voter, votes := range t {
		for i := len(votes) - 1; i >= 0; i-- {
			if votes[i].Seq == ballot.Seq && votes[i].Ballot == ballot {
				into = append(into, chain.Vote{Voter: chain.Validator(voter), Signature: votes[i].signature})
				break
			}
		}
	}
	return into
}

// earnBallot is called when the log has gained an entry of the given term. If that is the
// current term, we will vote for the head once it is synced. As in Raft, an entry
// of an older term cannot be committed by counting: a later leader could still replace it.
func (c *Core) earnBallot(term chain.Term) {
	ballot := chain.Ballot{Term: term, Seq: c.head().Seq, Hash: c.head().Hash}
	// Ballots only ever rise, so that no leader can trick us into evidence against ourselves.
	if last := c.disk.earned; term == c.log.Term() && ballot.Seq > c.Network.Base.Seq && (term > last.Term || ballot.Seq > last.Seq) {
		c.disk.ballots, c.disk.earned = append(c.disk.ballots, ballot), ballot
	}
}

// vote signs a ballot whose entry is durable.
func (c *Core) vote(ballot chain.Ballot) {
	// A new term's vote for what we know to be locked can wait for the next status.
	locked := c.locked().Seq
	c.onVote(c.Self, signedBallot{ballot, c.Key.Sign(ballot.Digest(c.Network.ID))})
	c.gossip.untoldVotes++
	c.gossip.news = c.gossip.news || ballot.Seq > locked || ballot.Term == c.head().Term
}

// ownVotes returns our latest vote, and those before it that we have not sent yet or that could still lock something.
func (c *Core) ownVotes() []signedBallot {
	votes := c.tally[c.Self]
	for len(votes) > 1 && votes[0].Seq <= c.locked().Seq && len(votes) > c.gossip.untoldVotes {
		votes = votes[1:]
	}
	return votes
}

func (c *Core) onVote(voter chain.Validator, vote signedBallot) {
	if vote.Term.Epoch() != c.Network.Epoch || vote.Seq <= c.Network.Base.Seq {
		return // the epoch's proof settles all that came before it
	}
	if c.seat.stopped || c.shuns(voter) || !c.tally.add(voter, vote) {
		return
	}
	c.compareVotes(voter, vote)
	if vote.Seq <= c.locked().Seq {
		c.forks.checkVotes(c.tally, c.Network.Quorum(), vote.Ballot)
		return
	}
	if !c.holds(vote.Seq, vote.Hash) {
		return
	}
	if voter != c.Self && c.rejoin.done() {
		// A proposer shows its own partial block only now that another validator has it.
		// That costs a nearby round trip, and one that is cut off alone has nothing to revoke.
		c.Replica.Show(vote.Seq)
	}
	c.certify(vote.Ballot)
}

// countVotes looks for majorities that formed before we had their partial blocks.
func (c *Core) countVotes() {
	for _, partial := range c.partials[1:] {
		c.certify(chain.Ballot{Term: c.log.Term(), Seq: partial.Seq, Hash: partial.Hash})
	}
}

// certify locks a partial block in the tail if a majority has signed the ballot.
func (c *Core) certify(ballot chain.Ballot) {
	var room [chain.MaxValidators]chain.Vote
	votes := c.tally.count(ballot, room[:0])
	if len(votes) < c.Network.Quorum() {
		return
	}
	certificate := &chain.Certificate{Ballot: ballot, Votes: slices.Clone(votes[:c.Network.Quorum()])}
	err := c.Network.VerifyCertificate(certificate)
	if err == nil {
		c.lock(certificate)
		c.fetcher.LockedByVotes(c.now.Steady)
		c.rejoin.confirmed = c.rejoin.confirmed || c.caughtUp()
		return
	}
	digest := ballot.Digest(c.Network.ID)
	for _, vote := range certificate.Votes {
		if !c.Network.Key(vote.Voter).Verify(digest, vote.Signature) {
			c.tally[vote.Voter] = nil
			c.Reject(vote.Voter, err)
		}
	}
	c.certify(ballot)
}
