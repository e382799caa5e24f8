package check

import (
	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

var levelsOfStates = map[api.State]chain.Level{api.StateProvisional: chain.Provisional, api.StateLocked: chain.Locked, api.StateFinal: chain.Final}

// proven checks an answer as any other, and that its proof shows the level which it claims.
func (h *host) proven(p *history.Proven) {
	h.figures.Proofs++
	r := &p.Result
	h.reply(p.Exchange, r.ID, 0, history.NewReply(r))
	if r.Receipt == nil {
		return
	}
	const rule = "a receipt's proof does not show its level"
	if r.Proof == nil {
		h.violate(Durable, rule, "%s gave none for %v", p.Node, r.ID)
		return
	}
	network := h.network
	if r.State == api.StateProvisional && len(r.Proof.Headers) > 0 { // Its epoch may have turned out to end before it.
		network = network.Until(r.Proof.Headers[len(r.Proof.Headers)-1].Term.Epoch())
	}
	if level, err := r.Proof.Verify(network, &r.Receipt.Receipt); err != nil || level < levelsOfStates[r.State] {
		h.violate(Durable, rule, "%s called %v %s, and proved %v (%v)", p.Node, r.ID, r.State, level, err)
	}
}

// absence checks a proof of absence, and what it claims.
func (h *host) absence(a *history.Absence) {
	h.figures.Absences++
	if h.settlement(a.ID) != nil {
		h.violate(AtMostOnce, "a settled purchase was called absent", "by %s: %v", a.Node, a.ID)
	} else if err := a.Result.Proof.VerifyPurchase(h.network, a.ID); err != nil {
		h.violate(Durable, "a proof of absence does not hold", "that of %s for %v: %v", a.Node, a.ID, err)
	}
}

// evidence needs every validator to be honest, as those of a load's network are.
func (h *host) evidence(e *history.Evidence) {
	if r := &e.Result; len(r.Evidence) > 0 || len(r.Forks) > 0 || len(r.Equivocations) > 0 {
		h.violate(SafeReturn, "a validator signed conflicting things", "%s has %.300v", e.Node, r)
	}
}
