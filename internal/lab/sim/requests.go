package sim

import (
	"fmt"

	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// stormyRequests is a storm, at times with a successor, in which wallets race for requests and for the rows of payouts. It runs only if asked for.
const stormyRequests Weather = "storm-requests"

// The moments of that weather.
const (
	RequestPaidAgain    Moment = "second attempt at a paid request"
	AttemptOvertaken    Moment = "attempt that a fence rules out"
	RequestWasCancelled Moment = "attempt at a cancelled request"
	RowPaidAgain        Moment = "second attempt at a payout's paid row"
	RowOvertaken        Moment = "row of a payout that another list has overtaken"
)

// contested turns a purchase into an attempt at one of a few requests or rows, which change every few seconds.
func (ws *wallets) contested(p chain.Purchase) chain.Purchase {
	w, period := ws.w, p.Expiry/4*4
	request := chain.Request{Payee: pick(w.dice, w.addresses[:3]...), Amount: 5, Expiry: period + 4, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}
	attempt := chain.Attempt{Payer: p.Payer, Retry: uint32(w.IntN(2)), Expiry: p.Expiry}
	if w.chance(0.5) {
		request.Since, request.Expiry, request.Open, attempt.Extra = period, period+86_400, true, p.Amount
	}
	fences := w.genesis.Network.Protocol.Rules().FencesDeclines
	if fences {
		attempt.Fence = pick(w.dice, 0, chain.NoFence, chain.NoFence, chain.Withdrawal)
	}
	contested, err := request.Attempt(attempt)
	if fences && w.chance(0.05) {
		request.Payee = p.Payer
		contested, err = request.Cancellation(p.Expiry, p.Salt)
	}
	if w.chance(0.3) {
		row := chain.PayoutRow{Payer: p.Payer, Payee: w.addresses[0], Amount: 1, Reference: fmt.Sprint(period)}
		if w.committee().protocol.Rules().DatedPayouts && p.Amount%8 != 7 { // Without one, a row can only go on with a payout.
			row.Day = chain.PayoutDay(period/86_400 + 1)
		}
		plan := chain.PayoutPlan{List: chain.PayoutList{byte(p.Amount % 2)}, Found: uint32(p.Amount / 2 % 4)}
		contested, err = row.Purchase(plan, p.Expiry, p.Salt)
	}
	if err != nil {
		w.fail("a wallet cannot make its attempt: %v", err)
	}
	return contested
}

func (w *world) countRepeats(p *chain.Payment, effect *reference.Effect) {
	w.reachIf(RequestPaidAgain, effect.Reason == chain.AlreadyPaid && p.Salt.MarksRequest())
	w.reachIf(AttemptOvertaken, effect.Reason == chain.Overtaken && p.Fence() != 0)
	w.reachIf(RequestWasCancelled, effect.Reason == chain.RequestCancelled)
	w.reachIf(RowOvertaken, effect.Reason == chain.PayoutChanged)
	w.reachIf(RowPaidAgain, effect.Reason == chain.AlreadyPaid && !p.Salt.MarksRequest())
}
