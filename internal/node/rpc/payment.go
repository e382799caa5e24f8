package rpc

import (
	"cmp"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/encode"
	"kestrel/internal/state/replica"
)

// A question is what a client wants to know of a purchase.
type question struct {
	id chain.ID
	// transaction is the hash that the id was made from, if the client gave one.
	transaction chain.Hash
	lastSlot    chain.Slot
	acceptance  *api.Acceptance // if the question comes with a send
	proof       bool
	// shown is the cursor of a provisional receipt that the client holds, or else zero.
	shown replica.Cursor
	// known is the replica's answer without a proof, if the call has just had that. It may have come from the disk.
	known *api.Payment
	// looksSettled says that the next answer will very likely be the one to give, so that it may as well have its proof.
	looksSettled bool
	// level is the one to wait for, if any.
	level                   chain.Level
	timeoutMS               int
	whileStale              bool
	afterEnd, ignoreParents bool
	// upward is what a parent is asked if a sliced node loses the receipt during the wait. It is nil at other nodes.
	upward *api.PaymentParams
}

func (q question) accepted(a api.Acceptance) question {
	q.acceptance, q.lastSlot = &a, a.LastSlot
	return q
}

func (q *question) timeout() time.Duration {
	ms := min(max(int64(q.timeoutMS), 0), longestWait.Milliseconds())
	return cmp.Or(time.Duration(ms)*time.Millisecond, defaultWait)
}

// settledBy reports whether the answer ends the wait. On a stale node a better one
// may still come, but another node will give it sooner, if the client has one.
func (q *question) settledBy(answer *api.Payment) bool {
	switch {
	case answer.Revoked, answer.AsOf.Stale && (!q.whileStale || q.afterEnd):
		return true
	case answer.Receipt != nil:
		return answer.State.Level() >= q.level
	}
	// A current node says unknown only if it is sliced, and has lost the receipt. Only a parent can tell more.
	return answer.State != api.StatePending && (answer.State != api.StateUnknown || !answer.AsOf.Stale)
}

func (c *call) payment(p *api.PaymentParams) *api.Error {
	if (p.ID == chain.ID{}) == (p.Transaction == chain.Hash{}) {
		// It would otherwise be taken for a purchase that expired in 1970, and is safe to pay afresh.
		return api.Errorf(api.CodeInvalidParams, "params: give either an id or a transaction")
	}
	q := question{id: p.ID, lastSlot: p.LastSlot, level: p.Wait, proof: p.Proof, timeoutMS: p.TimeoutMS, whileStale: p.WhileStale, afterEnd: p.AfterEnd, ignoreParents: p.IgnoreParents}
	if p.Cursor != "" {
		var err error
		if q.shown, err = replica.ParseCursor(string(p.Cursor)); err != nil {
			return api.Errorf(api.CodeInvalidParams, "params/cursor: that is not a cursor")
		}
	}
	if p.Transaction != (chain.Hash{}) {
		q.id, q.transaction = chain.TransferID(p.Transaction), p.Transaction
	}
	if !q.id.WellFormed() {
		// Read as an id, a hash may seem long expired, which would tell the payer to pay again.
		return api.Errorf(api.CodeInvalidParams, "params/id: no payment has such an id. If it is the hash of an Ethereum transaction, give it as transaction")
	}
	if c.chargeFor(&q); c.server.lacksPayment(&q) {
		return c.paymentFromParent(p, q)
	} else if c.server.Sliced != nil {
		q.upward = p
	}
	if c.health.ended || p.NotBefore == 0 {
		return c.ask(q)
	}
	return c.askNotBefore(p.NotBefore, q)
}

func (c *call) askNotBefore(seq uint64, q question) *api.Error {
	return c.notBefore(seq, chain.Provisional, func() *api.Error { return c.ask(q) })
}

// ask answers the question now, or leaves the call in the waiting room.
func (c *call) ask(q question) *api.Error {
	var last lastAnswer
	if q.known == nil {
		last.until = c.server.Replica.Changed()
	}
	// After its expiry any receipt is final, and may have to be read from the disk.
	q.looksSettled = q.id.Expiry().LastSlot() <= c.server.Replica.Tip(chain.Final).Slot
	found, settled, err := c.answer(&q, q.level == 0)
	if err != nil {
		return err
	}
	if settled {
		c.tell(&found.Payment)
		return nil
	}
	if err := c.server.room.reserve(c); err != nil {
		return err
	}
	last.executedAt = found.executedAt
	c.server.room.enter(c, &q, last)
	return nil
}

// tell is reply for the answer about a payment.
func (c *call) tell(answer *api.Payment) {
	if !c.tellInRecord(answer) {
		c.bulky = isWorthDeflating(answer)
		c.finish(append(encode.Payment(c.opening("result"), *answer), '}'))
	}
}

// chargeFor charges for a proof, and for an id or a cursor so old that it has to be looked up on the disk.
func (c *call) chargeFor(q *question) {
	final, expiry := c.server.Replica.Tip(chain.Final), q.id.Expiry()
	inMemory := expiry != chain.Never && expiry.LastSlot() > final.Slot && (q.shown == replica.Cursor{} || q.shown.Head() > final.Seq)
	if !inMemory {
		c.charge(historyCost)
	}
	if q.proof && q.level != 0 {
		c.charge(freshProofCost) // and the rest if the receipt turns out to be older
	} else if q.proof {
		c.charge(proofCost)
	}
}

// alive reports whether a purchase with this id could execute in the first block that is not final.
func (s *server) alive(id chain.ID) bool {
	return id.Expiry().Allows(s.Replica.Tip(chain.Final).Slot + 1)
}

// A finding is an answer, with what the waiting room needs to know of it.
type finding struct {
	api.Payment
	// executedAt is the seq of the receipt, even if the answer withholds that. It is zero if there is none.
	executedAt uint64
}

// answer returns what is known, and whether that is the answer to give. Only then does it pay for a proof.
func (c *call) answer(q *question, urgent bool) (found finding, settled bool, err *api.Error) {
	proven := q.proof && (urgent || q.looksSettled) && q.known == nil
	found, err = c.lookUp(q, proven)
	if err == nil && q.proof && found.Receipt != nil && (urgent || q.settledBy(&found.Payment)) {
		if q.level != 0 && found.executedAt+freshPartials <= c.server.Replica.Tip(chain.Final).Seq {
			c.charge(proofCost - freshProofCost)
		}
		if !proven {
			found, err = c.lookUp(q, true)
		}
	}
	settled = urgent || q.settledBy(&found.Payment)
	if err == nil && settled && found.executedAt == 0 && !q.ignoreParents {
		if doubt := c.server.Replica.Payments.CheckParents(q.id, q.lastSlot); doubt != nil {
			err = c.unreadable(doubt)
		}
	}
	return found, settled, err
}

func (q *question) putTo(r holdings, proof bool) (api.Payment, error) {
	if known := q.known; known != nil && !proof {
		q.known = nil
		return *known, nil
	}
	return r.Payments.PaymentSince(q.shown, q.id, q.lastSlot, proof)
}

// lookUp gives the replica's answer, less what a stale or sliced node cannot vouch for.
func (c *call) lookUp(q *question, proof bool) (found finding, _ *api.Error) {
	answer, err := q.putTo(c.server.Replica, proof)
	if kept, refusal := c.server.kept(q.afterEnd); refusal != nil {
		return found, refusal
	} else if kept != nil && c.server.Sliced != nil { // The next call goes to a parent.
		return found, api.Errorf(api.CodeBehind, "the chain has ended meanwhile: ask again")
	} else if kept != nil {
		answer, err = kept.PaymentSince(q.shown, q.id, proof)
	}
	if q.ignoreParents && errors.Is(err, replica.ErrOfParent) {
		err = nil
	}
	switch {
	case err != nil:
		return found, c.unreadable(err)
	case c.lockInDoubt(): // The call may have waited since before the restart.
		return found, api.Errorf(api.CodeBehind, "this node waits for a restart of the chain to begin").After(retryHint)
	case answer.Receipt == nil:
	case q.transaction != (chain.Hash{}) && !answer.Receipt.Transfer.Is(q.transaction):
		answer = api.Payment{ID: q.id, State: api.StatePending, AsOf: answer.AsOf} // as for any hash that was never seen
	default:
		found.executedAt = answer.Receipt.Seq
	}
	answer.Acceptance, answer.AsOf = q.acceptance, c.asOf(answer.AsOf.Position)
	// What is provisional here may have been revoked elsewhere, and what was revoked in these slices may have executed in others.
	if answer.State == api.StateProvisional && answer.AsOf.Stale || answer.State == api.StatePending && (answer.AsOf.Stale || c.server.Sliced != nil) {
		answer.State, answer.Receipt, answer.Proof, answer.Cursor = api.StateUnknown, nil, nil, ""
	}
	found.Payment = answer
	return found, nil
}
