package ledger

// BetweenSteps has Merge make a call after each of its steps through a layer's records.
func (l *Ledger) BetweenSteps(call func()) { l.records.betweenSteps = call }
