package sim

import (
	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// stormyRetail is a storm, at times with freezes or a successor, that also has splits, holds, captures and releases. It runs only if asked for.
const stormyRetail Weather = "storm-retail"

// The moments of that weather.
const (
	Split           Moment = "split"
	Capture         Moment = "capture"
	EarlyCapture    Moment = "capture before its hold"
	LateCapture     Moment = "capture of a closed hold"
	RepeatedCapture Moment = "capture that does not fit"
)

// retailers are shops that do not wait for a hold before they capture it, and that sign their captures afresh at any time.
type retailers struct {
	w     *world
	holds []chain.Purchase
}

func (r *retailers) act() {
	w := r.w
	if w.now >= w.healAt {
		return
	}
	if len(r.holds) == 0 || w.chance(0.5) {
		r.send(r.sale())
	}
	if len(r.holds) > 0 {
		r.send(r.capture(r.holds[len(r.holds)-1-w.IntN(min(len(r.holds), pick(w.dice, 1, 4, 20)))]))
	}
}

func (r *retailers) send(purchase chain.Purchase, refused error) {
	w := r.w
	if refused != nil {
		return
	}
	if purchase.IsHold() {
		r.holds = append(r.holds, purchase)
	}
	for range pick(w.dice, 1, 1, 2) {
		w.wallets.submit(w.wallets.sign(purchase, chain.Validator(w.IntN(w.size))))
	}
}

func (r *retailers) sale() (chain.Purchase, error) {
	w := r.w
	plain, sale := w.wallets.newPurchase(), chain.Sale{}
	plain.Payee, plain.Amount = pick(w.dice, w.addresses[:accountCount]...), 8+plain.Amount/4
	if w.hasUnits && w.chance(0.7) {
		plain.Amount = 40 // whose quarters are whole tens
	}
	for range w.IntN(3) {
		sale.Parts = append(sale.Parts, chain.Part{Payee: pick(w.dice, w.addresses...), Amount: plain.Amount / 4})
	}
	if w.chance(0.7) {
		sale.HoldUntil = chain.ExpiryAt(w.chainClock.now()) + pick[chain.Expiry](w.dice, 0, 1, 3, 3600, 2*86_400)
	}
	return plain.WithSale(sale)
}

func (r *retailers) capture(placed chain.Purchase) (chain.Purchase, error) {
	w := r.w
	plain, id := w.wallets.newPurchase(), placed.ID(w.genesis.Network.ID)
	plain.Payer, plain.Payee, plain.Reference = placed.Payee, placed.Payee, pick(w.dice, "first", "second")
	if plain.Amount = placed.Total() * pick[chain.Amount](w.dice, 0, 1, 1, 1, 2, 4) / 4; plain.Amount == 0 {
		return plain.WithRelease(id, placed.Payer)
	}
	hold := chain.Hold{Amount: placed.Total(), Held: placed.Total(), Parts: placed.Sale().Parts}
	if w.hasUnits && w.chance(0.7) {
		hold.Unit = 10
	}
	return plain.WithCapture(chain.Capture{Hold: id, From: placed.Payer, Parts: hold.PartsOf(plain.Amount), KeepOpen: w.chance(0.8)})
}

func (w *world) countRetail(p *chain.Payment, effect *reference.Effect) {
	w.reachIf(Split, effect.Outcome == chain.Paid && !p.IsHold() && p.Total() > p.Amount)
	w.reachIf(Refund, p.IsRefund() && effect.Outcome == chain.Paid)
	w.reachIf(OvertakenRefund, effect.Reason == chain.RefundOvertaken)
	w.reachIf(Capture, p.IsCapture() && effect.Outcome == chain.Paid)
	w.reachIf(EarlyCapture, p.IsCapture() && effect.Outcome == chain.Void)
	w.reachIf(LateCapture, p.IsCapture() && effect.Reason == chain.HoldClosed)
	w.reachIf(RepeatedCapture, effect.Reason == chain.CaptureMismatch)
}
