package chain

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// A Genesis defines a network. It holds public facts only, and its hash is the chain id.
type Genesis struct {
	Name       string      `json:"name"`
	Validators []PublicKey `json:"validators"`
	// Accounts is the number of opening accounts, Supply the sum of their balances,
	// and AccountsHash the plain SHA-256 of the file that lists them.
	Accounts     uint64 `json:"accounts"`
	Supply       Amount `json:"supply"`
	AccountsHash Hash   `json:"accounts_hash"`
	// Currency is the code of the money, such as EUR. It is only a label.
	Currency string `json:"currency"`
	// Reserve and Operators are the first values of those in [Governance].
	Reserve   Amount      `json:"reserve"`
	Operators []PublicKey `json:"operators,omitempty"`
}

var currencyCode = regexp.MustCompile(`^[A-Z0-9]{0,12}$`)

// A Network is a checked genesis. It is all that anyone needs to verify what the validators sign.
type Network struct {
	Genesis
	ID Hash

	voters []preparedKey
}

// NewNetwork checks a genesis and derives its chain id.
func NewNetwork(g Genesis) (*Network, error) {
	if len(g.Validators) == 0 || len(g.Validators) > MaxValidators {
		return nil, fmt.Errorf("a genesis needs 1 to %d validators, not %d", MaxValidators, len(g.Validators))
	}
	if !currencyCode.MatchString(g.Currency) {
		return nil, fmt.Errorf("a currency's code is at most 12 capital letters and digits, such as EUR, not %q", g.Currency)
	}
	if err := checkOperators(g.Operators); err != nil {
		return nil, err
	}
	voters := make([]preparedKey, len(g.Validators))
	b := AppendCount(append(AppendCount(nil, len(g.Name)), g.Name...), len(g.Validators))
	for i, key := range g.Validators {
		if slices.Index(g.Validators, key) != i {
			return nil, errors.New("the genesis lists one validator's key twice")
		}
		b, voters[i] = append(b, key[:]...), key.prepare()
	}
	b = be.AppendUint64(be.AppendUint64(b, g.Accounts), uint64(g.Supply))
	b = append(append(append(b, g.AccountsHash[:]...), byte(len(g.Currency))), g.Currency...)
	b = appendKeys(be.AppendUint64(b, uint64(g.Reserve)), g.Operators)
	return &Network{Genesis: g, ID: TagGenesis.Sum(b), voters: voters}, nil
}

// Size returns the number of validators.
func (n *Network) Size() int { return len(n.Validators) }

// Quorum returns the smallest majority.
func (n *Network) Quorum() int { return n.Size()/2 + 1 }

// Has reports whether v is one of the network's validators.
func (n *Network) Has(v Validator) bool { return int(v) < n.Size() }

// Origin returns the partial block that every chain starts from. It closes
// block 0, is final by definition, and is never signed or encoded.
func (n *Network) Origin() *Partial {
	return &Partial{
		Header: Header{Part: PartialsPerBlock, Closes: true, Term: Round(0).Term(0), Index: 1, Hash: n.ID},
		Marks:  make([]Mark, n.Size()),
	}
}

// VerifyHeader checks a header's hash, and that its term's proposer signed it.
func (n *Network) VerifyHeader(h *Header) error {
	if h.Hash != h.sum() || !n.Has(h.Proposer()) || !n.Validators[h.Proposer()].Verify(h.digest(n.ID), h.Signature) {
		return fmt.Errorf("%w on partial block %d", ErrSignature, h.Seq)
	}
	return nil
}

// VerifyCertificate checks that a majority of distinct validators signed the ballot.
func (n *Network) VerifyCertificate(c *Certificate) error {
	if len(c.Votes) < n.Quorum() {
		return fmt.Errorf("%w: %d votes are no majority of %d", ErrSignature, len(c.Votes), n.Size())
	}
	var batch Batch
	digest := c.Digest(n.ID)
	for i, vote := range c.Votes {
		if !n.Has(vote.Voter) || i > 0 && vote.Voter <= c.Votes[i-1].Voter {
			return fmt.Errorf("%w: unknown or repeated voter %d", ErrSignature, vote.Voter)
		}
		batch.addPrepared(n.voters[vote.Voter], digest, vote.Signature)
	}
	if !batch.Verify() {
		return fmt.Errorf("%w in the certificate for partial block %d", ErrSignature, c.Seq)
	}
	return nil
}
