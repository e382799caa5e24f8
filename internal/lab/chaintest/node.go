package chaintest

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Node is a replica on a disk in memory. Its methods are the replica's writer,
// and each ends with Settle. One that proposes should not have LazyRoots.
type Node struct {
	*replica.Writer
	Store *store.Store
	Disk  *store.Memory
	// Term is the one in which the node proposes.
	Term chain.Term
	// Options take effect at the next Restart.
	Options replica.Options

	network *Network
}

// NewNode returns a node with an empty disk.
func (n *Network) NewNode(options replica.Options) *Node {
	node := &Node{Disk: new(store.Memory), Term: chain.Round(1).Term(0), network: n, Options: options}
	node.Restart()
	return node
}

// Restart opens a new replica on the node's disk.
func (n *Node) Restart() {
	n.Store = store.New(n.Disk)
	n.Writer = must(replica.Open(n.network.Genesis, n.Store, n.Options))
}

// Settle does all deferred work, commits, and saves a checkpoint and an increment if they are ready.
func (n *Node) Settle() {
	for more := true; more; {
		more = n.Work()
	}
	n.Store.Commit()
	if checkpoint := n.Checkpoint(); checkpoint != nil {
		check(checkpoint.Save())
	}
	if increment := n.Increment(); increment != nil {
		check(increment.SaveSlowly(func() bool { return true }))
	}
}

// Build signs a child of the head without adopting it. It closes its block if asked to, or if it is the fifth.
func (n *Node) Build(closes bool, purchases ...chain.Purchase) *replica.Executed {
	receipts := make([]chain.Receipt, len(purchases))
	for i, purchase := range purchases {
		receipts[i] = chain.Receipt{ID: n.network.ID(purchase), Purchase: purchase}
	}
	return n.build(closes, receipts)
}

func (n *Node) build(closes bool, receipts []chain.Receipt) *replica.Executed {
	network, parent := n.network, n.Head()
	header := parent.Header.Child()
	if header.Part == 1 {
		header.Slot = max(header.Slot, network.Slot)
		network.Slot = header.Slot
	}
	if root, ok := n.StateRoot(header.StateBlock + 1); ok {
		header.StateBlock, header.StateRoot = header.StateBlock+1, root
	}
	executed := n.Execute(parent, max(n.Term, parent.Header.Term).Epoch(), header.Slot, receipts)
	header.Ancestors, header.Count, header.Receipts = executed.Header.Ancestors, executed.Header.Count, executed.Header.Receipts
	header.Extension = executed.Header.Extension
	header.Closes = closes || header.Part == chain.PartialsPerBlock
	header.Term, header.Index = max(n.Term, parent.Header.Term), parent.Header.Index+1
	// There are no sub-blocks. A count in their place makes every partial block a new one.
	network.signed++
	binary.BigEndian.PutUint64(header.Contents[:], network.signed)
	header.Commit(header.Contents, receipts, executed.Protocol())
	header.Sign(network.Network.ID, network.KeyOf(n.committee(header.Term).Key(header.Proposer())))
	executed.Header = header
	return executed
}

// Propose adopts and shows a new partial block with these purchases.
func (n *Node) Propose(purchases ...chain.Purchase) *replica.Executed {
	return n.stream(n.Build(false, purchases...))
}

// ProposeReceipts is like Propose, for receipts without outcomes.
func (n *Node) ProposeReceipts(receipts []chain.Receipt) *replica.Executed {
	return n.stream(n.build(false, receipts))
}

// CloseBlock is like Propose, but the partial block closes its block.
func (n *Node) CloseBlock(purchases ...chain.Purchase) *replica.Executed {
	return n.stream(n.Build(true, purchases...))
}

func (n *Node) stream(executed *replica.Executed) *replica.Executed {
	n.Adopt(executed)
	n.Show(executed.Header.Seq)
	n.Settle()
	return executed
}

// LockAt certifies and locks the chain up to seq.
func (n *Node) LockAt(seq uint64) {
	header := &n.At(seq).Header
	n.Lock(n.network.CertifyAs(n.committee(header.Term), header))
	n.Settle()
}

// Finalize closes the block with these purchases, and locks it.
func (n *Node) Finalize(purchases ...chain.Purchase) *replica.Executed {
	executed := n.CloseBlock(purchases...)
	n.LockAt(executed.Header.Seq)
	return executed
}

// FinalizeActs is like Finalize, for acts.
func (n *Node) FinalizeActs(acts ...*chain.Act) *replica.Executed {
	receipts := make([]chain.Receipt, len(acts))
	for i, act := range acts {
		receipts[i] = n.network.Wrap(act).Unexecuted()
	}
	executed := n.stream(n.build(true, receipts))
	n.LockAt(executed.Header.Seq)
	return executed
}

// Fork starts the next round, whose proposer lacks all above seq to.
func (n *Node) Fork(to uint64) {
	round := max(n.Term, n.Head().Header.Term).Round() + 1
	n.Term = round.Term(chain.Validator(int(round) % n.network.Network.Size()))
	n.Revoke(to, n.Term)
	n.Settle()
}

// Follow takes over all that another node shows and has locked, revoking what differs.
func (n *Node) Follow(source *Node) { n.FollowUpTo(source, source.Tips().Shown.Seq) }

// FollowUpTo is like Follow, but stops after seq last.
func (n *Node) FollowUpTo(source *Node, last uint64) { n.follow(source, last, func(uint64) {}) }

func (n *Node) follow(source *Node, last uint64, adopted func(seq uint64)) {
	shown := source.Tips().Shown
	for seq := n.Locked().Header.Seq + 1; seq <= last; seq++ {
		frame := must(source.Frame(seq))
		if held := n.At(seq); held == nil || held.Header.Hash != frame.Header.Hash {
			n.Revoke(seq-1, shown.Term)
			n.Adopt(must(n.Verify(n.Head(), frame)))
			adopted(seq)
		}
		n.Show(seq)
		if certificate := source.Certificate(seq); certificate != nil {
			n.Lock(certificate)
		}
		n.Settle()
	}
	n.Term = max(n.Term, shown.Term)
}

// RestoreFrom loads another node's latest snapshot, with the proof of it if that node has one.
func (n *Node) RestoreFrom(source *Node) error {
	seq, _, _ := source.Snapshots.Snapshot()
	proof, _ := source.Ancestry().Prove(n.Locked().Header.Seq, seq)
	at, data := source.LatestSnapshot()
	return n.Load(at, data, proof)
}

// Load restores a snapshot that comes in one chunk.
func (n *Node) Load(at replica.SnapshotCursor, data []byte, proof *chain.Ancestor) error {
	if err := n.Download().Add(at, data); err != nil {
		return err
	}
	return n.Restore(proof)
}

// LatestSnapshot returns the start and the whole of the node's latest snapshot, or nil.
func (n *Node) LatestSnapshot() (replica.SnapshotCursor, []byte) {
	offer, _ := n.Snapshots.OfferSnapshot(0, replica.SnapshotCursor{})
	return offer.From, n.Snapshots.ReadSnapshot(offer.From, int(offer.Left))
}

// KeysVersion returns the version that an account's next change of keys must name.
func (n *Node) KeysVersion(account chain.Address) uint64 {
	record, exists, _ := n.Record(chain.KeyringKey(account), chain.Provisional)
	if !exists {
		return 0
	}
	return must(chain.ReadKeyring(record)).Version
}
