package load

import (
	"fmt"
	"math/rand/v2"

	"kestrel/chain"
)

// How long the mix's holds last beyond their purchase's expiry, and its keys' period, in seconds.
const holdSeconds, forgottenHoldSeconds, budgetSeconds = 3600, 1, 86_400

// retailTerms adds to an order's plain terms what the retail mix asks for.
func (l *Load) retailTerms(order *Order, plain chain.Purchase) (terms chain.Purchase) {
	if order.Fee {
		copy(plain.Salt[:], chain.RequestMark)
	}
	var err error
	switch refund := l.desks.find(order); order.Kind {
	case SaleOrder:
		terms, err = plain.WithSale(chain.Sale{Parts: feeOf(order), Fence: l.fenceOf(order)})
	case HoldOrder:
		terms, err = plain.WithSale(chain.Sale{Parts: feeOf(order), HoldUntil: plain.Expiry + holdSeconds})
	case ForgottenHoldOrder:
		terms, err = plain.WithSale(chain.Sale{Parts: feeOf(order), HoldUntil: plain.Expiry + forgottenHoldSeconds})
	case CaptureOrder:
		placed := l.originOf(order)
		hold := chain.Hold{Amount: placed.Total(), Held: placed.Total(), Parts: placed.Sale().Parts}
		plain.Payer = plain.Payee
		terms, err = plain.WithCapture(chain.Capture{Hold: placed.ID(l.network.ID), From: placed.Payer, Parts: hold.PartsOf(plain.Amount), Fence: l.fenceOf(order)})
	case ReleaseOrder:
		placed := l.originOf(order)
		plain.Payer, plain.Amount = plain.Payee, 0
		terms, err = plain.WithFencedRelease(placed.ID(l.network.ID), placed.Payer, l.fenceOf(order))
	case RefundOrder:
		if terms = plain; refund != nil { // Until it has begun, its terms are not known.
			terms = refund.terms
		}
	case NewKeyOrder:
		plain.Payer, plain.Amount = plain.Payee, 0
		grant := chain.Grant{Rights: chain.MayPay, Budget: l.config.Balance, Period: budgetSeconds}
		terms, err = plain.WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: l.added.publicKey(order.Payer).Address(), Grant: grant})
	}
	if err != nil {
		panic(fmt.Sprintf("load: the terms of %+v: %v", *order, err))
	}
	return terms
}

// fenceOf names one wherever the clients would. Each order is the first attempt at its subject.
func (l *Load) fenceOf(order *Order) chain.Fence {
	if l.network.Committee.Version().Rules().FencesDeclines && (order.Kind != SaleOrder || order.Fee && order.Number%fencedEvery == 1) {
		return chain.NoFence
	}
	return 0
}

// FeeAccount gets all the fees of the retail mix, and nothing else.
var FeeAccount = chain.Address{0xfe, 0xe5}

func feeOf(order *Order) []chain.Part {
	if !order.Fee {
		return nil
	}
	return []chain.Part{{Payee: FeeAccount, Amount: order.Amount / 100}}
}

func (l *Load) originOf(order *Order) chain.Purchase {
	o := &order.Origin
	terms := l.terms(&Order{
		Number: o.Number, Payer: o.Payer, Payee: order.Payer, Amount: o.Amount, First: o.First, Entry: o.Entry,
		Retail: Retail{Kind: o.Kind, Fee: o.Fee, Refunded: order.Kind == RefundOrder},
	})
	terms.Payer = l.address(o.Payer)
	return terms
}

// grantOf returns the id of the purchase that adds the key by which an order is signed.
func (l *Load) grantOf(order *Order) chain.ID { return new(l.originOf(order)).ID(l.network.ID) }

func (l *Load) signByAddedKey(order *Order, lane chain.Validator) chain.Payment {
	terms := l.terms(order)
	terms.Payer = l.address(order.Payer)
	payment := terms.Unsigned(l.network.ID, lane, rand.Uint64())
	key := l.added.publicKey(order.Payer)
	payment.SetSignature(key, l.added.signature(order.Payer, key, payment.Digest()))
	return payment
}
