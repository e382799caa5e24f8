package successor

import (
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
)

// A Standing says how far one node's chain goes.
type Standing struct {
	// Lock is its latest locked partial block, or the origin.
	Lock chain.Header
	// Rank is the end of its log, if it is a validator, and otherwise its lock. On one side of a fork, the greatest holds the most.
	Rank chain.Ballot
	// Voters have certified the lock.
	Voters []chain.Culprit
	// Network has the epochs that it knows of.
	Network *chain.Network
}

// StandingOf verifies a node's answer to a question about all its epochs. It may be on any side of a fork.
func StandingOf(genesis *chain.Network, answer *api.Epochs) (Standing, error) {
	network, err := genesis.Follow(answer.Proofs...)
	if err == nil {
		network, err = network.Follow(answer.HeldBack...)
	}
	if err != nil {
		return Standing{}, err
	}
	standing := Standing{Lock: genesis.Origin().Header, Network: network}
	standing.Rank = standing.Lock.Ballot()
	if lock := answer.Lock; lock != nil && lock.Certificate != nil {
		if !lock.Certificate.ByRestart() { // A later epoch may have begun on another side.
			network = network.Until(lock.Certificate.Term.Epoch())
		}
		if _, err := lock.Verify(network); err != nil {
			return Standing{}, err
		}
		standing.Lock, standing.Rank = lock.Headers[0], lock.Headers[0].Ballot()
		standing.Rank.Term, standing.Voters = lock.Certificate.Term, signersOf(network.Committee, lock.Certificate.Votes)
	}
	if log := answer.Log; log != nil {
		standing.Rank = chain.Ballot{Term: max(standing.Rank.Term, log.Term), Seq: log.Header.Seq, Hash: log.Header.Hash}
	}
	return standing, nil
}

// ErrLoss is wrapped by the reasons why a successor would lose what may have been final.
var ErrLoss = errors.New("the successor would lose payments")

// Covers fails unless the successor keeps all that can have been locked of another node's chain.
func (s *Source) Covers(other Standing) error {
	switch base, lock := s.Base(), s.find(&other.Lock); {
	case other.Lock.Seq > base.Seq:
		return fmt.Errorf("%w: that node has locked partial block %d, and this folder ends at %d", ErrLoss, other.Lock.Seq, base.Seq)
	case lock == Unknown:
		return fmt.Errorf("%w, as far as this folder can tell: that node has locked partial block %d, and this folder lacks the hash to compare with that", ErrLoss, other.Lock.Seq)
	case lock == Absent:
		return fmt.Errorf("%w: that node has locked another partial block %d than this folder, on another side of a fork", ErrLoss, other.Lock.Seq)
	case other.Rank.Compare(s.rank) > 0 && s.find(&chain.Header{Seq: other.Rank.Seq, Hash: other.Rank.Hash}) != Held:
		return fmt.Errorf("%w: that validator has voted up to partial block %d, which others may have called final, and this folder lacks that", ErrLoss, other.Rank.Seq)
	}
	return nil
}

// find says whether the successor has a partial block.
func (s *Source) find(h *chain.Header) Finding {
	switch own := s.replica.At(h.Seq); {
	case h.Seq == 0:
		return Held
	case h.Seq > s.Base().Seq:
		return Absent
	case own != nil:
		return findingOf(h, own.Header.Hash, true)
	}
	hash, known := s.replica.Forks().LockedAt(h.Seq)
	return findingOf(h, hash, known)
}
