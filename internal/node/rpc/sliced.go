package rpc

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/stream"
	"kestrel/internal/state/replica"
)

// A sliced node answers what its own receipts prove, and passes other questions to its parents.
// That it lacks a receipt is a no only where it covers one of the payment's accounts.

// Parents answers what a sliced node cannot.
type Parents interface {
	// Ask takes a pointer to a method's parameters, and returns the whole result, as_of included. It has checked all that has a proof.
	// The wait takes the place of a question's timeout_ms.
	Ask(ctx context.Context, params any, wait time.Duration) (result any, _ *api.Error)
	// Keys returns those of an account, as the provisional chain stands. It never waits, and fails with api.CodePruned if the node cannot know them.
	Keys(account chain.Address) (chain.View, *api.Error)
}

// GovernanceParams stands for kestrel_governance, which has no parameters.
type GovernanceParams struct{}

// slicedMethods replaces the methods that need a ledger throughout. Their costs and conditions stay.
var slicedMethods = map[string]func(*call) *api.Error{
	api.MethodSend:       named((*call).sendUp),
	api.MethodGovernance: named((*call).governanceFromParent),
	api.MethodAct:        (*call).needsFullNode,
	api.MethodEvidence:   (*call).needsFullNode,
	"eth_subscribe":      (*call).needsFullNode,
}

// method returns the method as this kind of node serves it.
func (s *server) method(name string) (m method, known bool) {
	if m, known = methods[name]; s.Sliced == nil {
		return m, known
	}
	if m.ethereum {
		m.ethereum, m.serve = false, (*call).needsFullNode
	} else if serve := slicedMethods[name]; serve != nil {
		m.serve = serve
	}
	return m, known
}

func (c *call) needsFullNode() *api.Error {
	return api.Errorf(api.CodePruned, "this node follows only some accounts: ask a full node for %s", c.Method)
}

func (c *call) governanceFromParent(p *GovernanceParams) *api.Error {
	return c.askParent(upwardCall{params: p, forensic: true})
}

// checkReader returns why a key may not read an account. A sliced node refuses in one way for every reason, so that a stranger cannot tell its members by that.
// So its refusal is no verdict on the key, and must send the client to another node.
func (s *server) checkReader(account, key chain.Address, now chain.Expiry) (chain.Denial, *api.Error) {
	if s.Sliced == nil {
		return s.full.CheckReader(account, key, now), nil
	}
	keys, refusal := s.Parents.Keys(account)
	if refusal != nil && refusal.Code != api.CodePruned || refusal == nil && chain.CheckReader(keys, account, key, now) == 0 {
		return 0, refusal
	}
	return 0, api.Errorf(api.CodePruned, "the login's key may not read %v, or this node cannot tell: ask a full node", account)
}

func (s *server) mayReadFence(fence chain.RecordKey, key chain.Address, now chain.Expiry) bool {
	if s.Sliced == nil {
		return s.full.MayReadFence(fence, key, now)
	}
	account, _ := fence.Account()
	keys, refusal := s.Parents.Keys(account)
	return refusal == nil && chain.MayReadFence(keys, now, fence, key, now)
}

// lacksPayment reports whether this is a sliced node that has nothing to tell of a purchase.
func (s *server) lacksPayment(q *question) bool {
	if s.Sliced == nil {
		return false
	}
	known, err := s.Sliced.PaymentSince(q.shown, q.id, 0, false)
	return err != nil || known.Receipt == nil && !known.Revoked || s.ended() != nil
}

// paymentFromParent hands the question to a parent, and takes it back if the node's own slices come to settle it.
func (c *call) paymentFromParent(p *api.PaymentParams, q question) *api.Error {
	up := upwardCall{params: p, afterEnd: p.AfterEnd}
	if c.server.hasExpired(q.id) {
		up.extra = proofCost // of its absence
	}
	if q.level == 0 || up.extra > 0 {
		up.extra += proofCost
	}
	if q.level != 0 {
		up.wait, up.waits = q.timeout(), true
		up.own = &ownAnswer{
			isThere: func() bool {
				known, err := c.server.Sliced.PaymentSince(q.shown, q.id, 0, false)
				settles := known.Revoked || known.Receipt != nil && known.State.Level() >= q.level
				return err == nil && settles && known.AsOf.Seq >= p.NotBefore && c.server.ended() == nil
			},
			give: func() *api.Error {
				last := q
				last.timeoutMS = 1
				return c.ask(last)
			},
		}
	}
	return c.askParent(up)
}

// passUp hands the rest of a wait to a parent.
func (w *waiter) passUp(left time.Duration) {
	q, params := w.question, *w.upward
	q.upward, q.timeoutMS, params.TimeoutMS = nil, int(left.Milliseconds()), int(left.Milliseconds())
	if refusal := w.paymentFromParent(&params, q); refusal != nil {
		w.fail(refusal)
	}
}

// hasExpired reports whether a final block is past a purchase's expiry.
func (s *server) hasExpired(id chain.ID) bool {
	return id.Expiry() != chain.Never && id.Expiry().LastSlot() <= s.Replica.Tip(chain.Final).Slot
}

// lacksRequest reports whether this is a sliced node that may miss an attempt to pay a request.
// A parent cannot prove that one without the mark has expired, so the node's own no would tell a stranger that its payee is a member.
func (c *call) lacksRequest(r *chain.Request) bool {
	s := c.server
	if s.Sliced == nil {
		return false
	}
	betrays := !r.Salt.MarksRequest() && !c.viewer.seesAll && (c.viewer.holder == nil || !c.viewer.holder.Covers(r.Payee))
	return betrays || !s.Sliced.Covers(r.Payee, r.FirstSlot()) || s.ended() != nil
}

// passUp hands the rest of the wait to a parent.
func (r *requestCall) passUp() *api.Error {
	up := upwardCall{params: r.params, wait: max(time.Until(r.deadline), time.Millisecond), waits: r.params.Wait != 0, afterEnd: r.params.AfterEnd}
	if !up.waits {
		up.extra = proofCost
	}
	if r.search.IsOld() { // It counts twice, or one caller could use up a token with the same rate as its own.
		up.extra = 2 * (bodiesCost + proofCost)
	}
	return r.askParent(up)
}

// coverage returns nil on a full node. On a sliced one it returns the check that a partial block has all the receipts which a subscription wants.
func (s *server) coverage(p *api.SubscribeParams) func(seq uint64) *api.Error {
	switch {
	case s.Sliced == nil, p.NoReceipts:
		return nil
	case p.Accounts == nil:
		return func(uint64) *api.Error {
			return api.Errorf(api.CodePruned, "%v: name the accounts", replica.ErrOutside)
		}
	}
	lacking := s.Sliced.Coverage(stream.Distinct(p.Accounts))
	return func(seq uint64) *api.Error {
		if account, found := lacking(seq); found {
			return api.Errorf(api.CodePruned, "this node follows only some accounts, and in partial block %d not %v: ask a node of its home, or a full one", seq, account)
		}
		return nil
	}
}
