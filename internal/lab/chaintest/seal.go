package chaintest

import "kestrel/chain"

// Attest adds the votes of the first so many validators of the header's epoch.
func (n *Node) Attest(a chain.Attestation, voters int) *chain.Attestation {
	signers := n.Network().CommitteeOf(a.Epoch())
	for _, v := range signers.Voters()[:voters] {
		a.Votes = append(a.Votes, chain.Vote{Voter: v, Signature: n.network.KeyOf(signers.Key(v)).Sign(a.Digest(n.Network().ID, signers))})
	}
	return &a
}

// Handover returns the votes of the first so many validators before an epoch.
func (n *Node) Handover(epoch chain.Epoch, voters int) *chain.Handover {
	signed, _, err := n.Network().HandoverTo(epoch)
	check(err)
	return &chain.Handover{Epoch: epoch, Votes: n.Attest(*signed, voters).Votes}
}
