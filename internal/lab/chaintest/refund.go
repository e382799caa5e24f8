package chaintest

import "kestrel/chain"

// Refund turns a plain purchase into a refund of the original, as the network's first version has them.
// It takes each refund that it has made before to be paid, so they must execute in that order.
func (n *Network) Refund(plain, original chain.Purchase) chain.Purchase {
	id := n.ID(original)
	if !n.Network.Protocol.Rules().CapsRefunds {
		plain.Refunds = id
		clear(plain.Salt[:4])
		return plain
	}
	key := chain.FirstRefundBook.RootKey(plain.Payer, id)
	if n.tallies == nil {
		n.tallies = map[chain.RecordKey]*chain.Tallies{}
	}
	if n.tallies[key] == nil {
		n.tallies[key] = new(chain.Tallies)
	}
	evidence := chain.RefundEvidence{Chain: n.Network.ID, Original: chain.Receipt{ID: id, Purchase: original}, Path: n.tallies[key].Path(id)}
	n.tallies[key].Add(id, plain.Amount, plain.Reference)
	return must(evidence.Refund(plain, chain.FirstRefundBook))
}
