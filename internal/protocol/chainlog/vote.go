package chainlog

import (
	"errors"
	"slices"

	"kestrel/chain"
)

// VotesKept is how many of each validator's latest votes are counted.
const VotesKept = 12

// A SignedBallot is a vote as it travels, without its voter.
type SignedBallot struct {
	chain.Ballot
	Signature chain.Signature
}

func (v SignedBallot) encode() []byte { return append(v.Append(nil), v.Signature[:]...) }

type votes struct {
	// latest holds each validator's. Their signatures are checked only when a majority agrees, and then in one batch.
	latest [][]SignedBallot
	// earned is the latest ballot of this run, and durable are those that have been synced but not yet signed.
	earned  chain.Ballot
	durable []chain.Ballot
	// untold counts our own votes that no status has carried yet.
	untold int
}

// add records a vote, and reports whether it is new.
func (t *votes) add(voter chain.Validator, vote SignedBallot) bool {
	theirs := t.latest[voter]
	if slices.Contains(theirs, vote) {
		return false
	}
	t.latest[voter] = append(theirs[max(len(theirs)-VotesKept+1, 0):], vote)
	return true
}

// certificate returns a majority's votes on exactly this ballot, unchecked, or nil. Votes from different terms never add up.
func (t *votes) certificate(ballot chain.Ballot, quorum int) *chain.Certificate {
	agreeing := make([]chain.Vote, 0, chain.MaxValidators)
	for voter, votes := range t.latest {
		for i := len(votes) - 1; i >= 0; i-- {
			if votes[i].Seq == ballot.Seq && votes[i].Ballot == ballot {
				agreeing = append(agreeing, chain.Vote{Voter: chain.Validator(voter), Signature: votes[i].Signature})
				break
			}
		}
	}
	if len(agreeing) < quorum {
		return nil
	}
	return &chain.Certificate{Ballot: ballot, Votes: slices.Clone(agreeing)}
}

// EarnBallot is called when the log has gained an entry of the given term. If that is the
// current term, we will vote for the head once it is synced. As in Raft, an entry
// of an older term cannot be committed by counting: a later leader could still replace it.
func (l *Log) EarnBallot(term chain.Term) {
	ballot := chain.Ballot{Term: term, Seq: l.Head().Seq, Hash: l.Head().Hash}
	// Ballots only ever rise, so that no leader can trick us into evidence against ourselves.
	if last := l.votes.earned; term == l.Raft.Term() && ballot.Seq > l.Network.Base.Seq && (term > last.Term || ballot.Seq > last.Seq) {
		l.disk.ballots, l.votes.earned = append(l.disk.ballots, ballot), ballot
	}
}

// CastVotes signs the ballots that have become durable, unless their partial blocks have been revoked meanwhile.
func (l *Log) CastVotes() {
	for _, ballot := range l.votes.durable {
		if !l.InChain(ballot) {
			continue
		}
		locked := l.Locked().Seq
		l.HearVote(l.Self, SignedBallot{ballot, l.Key.Sign(l.Network.VoteDigest(ballot))})
		l.votes.untold++
		// A new term's vote for what we know to be locked can wait for the next status.
		l.News = l.News || ballot.Seq > locked || ballot.Term == l.Head().Term
	}
	l.votes.durable = nil
}

// InChain reports whether a ballot is for a partial block of our chain, locked or not.
func (l *Log) InChain(ballot chain.Ballot) bool {
	hash, known := l.Replica.Ancestry().Hash(ballot.Seq)
	return known && hash == ballot.Hash || l.Holds(ballot.Seq, ballot.Hash)
}

// VotesToTell returns the votes for a status: our latest, and those before it that we have not sent yet or that could still lock something.
// Those of earlier epochs are left out. The epoch's proof has replaced them, and they may be for a chain that we have left.
func (l *Log) VotesToTell() []SignedBallot {
	own := l.votes.latest[l.Self]
	for len(own) > 0 && own[0].Term.Epoch() < l.Network.Epoch {
		own = own[1:]
	}
	for len(own) > 1 && own[0].Seq <= l.Locked().Seq && len(own) > l.votes.untold {
		own = own[1:]
	}
	return own
}

// ToldVotes notes that those have gone to every peer.
func (l *Log) ToldVotes() { l.votes.untold = 0 }

// HearVote counts a vote, and locks its partial block if it completes a majority.
func (l *Log) HearVote(voter chain.Validator, vote SignedBallot) {
	if vote.Term.Epoch() != l.Network.Epoch || vote.Seq <= l.Network.Base.Seq {
		return // the epoch's proof settles all that came before it
	}
	if l.Banned(voter) || !l.votes.add(voter, vote) {
		return
	}
	l.compareVotes(voter, vote)
	if vote.Seq <= l.Locked().Seq {
		// A majority may have locked something else. With a false vote that proves nothing, and the check fails.
		if rival := l.votes.certificate(vote.Ballot, l.Network.Quorum()); rival != nil && l.Replica.Forks().Contradicts(vote.Seq, vote.Hash) {
			_ = l.Replica.Forks().CheckAnchor(chain.Anchor{Certificate: rival})
		}
		return
	}
	if !l.Holds(vote.Seq, vote.Hash) {
		return
	}
	if voter != l.Self && l.Trust == DiskRejoined {
		// A proposer shows its own partial block only now that another validator has it.
		// That costs a nearby round trip, and one that is cut off alone has nothing to revoke.
		l.Replica.Show(vote.Seq)
	}
	l.certify(vote.Ballot)
}

// compareVotes looks for a vote on another partial block with the same seq in the same term.
func (l *Log) compareVotes(voter chain.Validator, vote SignedBallot) {
	signed := func(v SignedBallot) bool {
		return l.Network.Key(voter).Verify(l.Network.VoteDigest(v.Ballot), v.Signature)
	}
	for _, other := range l.votes.latest[voter] {
		if other.Term != vote.Term || other.Seq != vote.Seq || other.Hash == vote.Hash {
			continue
		}
		if signed(other) && signed(vote) {
			l.Accuse(voter, "vote", other.encode(), vote.encode())
		}
		l.Ban(voter, errors.New("two votes at one place"))
		return
	}
}

// certify locks a partial block in the tail if a majority has signed the ballot.
func (l *Log) certify(ballot chain.Ballot) {
	certificate := l.votes.certificate(ballot, l.Network.Quorum())
	if certificate == nil {
		return
	}
	certificate.Votes = slices.Clip(certificate.Votes[:l.Network.Quorum()])
	err := l.Network.VerifyCertificate(certificate)
	if err == nil {
		l.lock(certificate, true)
		return
	}
	digest := l.Network.VoteDigest(ballot)
	for _, vote := range certificate.Votes {
		if !l.Network.Key(vote.Voter).Verify(digest, vote.Signature) {
			l.votes.latest[vote.Voter] = nil
			l.Ban(vote.Voter, err)
		}
	}
	l.certify(ballot)
}
