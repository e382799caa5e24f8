package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// warmUp is how long a new network has to open all its lanes.
const warmUp = 2 * time.Second

// wallets are all the payers. They remember every acceptance.
type wallets struct {
	// evidence has that of each refund, for whenever it is signed again.
	evidence map[chain.Purchase]*chain.RefundEvidence
	w        *world
	nonce    uint64
	sends    []*send
	// transfers are all that were signed, accepted or not.
	transfers []chain.Payment
	subBlocks map[laneMark]*subBlock
	// undecided holds the sub-blocks that are not final yet, nor past their last slot.
	undecided []*subBlock
}

// A send is an accepted payment.
type send struct {
	chain.Payment
	subBlock *subBlock
}

func (s *send) is(payment chain.Payment) bool {
	return s.Payment == payment || (s.Transfer != nil || s.Act != nil) && reflect.DeepEqual(s.Payment, payment)
}

type laneMark struct {
	lane chain.Validator
	mark chain.Mark
}

// A subBlock is one as its acceptances describe it.
type subBlock struct {
	laneMark
	owner      *process
	acceptedAt time.Duration
	lastSlot   chain.Slot
	sends      []*send
	// Once in the locked chain or reported dropped, it may never be the other.
	locked, dropped bool
	verdict
}

// act sends a new purchase, races one through two lanes, or sends an old one again.
func (ws *wallets) act() {
	w := ws.w
	if w.now >= w.healAt {
		return
	}
	purchase := ws.newPurchase()
	if w.hasRequests {
		purchase = ws.contested(purchase)
	}
	if len(ws.sends) > 0 && w.chance(0.25) {
		earlier := ws.recent()
		if earlier.Scheme().Slow || earlier.HasSigner() || earlier.Act != nil || w.chance(0.3) {
			ws.submit(earlier.Payment)
			return
		}
		purchase = earlier.Purchase
	}
	for range pick(w.dice, 1, 1, 1, 2) {
		ws.submit(ws.sign(purchase, chain.Validator(w.IntN(w.size))))
	}
}

// recent returns any send, but mostly one of the latest.
func (ws *wallets) recent() *send {
	return ws.sends[len(ws.sends)-1-ws.w.IntN(min(len(ws.sends), pick(ws.w.dice, 4, 20, 1000)))]
}

func (ws *wallets) newPurchase() chain.Purchase {
	w := ws.w
	ws.nonce++
	return chain.Purchase{
		Payer: pick(w.dice, w.addresses[:accountCount]...), Payee: pick(w.dice, w.addresses...), Amount: w.drawAmount(),
		Reference: fmt.Sprint(ws.nonce), Expiry: chain.ExpiryAt(w.chainClock.now().Add(pick(w.dice, time.Second, 3*time.Second, chain.DefaultLifetime))),
	}
}

// drawAmount rounds half of the amounts in a run with a smallest unit.
func (w *world) drawAmount() chain.Amount {
	if w.hasUnits && w.chance(0.5) {
		return 10 + 10*chain.Amount(w.IntN(openingBalance/10))
	}
	return 1 + chain.Amount(w.IntN(openingBalance))
}

func (ws *wallets) sign(purchase chain.Purchase, lane chain.Validator) chain.Payment {
	w := ws.w
	ws.nonce++
	payment := purchase.Sign(w.genesis.Network.ID, lane, ws.nonce, w.accountKeys[slices.Index(w.addresses, purchase.Payer)])
	if evidence := ws.evidence[purchase]; evidence != nil {
		payment.Attach(evidence)
	}
	return payment
}

func (ws *wallets) submit(payment chain.Payment) {
	w, owner := ws.w, ws.w.validators[payment.Lane].process
	if owner == nil || owner.disk.onSecondChain(owner.view.Term) || owner.locked.outside {
		return
	}
	if slices.Contains(w.split.turncoats, owner.validator) { // Like a twin, it may use a mark again, and the record knows sub-blocks by those.
		return
	}
	owner.submit(&payment, func(acceptance api.Acceptance, refusal *api.Error) {
		switch {
		case refusal == nil:
			ws.accepted(owner, payment, acceptance)
		case refusal.Code == api.CodeExpired && payment.Expiry.Time().Sub(w.chainClock.now()) < time.Second:
		case outOfTurn(&payment, refusal), w.hasKeys && refusal.Code.Denial() != 0, payment.Act != nil, owner.changesSeat():
		case w.service != nil:
			w.service.answered(owner, shopper, refusal)
		case w.weather == fair && w.now > warmUp:
			w.miss(NeedlessRefusal, "%s refused a valid payment without a fault: %v", owner.name, refusal)
		}
	})
}

func (ws *wallets) accepted(owner *process, payment chain.Payment, acceptance api.Acceptance) {
	ws.w.operators.checkReadiness(owner, payment.Act)
	b := ws.subBlockOf(owner, acceptance)
	if !slices.ContainsFunc(b.sends, func(s *send) bool { return s.is(payment) }) {
		s := &send{payment, b}
		b.sends, ws.sends = append(b.sends, s), append(ws.sends, s)
	}
}

// subBlockOf returns the sub-block that an acceptance names.
func (ws *wallets) subBlockOf(owner *process, acceptance api.Acceptance) *subBlock {
	w, key := ws.w, laneMark{acceptance.Lane, acceptance.Mark}
	b := ws.subBlocks[key]
	if b == nil {
		b = &subBlock{laneMark: key, owner: owner, acceptedAt: w.now, lastSlot: acceptance.LastSlot}
		ws.subBlocks[key], ws.undecided = b, append(ws.undecided, b)
		w.awaitVerdict(b)
	}
	if b.owner != owner || b.lastSlot != acceptance.LastSlot {
		w.fail("%s has used mark %v twice", owner.name, acceptance.Mark)
	}
	return b
}

// enquire asks any node about a send and a balance.
func (ws *wallets) enquire() {
	w := ws.w
	if n := w.anyServer(); n != nil && len(ws.sends) > 0 {
		n.checkVerdict(ws.recent())
		n.checkBalance(w.IntN(len(w.addresses)), pick(w.dice, chain.Provisional, chain.Locked, chain.Final))
	}
}

// dropped notes that a node has said that a send will never take effect.
func (ws *wallets) dropped(s *send) {
	// An expired purchase may still be included, as void.
	if s.subBlock.lastSlot < s.Expiry.LastSlot() && ws.w.record.settlement(s.ID, ws.w.record.tip()) == nil && !ws.w.split.begun() {
		s.subBlock.dropped = true
		ws.w.reached[Drop]++
	}
}
