package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A Handover lets an epoch's validators seal. With it, those of the epoch before say where that ended, and that they sign nothing more in it.
type Handover struct {
	Epoch Epoch  `json:"epoch"`
	Votes []Vote `json:"votes"` // by rising voter
	// Waiver is the operators' [WaiveHandover], with their succession. A majority's votes are then enough.
	Waiver *EndProof `json:"waiver,omitempty"`
}

// Append appends the handover.
func (h *Handover) Append(b []byte) []byte {
	if b = AppendBool(appendVotes(be.AppendUint32(b, uint32(h.Epoch)), h.Votes), h.Waiver != nil); h.Waiver != nil {
		b = h.Waiver.Append(b)
	}
	return b
}

// Read reads what Append wrote. It checks no signature.
func (h *Handover) Read(d *Decoder) {
	if *h = (Handover{Epoch: Epoch(d.Uint32()), Votes: readVotes(d)}); d.Bool() {
		h.Waiver = new(EndProof)
		h.Waiver.Read(d)
	}
}

// With returns the handover with the votes and the waiver of another that it lacks.
func (h *Handover) With(other *Handover) *Handover {
	votes := append(append([]Vote{}, h.Votes...), other.Without(h).Votes...) // never null in JSON
	slices.SortFunc(votes, func(a, b Vote) int { return cmp.Compare(a.Voter, b.Voter) })
	return &Handover{Epoch: h.Epoch, Votes: votes, Waiver: cmp.Or(h.Waiver, other.Waiver)}
}

// Without returns what the handover would add to another.
func (h *Handover) Without(known *Handover) *Handover {
	news := &Handover{Epoch: h.Epoch, Votes: slices.DeleteFunc(slices.Clone(h.Votes), func(v Vote) bool { return known.Has(v.Voter) })}
	if known.Waiver == nil {
		news.Waiver = h.Waiver
	}
	return news
}

// Has reports whether a validator is among the voters.
func (h *Handover) Has(v Validator) bool {
	return slices.ContainsFunc(h.Votes, func(vote Vote) bool { return vote.Voter == v })
}

// Handovers are those of rising epochs.
type Handovers []*Handover

// Append appends the list.
func (list Handovers) Append(b []byte) []byte { return appendList(b, list) }

// Read reads what Append wrote.
func (list *Handovers) Read(d *Decoder) { *list = readList[Handover](d, int(MaxEpoch), 9) }

// Last returns the epoch of the last, or 0.
func (list Handovers) Last() Epoch {
	if len(list) == 0 {
		return 0
	}
	return list[len(list)-1].Epoch
}

// Waived returns the epochs whose handovers rest on a waiver. Across each of those, seals withstand only about a sixth of the validators.
func (list Handovers) Waived() (epochs []Epoch) {
	for _, h := range list {
		if h.Waiver != nil {
			epochs = append(epochs, h.Epoch)
		}
	}
	return epochs
}

// ErrWaived means that a seal rests on a waiver which the verifier has not accepted.
var ErrWaived = errors.New("the seal rests on a waiver that this client does not name")

// CheckWaivers fails with [ErrWaived] unless each waiver up to an epoch is among the accepted ones. Those are the digests of their acts. The handovers must have been verified.
func (list Handovers) CheckWaivers(epoch Epoch, accepted []Hash) error {
	for _, h := range list {
		if h.Waiver != nil && h.Epoch <= epoch && !slices.Contains(accepted, h.Waiver.Act.Digest()) {
			return fmt.Errorf("%w: %v, of epoch %d", ErrWaived, h.Waiver.Act.Digest(), h.Epoch)
		}
	}
	return nil
}

// NeedingHandovers returns the committees that can seal only after a handover, in order. The caller must not change the list.
func (n *Network) NeedingHandovers() []*Committee {
	later := n.committees[1:]
	for len(later) > 0 && !later[0].Protocol.Rules().Seals {
		later = later[1:]
	}
	return later
}

// HandoverTo returns what is signed to hand over to an epoch, without votes, and the committee that signs it.
func (n *Network) HandoverTo(epoch Epoch) (*Attestation, *Committee, error) {
	at, err := n.find(epoch)
	if err != nil {
		return nil, nil, err
	}
	next := n.committees[at]
	if at == 0 || !next.Protocol.Rules().Seals {
		return nil, nil, fmt.Errorf("%w: epoch %d has no handover", ErrProof, epoch)
	}
	return &Attestation{Stage: StageHandover, Header: next.Base, Next: next.BegunBy()}, n.committees[at-1], nil
}

// VerifyHandover checks the signatures of a handover, which need not be complete.
func (n *Network) VerifyHandover(h *Handover) error {
	signed, _, err := n.HandoverTo(h.Epoch)
	if err != nil {
		return err
	}
	signed.Votes = h.Votes
	if _, err := n.verifySigners(signed); err != nil || h.Waiver == nil {
		return err
	}
	if act := h.Waiver.Act; act == nil || act.Digest() != n.WaiverAct(n.CommitteeOf(h.Epoch)).Digest() {
		return fmt.Errorf("%w: the act is no waiver of this epoch %d", ErrProof, h.Epoch)
	}
	return n.Until(h.Epoch).verifyByOperators(h.Waiver.Act, h.Waiver.Succession, nil)
}

// VotesLacking returns how many more votes a verified handover needs.
func (n *Network) VotesLacking(h *Handover) int {
	at, _ := n.find(h.Epoch)
	needed := n.committees[max(at, 1)-1].Supermajority()
	if h.Waiver != nil {
		needed = n.committees[max(at, 1)-1].Quorum()
	}
	return max(needed-len(h.Votes), 0)
}

// FollowHandovers returns all the handovers up to an epoch, or beyond if more are known. Those that are known have been verified, and it verifies the others that it takes.
func (n *Network) FollowHandovers(known, offered Handovers, epoch Epoch) (Handovers, error) {
	for _, c := range n.NeedingHandovers() {
		if c.Epoch <= known.Last() || c.Epoch > epoch {
			continue
		}
		i := slices.IndexFunc(offered, func(h *Handover) bool { return h != nil && h.Epoch == c.Epoch })
		if i < 0 || n.VotesLacking(offered[i]) > 0 {
			return nil, fmt.Errorf("%w: nothing shows that the validators before epoch %d have handed over", ErrProof, c.Epoch)
		}
		if err := n.VerifyHandover(offered[i]); err != nil {
			return nil, err
		}
		known = append(slices.Clip(known), offered[i])
	}
	return known, nil
}

// WaiveHandover is the Change that lets sealing go on in an epoch although a third of the validators before it are gone.
// It never enters a block, so its act's version and deadline mean nothing.
type WaiveHandover struct {
	Epoch Epoch
	// BegunBy and Base are as in the epoch's [Committee].
	BegunBy Hash
	Base    Position
}

// WaiverAct returns the act, without approvals, that waives the handover to one of the network's committees.
func (n *Network) WaiverAct(to *Committee) *Act {
	return &Act{Chain: n.ID, Change: &WaiveHandover{Epoch: to.Epoch, BegunBy: to.BegunBy(), Base: to.Base.Position()}}
}

// Subject implements Change.
func (*WaiveHandover) Subject() string { return "waiver" }

// Describe implements Change.
func (c *WaiveHandover) Describe(string) string {
	return fmt.Sprintf("LET EPOCH %d SEAL on the word of a majority of the validators before it, in place of more than two thirds.\n"+
		"Across this change, seals then withstand only about a sixth of those validators, so only clients that name this act's digest take them.\n"+
		"The epoch began after partial block %d (block %d, part %d), whose hash is %v, by the act %v.\n"+
		"SIGN ONLY IF your own node shows the same, and NEVER for two epochs that follow the same one.",
		c.Epoch, c.Base.Seq, c.Base.Block, c.Base.Part, c.Base.Hash, c.BegunBy)
}

// Append implements Change.
func (c *WaiveHandover) Append(b []byte) []byte {
	return c.Base.append(append(be.AppendUint32(b, uint32(c.Epoch)), c.BegunBy[:]...))
}

// Read implements Change.
func (c *WaiveHandover) Read(d *Decoder) {
	c.Epoch = Epoch(d.Uint32())
	d.Fill(c.BegunBy[:])
	c.Base.read(d)
}

func (*WaiveHandover) apply(*Governance, Place) error {
	return errors.New("a waiver is given to the nodes directly, and never enters a block")
}
