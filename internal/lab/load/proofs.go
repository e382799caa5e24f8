package load

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/clienttrace"
)

const (
	proofPatience = 30 * time.Second
	// mostProving bounds the load's memory while a chain is down. Beyond it, wallets do without their proofs.
	mostProving = 50_000
)

// wantsProof reports whether a shipped wallet's purchase has ended in a decline or an expiry. A real client takes no node's word for those.
func (l *Load) wantsProof(p *purchase, how ending) bool {
	return p.pursuit != nil && int(p.Entry) < len(l.goClients.byHome) &&
		(how == endedDeclined || how != endedPaid && (p.expired || l.now() >= l.expiry(p)))
}

// fetchProof has the Go client get and verify the proof of a purchase's end, in the background.
func (l *Load) fetchProof(id chain.ID, home chain.Validator) {
	if l.tally.update(func(r *Results) { r.ProofsWanted++ }); l.proving.Add(1) > mostProving {
		l.proving.Add(-1)
		return
	}
	go func() {
		defer l.proving.Add(-1)
		if began := time.Now(); l.prove(l.goClients.byHome[home], id) {
			l.tally.update(func(r *Results) {
				r.ProofsChecked++
				r.Proofs.Add(InMillis(time.Since(began)))
			})
		}
	}()
}

// prove records the nodes' answers, so that the checker compares what is proven with the chain.
func (l *Load) prove(wallet *goClient, id chain.ID) bool {
	ctx, cancel := context.WithTimeout(l.talkers.ctx, proofPatience)
	defer cancel()
	c, err := wallet.get(ctx)
	if err != nil {
		return false
	}
	_, err = c.Await(clienttrace.With(ctx, &clienttrace.Hooks{Ask: func(node int, question api.PaymentParams) func(*api.Payment, error) {
		asked := time.Now()
		return func(answer *api.Payment, err error) {
			if err == nil {
				l.recordAnswer(wallet.nodes[node].exchange(asked, time.Now()), question, answer)
			}
		}
	}}), id, chain.Final)
	return errors.Is(err, client.ErrDeclined) || errors.Is(err, client.ErrExpired)
}
