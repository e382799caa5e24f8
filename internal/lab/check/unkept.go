package check

import (
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// noteUnkept takes a partial block that was shown, and is not in the chain. It notes the purchases that it showed as paid and that the chain never paid.
func (c *checker) noteUnkept(e *history.Event) {
	for i, r := range e.Receipts {
		settled := c.settlement(r.ID)
		if _, noted := c.unkept[r.ID]; r.Outcome != chain.Paid || noted || settled != nil && settled.Outcome == chain.Paid {
			continue
		}
		if c.unkept[r.ID] = 0; i < len(e.Amounts) {
			c.unkept[r.ID] = e.Amounts[i]
		}
	}
}

func (c *checker) sumUnkept() {
	for id, amount := range c.unkept {
		c.figures.NeverFinal++
		if c.figures.NeverFinalValue += amount; c.settlement(id) != nil {
			c.figures.NeverFinalDeclined += amount
		}
	}
}
