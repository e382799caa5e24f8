package check

import (
	"kestrel/api"
	"kestrel/chain"
)

// pastBalances keeps those of the model's balances that some client was told of.
type pastBalances struct {
	// The accounts to note after a partial block, and at the end of a block.
	bySeq, byBlock map[uint64][]chain.Address
	noted          map[accountAt]funds
}

type funds struct{ Balance, Held chain.Amount }

type accountAt struct {
	address chain.Address
	seq     uint64
}

func newPastBalances() pastBalances {
	return pastBalances{map[uint64][]chain.Address{}, map[uint64][]chain.Address{}, map[accountAt]funds{}}
}

func (b *pastBalances) expect(answer *api.Balance) {
	b.bySeq[answer.AsOf.Seq] = append(b.bySeq[answer.AsOf.Seq], answer.Account)
	if proof := answer.Proof; proof != nil && len(proof.Headers) > 0 {
		block := proof.Headers[0].StateBlock
		b.byBlock[block] = append(b.byBlock[block], answer.Account)
	}
}

// note needs the model as of the header.
func (b *pastBalances) note(m *model, h *chain.Header) {
	addresses := b.bySeq[h.Seq]
	if h.Closes {
		addresses = append(addresses, b.byBlock[h.Block]...)
	}
	for _, address := range addresses {
		b.noted[accountAt{address, h.Seq}] = funds{m.Balance(m.number(address)), m.Held(m.number(address))}
	}
}

func (c *checker) compareBalance(node string, at accountAt, balance funds) {
	if want, noted := c.balances.noted[at]; !noted || balance != want {
		c.violate(SoundLedger, "a balance differs from the model's",
			"%s gave %v %+v as of partial block %d, and the model %+v", node, at.address, balance, at.seq, want)
	}
}
