package rpc

import (
	"cmp"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A question is what a client wants to know of a purchase.
type question struct {
	id         chain.ID
	lastSlot   chain.Slot
	acceptance *api.Acceptance // if the question comes with a send
	proof      bool
	// level is the one to wait for, if any.
	level     chain.Level
	timeoutMS int
}

func (q question) accepted(a api.Acceptance) question {
	q.acceptance, q.lastSlot = &a, a.LastSlot
	return q
}

func (q *question) timeout() time.Duration {
	ms := min(max(int64(q.timeoutMS), 0), longestWait.Milliseconds())
	return cmp.Or(time.Duration(ms)*time.Millisecond, defaultWait)
}

// settledBy reports whether waiting could give no better answer. On a stale
// node it could, but another node will give it sooner.
func (q *question) settledBy(answer *api.Payment) bool {
	return answer.AsOf.Stale || answer.State != api.StatePending && (answer.Receipt == nil || answer.State.Level() >= q.level)
}

func (c *call) payment(p *api.PaymentParams) *api.Error {
	if (p.ID == chain.ID{}) == (p.Transaction == chain.Hash{}) {
		// It would otherwise be taken for a purchase that expired in 1970, and is safe to pay afresh.
		return api.Errorf(api.CodeInvalidParams, "params: give either an id or a transaction")
	}
	q := question{id: c.server.subject(p), lastSlot: p.LastSlot, level: p.Wait, proof: p.Proof, timeoutMS: p.TimeoutMS}
	if !c.afford(&q) {
		return c.rateLimited()
	}
	return c.notBefore(p.NotBefore, chain.Provisional, func() *api.Error { return c.ask(q) })
}

// firstExpiry is earlier than any chain's first purchase, and farthestExpiry later than any purchase that a wallet signs.
const (
	firstExpiry    chain.Expiry = 1_750_000_000
	farthestExpiry              = 24 * time.Hour
)

// subject returns the id that a question is about. People paste a transaction's hash where an id belongs,
// and its first bytes must not be read as an expiry: "expired" would tell them to pay again.
func (s *server) subject(p *api.PaymentParams) chain.ID {
	if p.Transaction != (chain.Hash{}) {
		return chain.TransferID(p.Transaction)
	}
	transfer, expiry := chain.TransferID(chain.Hash(p.ID)), p.ID.Expiry()
	if left := expiry.Time().Sub(s.WallClock()); left > farthestExpiry || left < 0 && (s.predates(expiry) || s.ethereum.Knows(transfer)) {
		return transfer
	}
	return p.ID
}

// predates reports whether an expiry lies well before the chain began. A node that
// has lost the first header cannot tell, but neither does it call such a purchase expired.
func (s *server) predates(expiry chain.Expiry) bool {
	if s.WallClock().Sub(expiry.Time()) < farthestExpiry {
		return false
	}
	first, err := s.Replica.Header(1)
	return expiry < firstExpiry || err == nil && first.Slot.Start().Sub(expiry.Time()) > farthestExpiry
}

// ask answers the question now, or leaves the call in the waiting room.
func (c *call) ask(q question) *api.Error {
	answer, settled, err := c.answer(&q, q.level == 0)
	if err != nil {
		return err
	}
	if settled {
		return c.reply(&answer)
	}
	if err := c.server.room.reserve(c); err != nil {
		return err
	}
	c.server.room.enter(c, q)
	return nil
}

// afford charges for a proof, and for a transfer or a purchase so old that it has to be looked up on the disk.
func (c *call) afford(q *question) bool {
	old := q.id.Expiry().LastSlot() <= c.server.Replica.Tips().Final.Slot || q.id.Expiry() == chain.Never
	return (!q.proof || c.charge(proofCost)) && (!old || c.charge(historyCost))
}

// answer returns what is known, and whether that is the answer to give. Only then does it pay for a proof.
func (c *call) answer(q *question, urgent bool) (answer api.Payment, settled bool, err *api.Error) {
	answer, err = c.lookUp(q, false)
	if err == nil && q.proof && answer.Receipt != nil && (urgent || q.settledBy(&answer)) {
		answer, err = c.lookUp(q, true)
	}
	return answer, urgent || q.settledBy(&answer), err
}

// lookUp gives the replica's answer, less what a stale node cannot vouch for.
func (c *call) lookUp(q *question, proof bool) (api.Payment, *api.Error) {
	answer, err := c.server.Replica.Payment(q.id, q.lastSlot, proof)
	if err != nil {
		return answer, c.unreadable(err)
	}
	answer.Acceptance, answer.AsOf.Stale = q.acceptance, !c.health.current()
	// What is provisional here may have been revoked elsewhere.
	if answer.AsOf.Stale && (answer.State == api.StatePending || answer.State == api.StateProvisional) {
		answer.State, answer.Receipt, answer.Proof = api.StateUnknown, nil, nil
	}
	return answer, nil
}
