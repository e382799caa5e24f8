package check

import (
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// countUnkept takes a partial block that was shown, and is not in the chain. It counts, once each, the purchases that it showed as paid and that the chain never paid.
func (c *checker) countUnkept(e *history.Event) {
	for i, r := range e.Receipts {
		settled := c.settlement(r.ID)
		if r.Outcome != chain.Paid || c.unkept[r.ID] || settled != nil && settled.Outcome == chain.Paid {
			continue
		}
		var amount chain.Amount
		if i < len(e.Amounts) {
			amount = e.Amounts[i]
		}
		c.unkept[r.ID] = true
		c.figures.NeverFinal++
		c.figures.NeverFinalValue += amount
		if settled != nil {
			c.figures.NeverFinalDeclined += amount
		}
	}
}
