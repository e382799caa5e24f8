// Package successor decides what the successor of an ended chain keeps of one node's folder, and what that would lose of the others'.
//
// The package is pure.
package successor

import (
	"fmt"
	"io"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// oldestProtocol is the lowest version in which a successor begins. It is the first with [chain.Rules.OneHistory].
const oldestProtocol chain.Protocol = 3

// A Source is the folder of a stopped node, from which a successor is drafted.
type Source struct {
	replica *replica.Writer
	base    *replica.Executed
	// rank is as in Standing.
	rank chain.Ballot
}

// From chooses the base. It is the end of a validator's log, since validators that are lost may have called all of that final.
// LastTerm is that of the log's last entry, or 0.
func From(r *replica.Writer, s *store.Store, lastTerm chain.Term) *Source {
	source := &Source{replica: r, base: r.Locked()}
	for next := r.At(source.Base().Seq + 1); next != nil && source.mayKeep(next, s); next = r.At(next.Header.Seq + 1) {
		source.base = next
	}
	source.rank = source.Base().Ballot()
	if lock := r.LatestLock(); lock != nil {
		source.rank.Term = max(source.rank.Term, lock.Certificate.Term)
	}
	if source.base == r.Head() {
		source.rank.Term = max(source.rank.Term, lastTerm)
	}
	return source
}

// mayKeep judges a partial block that no majority is known to have voted for. So nobody vouches for its payers' signatures, which a
// read node does not even hold. Nor may it replace the operators, since those who have ended the chain must name its successor.
func (s *Source) mayKeep(partial *replica.Executed, disk *store.Store) bool {
	network := s.replica.Epochs.Branch() // A later epoch may have begun on another side of a fork.
	row, _ := disk.Get(store.Wholes, partial.Header.Seq)
	whole, err := chain.Decode[chain.Whole](row)
	if err != nil || whole.Hash != partial.Header.Hash || network.VerifyHeader(&whole.Header) != nil {
		return false
	}
	var batch chain.Batch
	for _, sub := range whole.SubBlocks {
		owner, err := network.OwnerOf(sub)
		if err != nil {
			return false
		}
		sub.AddTo(&batch, owner)
	}
	return batch.Verify() && len(partial.Governance().Succession) == len(s.base.Governance().Succession)
}

// Base returns the last partial block that the successor keeps.
func (s *Source) Base() *chain.Header { return &s.base.Header }

// Terms are what the operators decide about a successor.
type Terms struct {
	// End is the signed act. Appointments are as in [chain.Appoint].
	End          *chain.Act
	Appointments []*chain.Act
	Validators   []chain.PublicKey
	// Nonce must be random.
	Nonce chain.Hash
}

// Draft writes the successor's first ledger, and returns its network, which has yet to be signed. The replica is of no use afterwards.
func (s *Source) Draft(terms Terms, inheritance io.Writer) (*chain.Network, error) {
	parent, executed := s.replica.Network(), s.replica.Epochs.Succession()
	end := chain.EndProof{Act: terms.End, Succession: chain.Appoint(executed, terms.Appointments)}
	if err := parent.VerifyEnd(&end, executed); err != nil {
		return nil, fmt.Errorf("the end of the chain: %w", err)
	}
	operators, err := parent.OperatorsAfter(end.Succession)
	if err != nil {
		return nil, err
	}
	governance := inherited(*s.base.Governance(), operators)
	manifest, closed, err := s.replica.Bequeath(s.base, governance, inheritance)
	if err != nil {
		return nil, err
	}
	root, _ := manifest.Root(s.Base().Hash)
	next := parent.Genesis
	next.Unit, next.RecordLimit, next.BeginBy = governance.Unit, governance.RecordLimit, 0
	if next.ServesFrom = 0; parent.OldestClient < parent.Protocol {
		next.ServesFrom = parent.OldestClient
	}
	next = next.InVersion(max(parent.Protocol, oldestProtocol)) // Only the operators switch, since that can shut programs out.
	next.Validators, next.Operators = terms.Validators, operators
	next.Supply, next.Reserve, next.FreeAccountsPerDay = governance.Supply, governance.Reserve, governance.FreeAccountsPerDay
	next.Parent = &chain.ParentChain{Chain: parent.ID, Genesis: parent.Genesis, Base: *s.Base(), Ledger: root, Closed: closed, Nonce: terms.Nonce, End: &end}
	return chain.NewNetwork(next)
}

// inherited returns the successor's first governance state. Changes of its operators and its validators count from its own genesis.
// The other subjects keep their versions, so that an issuer can tell which of its acts were kept.
func inherited(g chain.Governance, operators []chain.PublicKey) *chain.Governance {
	g.Operators, g.Succession = operators, nil
	g.Versions = slices.DeleteFunc(slices.Clone(g.Versions), func(v chain.SubjectVersion) bool { return !chain.IsInherited(v.Subject) })
	return &g
}
