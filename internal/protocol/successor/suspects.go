package successor

import (
	"cmp"
	"slices"

	"kestrel/chain"
)

func signersOf(c *chain.Committee, votes []chain.Vote) (signers []chain.Culprit) {
	for _, vote := range votes {
		signers = append(signers, chain.Culprit{Validator: vote.Voter, Key: c.Key(vote.Voter)})
	}
	return signers
}

// Suspects returns the keys that have voted or pledged on two sides which are shown to conflict.
// That is no proof against them: an honest validator gives up an unlocked vote for a later proposer's.
func Suspects(sides []*Side) (suspects []chain.Culprit) {
	for i, longer := range sides {
		for _, shorter := range sides[i+1:] {
			if lock := shorter.Lock(); longer.Find(&lock) != Absent {
				continue
			}
			theirs := longer.signersAgainst(shorter)
			for _, signer := range shorter.signersAgainst(longer) {
				same := func(other chain.Culprit) bool { return other.Key == signer.Key }
				if slices.ContainsFunc(theirs, same) && !slices.ContainsFunc(suspects, same) {
					suspects = append(suspects, signer)
				}
			}
		}
	}
	slices.SortFunc(suspects, func(a, b chain.Culprit) int { return cmp.Compare(a.Validator, b.Validator) })
	return suspects
}

// signersAgainst returns those who have signed for a block of this side that the other lacks.
func (s *Side) signersAgainst(other *Side) (signers []chain.Culprit) {
	for _, h := range s.Holders {
		for _, signed := range append(slices.Clip(h.Report.Pledged), Pledge{Header: h.Lock, Signers: h.Voters}) {
			if other.Find(&signed.Header) == Absent && s.Find(&signed.Header) == Held {
				signers = append(signers, signed.Signers...)
			}
		}
	}
	return signers
}
