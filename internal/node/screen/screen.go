// Package screen lets a validator's operator keep payments out of its own lane, by lists of accounts and by asking a service.
// docs/screening.md describes it.
package screen

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// A Screen judges payments whose signatures hold. Otherwise anybody could learn who is listed, or flood the service. Its zero value passes all.
type Screen struct {
	// Payers and Payees list the accounts that money may not leave, and those that it may not reach.
	Payers, Payees *access.Accounts
	// Service is asked about the rest, if it is not nil.
	Service *Service
}

// A Gate is a Screen at work in one validator.
type Gate struct {
	Screen
	log                        *slog.Logger
	listed, denied, unanswered prometheus.Counter
	mu                         sync.Mutex
	failing                    bool
}

// Open registers the screen's metrics. It returns nil if there is nothing to screen by.
func (s Screen) Open(registry prometheus.Registerer, log *slog.Logger) *Gate {
	if s == (Screen{}) {
		return nil
	}
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: "kestrel", Name: "screened_total", Help: "Sends that a list or the screening service denied, or that the service left unanswered.",
	}, []string{"by"})
	registry.MustRegister(counts)
	return &Gate{Screen: s, log: log, listed: counts.WithLabelValues("list"), denied: counts.WithLabelValues("service"), unanswered: counts.WithLabelValues("no_answer")}
}

// Run keeps the lists current until the context ends.
func (g *Gate) Run(ctx context.Context) {
	if g == nil {
		return
	}
	var watching sync.WaitGroup
	watching.Go(func() { g.Payers.Watch(ctx, g.log) })
	if g.Payees != g.Payers {
		g.Payees.Watch(ctx, g.log)
	}
	watching.Wait()
	g.Service.close()
}

// Judge calls done with a refusal or nil for each payment. It does so at once, unless the service must be asked.
// The operators' acts always pass, since one may be the very order that freezes a listed account.
func (g *Gate) Judge(payments []*chain.Payment, done func(refusals []*api.Error)) {
	refusals := make([]*api.Error, len(payments))
	var asked []*chain.Payment
	for i, p := range payments {
		switch {
		case p.Act != nil:
		case g.lists(p):
			refusals[i] = screened()
			g.listed.Inc()
		case g.Service != nil:
			asked = append(asked, p)
		}
	}
	if asked == nil {
		done(refusals)
		return
	}
	go func() {
		denied, err := g.Service.ask(asked)
		g.noteHealth(err)
		for i, p := range payments {
			if p.Act == nil && refusals[i] == nil {
				refusals[i] = g.verdict(denied[p.ID], err)
			}
		}
		done(refusals)
	}()
}

func (g *Gate) lists(p *chain.Payment) bool {
	if g.Payers.Has(p.Payer) || g.Payees.Has(p.Payee) || p.HasSigner() && g.Payers.Has(p.Signer) {
		return true
	}
	if p.Details.IsZero() {
		return false
	}
	return slices.ContainsFunc(legsOf(p), func(leg chain.Posting) bool {
		return leg.From != p.Payer && g.Payers.Has(leg.From) || leg.To != p.Payee && g.Payees.Has(leg.To)
	})
}

// legsOf also notes the parts of a hold. They are no legs of it, since only its captures pay them.
func legsOf(p *chain.Payment) []chain.Posting {
	receipt := p.Unexecuted()
	legs := slices.AppendSeq([]chain.Posting{}, receipt.Legs())
	if sale := p.Sale(); sale.HoldUntil != 0 {
		for _, part := range sale.Parts {
			legs = append(legs, chain.Posting{From: p.Payer, To: part.Payee, Amount: part.Amount, Type: chain.Noted})
		}
	}
	return legs
}

func (g *Gate) verdict(denied bool, failure error) *api.Error {
	switch {
	case denied:
		g.denied.Inc()
		return screened()
	case failure == nil:
		return nil
	}
	if g.unanswered.Inc(); g.Service.PassUnanswered {
		return nil
	}
	return api.Refusef(api.CodeScreeningFailed, "this validator cannot screen payments just now; sign for another lane")
}

// screened does not say which account or rule was the cause.
func screened() *api.Error {
	return api.Refusef(api.CodeScreened, "this validator does not carry this payment; sign for another lane")
}

// noteHealth logs when the service begins and ceases to fail.
func (g *Gate) noteHealth(failure error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case failure != nil && !g.failing:
		g.log.Error("the screening service gives no answer", "error", failure, "payments_pass", g.Service.PassUnanswered)
	case failure == nil && g.failing:
		g.log.Info("the screening service answers again")
	}
	g.failing = failure != nil
}
