package mempool

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/wire"
)

// addressees counts the messages to each validator.
type addressees map[chain.Validator]int

func (a addressees) Send(to chain.Validator, _ wire.Class, _ []byte) { a[to]++ }

func FuzzRelay(f *testing.F) {
	n := chaintest.NewNetwork(6, 2, 0)
	network := n.Genesis.Network
	sub := &chain.SubBlock{Chain: network.ID, Mark: chain.Mark{Epoch: 1, Number: 1}, Payments: []chain.Payment{n.Purchase(0, 1, 1).Sign(network.ID, 0, 1, n.AccountKeys[0])}}
	sub.Sign(n.ValidatorKeys[0])
	f.Add(EncodeRelayed([]chain.Validator{2, 2, 1, 9}, EncodeSubBlock(sub)))
	f.Add(EncodeRelayed([]chain.Validator{2, 2, 5, 9}, EncodeSubBlock(sub)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if !IsForRelay(data) {
			return
		}
		got := addressees{}
		_, _, err := Relay(network, 1, 0, data, got)
		for v, copies := range got {
			if err != nil || copies > 1 || v == 1 || !network.Has(v) {
				t.Errorf("validator %d gets %d copies, and the error is %v", v, copies, err)
			}
		}
	})
}
