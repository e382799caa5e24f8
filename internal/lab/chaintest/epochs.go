package chaintest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// NewValidatorKey returns a key that no validator has had. The network can then sign with it.
func (n *Network) NewValidatorKey() chain.PrivateKey {
	key := chain.NewKey(sha256.Sum256(fmt.Append(nil, "later validator ", len(n.laterKeys))))
	n.laterKeys = append(n.laterKeys, key)
	return key
}

// Rekey returns the edit that gives a validator a new key.
func (n *Network) Rekey(v chain.Validator) chain.Edit {
	return chain.Edit{Kind: chain.RekeyValidator, Validator: v, Key: n.NewValidatorKey().Public()}
}

// KeyOf returns the secret of a validator's key.
func (n *Network) KeyOf(public chain.PublicKey) chain.PrivateKey {
	keys := slices.Concat(n.ValidatorKeys, n.laterKeys)
	return keys[slices.IndexFunc(keys, func(key chain.PrivateKey) bool { return key.Public() == public })]
}

// CertifyAs returns a certificate for a header by a bare majority of a committee, whether or not that has a say on it.
func (n *Network) CertifyAs(committee *chain.Committee, h *chain.Header) *chain.Certificate {
	c := &chain.Certificate{Ballot: chain.Ballot{Term: h.Term, Seq: h.Seq, Hash: h.Hash}}
	if committee.Epoch > 0 {
		n.laterCommittees[h.Hash] = committee
	}
	for _, voter := range committee.Voters()[:committee.Quorum()] {
		c.Votes = append(c.Votes, chain.Vote{Voter: voter, Signature: n.KeyOf(committee.Key(voter)).Sign(c.Digest(committee.VoteScope(n.Network.ID)))})
	}
	return c
}

// committee returns that of a term, as far as the node knows.
func (n *Node) committee(term chain.Term) *chain.Committee {
	return n.Network().CommitteeOf(term.Epoch())
}

// ValidatorsAct returns the approved act that makes these edits in the node's next block.
func (n *Node) ValidatorsAct(edits ...chain.Edit) *chain.Act {
	latest, state := n.Network(), n.Head().Governance()
	change := &chain.SetValidators{NewEpoch: chain.NewEpoch{
		Epoch: latest.Epoch + 1, Protocol: latest.Protocol, Succession: chain.SuccessionHash(state.Succession), Edits: edits,
	}, Follows: latest.BegunBy()}
	return n.network.Act(state.Version(change.Subject()), change)
}

// ChangeValidators finalizes a block that makes these edits, and enters the epoch that follows.
func (n *Node) ChangeValidators(edits ...chain.Edit) {
	n.FinalizeActs(n.ValidatorsAct(edits...))
	n.EnterEpoch()
}

// EnterEpoch makes the node propose as the first validator of the latest epoch that it knows.
func (n *Node) EnterEpoch() { n.Term = n.Network().Epoch.FirstRound().Term(n.Network().Voters()[0]) }

// Submitter is the key that the tests' restarts name.
var Submitter = chain.NewKey(sha256.Sum256([]byte("submitter")))

// RestartProof returns a forced restart after a certified header, with the consent of all its validators.
func (n *Network) RestartProof(after *chain.Anchor, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	restart := &chain.Restart{NewEpoch: chain.NewEpoch{Epoch: epoch, Protocol: chain.FirstProtocol, Edits: edits}, After: after.Headers[0].Position(), Term: after.Certificate.Term, Submitter: Submitter.Public(), AcceptLoss: true}
	return n.consent(chain.RestartProof(n.Act(0, restart), nil, *after))
}

// OrdinaryRestartProof is the same for a restart that accepts no loss, as validators that have forgotten what followed would sign it.
func (n *Network) OrdinaryRestartProof(after *chain.Anchor, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	restart := *n.RestartProof(after, epoch, edits...).Act.Change.(*chain.Restart)
	restart.AcceptLoss = false
	return n.consent(chain.RestartProof(n.Act(0, &restart), nil, *after))
}

// InVersion returns the same restart into another version of the protocol.
func (n *Network) InVersion(version chain.Protocol, proof *chain.EpochProof) *chain.EpochProof {
	restart := *proof.Act.Change.(*chain.Restart)
	restart.Protocol = version
	return n.consent(chain.RestartProof(n.Act(0, &restart), nil, proof.Anchor))
}

// BeginningOf returns a certificate for a first partial block after a restart from the first epoch.
func (n *Network) BeginningOf(restart *chain.EpochProof) *chain.Certificate {
	restarted, _ := n.Network.Follow(restart)
	first := chain.Header{Seq: restarted.Base.Seq + 1, Term: restarted.Epoch.FirstRound().Term(restarted.Voters()[0])}
	return n.CertifyAs(restarted.Committee, &first)
}

// RestartAfterHead has the node follow a forced restart from the end of its log, which nobody has seen locked, and lock that as a validator would.
func (n *Node) RestartAfterHead(epoch chain.Epoch) error {
	network, base := n.network, chain.UnlockedBase(n.Head().Header)
	restart := *network.RestartProof(&base, epoch).Act.Change.(*chain.Restart)
	restart.Certified = n.LatestLock().Certificate.Ballot
	err := n.Epochs.Learn(network.consent(chain.RestartProof(network.Act(0, &restart), nil, base)))
	if err == nil {
		n.Lock(base.Certificate)
		n.Settle()
	}
	return err
}

// OrdinaryRestartAfter is OrdinaryRestartProof for a base in the node's log that nobody has seen locked.
func (n *Node) OrdinaryRestartAfter(head *chain.Header, epoch chain.Epoch) *chain.EpochProof {
	base := chain.UnlockedBase(*head)
	restart := *n.network.OrdinaryRestartProof(&base, epoch).Act.Change.(*chain.Restart)
	restart.Certified = n.LatestLock().Certificate.Ballot
	return n.network.consent(chain.RestartProof(n.network.Act(0, &restart), nil, base))
}

// consent signs for every seat of a restart's committee, whatever its validator has locked.
func (n *Network) consent(proof *chain.EpochProof) *chain.EpochProof {
	seats, _ := proof.Act.Change.(*chain.Restart).NewEpoch.Seats(cmp.Or(n.laterCommittees[proof.Certificate.Hash], n.Network.Committee))
	proof.Consents = nil
	for v, seat := range seats {
		if seat.Key != (chain.PublicKey{}) {
			proof.Consents = append(proof.Consents, chain.Vote{Voter: chain.Validator(v), Signature: n.KeyOf(seat.Key).Sign(proof.ConsentDigest())})
		}
	}
	proof.Submit(Submitter)
	return proof
}

// Reapprove makes a restart the order of other operators: those whom the succession leads to, and who have these keys.
func (n *Network) Reapprove(proof *chain.EpochProof, succession []*chain.Act, keys ...chain.PrivateKey) {
	restart := *proof.Act.Change.(*chain.Restart)
	restart.Succession = chain.SuccessionHash(succession)
	proof.Act, proof.Succession = n.Act(0, &restart, keys...), succession
	n.consent(proof)
}

// ConsentRow returns the row in which release 0.3.0 saved a validator's consent to a restart, or its withdrawal after that.
func ConsentRow(proof *chain.EpochProof, withdrawn bool) []store.Change {
	restart, digest := proof.Act.Change.(*chain.Restart), proof.Act.Digest()
	keeps := chain.Ballot{Term: restart.Term, Seq: restart.After.Seq, Hash: restart.After.Hash}
	row := binary.BigEndian.AppendUint32(chain.AppendCount(nil, 1), uint32(restart.Epoch))
	row = binary.BigEndian.AppendUint32(chain.AppendBool(append(row, digest[:]...), withdrawn), uint32(proof.Headers[0].Term.Epoch()))
	certified := cmp.Or(restart.Certified, keeps)
	row = chain.AppendBool(certified.Append(keeps.Append(row)), restart.AcceptLoss)
	return []store.Change{{Key: store.Key{Table: store.Consent}, Value: row}}
}
