package chain

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// A Genesis defines a network. It holds public facts only, and its hash is the chain id.
type Genesis struct {
	Name       string      `json:"name"`
	Validators []PublicKey `json:"validators"`
	// BeginsIn is the version of the protocol in epoch 0, or 0 for FirstProtocol.
	BeginsIn Protocol `json:"protocol,omitzero"`
	// ServesFrom is the [Committee.OldestClient] of epoch 0, or 0 if that is its version.
	ServesFrom Protocol `json:"oldest_client,omitzero"`
	// BeginBy, if not 0, is the time from which validators refuse a first start. Founders that have been rebuilt hold just what new ones do.
	BeginBy Expiry `json:"begin_by,omitzero"`
	// Accounts is the number of opening accounts, and Supply the sum of their balances.
	Accounts uint64 `json:"accounts"`
	Supply   Amount `json:"supply"`
	// FileHash is the plain SHA-256 of the file that lists them, and AccountsHash covers FileHash, BeginsIn, ServesFrom, Unit, BeginBy and RecordLimit.
	// A genesis that names no version has the file's hash in AccountsHash. [Genesis.WithFile] sets both.
	AccountsHash Hash `json:"accounts_hash"`
	FileHash     Hash `json:"file_hash,omitzero"`
	// Currency is the code of the money, such as EUR. It is only a label.
	Currency string `json:"currency"`
	// Unit, Reserve, FreeAccountsPerDay and Operators are the first values of those in [Governance].
	Unit               Amount      `json:"unit,omitzero"`
	Reserve            Amount      `json:"reserve"`
	FreeAccountsPerDay uint32      `json:"free_accounts_per_day"`
	Operators          []PublicKey `json:"operators,omitempty"`
	// RecordLimit is likewise, from version 5 of the protocol.
	RecordLimit RecordLimit `json:"record_limit,omitzero"`
	// Parent is set in a successor. Its opening accounts are then the parent's, and Supply is that of the ledger which it takes over.
	Parent *ParentChain `json:"parent,omitempty"`
}

// WithFile returns the genesis whose file of opening accounts has this SHA-256.
func (g Genesis) WithFile(sum Hash) Genesis {
	g.AccountsHash, g.FileHash = sum, Hash{}
	if g.BeginsIn != 0 {
		covered := be.AppendUint32(sum[:], packVersions(g.BeginsIn, g.ServesFrom))
		if g.Unit != 0 {
			covered = be.AppendUint64(covered, uint64(g.Unit))
		}
		if g.BeginBy != 0 {
			covered = be.AppendUint32(covered, uint32(g.BeginBy))
		}
		if g.RecordLimit != 0 { // The byte keeps it from being read as a unit.
			covered = be.AppendUint64(append(covered, 1), uint64(g.RecordLimit))
		}
		g.AccountsHash, g.FileHash = TagGenesis.Sum(covered), sum
	}
	return g
}

// InVersion returns the genesis that has the same opening accounts, and begins in another version of the protocol.
func (g Genesis) InVersion(version Protocol) Genesis {
	g.BeginsIn = version
	return g.WithFile(cmp.Or(g.FileHash, g.AccountsHash))
}

// HasFile reports whether the file of opening accounts has this SHA-256.
func (g Genesis) HasFile(sum Hash) bool { return g.WithFile(sum).AccountsHash == g.AccountsHash }

var currencyCode = regexp.MustCompile(`^[A-Z0-9]{0,12}$`)

// A Network is a checked genesis, and the epochs that are known to have followed it. It is all that anyone needs
// to verify what the validators sign. It never changes: [Network.Follow] returns one that knows more.
type Network struct {
	Genesis
	ID Hash
	// Committee is that of the latest epoch, and Validators has its keys, by seat. Genesis.Validators has those of epoch 0.
	*Committee
	Validators []PublicKey
	// Successor is set once the chain is known to have one: see [Network.SucceededBy].
	Successor *Network

	committees []*Committee
}

// NewNetwork checks a genesis and derives its chain id.
func NewNetwork(g Genesis) (*Network, error) {
	if len(g.Validators) == 0 || len(g.Validators) > MaxValidators {
		return nil, fmt.Errorf("a genesis needs 1 to %d validators, not %d", MaxValidators, len(g.Validators))
	}
	if !currencyCode.MatchString(g.Currency) {
		return nil, fmt.Errorf("a currency's code must be at most 12 capital letters and digits, such as EUR, not %q", g.Currency)
	}
	if err := checkOperators(g.Operators); err != nil {
		return nil, err
	}
	if g.BeginsIn != 0 && !g.HasFile(g.FileHash) {
		return nil, errors.New("the genesis's accounts_hash does not cover its protocol and file_hash")
	}
	first := &Committee{Protocol: max(g.BeginsIn, FirstProtocol), CountedFrom: g.countedFrom(), inherited: g.InheritedSlot()}
	first.OldestClient = cmp.Or(g.ServesFrom, first.Protocol)
	if err := cmp.Or(checkVersions(first.Protocol, g.ServesFrom), first.ServesThisCode()); err != nil {
		return nil, err
	}
	if g.BeginBy != 0 && !first.Protocol.Rules().DatedGenesis {
		return nil, fmt.Errorf("in version %d of the protocol a genesis has no last day to begin", first.Protocol)
	}
	if g.RecordLimit != 0 && !first.Protocol.Rules().SettableRecordLimit {
		return nil, fmt.Errorf("in version %d of the protocol the limit on records is fixed", first.Protocol)
	} else if err := RecordLimit(g.RecordLimit.Bytes()).Check(); err != nil {
		return nil, err
	}
	if g.Unit != 0 && !first.Protocol.Rules().Units {
		return nil, fmt.Errorf("in version %d of the protocol a currency has no smallest unit", first.Protocol)
	} else if err := CheckUnit(max(g.Unit, 1)); err != nil {
		return nil, err
	}
	b := AppendCount(append(AppendCount(nil, len(g.Name)), g.Name...), len(g.Validators))
	for i, key := range g.Validators {
		if slices.Index(g.Validators, key) != i {
			return nil, errors.New("the genesis lists one validator's key twice")
		}
		if err := key.Check(); err != nil {
			return nil, err
		}
		b, first.Seats = append(b, key[:]...), append(first.Seats, Seat{Key: key})
	}
	b = be.AppendUint64(be.AppendUint64(b, g.Accounts), uint64(g.Supply))
	b = append(append(append(b, g.AccountsHash[:]...), byte(len(g.Currency))), g.Currency...)
	b = appendKeys(be.AppendUint32(be.AppendUint64(b, uint64(g.Reserve)), g.FreeAccountsPerDay), g.Operators)
	if g.Parent != nil {
		var err error
		if b, err = g.Parent.appendIdentity(b); err != nil {
			return nil, err
		}
	}
	n := &Network{Genesis: g, ID: TagGenesis.Sum(b)}
	first.Base = n.Origin().Header
	first.prepare()
	return n.endingWith([]*Committee{first}), nil
}

// Origin returns the partial block that every chain starts from. It closes
// block 0, is final by definition, and is never signed or encoded.
func (n *Network) Origin() *Partial {
	return &Partial{
		Header: Header{Part: PartialsPerBlock, Closes: true, Term: Round(0).Term(0), Index: 1, Hash: n.ID},
		Marks:  make([]Mark, len(n.Genesis.Validators)),
	}
}

// VerifyHeader checks a header's hash, that it lies within its term's epoch, and that the term's proposer signed it.
func (n *Network) VerifyHeader(h *Header) error {
	c, err := n.CommitteeFor(h.Term, h.Seq, h.Hash)
	switch {
	case err != nil:
		return err
	case h.Hash != h.sum() || !c.Has(h.Proposer()) || !c.Key(h.Proposer()).Verify(h.digest(n.ID), h.Signature):
		return fmt.Errorf("%w on partial block %d", ErrSignature, h.Seq)
	case c.Epoch < n.Epoch && h.Slot > n.committees[slices.Index(n.committees, c)+1].Base.Slot:
		return fmt.Errorf("partial block %d is dated after epoch %d: %w", h.Seq, c.Epoch, ErrEpochEnded)
	case c.Epoch > 0 && h.Seq == c.Base.Seq+1 && h.Parent != c.Base.Hash:
		return fmt.Errorf("%w: epoch %d begins after another partial block", ErrLink, c.Epoch)
	}
	return nil
}

// VerifyCertificate checks that a majority of distinct validators of the ballot's epoch signed it, and that it lies within that epoch.
// If it has no votes, it must name the base of a restart, or that of the successor.
func (n *Network) VerifyCertificate(c *Certificate) error {
	if c.ByRestart() {
		if n.Successor != nil && c.Ballot == n.Successor.Parent.Base.Ballot() {
			return nil
		}
		if restart := n.restartAfter(c.Hash); restart == nil || c.Ballot != restart.Base.Ballot() {
			return fmt.Errorf("%w: partial block %d has no votes, and no known restart keeps it", ErrEpoch, c.Seq)
		}
		return nil
	}
	committee, err := n.CommitteeFor(c.Term, c.Seq, c.Hash)
	if err != nil {
		return err
	}
	if len(c.Votes) < committee.Quorum() {
		return fmt.Errorf("%w: %d votes are no majority of %d", ErrSignature, len(c.Votes), committee.Members())
	}
	if err := committee.verifyVotes(n.VoteDigest(c.Ballot), c.Votes); err != nil {
		return fmt.Errorf("%w in the certificate for partial block %d", err, c.Seq)
	}
	return nil
}

// VoteDigest returns what the validators of a ballot's epoch sign to vote for it.
func (n *Network) VoteDigest(b Ballot) Hash {
	return b.Digest(cmp.Or(n.CommitteeOf(b.Term.Epoch()), n.committees[0]).VoteScope(n.ID))
}

// verifyVotes checks that distinct validators, in rising order, have signed the digest.
func (c *Committee) verifyVotes(digest Hash, votes []Vote) error {
	var batch Batch
	for i, vote := range votes {
		if !c.Has(vote.Voter) || i > 0 && vote.Voter <= votes[i-1].Voter {
			return fmt.Errorf("%w: unknown or repeated voter %d", ErrSignature, vote.Voter)
		}
		batch.Add(c.Key(vote.Voter), digest, vote.Signature)
	}
	if !batch.Verify() {
		return ErrSignature
	}
	return nil
}
