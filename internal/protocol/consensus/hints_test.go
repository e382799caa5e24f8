package consensus

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/wire"
)

// cardPayment returns a payment of a P-256 key, as a door has checked it.
func (c *cluster) cardPayment(owner chain.Validator) *chain.Payment {
	secret, key := chaintest.Card()
	c.Slot = c.slot()
	purchase := c.Purchase(0, 1, chain.Unit)
	purchase.Payer = key.Address()
	payments := []*chain.Payment{new(purchase.Unsigned(c.Genesis.Network.ID, owner, 1))}
	chaintest.Endorse(payments[0], secret, c.AccountKeys[0])
	c.expect(lane.VerifyPayments(new(chain.Batch), payments)[0], "the door refused a card")
	return payments[0]
}

// A build from before version 5 would take hints for a malformed message.
func TestHintsReachThePeersOnceAllCanReadThem(t *testing.T) {
	t.Parallel()
	for protocol, hinted := range map[chain.Protocol]bool{4: false, chain.LatestProtocol: true} {
		c := newClusterIn(t, protocol, 3)
		owner, copies := c.nodes[0], 0
		payment := c.cardPayment(owner.Self)
		want := (&chain.SubBlock{Payments: []chain.Payment{*payment}}).AppendHints(nil) // none without vector units
		if !hinted {
			want = nil
		}
		c.lose = func(p packet) bool {
			if p.data[0] == wire.KindSubBlock {
				_, sub, err := Decode(owner.Network, p.from, p.data)
				c.check(err)
				c.expect(string(sub.AppendHints(nil)) == string(want), "in version %d the hints are %x, not %x", protocol, sub.AppendHints(nil), want)
				copies++
			}
			return false
		}
		acceptance, refusal := owner.Admit(payment)
		c.expect(refusal == nil, "the lane refused a card: %v", refusal)
		c.expectVerdict(c.nodes, payment.ID, acceptance, api.StateFinal)
		c.expect(copies >= 2 && c.total(rejections) == 0, "%d copies were sent, and %d rejected", copies, c.total(rejections))
	}
}
