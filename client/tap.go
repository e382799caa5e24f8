package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Tap is [Connect], [Client.PayRequest] and [Client.Close] in one, for a wallet that has just started.
// It sends the payment while it connects, which saves a round trip. For that it must sign before it has
// heard from any node, so it takes the lane of the wallet's last receipt. If that lane fails, it signs for another.
//
// Nothing is saved unless [Config.ChainID] is pinned, and the request is for one order and lasts under a minute.
func Tap(ctx context.Context, config Config, key Signer, request chain.Request, lane chain.Validator, options PayOptions) (Receipt, error) {
	if err := cmp.Or(request.Check(), checkLevel(cmp.Or(options.Level, chain.Final))); err != nil {
		return Receipt{}, err
	}
	if purchase, fixed := fixedAttempt(request, key.Account(), options.Extra); fixed && request.ChainID == config.ChainID {
		payment, err := sign(ctx, key, purchase, lane, rand.Uint64())
		if err != nil {
			return Receipt{}, undecidedAttempt(request, purchase.ID(), err)
		}
		config.ahead = &payment
		if tell := options.OnAttempt; tell != nil {
			tell(purchase)
			options.OnAttempt = func(next Purchase) {
				if next.ID() != payment.ID {
					tell(next)
				}
			}
		}
	}
	c, err := Connect(ctx, config)
	if err == nil {
		defer c.Close()
		_, err = c.Time(ctx)
	}
	if err != nil && config.ahead != nil {
		return Receipt{}, undecidedAttempt(request, config.ahead.ID, err)
	} else if c == nil {
		return Receipt{}, err
	}
	return c.PayRequest(ctx, key, request, options)
}

// fixedAttempt returns the purchase that PayRequest will begin with, if no node's answer can change that.
// The device's clock only keeps it from signing what PayRequest would refuse to.
func fixedAttempt(request chain.Request, payer chain.Address, extra chain.Amount) (_ Purchase, fixed bool) {
	if request.IsLasting() || request.IsReusable() || time.Until(request.Expiry.Time()) > chain.MaxLifetime {
		return Purchase{}, false
	}
	terms, err := request.Attempt(chain.Attempt{Payer: payer, Extra: extra})
	return Purchase{ChainID: request.ChainID, Purchase: terms}, err == nil && (request.Amount != 0 || extra != 0)
}

// A sendAhead is a payment that went to a node with the request to connect: see [api.SendSubprotocol].
type sendAhead struct {
	payment *chain.Payment
	answer  api.Payment
	await   pendingCall
}

func beginAhead(conn *Conn, payment *chain.Payment) *sendAhead {
	s := &sendAhead{payment: payment}
	s.await = conn.begin(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, &s.answer, func() {})
	return s
}

// reliesOn reports whether to wait for a send that went ahead. If the first node lost the race, the last lane has probably failed
// with it. A second send through the winner's own lane then saves the wait for a hedge, unless it would cost a prompt.
func (p *pursuit) reliesOn(ahead *sendAhead, l *link) bool {
	return l.node == 0 || ahead.payment.Lane == p.nodes.laneOf(l, 0) || mayPrompt(p.key) || p.nodes.config.NoHedging
}

// takeOver treats a send that went ahead as the pursuit's first.
func (p *pursuit) takeOver(ctx context.Context, l *link, ahead *sendAhead) error {
	return p.awaitAcceptance(ctx, l, ahead.payment.Lane, func(ctx context.Context) (*api.Payment, error) {
		defer p.nodes.dropAfterSilence(l, 0, api.MethodSend)()
		return &ahead.answer, ahead.await(ctx)
	})
}
