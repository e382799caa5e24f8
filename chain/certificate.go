package chain

import "cmp"

// A Ballot is what a validator votes on: in this term, its synced log ends with this partial block.
type Ballot struct {
	Term Term   `json:"term"`
	Seq  uint64 `json:"seq"`
	Hash Hash   `json:"hash"`
}

// Digest returns what a voter signs, given its committee's [Committee.VoteScope]. [Network.VoteDigest] looks that up.
func (b *Ballot) Digest(scope Hash) Hash {
	var fields [48]byte
	return TagVote.Sum(scope[:], b.Append(fields[:0]))
}

// Compare orders the ends of logs as an election does: by the term, and then by the length. Of a majority's logs, the greatest holds all that was ever locked.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.Seq, other.Seq))
}

// Append appends the ballot.
func (b *Ballot) Append(to []byte) []byte {
	return append(be.AppendUint64(be.AppendUint64(to, uint64(b.Term)), b.Seq), b.Hash[:]...)
}

// Read reads what Append wrote.
func (b *Ballot) Read(d *Decoder) {
	b.Term, b.Seq = ReadTerm(d), d.Uint64()
	d.Fill(b.Hash[:])
}

// A Vote is one validator's signature on a ballot.
type Vote struct {
	Voter     Validator `json:"voter"`
	Signature Signature `json:"signature"`
}

// A Certificate is a majority of votes on one identical ballot. It locks that
// partial block and all before it, and makes final every block that they close.
//
// One without votes refers to a restart's proof instead, and holds only for the base of a restart that the verifier knows of.
type Certificate struct {
	Ballot
	Votes []Vote `json:"votes"` // by rising voter
}

// ByRestart reports whether the certificate has no votes, and so claims that a restart has locked its partial block.
func (c *Certificate) ByRestart() bool { return len(c.Votes) == 0 }

// Append appends the certificate.
func (c *Certificate) Append(b []byte) []byte { return appendVotes(c.Ballot.Append(b), c.Votes) }

func appendVotes(b []byte, votes []Vote) []byte {
	b = AppendCount(b, len(votes))
	for _, vote := range votes {
		b = append(append(b, byte(vote.Voter)), vote.Signature[:]...)
	}
	return b
}

// Read reads what Append wrote. It does not check the votes.
func (c *Certificate) Read(d *Decoder) {
	c.Ballot.Read(d)
	c.Votes = readVotes(d)
}

func readVotes(d *Decoder) []Vote {
	votes := make([]Vote, d.Count(MaxValidators, 1+64))
	for i := range votes {
		votes[i].Voter = readValidator(d)
		d.Fill(votes[i].Signature[:])
	}
	return votes
}
