package chain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
)

// An Epoch numbers the committees of a chain, from 0 for that of the genesis.
// It is the top bits of every round and term, so all that a validator signs names its epoch.
type Epoch uint32

const (
	// MaxEpoch is the last epoch whose terms are all below MaxTerm.
	MaxEpoch = Epoch(MaxTerm>>8>>roundBits) - 1
	// roundBits gives each epoch rounds for 68 years.
	roundBits = 32
	// retirementSlots is how far beyond the end of its epoch the last slot of a retired key's sub-block may
	// lie. A lane accepts payments until it learns of the end, and these must not be dropped.
	retirementSlots = 4
)

// FirstRound returns the round with which the epoch begins.
func (e Epoch) FirstRound() Round { return Round(e) << roundBits }

// Epoch returns the epoch that the round belongs to.
func (r Round) Epoch() Epoch { return Epoch(r >> roundBits) }

// Epoch returns the epoch that the term belongs to.
func (t Term) Epoch() Epoch { return t.Round().Epoch() }

var (
	// ErrEpoch is wrapped by the next two. Neither means that the sender lied: it may just be ahead, or behind.
	ErrEpoch = errors.New("wrong epoch")
	// ErrUnknownEpoch means that the verifier must first learn of later epochs, with [Network.Follow].
	ErrUnknownEpoch = fmt.Errorf("%w: its validators are not known yet", ErrEpoch)
	// ErrEpochEnded means that the signers had no say at that place in the chain.
	ErrEpochEnded = fmt.Errorf("%w: its validators had been replaced", ErrEpoch)
)

// An EpochProof shows how an epoch began, to someone who knows the committee before it.
//
// The anchor's last header is the epoch's base, and is certified by that committee. For a [SetValidators], the
// headers start at the one with the act's receipt, and end the same block. For a [Restart] there is only the base.
// If nobody who is left has seen that locked, its certificate has no votes, and the consents take their place.
type EpochProof struct {
	Act *Act `json:"act"`
	// Succession leads from the genesis to the operators who approved the act.
	Succession []*Act `json:"succession,omitempty"`
	// Lane and Expiry complete the act's receipt. A restart has none, so they are zero, as are the index and the path.
	Lane   Validator `json:"lane"`
	Expiry Expiry    `json:"expiry"`
	ReceiptProof
	// Consents belong to a restart, by rising voter. With each, a validator of the new committee says that it has not gone beyond
	// the base, and has stopped there. The operators sign hours earlier, so only these show that the chain can still go on from it.
	Consents []Vote `json:"consents,omitempty"`
	// Submission is the signature of a restart's submitter, on the act and those consents.
	Submission Signature `json:"submission,omitzero"`
}

// Submit signs a restart with its consents, which makes it the proof of an epoch.
func (p *EpochProof) Submit(submitter PrivateKey) {
	p.Submission = submitter.Sign(p.submissionDigest())
}

func (p *EpochProof) checkSubmitter(digest Hash) error {
	if !p.Act.Change.(*Restart).Submitter.Verify(digest, p.Submission) {
		return fmt.Errorf("%w: the restart is not submitted with the key that it names", ErrUnauthorized)
	}
	return nil
}

func (p *EpochProof) submissionDigest() Hash {
	digest := p.Act.Digest()
	return TagSubmission.Sum(digest[:], appendVotes(nil, p.Consents))
}

// ConsentDigest returns what a validator signs to consent to the proof's restart.
func (p *EpochProof) ConsentDigest() Hash {
	digest := p.Act.Digest()
	return TagConsent.Sum(digest[:])
}

// RestartProof puts the act of a restart together with the header that it names. It has yet to be submitted.
func RestartProof(act *Act, succession []*Act, base Anchor) *EpochProof {
	return &EpochProof{Act: act, Succession: succession, ReceiptProof: ReceiptProof{Path: []Hash{}, Anchor: base}}
}

// UnlockedBase returns the anchor for a restart after a header that nobody is known to have a certificate for.
func UnlockedBase(h Header) Anchor {
	return Anchor{Headers: []Header{h}, Certificate: &Certificate{Ballot: h.Ballot(), Votes: []Vote{}}}
}

// verifyBase checks that a restart could go on from the anchor: it has one header, of this network, and is either certified or an [UnlockedBase].
func (n *Network) verifyBase(a *Anchor) error {
	switch {
	case len(a.Headers) != 1 || a.Certificate == nil:
		return fmt.Errorf("%w: a restart's base is one header with a certificate", ErrProof)
	case a.Certificate.ByRestart() && a.Certificate.Ballot == a.Headers[0].Ballot():
		return n.VerifyHeader(&a.Headers[0])
	}
	_, err := a.Verify(n)
	return err
}

// decision returns nil unless the proof has the form of one.
func (p *EpochProof) decision() *NewEpoch {
	if p == nil || p.Act == nil || p.Certificate == nil || len(p.Headers) == 0 {
		return nil
	}
	switch change := p.Act.Change.(type) {
	case *SetValidators:
		if len(p.Consents) == 0 && p.Submission == (Signature{}) {
			return &change.NewEpoch
		}
	case *Restart:
		// Nothing signs these fields, and a node could not read the proof back from its disk if they were out of range.
		if p.Lane == 0 && p.Expiry == 0 && p.Index == 0 && len(p.Path) == 0 {
			return &change.NewEpoch
		}
	}
	return nil
}

func (p *EpochProof) isRestart() bool {
	_, ok := p.Act.Change.(*Restart)
	return ok
}

// Forced reports whether the proof is that of a restart that accepts a loss.
func (p *EpochProof) Forced() bool { return p.isRestart() && p.Act.Change.(*Restart).AcceptLoss }

func (p *EpochProof) base() *Header { return &p.Headers[len(p.Headers)-1] }

// Append appends the proof.
func (p *EpochProof) Append(b []byte) []byte {
	b = appendSuccession(p.Act.Append(b), p.Succession)
	b = be.AppendUint32(be.AppendUint32(append(b, byte(p.Lane)), uint32(p.Expiry)), p.Index)
	b = AppendCount(b, len(p.Path))
	for i := range p.Path {
		b = append(b, p.Path[i][:]...)
	}
	b = AppendCount(b, len(p.Headers))
	for i := range p.Headers {
		b = p.Headers[i].Append(b)
	}
	if b = p.Certificate.Append(b); p.isRestart() {
		b = append(appendVotes(b, p.Consents), p.Submission[:]...)
	}
	return b
}

// Read reads what Append wrote. It checks no signature.
func (p *EpochProof) Read(d *Decoder) {
	*p = EpochProof{Act: new(Act)}
	p.Act.Read(d)
	p.Succession = readSuccession(d)
	p.Lane, p.Expiry, p.Index = readValidator(d), Expiry(d.Uint32()), d.Uint32()
	p.Path = make([]Hash, d.Count(maxPath, len(Hash{})))
	for i := range p.Path {
		d.Fill(p.Path[i][:])
	}
	p.Headers = make([]Header, d.Count(PartialsPerBlock, MinHeaderSize))
	for i := range p.Headers {
		p.Headers[i].Read(d)
	}
	p.Certificate = new(Certificate)
	p.Certificate.Read(d)
	if p.isRestart() {
		p.Consents = readVotes(d)
		d.Fill(p.Submission[:])
	}
}

// EpochProofs are the proofs of consecutive epochs.
type EpochProofs []*EpochProof

// Append appends the proofs.
func (list EpochProofs) Append(b []byte) []byte {
	b = AppendCount(b, len(list))
	for _, p := range list {
		b = p.Append(b)
	}
	return b
}

// Read reads what Append wrote.
func (list *EpochProofs) Read(d *Decoder) {
	*list = make(EpochProofs, d.Count(int(MaxEpoch), MinHeaderSize))
	for i := range *list {
		(*list)[i] = new(EpochProof)
		(*list)[i].Read(d)
	}
}

// PackedProofs are [EpochProofs] in the form that messages use. Disks never hold it.
//
// Each proof repeats the succession in the one before, so a list would grow as the square of the chain's age.
// In a packed list a flag before each proof says that it holds only the acts which it adds.
type PackedProofs struct{ Proofs EpochProofs }

const (
	// packFrom is how many acts a list of proofs must repeat to be packed. Any other keeps the form that every build reads.
	packFrom = 256
	// packedList is added to the count of a packed list.
	packedList = 1 << 31
)

// Pack appends the list as [PackedProofs].
func (list EpochProofs) Pack(b []byte) []byte {
	same := func(x, y *Act) bool { return x == y || bytes.Equal(x.Append(nil), y.Append(nil)) }
	packed, repeats := be.AppendUint32(b, packedList+uint32(len(list))), 0
	var previous []*Act
	for _, p := range list {
		short := *p
		adds := len(previous) <= len(p.Succession) && slices.EqualFunc(previous, p.Succession[:len(previous)], same)
		if adds {
			short.Succession, repeats = p.Succession[len(previous):], repeats+len(previous)
		}
		packed, previous = short.Append(AppendBool(packed, adds)), p.Succession
	}
	if repeats < packFrom {
		return list.Append(b)
	}
	return packed
}

// Append appends the binary form.
func (m PackedProofs) Append(b []byte) []byte { return m.Proofs.Pack(b) }

// Read reads what Append wrote, packed or not.
func (m *PackedProofs) Read(d *Decoder) {
	count, repeats := d.Uint32(), 0
	packed := count >= packedList
	count %= packedList
	d.Require(count <= uint32(MaxEpoch), "too many items")
	var succession []*Act // The proofs share its array, so that a short message cannot stand for a large value.
	for m.Proofs = (EpochProofs{}); count > 0 && !d.Failed(); count-- {
		if !packed || !d.Bool() {
			succession = nil
		}
		p := new(EpochProof)
		p.Read(d)
		succession, repeats = append(succession, p.Succession...), repeats+len(succession)
		p.Succession, m.Proofs = slices.Clip(succession), append(m.Proofs, p)
	}
	d.Require(!packed || repeats >= packFrom, "a list that need not be packed")
}

// Committees returns those of all the epochs that led to the latest, from the genesis on. The caller must not change the list.
func (n *Network) Committees() []*Committee { return n.committees }

// CommitteeOf returns an epoch's committee, or nil if it is unknown, or a restart has skipped or undone it.
func (n *Network) CommitteeOf(epoch Epoch) *Committee {
	if at, err := n.find(epoch); err == nil {
		return n.committees[at]
	}
	return nil
}

// Until returns the network as it was known during an epoch.
func (n *Network) Until(epoch Epoch) *Network {
	later := slices.IndexFunc(n.committees, func(c *Committee) bool { return c.Epoch > epoch })
	if later < 0 {
		return n
	}
	return n.endingWith(n.committees[:later])
}

// LastRestart returns the committee of the latest epoch that began with a restart, or nil.
func (n *Network) LastRestart() *Committee {
	for _, c := range slices.Backward(n.committees) {
		if c.Restarted() {
			return c
		}
	}
	return nil
}

// ForcedSince reports whether a forced restart has followed an epoch.
func (n *Network) ForcedSince(epoch Epoch) bool {
	return slices.ContainsFunc(n.committees, func(c *Committee) bool { return c.Epoch > epoch && c.Forced() })
}

// HasBegun reports whether the latest epoch stands: either no restart began it, or the certificate, which may be nil, has its validators' votes.
// Until a restart has locked a partial block, the chain may go on without it.
func (n *Network) HasBegun(c *Certificate) bool {
	return !n.Restarted() || c != nil && !c.ByRestart() && c.Term.Epoch() == n.Epoch && n.VerifyCertificate(c) == nil
}

// LeftBehind yields each validator that a restart or a change has removed, moved or given a new key, with the network as it was until then.
func (n *Network) LeftBehind() iter.Seq2[*Network, Validator] {
	return func(yield func(*Network, Validator) bool) {
		for i, c := range n.committees[1:] {
			before := n.endingWith(n.committees[:i+1])
			for _, v := range before.Voters() {
				if before.Seats[v] != c.Seats[v] && !yield(before, v) {
					return
				}
			}
		}
	}
}

// ForcedAfter returns the first committee that a forced restart has begun after a later partial block than this seq, or nil.
//
// That restart may have chosen between the sides of a fork, and the certificates of both stay valid below its base.
// So only an [Ancestor] of that base shows that a partial block was kept.
func (n *Network) ForcedAfter(seq uint64) *Committee {
	for _, c := range n.committees {
		if c.Forced() && c.Base.Seq > seq {
			return c
		}
	}
	return nil
}

// restartAfter returns the committee that a restart has begun after a partial block, or nil.
func (n *Network) restartAfter(base Hash) *Committee {
	for _, c := range n.committees {
		if c.Restarted() && c.Base.Hash == base {
			return c
		}
	}
	return nil
}

// Certified returns the ballot of a lock, or that which its restart names as [Restart.Certified] if it has no votes.
func (n *Network) Certified(lock *Certificate) Ballot {
	if restart := n.restartAfter(lock.Hash); restart != nil && lock.ByRestart() {
		return cmp.Or(restart.Proof.Act.Change.(*Restart).Certified, lock.Ballot)
	}
	return lock.Ballot
}

func (n *Network) find(epoch Epoch) (at int, err error) {
	at, found := slices.BinarySearchFunc(n.committees, epoch, func(c *Committee, e Epoch) int { return cmp.Compare(c.Epoch, e) })
	switch {
	case found:
		return at, nil
	case epoch > n.Epoch:
		return 0, fmt.Errorf("epoch %d: %w", epoch, ErrUnknownEpoch)
	}
	return 0, fmt.Errorf("epoch %d: %w", epoch, ErrEpochEnded)
}

// CommitteeFor returns the committee that has the say on a partial block in a term. It fails
// with an [ErrEpoch] if that epoch is unknown, or if the partial block lies outside it.
func (n *Network) CommitteeFor(term Term, seq uint64, hash Hash) (*Committee, error) {
	at, err := n.find(term.Epoch())
	if err != nil {
		return nil, err
	}
	c := n.committees[at]
	if at > 0 && seq <= c.Base.Seq {
		return nil, fmt.Errorf("%w: partial block %d is before epoch %d", ErrSignature, seq, c.Epoch)
	}
	if at+1 < len(n.committees) {
		if last := &n.committees[at+1].Base; seq > last.Seq || seq == last.Seq && hash != last.Hash {
			return nil, fmt.Errorf("partial block %d of epoch %d: %w", seq, c.Epoch, ErrEpochEnded)
		}
	}
	return c, nil
}

// OwnerOf returns the key that must have signed a sub-block: that of its lane, in the epoch in which its mark was issued.
func (n *Network) OwnerOf(sub *SubBlock) (PublicKey, error) {
	at, err := n.find(Round(sub.Mark.Epoch).Epoch())
	if err != nil {
		return PublicKey{}, err
	}
	if sub.Chain != n.ID || !n.committees[at].Has(sub.Lane) {
		return PublicKey{}, fmt.Errorf("%w: a sub-block of another chain, or of no lane", ErrSignature)
	}
	return n.committees[at].Key(sub.Lane), nil
}

// VerifyOwner checks the signature of a sub-block's owner, but not those of its payers.
func (n *Network) VerifyOwner(sub *SubBlock) error {
	owner, err := n.OwnerOf(sub)
	if err == nil && !owner.Verify(sub.ID, sub.Signature) {
		err = fmt.Errorf("%w on a sub-block of lane %d", ErrSignature, sub.Lane)
	}
	return err
}

// Admits reports whether a partial block of the epoch may include the sub-block, as far as its owner's key goes.
func (n *Network) Admits(sub *SubBlock, epoch Epoch) bool {
	issued := Round(sub.Mark.Epoch).Epoch()
	key, err := n.OwnerOf(sub)
	if err != nil || issued > epoch {
		return false
	}
	if now := n.CommitteeOf(epoch); now != nil && now.Key(sub.Lane) == key {
		return true
	}
	retired := slices.IndexFunc(n.committees, func(c *Committee) bool { return c.Epoch > issued && c.Key(sub.Lane) != key })
	return retired >= 0 && sub.LastSlot <= n.committees[retired].Base.Slot+retirementSlots
}

// ProofsAfter returns what someone who knows of the given epoch needs to follow us.
// After a restart that is every proof, since they may know the epochs of an abandoned branch.
func (n *Network) ProofsAfter(known Epoch) (proofs EpochProofs) {
	if restart := n.LastRestart(); restart != nil && restart.Epoch > known {
		known = 0
	}
	for _, c := range n.committees {
		if c.Epoch > known {
			proofs = append(proofs, c.Proof)
		}
	}
	return proofs
}

// EditsAfter returns the edits that lead from an epoch's committee to the latest, in order.
func (n *Network) EditsAfter(epoch Epoch) (edits []Edit) {
	for _, c := range n.committees {
		if c.Epoch > epoch {
			edits = append(edits, c.Proof.decision().Edits...)
		}
	}
	return edits
}

// Follow returns the network that the proofs lead to, or n itself if they do not lead beyond it. Their epochs must rise. They may
// repeat epochs that n has, and never replace one.
func (n *Network) Follow(proofs ...*EpochProof) (*Network, error) {
	return n.FollowFrom(Ballot{}, proofs...)
}

// FollowFrom is Follow for someone who has verified a lock.
//
// A restart claims that nothing was locked beyond its base. A later lock disproves that: its validators have begun a fork.
// A past forced restart made no such claim. Whoever follows it learns that their lock was left out.
func (n *Network) FollowFrom(lock Ballot, proofs ...*EpochProof) (*Network, error) {
	next, err := n.follow(proofs)
	if err != nil || next == n {
		return next, err
	}
	if c := next.committees[len(n.committees)]; c.Restarted() && !c.Forced() && lock.Term.Epoch() == n.Epoch && lock.Seq >= c.Base.Seq && lock.Hash != c.Base.Hash {
		return nil, fmt.Errorf("%w: the restart would undo partial block %d", ErrEpochEnded, lock.Seq)
	}
	return next, nil
}

func (n *Network) follow(proofs []*EpochProof) (*Network, error) {
	if slices.ContainsFunc(proofs, func(p *EpochProof) bool { return p.decision() == nil }) {
		return nil, fmt.Errorf("%w: it is not the proof of an epoch", ErrProof)
	}
	for i := 1; i < len(proofs); i++ {
		if proofs[i].decision().Epoch <= proofs[i-1].decision().Epoch {
			return nil, fmt.Errorf("%w: the epochs do not rise", ErrProof)
		}
	}
	if len(proofs) == 0 || proofs[len(proofs)-1].decision().Epoch <= n.Epoch {
		return n, nil
	}
	next := n
	for _, p := range proofs {
		epoch := p.decision().Epoch
		if next.has(p) {
			continue
		}
		var err error
		if next, err = next.with(p); err == nil && p.isRestart() {
			err = next.checkConsents()
		}
		if err != nil {
			return nil, fmt.Errorf("the proof of epoch %d: %w", epoch, err)
		}
	}
	if !slices.Contains(next.committees, n.Committee) {
		return nil, fmt.Errorf("%w: the proofs are of another branch than our epoch %d", ErrEpochEnded, n.Epoch)
	}
	return next, nil
}

// has reports whether the proof is that of one of n's epochs.
func (n *Network) has(p *EpochProof) bool {
	known := n.CommitteeOf(p.decision().Epoch)
	return known != nil && known.Base.Hash == p.base().Hash && known.BegunBy() == p.Act.Digest()
}

// Overrules reports whether the operators once chose this branch over any restart into the
// epoch on another. Before [Rules.OneHistory] they could, by a later forced restart or by a change that says so.
func (n *Network) Overrules(epoch Epoch) bool {
	return slices.ContainsFunc(n.committees[1:], func(c *Committee) bool {
		if change, ok := c.Proof.Act.Change.(*SetValidators); ok {
			return change.Overrules >= max(epoch, 1)
		}
		return c.Forced() && c.Epoch > epoch
	})
}

// with returns the network in which the proof's epoch directly follows that of its base.
func (n *Network) with(p *EpochProof) (*Network, error) {
	at, err := n.find(p.base().Term.Epoch())
	if err != nil {
		return nil, err
	}
	before := n.Until(n.committees[at].Epoch)
	if err := before.CheckApproval(p.Act, p.decision(), p.Succession); err != nil {
		return nil, err
	}
	seats, err := before.checkBase(p)
	if err != nil {
		return nil, err
	}
	c := p.decision().After(before.Committee, seats)
	c.Base, c.Proof, c.GuardedFrom, c.inherited = *p.base(), p, before.GuardedFrom, before.inherited
	if !before.Protocol.Rules().RequestsPaidOnce {
		c.GuardedFrom = c.Base.Slot + 1
	}
	if c.CountedFrom = before.CountedFrom; !before.Protocol.Rules().CapsRefunds {
		c.CountedFrom = max(c.CountedFrom, c.Base.Slot+1)
	}
	c.prepare()
	return n.endingWith(append(slices.Clip(before.committees), c)), nil
}

// missingConsents says why the consents of these validators are not enough for the latest epoch's restart, or returns nil.
//
// Each validator that keeps its key must consent, or it might be part of a chain that has moved on, or be gone.
// Those with new keys may still be rebuilding their hosts, so long as the others are a majority, and so can run without them.
func (n *Network) missingConsents(consents []Vote) error {
	previous := n.committees[len(n.committees)-2]
	missing := slices.DeleteFunc(n.Voters(), func(v Validator) bool {
		return n.Key(v) != previous.Key(v) || slices.ContainsFunc(consents, func(c Vote) bool { return c.Voter == v })
	})
	if len(missing) > 0 {
		return fmt.Errorf("the restart keeps validators %d, and needs their consent", missing)
	}
	if len(consents) < n.Quorum() {
		return fmt.Errorf("the restart needs the consent of %d of its %d validators, and has %d", n.Quorum(), n.Members(), len(consents))
	}
	return nil
}

func (n *Network) checkConsents() error {
	if err := n.missingConsents(n.Proof.Consents); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return cmp.Or(n.Proof.checkSubmitter(n.Proof.submissionDigest()), n.verifyVotes(n.Proof.ConsentDigest(), n.Proof.Consents))
}

// CheckApproval checks that the operators have signed an act that begins an epoch. So validators alone can never choose their successors.
func (n *Network) CheckApproval(act *Act, decision *NewEpoch, succession []*Act) error {
	if act.Chain != n.ID || n.Proof != nil && !Succeeds(succession, n.Proof.Succession) {
		return fmt.Errorf("%w: it is for another chain, or by operators who had been replaced", ErrUnauthorized)
	}
	operators, err := n.OperatorsAfter(succession)
	if err != nil {
		return err
	}
	if SuccessionHash(succession) != decision.Succession {
		return fmt.Errorf("%w: it was drafted under other operators than those that the proof leads to", ErrUnauthorized)
	}
	return (&Governance{Operators: operators}).Authorize(act)
}

// checkBase checks that the latest epoch ended where the proof says, and returns the seats of the next.
func (n *Network) checkBase(p *EpochProof) (seats []Seat, err error) {
	switch change := p.Act.Change.(type) {
	case *Restart:
		if err = n.verifyBase(&p.Anchor); err == nil && p.base().Position() != change.After {
			err = fmt.Errorf("%w: it has another header than the act names", ErrProof)
		}
		if err == nil {
			seats, err = change.Seats(n.Committee)
		}
	case *SetValidators:
		receipt := p.Act.Payment(p.Lane, p.Expiry).Unexecuted()
		receipt.Outcome = Paid
		if _, err = p.ReceiptProof.Verify(n, &receipt); err == nil && (!p.base().Closes || p.base().Block != p.Headers[0].Block) {
			err = fmt.Errorf("%w: its headers do not end with the act's block", ErrProof)
		}
		if err == nil {
			seats, err = change.Seats(n.Committee)
		}
	}
	return seats, err
}

// endingWith returns the network of the same genesis that has these committees.
func (n *Network) endingWith(committees []*Committee) *Network {
	next := &Network{Genesis: n.Genesis, ID: n.ID, Committee: committees[len(committees)-1], Successor: n.Successor, committees: committees}
	for _, seat := range next.Seats {
		next.Validators = append(next.Validators, seat.Key)
	}
	return next
}
