package replica

import (
	"kestrel/api"
	"kestrel/chain"
)

// keptReceipts bounds the stored partial blocks that are kept for further proofs, beside the latest. Each receipt takes about 300 bytes.
const keptReceipts = 1 << 17

// A provable has all that the proofs from one stored partial block need. Payers who ask late do so in crowds, since an overload has
// held them up. Reading the disk for each would prolong that.
type provable struct {
	receipts []chain.Receipt
	tree     *chain.Tree
	anchor   chain.Anchor
}

// A provableKey has the network, since a restart may replace an anchor.
type provableKey struct {
	partial chain.Hash
	network *chain.Network
}

func (ps *Payments) keyOf(header *chain.Header) provableKey {
	return provableKey{header.Hash, ps.blocks.Network()}
}

// proveReceipt proves a receipt at the level that it has in the view.
func (ps *Payments) proveReceipt(v *view, receipt *api.Receipt) (*chain.ReceiptProof, error) {
	header, err := ps.blocks.storedHeader(v, receipt.Seq)
	if err != nil {
		return nil, err
	}
	proof := &chain.ReceiptProof{Index: receipt.Index}
	if receipt.Seq <= v.first() {
		stored, err := ps.provable(v, header)
		if err != nil {
			return nil, err
		}
		proof.Path, proof.Anchor = stored.tree.Path(int(receipt.Index)), stored.anchor.Clone()
		return proof, nil
	}
	proof.Path = ps.treeOf(header, v.entry(receipt.Seq).Receipts).Path(int(receipt.Index))
	proof.Anchor, err = ps.blocks.anchorAtLevel(v, receipt.Seq)
	return proof, err
}

func (ps *Payments) treeOf(header *chain.Header, receipts []chain.Receipt) *chain.Tree {
	tree, _ := ps.trees.get(header, func() (*chain.Tree, error) {
		leaves := make([]chain.Hash, len(receipts))
		ps.inShares(len(leaves), func(_, first, end int) { chain.AppendLeaves(leaves[first:first:end], receipts[first:end]) })
		return new(chain.NewTree(leaves)), nil
	})
	return tree
}

func (ps *Payments) provable(v *view, header *chain.Header) (*provable, error) {
	key := ps.keyOf(header)
	if stored := ps.provables.find(key); stored != nil {
		return stored, nil
	}
	anchor, err := ps.blocks.anchorAtLevel(v, header.Seq)
	if err != nil {
		return nil, err
	}
	frame, err := ps.frames.get(header, func() (*chain.Frame, error) { return ps.blocks.frame(v, header.Seq) })
	if err != nil {
		return nil, err
	}
	stored := &provable{frame.Receipts, ps.treeOf(header, frame.Receipts), anchor}
	ps.provables.keep(key, stored, len(stored.receipts), keptReceipts)
	return stored, nil
}
