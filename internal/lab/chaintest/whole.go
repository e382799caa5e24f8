package chaintest

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Signed returns the purchases as their payers sign them for lane 0.
func (n *Network) Signed(purchases ...chain.Purchase) (payments []chain.Payment) {
	for i, p := range purchases {
		payer := slices.IndexFunc(n.AccountKeys, func(k chain.PrivateKey) bool { return k.Public().Address() == p.Payer })
		payments = append(payments, p.Sign(n.Network.ID, 0, uint64(i), n.AccountKeys[payer]))
	}
	return payments
}

// Seal is like Propose or CloseBlock for a validator, which keeps the signed payments: it puts
// them in a sub-block of lane 0, and stores that too. All of a node's chain must be made this way.
// If edit is not nil, it may change the partial block before the lane and the proposer sign it.
func (n *Node) Seal(closes bool, edit func(*chain.Whole), payments ...chain.Payment) *chain.Whole {
	network, whole := n.network, &chain.Whole{Partial: chain.Partial{Marks: n.marks()}}
	if len(payments) > 0 {
		whole.Marks[0] = chain.Mark{Epoch: 1, Number: whole.Marks[0].Number + 1}
		whole.SubBlocks = []*chain.SubBlock{{Chain: network.Network.ID, Mark: whole.Marks[0], Payments: payments}}
	}
	executed := n.build(closes, whole.Unexecuted())
	whole.Header = executed.Header
	for _, sub := range whole.SubBlocks {
		sub.LastSlot = whole.Slot
	}
	if edit != nil {
		edit(whole)
	}
	for _, sub := range whole.SubBlocks {
		sub.Sign(network.ValidatorKeys[0])
		whole.Refs = append(whole.Refs, sub.Ref())
	}
	whole.Commit(whole.ListsHash(), executed.Receipts, executed.Protocol())
	whole.Sign(network.Network.ID, network.ValidatorKeys[whole.Proposer()])
	executed.Header = whole.Header
	n.Store.Put(store.Wholes, whole.Seq, whole.Append(nil))
	n.stream(executed)
	return whole
}

// marks returns those of the head.
func (n *Node) marks() []chain.Mark {
	seq := n.Head().Header.Seq
	if seq == 0 {
		return n.network.Network.Origin().Marks
	}
	return must(chain.Decode[chain.Whole](must(n.Store.Get(store.Wholes, seq)))).Marks
}

// FollowSealed is like Follow for a validator: each partial block's sub-blocks go in the same batch as its frame.
func (n *Node) FollowSealed(source *Node) {
	n.follow(source, source.Tips().Shown.Seq, func(seq uint64) {
		n.Store.Put(store.Wholes, seq, must(source.Store.Get(store.Wholes, seq)))
	})
}

// NewNodeIn returns a node in a real data folder. It cannot Restart, and the caller closes its Store.
func (n *Network) NewNodeIn(dir string, options replica.Options) *Node {
	node := n.NewNode(options)
	node.Disk, node.Store = nil, must(store.Open(dir, n.Network.ID))
	node.Writer = must(replica.Open(n.Genesis, node.Store, options))
	return node
}
