package check

import (
	"slices"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const neverLost = "1 what was locked or final stays"

func rank(level string) int { return slices.Index([]string{"provisional", "locked", "final"}, level) }

// answers compares each answer, taken alone, with the model.
func (c *checker) answers() {
	for line, e := range c.entries {
		r := e.Result
		if e.Error != nil {
			c.Counts[e.Kind+": error "+e.Error.Data.Reason]++
		}
		if r == nil {
			continue
		}
		if r.AsOf.Seq < e.Params.NotBefore {
			c.wrong("6 not_before is honoured", line, "as of %d, not before %d", r.AsOf.Seq, e.Params.NotBefore)
		}
		switch e.Kind {
		case "status":
			for _, p := range []wire.Position{r.Locked, r.Final} {
				if p.Seq > 0 && !c.has(p) {
					c.wrong(neverLost, line, "status has %+v", p)
				}
			}
		case "block":
			c.block(line, r)
		case "balance":
			c.balance(line, e)
		case "governance":
			c.governanceAnswer(line, r)
		case "evidence":
			if len(r.Evidence) > 0 {
				c.wrong("10 no validator signs conflicting things", line, "%.300v", r.Evidence[0])
			}
		case "send", "payment":
			c.Counts[e.Kind+": "+r.State]++
			c.payment(line, r)
		}
	}
}

func (c *checker) block(line int, r *wire.Result) {
	if r.Level != "final" {
		return
	}
	for _, p := range r.Partials {
		if !c.has(wire.Position{Seq: p.Header.Seq, Hash: p.Header.Hash}) {
			c.wrong(neverLost, line, "another block at seq %d", p.Header.Seq)
		}
	}
	if r.Anchor == nil || c.network.Level(*r.Anchor) != "final" ||
		!c.has(wire.Position{Seq: r.Anchor.Headers[0].Seq, Hash: r.Anchor.Headers[0].Hash}) {
		c.wrong("1 a final block has a majority's certificate", line, "the anchor is false")
	}
}

func (c *checker) balance(line int, e record.Entry) {
	r := e.Result
	if !c.has(r.AsOf) {
		if e.Params.Level != "provisional" {
			c.wrong(neverLost, line, "a %s balance as of %+v", e.Params.Level, r.AsOf)
		}
		return
	}
	c.Counts["balances compared"]++
	if want := c.balanceAt(e.Params.Account, r.AsOf.Seq); r.Balance != want {
		c.wrong("4 balances are the model's", line, "%d, not %d", r.Balance, want)
	}
	if want := amountAt(c.held[e.Params.Account], r.AsOf.Seq); r.Held != want {
		c.wrong("4 balances are the model's", line, "%d held, not %d", r.Held, want)
	}
	if p := r.Proof; p != nil {
		c.Counts["balance proofs verified"]++
		shown := false
		for _, row := range p.Page {
			shown = shown || row.Address == e.Params.Account && row.Balance == r.Balance
		}
		if p.Standing != nil {
			c.Counts["standings verified"]++
		}
		if held, ok := p.Held(e.Params.Account); !ok || held != r.Held || !shown || !p.HoldsPage() || rank(c.network.Level(p.Anchor)) < rank("locked") {
			c.wrong("4 a balance's proof holds", line, "%s", e.Params.Account)
		}
	}
}

func (c *checker) payment(line int, r *wire.Result) {
	truth, settled := c.settled[r.ID]
	switch r.State {
	case "provisional", "locked", "final":
		if (r.State != "provisional" || c.has(r.AsOf)) && (r.Receipt == nil || !settled || *r.Receipt != truth) {
			c.wrong(neverLost, line, "%s %+v, but the chain has %+v", r.State, r.Receipt, truth)
		}
	case "expired":
		if settled {
			c.wrong("8 a no for a purchase is for ever", line, "expired, but the chain has %+v", truth)
		}
	case "pending", "dropped":
		if settled && c.has(r.AsOf) && truth.Seq <= r.AsOf.Seq && r.State == "pending" ||
			settled && r.State == "dropped" && c.headers[truth.Seq].Slot <= c.entries[line].Params.LastSlot {
			c.wrong("8 a node does not guess", line, "%s as of %d, but executed at %d", r.State, r.AsOf.Seq, truth.Seq)
		}
	}
	if r.AsOf.Stale && (r.State == "pending" || r.State == "provisional") {
		c.wrong("8 a stale node answers unknown", line, "%s", r.State)
	}
	if r.Receipt != nil && (r.Proof != nil || c.entries[line].Params.Proof) {
		c.Counts["proofs verified"]++
		if r.Proof == nil || !r.Proof.Holds(*r.Receipt) || rank(c.network.Level(r.Proof.Anchor)) < rank(r.State) {
			c.wrong("1 proofs prove their level", line, "%s %s", r.State, r.ID)
		}
	}
}
