package chain

// An Outline is all that a purchase or a sale does if nothing stands in its way: it moves its amount and its parts from its
// payer, and perhaps records that a request is paid. Most payments have one. A ledger can follow it in a fraction of the
// time that [Kind.Execute] takes, and must leave to that function whatever meets an obstacle.
type Outline struct {
	// Request is the id of the request, if PaysRequest.
	Request     Hash
	PaysRequest bool
	// Fenced says that a decline would put up a fence.
	Fenced bool
	Parts  PartList
}

// Draw reports whether a payment that its kind admits has an outline under a committee, and sets that. Request is in place once the sums are flushed.
func (o *Outline) Draw(r *Receipt, c *Committee, sums *Sums) bool {
	if kind := r.Kind(); kind != &saleKind && kind != &requestedKind && kind != &purchaseKind {
		return false
	}
	if !r.Salt.MarksRequest() {
		terms := r.saleTerms()
		*o = Outline{Parts: PartList{terms.parts}}
		return terms.fence == 0
	}
	request, attempt, _ := r.Purchase.Request()
	rules := c.Version().Rules()
	if !rules.RequestsPaidOnce || !rules.FencesDeclines || request.IsLasting() || attempt.Fence > NoFence || request.Expiry.FirstSlot() < c.GuardedFrom {
		return false
	}
	*o = Outline{PaysRequest: true, Fenced: attempt.Fence != 0, Parts: request.Parts}
	var room [RequestRoom]byte
	sums.Sum(&o.Request, TagRequest, request.AppendTerms(room[:0]))
	return true
}

// Record returns what says that the request is paid. A record under its key is an obstacle.
func (o *Outline) Record(r *Receipt) Record {
	return Record{Key: RequestTable.Key(o.Request[:]), Deadline: r.Expiry}
}

// Obstacles returns the other keys under which a payment of a request must find no record.
func (o *Outline) Obstacles(r *Receipt) (fence, cancellation RecordKey) {
	return fenceKey(&r.Payer, o.Request), CancelsTable.Key(o.Request[:])
}
