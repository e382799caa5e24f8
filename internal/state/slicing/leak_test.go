package slicing

import (
	"bytes"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
)

func TestKnownIssueTheRosterOfAHomeWithMembersConfirmsAGuessOfItsNeighbours(t *testing.T) {
	homeOf := func(keeper, only chain.Address) household {
		return household{keeper, newTrie([]member{member(only)}, 0)}
	}
	own, rival, shop := chain.Address{1, 1}, chain.Address{1, 2}, chain.Address{3}
	directory := Directory{homes: newTrie([]household{homeOf(own, own), homeOf(rival, shop)}, 0)}
	roster, guess := directory.AppendRoster(nil, new(Cut), Set{Home(own)}), newTrie([]household{homeOf(rival, shop)}, 0)
	knownissue.Expect(t, "a roster's path confirms a guess of another home's members", bytes.Contains(roster, guess.hash[:]))
}
