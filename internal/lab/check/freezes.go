package check

import "kestrel/chain"

// A freezeTally follows the open cases by what the chain's receipts say, apart from any ledger.
// It maps each frozen account's cases to whether they stop receiving.
type freezeTally map[chain.Address]map[string]bool

// tallyFreezes checks a payment that the chain has paid.
func (c *checker) tallyFreezes(r *chain.Receipt, seq uint64) {
	for leg := range r.Legs() {
		if leg.Amount > 0 && (leg.Debits() || leg.Type == chain.Held) && len(c.frozen[leg.From]) > 0 && !r.IsSeizure() {
			c.violate(SoundLedger, "money left a frozen account", "%v, by %v in partial block %d", leg.From, r.ID, seq)
		}
		for name, receiving := range c.frozen[leg.To] {
			if receiving && leg.Amount > 0 && leg.Credits() {
				c.violate(SoundLedger, "money reached an account that is frozen for receiving", "%v under %q, by %v in partial block %d", leg.To, name, r.ID, seq)
			}
		}
	}
	if r.Act == nil {
		return
	}
	switch change := r.Act.Change.(type) {
	case *chain.Freeze:
		if c.frozen[change.Account] == nil {
			c.frozen[change.Account] = map[string]bool{}
		}
		c.frozen[change.Account][change.Reference] = change.Receiving
	case *chain.Unfreeze:
		delete(c.frozen[change.Account], change.Reference)
	case *chain.Seize:
		if _, open := c.frozen[change.Account][change.Reference]; !open || len(r.Act.Approvals) < 2 {
			c.violate(SoundLedger, "a seizure lacked its freeze or its second signer", "%v in partial block %d", r.ID, seq)
		}
	}
}
