package rpc

import (
	"context"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/requests"
	"kestrel/internal/state/replica"
)

// searchPatience is the least time that a call is given to read the history. What it has read is kept for the next.
const searchPatience = time.Second

// A requestCall asks whether anybody has paid a request. It has a goroutine only while it looks.
type requestCall struct {
	*call
	params   *api.RequestParams
	search   *requests.Search
	deadline time.Time
}

func (c *call) paymentRequest(p *api.RequestParams) *api.Error {
	// A request that lacks a term would be called expired, although the real one may be paid.
	switch r := &p.Request; {
	case r.Expiry == 0 || r.Check() != nil:
		return api.Errorf(api.CodeInvalidParams, "params/request: give all of a payment request's fields, as the shop made them")
	case r.IsReusable():
		return api.Errorf(api.CodeInvalidParams, "params/request: %v", chain.ErrReusable)
	case r.ChainID != c.server.network.ID:
		return api.Errorf(api.CodeWrongChain, "the request is for chain %s", r.ChainID)
	}
	q := question{timeoutMS: p.TimeoutMS}
	r := &requestCall{call: c, params: p, search: c.server.requests.Search(p.Request, p.Declines), deadline: time.Now().Add(q.timeout())}
	if c.lacksRequest(&p.Request) {
		return r.passUp()
	}
	if r.search.IsOld() {
		c.charge(bodiesCost)
	}
	return c.detach(r.patience(), r.answerOrWait)
}

func (r *requestCall) patience() time.Duration { return max(time.Until(r.deadline), searchPatience) }

func (r *requestCall) answerOrWait(ctx context.Context) *api.Error {
	if r.abandoned() {
		return api.Errorf(api.CodeCutOff, "the wait was given up, because its connection is closing")
	}
	r.look()
	kept, refusal := r.server.kept(r.params.AfterEnd)
	if refusal != nil {
		return refusal
	}
	result, err := r.searchIn(ctx, kept)
	if r.lacksRequest(&r.params.Request) { // Its payee has moved meanwhile.
		return r.passUp()
	} else if err != nil && ctx.Err() != nil {
		return api.Errorf(api.CodeOverloaded, "this node is still reading the blocks of the request's lifetime").After(retryHint)
	} else if err != nil {
		return r.unreadable(err)
	}
	answer, settled, refusal := r.judge(&result, r.params.Wait == 0 || !time.Now().Before(r.deadline))
	switch {
	case refusal != nil:
		return refusal
	case !settled:
		return r.wait()
	case answer.Proof != nil && r.params.Wait != 0:
		r.charge(freshProofCost) // The rest has been charged if the receipt is older.
	case answer.Proof != nil:
		r.charge(proofCost)
	}
	answer.Cursor = ""
	r.tell(&answer)
	return nil
}

// searchIn takes nil while the chain has not ended.
func (r *requestCall) searchIn(ctx context.Context, kept *replica.Kept) (requests.Result, error) {
	if kept != nil {
		return r.search.LookUntil(ctx, kept.Base())
	}
	return r.search.Look(ctx)
}

// judge returns the answer to a result, and whether it ends the wait.
func (r *requestCall) judge(result *requests.Result, urgent bool) (_ api.Payment, settled bool, _ *api.Error) {
	q := question{id: result.Paid, level: r.params.Wait, proof: r.params.Proof, afterEnd: r.params.AfterEnd}
	unheard := result.Declined[slices.Index(result.Declined, r.params.AfterDecline)+1:]
	if q.id == (chain.ID{}) && r.params.Declines && len(unheard) > 0 {
		q.id, q.level = unheard[0], chain.Provisional
	}
	if q.id != (chain.ID{}) {
		found, settled, err := r.answer(&q, urgent)
		if found.Scope = ""; found.State == api.StateExpired { // That speaks of one payer, whose receipt has just been revoked.
			found.State = api.StatePending
		}
		return found.Payment, settled, err
	}
	answer := api.Payment{State: api.StatePending, AsOf: r.asOf(result.AsOf)}
	switch {
	case r.lockInDoubt():
		return answer, false, api.Errorf(api.CodeBehind, "this node waits for a restart of the chain to begin").After(retryHint)
	case result.Expired:
		answer.State, answer.Scope = api.StateExpired, api.ScopePurchase
	case result.Cancelled != chain.ID{}:
		answer.State, answer.ID = api.StateCancelled, result.Cancelled
	case answer.AsOf.Stale:
		answer.State = api.StateUnknown
	}
	return answer, urgent || answer.State != api.StatePending, nil
}

func (r *requestCall) wait() *api.Error {
	if err := r.server.room.reserve(r.call); err != nil {
		return err
	}
	leaves := func() bool { return r.abandoned() || r.lacksRequest(&r.params.Request) }
	r.server.tills.Add(requests.Wait{Search: r.search, Deadline: r.deadline, Abandoned: leaves, Wake: r.wake})
	return nil
}

func (r *requestCall) abandoned() bool { return r.present.Err() != nil }

func (r *requestCall) wake() {
	if !r.server.running.join() {
		return
	}
	r.caller.source.woken.Go(r.caller, func() {
		defer r.server.running.leave()
		ctx, cancel := context.WithTimeout(r.server.stopping, r.patience())
		defer cancel()
		r.server.room.release()
		if err := r.answerOrWait(ctx); err != nil {
			r.fail(err)
		}
	})
}
