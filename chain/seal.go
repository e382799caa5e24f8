package chain

import (
	"fmt"
	"slices"
)

// The tags of what validators sign to seal a block. docs/protocol.md explains the rules.
const (
	TagPledge   Tag = 56
	TagSeal     Tag = 57
	TagHandover Tag = 58
	TagReport   Tag = 59
)

// A Stage says what the signers of an [Attestation] promise.
type Stage uint8

// The stages. Their values are part of the protocol.
const (
	// StagePledge says that the block is final on the signer's disk, and that it will never sign for a chain without it.
	StagePledge Stage = iota + 1
	// StageSeal says that the signer's disk also has a supermajority's pledges for the block.
	StageSeal
	// StageHandover says that the signer's epoch ended with the partial block, and which act began the next.
	StageHandover
)

var (
	stageNames = []string{StagePledge: "pledge", StageSeal: "seal", StageHandover: "handover"}
	stageTags  = []Tag{StagePledge: TagPledge, StageSeal: TagSeal, StageHandover: TagHandover}
)

func (s Stage) valid() bool { return s >= StagePledge && s <= StageHandover }

func (s Stage) String() string {
	if !s.valid() {
		return fmt.Sprintf("stage %d", s)
	}
	return stageNames[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s Stage) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Stage) UnmarshalText(text []byte) error {
	if *s = Stage(max(slices.Index(stageNames, string(text)), 0)); !s.valid() {
		return fmt.Errorf("%w: a stage must be pledge, seal or handover, not %q", ErrMalformed, text)
	}
	return nil
}

// Supermajority returns the fewest validators that are more than two thirds.
func (c *Committee) Supermajority() int { return c.members*2/3 + 1 }

// Tolerates returns how many liars cannot get a block sealed unknown to so many of the validators. It is negative if that takes no liar.
func (c *Committee) Tolerates(validators int) int {
	return validators + c.Supermajority() - c.members - 1
}

// An Attestation is what some validators of a header's epoch have signed about it.
type Attestation struct {
	Stage  Stage  `json:"stage"`
	Header Header `json:"header"`
	// Next, in a handover, is the digest of the act that began the next epoch.
	Next  Hash   `json:"next,omitzero"`
	Votes []Vote `json:"votes"` // by rising voter
}

// Digest returns what each voter signs. The committee is that of the header's epoch.
// It is named by its base too, since both sides of a fork can execute one act.
func (a *Attestation) Digest(chain Hash, c *Committee) Hash {
	begunBy := c.BegunBy()
	return stageTags[a.Stage].Sum(chain[:], begunBy[:], c.Base.Hash[:], be.AppendUint64(nil, a.Header.Block), a.Header.Hash[:], a.Next[:])
}

// Epoch returns that of the signers.
func (a *Attestation) Epoch() Epoch { return a.Header.Term.Epoch() }

// Seq returns the header's, or 0 if there is no attestation.
func (a *Attestation) Seq() uint64 {
	if a == nil {
		return 0
	}
	return a.Header.Seq
}

// Append appends the attestation.
func (a *Attestation) Append(b []byte) []byte {
	if b = a.Header.Append(append(b, byte(a.Stage))); a.Stage == StageHandover {
		b = append(b, a.Next[:]...)
	}
	return appendVotes(b, a.Votes)
}

// Read reads what Append wrote. It checks no signature.
func (a *Attestation) Read(d *Decoder) {
	*a = Attestation{Stage: Stage(d.Uint8())}
	d.Require(a.Stage.valid(), "unknown stage")
	if a.Header.Read(d); a.Stage == StageHandover {
		d.Fill(a.Next[:])
	}
	a.Votes = readVotes(d)
}

// Attestations is a list with at most one for each validator and stage.
type Attestations []*Attestation

// Append appends the list.
func (list Attestations) Append(b []byte) []byte { return appendList(b, list) }

// Read reads what Append wrote.
func (list *Attestations) Read(d *Decoder) {
	*list = readList[Attestation](d, MaxValidators+int(StageHandover), MinHeaderSize)
}

func appendList[T interface{ Append([]byte) []byte }](b []byte, list []T) []byte {
	b = AppendCount(b, len(list))
	for _, item := range list {
		b = item.Append(b)
	}
	return b
}

func readList[T any, P interface {
	*T
	Read(*Decoder)
}](d *Decoder, limit, leastSize int) []*T {
	list := make([]*T, d.Count(limit, leastSize))
	for i := range list {
		list[i] = new(T)
		P(list[i]).Read(d)
	}
	return list
}

// verifySigners checks the signatures, however few they are, and wherever their epoch has ended.
func (n *Network) verifySigners(a *Attestation) (*Committee, error) {
	at, err := n.find(a.Epoch())
	if err != nil {
		return nil, err
	}
	if !a.Stage.valid() || a.Header.Hash != a.Header.sum() || (a.Stage == StageHandover) == (a.Next == Hash{}) {
		return nil, fmt.Errorf("%w: it is no pledge, seal or handover", ErrProof)
	}
	c := n.committees[at]
	if err := c.verifyVotes(a.Digest(n.ID, c), a.Votes); err != nil {
		return nil, fmt.Errorf("%w in a %v of block %d", err, a.Stage, a.Header.Block)
	}
	return c, nil
}

// VerifySupermajority checks that more than two thirds of an epoch's validators have pledged or sealed one of its blocks.
// That counts only together with the handovers up to that epoch.
func (n *Network) VerifySupermajority(a *Attestation, stage Stage) error {
	if a == nil || a.Stage != stage || !a.Header.Closes {
		return fmt.Errorf("%w: it is no %v of a block", ErrProof, stage)
	}
	if err := n.VerifyHeader(&a.Header); err != nil {
		return err
	}
	c, err := n.verifySigners(a)
	switch {
	case err != nil:
		return err
	case !c.Protocol.Rules().Seals:
		return fmt.Errorf("%w: epoch %d has no seals", ErrProof, c.Epoch)
	case len(a.Votes) < c.Supermajority():
		return fmt.Errorf("%w: a %v takes %d of %d validators, and has %d", ErrSignature, stage, c.Supermajority(), c.members, len(a.Votes))
	}
	return nil
}

// A SealProof shows that a partial block is sealed.
type SealProof struct {
	Seal *Attestation `json:"seal,omitempty"`
	// Ancestor leads from the partial block to the sealed header, unless it is that one.
	Ancestor *Ancestor `json:"ancestor,omitempty"`
	// Handovers lead to the seal's epoch.
	Handovers Handovers `json:"handovers,omitempty"`
}

// Verify checks the proof against the validators' keys. It accepts only the waivers that it is given, as in [Handovers.CheckWaivers].
func (p *SealProof) Verify(n *Network, at Position, waivers ...Hash) error {
	if err := n.VerifySupermajority(p.Seal, StageSeal); err != nil {
		return err
	}
	handovers, err := n.FollowHandovers(nil, p.Handovers, p.Seal.Epoch())
	if err != nil {
		return err
	}
	if hash, ok := p.HashAt(at.Seq); !ok || hash != at.Hash {
		return fmt.Errorf("%w: the seal does not cover partial block %d, %v", ErrProof, at.Seq, at.Hash)
	}
	return handovers.CheckWaivers(p.Seal.Epoch(), waivers)
}

// HashAt returns the hash that the sealed chain has at a seq, if the proof shows that. It checks no signature.
func (p *SealProof) HashAt(seq uint64) (Hash, bool) { return p.Seal.Header.hashAt(seq, p.Ancestor) }

// hashAt returns the hash at a seq of the chain that ends with the header. The path may be nil.
func (h *Header) hashAt(seq uint64, path *Ancestor) (Hash, bool) {
	switch {
	case seq == h.Seq:
		return h.Hash, true
	case path != nil && path.Seq == seq && path.Of(h):
		return path.Hash, true
	}
	return Hash{}, false
}

// ReportDigest returns what a validator of an ended chain signs to say that it has helped to seal no block after this seq, and has handed over to no committee after this one.
func ReportDigest(chainID Hash, pledged uint64, latest *Committee) Hash {
	begunBy := latest.BegunBy()
	return TagReport.Sum(chainID[:], be.AppendUint64(nil, pledged), begunBy[:])
}
