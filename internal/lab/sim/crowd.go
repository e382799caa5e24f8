package sim

import (
	"encoding/binary"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// crowdTick is how often the crowd sends.
const crowdTick = 2 * ms

// The crowd sends a loaded weather's load. Signing thousands of payments a second would be most of a run's cost,
// so its payers sign nothing and own nothing. Their payments are declined, but until then are treated
// like any other, and the model checks each one's place and receipt. The wallets send real ones beside them.
type crowd struct {
	w    *world
	sent uint64
}

// A customer is a kind of payer that admission should tell apart.
type customer uint8

const (
	shopper customer = iota
	// A hotShopper is a shopper whose lane is the hot one.
	hotShopper
	bulkPayer
	customers
)

// startCrowd sets a loaded weather going.
func (w *world) startCrowd() {
	wires := w.network.transport.wires
	for _, p := range w.scenario.phases {
		w.after(p.start, func() {
			w.say("PHASE: %s, %.0f payments a second", p.name, p.total())
			wires.sizeLinks(p.shrunk)
		})
	}
	w.every(crowdTick, crowdTick, (&crowd{w: w}).act)
}

func (c *crowd) act() {
	w, s := c.w, c.w.scenario
	if w.now >= w.healAt {
		return
	}
	demand := s.demandAt(w.now)
	for range c.arrivals(demand.spread) {
		c.send(chain.Validator(w.IntN(w.size)), false)
	}
	for range c.arrivals(demand.hotShoppers) {
		c.send(s.hot, false)
	}
	for range c.arrivals(demand.bulkPayer) {
		c.send(s.hot, true)
	}
}

// arrivals returns how many payments come in one tick, if they come at random at this rate.
func (c *crowd) arrivals(rate float64) (count int) {
	for left := rate*crowdTick.Seconds() - c.w.ExpFloat64(); left > 0; left -= c.w.ExpFloat64() {
		count++
	}
	return count
}

func (c *crowd) send(lane chain.Validator, bulk bool) {
	w, who := c.w, shopper
	c.sent++
	payment := &chain.Payment{Chain: w.genesis.Network.ID, Lane: lane, Nonce: c.sent}
	if bulk {
		who = bulkPayer
	} else if binary.BigEndian.PutUint64(payment.Key[:], c.sent); lane == w.scenario.hot {
		who = hotShopper
	}
	payment.Purchase = chain.Purchase{
		Payer: payment.Key.Address(), Payee: w.addresses[0], Amount: 1, Expiry: chain.ExpiryAt(w.chainClock.now().Add(chain.DefaultLifetime)),
	}
	binary.BigEndian.PutUint64(payment.Salt[:], c.sent)
	payment.ID = payment.Purchase.ID(payment.Chain)
	owner := w.validators[lane].process
	if owner == nil {
		return
	}
	owner.submit(payment, func(acceptance api.Acceptance, refusal *api.Error) {
		if w.service.answered(owner, who, refusal); refusal == nil {
			b := w.wallets.subBlockOf(owner, acceptance)
			b.sends = append(b.sends, &send{*payment, b})
		} else if refusal.Code == api.CodeCutOff && slices.Contains(w.scenario.thin, lane) {
			c.sendElsewhere(bulk)
		}
	})
}

// sendElsewhere does what a wallet does when it is told that its lane is cut off.
func (c *crowd) sendElsewhere(bulk bool) {
	if lane := chain.Validator(c.w.IntN(c.w.size)); !slices.Contains(c.w.scenario.thin, lane) {
		c.send(lane, bulk)
	}
}

// fromCrowd reports whether a payment is one of the crowd's, which have no signature to check.
func fromCrowd(payment chain.Payment) bool {
	return payment.Transfer == nil && payment.Signature == chain.Signature{}
}
