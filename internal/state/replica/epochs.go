package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// The reasons why a node cannot follow the latest epoch.
var (
	// ErrAbandoned means that an epoch has begun on another side of a fork.
	ErrAbandoned = errors.New("this node is on an abandoned branch of the chain")
	ErrOutdated  = errors.New("this node's program is too old")
)

// Epochs holds the committees that the node knows of, and any consents to restarts. Their proofs certify
// themselves, so it may know of epochs that its own chain has yet to reach.
type Epochs struct {
	*folder
	chain  *Chain
	forks  *Forks
	ending *Ending

	// mu is held to learn.
	mu     sync.Mutex
	latest atomic.Pointer[knownEpochs]
	// syncedLock is the seq that SyncedLock last returned.
	syncedLock atomic.Uint64
	consents   consents
	abandoned  abandonment
}

type knownEpochs struct {
	network    *chain.Network
	superseded chan struct{}
}

// EndsEpoch reports whether the partial block closes a block in which the validators were changed.
// Only the next epoch's validators may build on it, and only once it is locked.
func (e *Executed) EndsEpoch() bool { return e.Header.Closes && e.Ending() != nil }

// Ending returns the change of validators that has executed in this partial block's epoch, up to it, or nil.
func (e *Executed) Ending() *chain.SetValidators { return e.Governance().Ending(e.Header.Term.Epoch()) }

// Network returns the genesis, with all the epochs that the node knows of.
func (c *Chain) Network() *chain.Network { return c.Epochs.network() }

func (ep *Epochs) network() *chain.Network { return ep.latest.Load().network }

// WatchNetwork is like Network, and also returns a channel that is closed when the node knows more.
func (c *Chain) WatchNetwork() (*chain.Network, <-chan struct{}) {
	known := c.Epochs.latest.Load()
	return known.network, known.superseded
}

// Branch returns the epochs of the node's own chain, up to its head. They verify that chain even if a restart has abandoned it.
func (ep *Epochs) Branch() *chain.Network {
	epoch := ep.chain.head.Load().Header.Term.Epoch()
	return ep.networkWith(epoch).Until(epoch)
}

// networkWith returns Network, unless the epoch is one of the node's own chain that a restart has undone.
func (ep *Epochs) networkWith(epoch chain.Epoch) *chain.Network {
	network := ep.network()
	if undone := ep.abandoned.branch; undone != nil && lacksEpoch(network, undone.CommitteeOf(epoch)) {
		return undone
	}
	return network
}

// lacksEpoch reports whether there is such a committee, and it is not one of the network's. Each side of a fork may have one with that number.
func lacksEpoch(network *chain.Network, c *chain.Committee) bool {
	if c == nil {
		return false
	}
	same := network.CommitteeOf(c.Epoch)
	return same == nil || same.Base.Hash != c.Base.Hash
}

func (ep *Epochs) committeeOf(epoch chain.Epoch) *chain.Committee {
	return ep.networkWith(epoch).CommitteeOf(epoch)
}

// loadAll returns the rows of a table that numbers them from 0.
func loadAll[T any, P interface {
	*T
	Read(*chain.Decoder)
}](r *folder, table store.Table) (rows []*T, err error) {
	for {
		row, err := load[T, P](r, table, uint64(len(rows)))
		if row == nil || err != nil {
			return rows, err
		}
		rows = append(rows, row)
	}
}

func (ep *Epochs) loadEpochs() error {
	proofs, err := loadAll[chain.EpochProof](ep.folder, store.Epochs)
	if err != nil {
		return err
	}
	if ep.abandoned, err = ep.loadAbandonment(); err != nil {
		return err
	}
	given, err := load[consents](ep.folder, store.Consent, 0)
	if err != nil {
		return err
	}
	ep.consents = *cmp.Or(given, new(consents))
	network, err := ep.genesis.Network.Follow(proofs...)
	ep.latest.Store(&knownEpochs{network, make(chan struct{})})
	return ep.damaged(err)
}

// Learn verifies proofs of epochs, from anyone, and keeps those that are new. They are on the disk before anything that the writer commits afterwards.
func (ep *Epochs) Learn(proofs ...*chain.EpochProof) error {
	for {
		known := ep.latest.Load()
		next, err := known.network.FollowFrom(ep.chain.published.Load().tip(chain.Locked).Header.Ballot(), proofs...)
		if err != nil || next == known.network {
			ep.forks.checkOtherEnding(known.network, proofs)
			return err
		}
		if next = ep.ending.withoutLostEpochs(next); next.Epoch <= known.network.Epoch {
			return nil
		}
		if err := ep.forks.checkEpochs(known.network, next); err != nil {
			return err
		}
		if err := ep.adopt(known, next); !errors.Is(err, errSuperseded) {
			if ep.forks.Open() != nil { // A node that is catching up may have been shown a fork that these epochs have resolved.
				ep.forks.review()
			}
			return err
		}
	}
}

// LearnBegun is Learn for what ForReaders returns at another node. It refuses a restart that has not begun:
// the chain may have gone on without that, and a node never forgets an epoch.
func (ep *Epochs) LearnBegun(proofs chain.EpochProofs, beginning *chain.Certificate) error {
	known := ep.network()
	if next, err := known.Follow(proofs...); err == nil && next.Epoch > known.Epoch && !next.HasBegun(beginning) {
		return errors.New("nothing shows that the restart has begun")
	}
	return ep.Learn(proofs...)
}

var errSuperseded = errors.New("the node has learned of other epochs meanwhile")

// adopt replaces what is known. The consensus loop needs the same mutex, so no signature is checked under it.
func (ep *Epochs) adopt(known *knownEpochs, next *chain.Network) error {
	ep.mu.Lock()
	defer ep.mu.Unlock()
	if ep.latest.Load() != known {
		return errSuperseded
	}
	restart := next.LastRestart()
	restarts := restart != nil && restart.Epoch > known.network.Epoch
	if restarts {
		if err := cmp.Or(ep.checkRestarters(restart.Proof.Succession), ep.checkKeptConsent(restart)); err != nil {
			return err
		}
	}
	rows := epochRows(known.network.Committees()[1:], next.Committees()[1:])
	if next.Successor != nil { // The rows of lost epochs may follow.
		rows = append(rows, store.Change{Key: store.Key{Table: store.Epochs, N: uint64(len(next.Committees()) - 1)}})
	}
	rows = append(rows, ep.store.RaiseFormat(next.ID, next.Protocol)...)
	if err := ep.store.Write(rows); err != nil {
		return err
	}
	if restarts { // no block holds its proof
		if err := ep.store.Sync(); err != nil {
			return err
		}
	}
	ep.latest.Store(&knownEpochs{next, make(chan struct{})})
	close(known.superseded)
	return nil
}

// checkRestarters compares the succession of a restart with the node's own chain. A restart needs
// no validator's signature, so nothing else would stop operators who are not, or never were, in office.
func (ep *Epochs) checkRestarters(succession []*chain.Act) error {
	locked := ep.chain.published.Load().tip(chain.Locked)
	known := latestSuccession(ep.network(), locked)
	if !chain.Succeeds(succession, known) {
		return fmt.Errorf("%w: the restart is approved by operators who have been replaced", chain.ErrUnauthorized)
	}
	// The node may just be behind, but not on an act that its chain can no longer execute.
	for _, act := range succession[len(known):] {
		if act.Deadline.LastSlot() < locked.Header.Slot {
			return fmt.Errorf("%w: the restart is approved by operators whose appointment never took effect: %w", chain.ErrUnauthorized, chain.ErrActLate)
		}
	}
	return nil
}

// wakeWatchers replaces the network with a copy that knows of any successor, so that all who watch it look again. The caller holds epochs.mu.
func (ep *Epochs) wakeWatchers() {
	known := ep.latest.Load()
	ep.latest.Store(&knownEpochs{ep.ending.addTo(known.network), make(chan struct{})})
	close(known.superseded)
}

// LogEnd returns the latest partial block that the node holds, whether or not it has locked or shown it.
func (ep *Epochs) LogEnd() *Executed { return ep.chain.head.Load() }

// SyncedLock is LatestLock, for those who would go on from it in a successor. A node shows a lock once a majority
// has it on disk, perhaps without this node. If that majority is then lost, ours is the only copy, so it is synced first.
func (ep *Epochs) SyncedLock() (*chain.Anchor, error) {
	lock := ep.chain.LatestLock()
	if lock == nil || ep.syncedLock.Load() == lock.Headers[0].Seq {
		return lock, nil
	}
	if err := ep.store.Sync(); err != nil {
		return nil, err
	}
	ep.syncedLock.Store(lock.Headers[0].Seq)
	return lock, nil
}

// Succession returns the acts that lead from the genesis to the operators in office.
func (ep *Epochs) Succession() []*chain.Act {
	return latestSuccession(ep.network(), ep.chain.published.Load().tip(chain.Locked))
}

// latestSuccession prefers that of the latest epoch's proof if the state's is
// shorter: the node may be behind, or have locked nothing since a restart.
func latestSuccession(network *chain.Network, locked *Executed) []*chain.Act {
	executed := locked.Governance().Succession
	if network.Proof != nil && len(network.Proof.Succession) > len(executed) {
		return network.Proof.Succession
	}
	return executed
}

// epochRows returns the changes that turn the rows of one list of committees into those of another.
func epochRows(old, next []*chain.Committee) (changes []store.Change) {
	for i := range max(len(old), len(next)) {
		change := store.Change{Key: store.Key{Table: store.Epochs, N: uint64(i)}}
		if i < len(next) {
			if i < len(old) && old[i] == next[i] {
				continue
			}
			change.Value = next[i].Proof.Append(nil)
		}
		changes = append(changes, change)
	}
	return changes
}

// beginEpoch learns the next epoch, if the certificate locks the end of the latest.
func (r *chainWriter) beginEpoch(c *chain.Certificate) {
	base := r.draft.entry(c.Seq).Executed
	if !base.EndsEpoch() || c.ByRestart() || base.Header.Term.Epoch() < r.Network().Epoch {
		return
	}
	proof := &chain.EpochProof{ReceiptProof: chain.ReceiptProof{Anchor: chain.Anchor{Certificate: c}}}
	for seq := c.Seq; proof.Act == nil; seq-- {
		frame := r.draft.entry(seq).Executed
		proof.Headers = slices.Insert(proof.Headers, 0, frame.Header)
		if i := slices.IndexFunc(frame.Receipts, func(r chain.Receipt) bool {
			return r.Act != nil && r.Act.Change == base.Ending() && r.Outcome == chain.Paid
		}); i >= 0 {
			receipt := &frame.Receipts[i]
			proof.Act, proof.Lane, proof.Expiry = receipt.Act, receipt.Lane, receipt.Expiry
			proof.Index, proof.Path = uint32(i), chain.NewTree(chain.Leaves(frame.Receipts)).Path(i)
			proof.Succession = successionBefore(frame, i)
		}
	}
	if err := r.Epochs.Learn(proof); err != nil {
		_ = r.store.Fail(fmt.Errorf("cannot begin the epoch after partial block %d: %w", c.Seq, err)) // Store.Err stops the node.
	}
}

// successionBefore returns the acts that had replaced the operators when a partial block's receipt was executed.
func successionBefore(e *Executed, index int) []*chain.Act {
	succession := e.Governance().Succession
	for _, later := range e.Receipts[index:] {
		if later.Act != nil && later.Act.Kind() == "operators" && later.Outcome == chain.Paid {
			succession = succession[:len(succession)-1]
		}
	}
	return succession
}

// Protocol returns the highest version of the protocol that the node implements.
func (ep *Epochs) Protocol() chain.Protocol { return cmp.Or(ep.options.Protocol, chain.LatestProtocol) }

// Obstacle returns nil if the node can follow the latest epoch, and otherwise an ErrEnded, ErrAbandoned, ErrOutdated or ErrConsented that tells its operator what to do.
func (ep *Epochs) Obstacle() error {
	if err := ep.outdated(); err != nil {
		return err
	}
	if end := ep.ending.End(); end != nil {
		return end.Err()
	}
	return ep.branchObstacle()
}

// OnlyEnded reports whether the chain's end is the only obstacle.
func (ep *Epochs) OnlyEnded() bool {
	return errors.Is(ep.Obstacle(), ErrEnded) && ep.branchObstacle() == nil
}

func (ep *Epochs) branchObstacle() error {
	network, locked := ep.network(), &ep.chain.published.Load().tip(chain.Locked).Header
	if err := ep.abandoned.obstacle(network, locked); err != nil {
		return err
	}
	if locked.Term.Epoch() != network.Epoch {
		_, err := network.CommitteeFor(locked.Term, locked.Seq, locked.Hash)
		if err != nil || lacksEpoch(network, ep.committeeOf(locked.Term.Epoch())) || ep.forks.Contradicts(network.Base.Seq, network.Base.Hash) {
			return fmt.Errorf("%w: epoch %d goes on from partial block %d, %v, and leaves out some that this node has locked. "+
				"Keep its data folder, and see 'A fork' in docs/recovery.md", ErrAbandoned, network.Epoch, network.Base.Seq, network.Base.Hash)
		}
	}
	return ep.consentObstacle()
}

func (ep *Epochs) outdated() error {
	if network := ep.network(); network.Protocol > ep.Protocol() {
		return fmt.Errorf("%w: epoch %d runs version %d of the protocol, and this build implements only up to %d. Upgrade it", ErrOutdated, network.Epoch, network.Protocol, ep.Protocol())
	}
	return nil
}
