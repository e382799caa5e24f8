package chaintest

import (
	"bytes"
	"encoding/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// EndProof returns the end of the chain, signed by these keys, or by the operators of the genesis.
func (n *Network) EndProof(keys ...chain.PrivateKey) *chain.EndProof {
	return &chain.EndProof{Act: n.Act(0, new(chain.End), keys...)}
}

// SuccessorAt returns a signed successor with the same validators. It has no ledger, so no node can run it.
func (n *Network) SuccessorAt(base chain.Header) *chain.Network {
	terms := n.Network.Genesis
	terms.Parent = &chain.ParentChain{Chain: n.Network.ID, Genesis: terms, Base: base, End: n.EndProof()}
	successor := must(chain.NewNetwork(terms))
	n.ApproveSuccessor(successor)
	return successor
}

// ApproveSuccessor has the operators of the genesis sign a successor.
func (n *Network) ApproveSuccessor(successor *chain.Network) {
	successor.Parent.Act = successor.SuccessorAct()
	for _, key := range n.OperatorKeys {
		successor.Parent.Act.Approve(key)
	}
}

// EndChain shows the node the end of its chain.
func (n *Node) EndChain() error {
	return n.Ending().Take(api.EndParams{End: n.network.EndProof().Append(nil)})
}

// Succeed shows the node its chain's successor, and locks the base if the node holds it.
func (n *Node) Succeed(successor *chain.Network) error {
	err := n.Ending().Take(api.EndParams{Genesis: must(json.Marshal(successor.Genesis))})
	n.LockBase()
	n.Settle()
	return err
}

// Successor returns the signed network that goes on from a copy of the node's folder, with the same keys.
func (n *Node) Successor() *Network {
	n.Store.Commit()
	parent, next, inheritance := n.network, *n.network, new(bytes.Buffer)
	disk := store.New(n.Disk.Clone())
	source := successor.From(must(replica.Open(parent.Genesis, disk, replica.Options{LazyRoots: true})), disk, 0)
	drafted := must(source.Draft(successor.Terms{End: parent.EndProof().Act, Validators: parent.Network.Validators}, inheritance))
	parent.ApproveSuccessor(drafted)
	next.Genesis = must(parent.Genesis.Successor(drafted, inheritance.Bytes()))
	return &next
}
