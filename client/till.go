package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/verdict"
)

// ErrRequestExpired means that nobody paid a request and nobody can any more, so the shop may make
// another for the same order. That is proven, unless it is from before version 5 of the protocol: see [ErrUnproven].
var ErrRequestExpired = errors.New("the request expired unpaid")

// AwaitRequest waits until somebody has paid a request at the level or higher, and returns the first
// such receipt, checked against the validators' keys. Any error but [ErrRequestExpired], which [ErrRequestCancelled] wraps, leaves open
// whether the request was paid. It asks two nodes at once, and takes the first proof.
//
// A till may call it at any time, also after a restart of its own. Any node knows a request that lasts a minute or more
// until [chain.RequestMemory] after its expiry, and a briefer one as long as it keeps its history. [Index.RequestStatus] outlasts both.
func (c *Client) AwaitRequest(ctx context.Context, request chain.Request, level chain.Level) (Receipt, error) {
	return c.awaitRequest(ctx, requestQuestion{request: request, level: level})
}

// TrackRequest is [Client.AwaitRequest] for a till that also shows declines. It yields the receipt of each declined
// attempt at once, at any level, and ends with the paid one or with an error. Their Outcome tells them apart.
//
// A decline does not end the sale: anyone who has seen the request can make one, and the customer may pay from another account.
func (c *Client) TrackRequest(ctx context.Context, request chain.Request, level chain.Level) iter.Seq2[Receipt, error] {
	return func(yield func(Receipt, error) bool) {
		tell := func(declined Receipt) bool { return yield(declined, nil) }
		receipt, err := c.awaitRequest(ctx, requestQuestion{request: request, level: level, declined: tell})
		if !errors.Is(err, errLoopEnded) {
			yield(receipt, err)
		}
	}
}

// A requestQuestion asks who has paid a request.
type requestQuestion struct {
	request chain.Request
	level   chain.Level
	// declined, if not nil, takes each declined attempt, and reports whether to go on.
	declined func(Receipt) bool
	// openAt, if not nil, ends the wait with errStillOpen once a current node that has reached this seq knows of no payment.
	openAt *uint64
}

var errStillOpen = errors.New("nobody has paid the request yet")

// awaitRequest alone says whether a request is paid, for tills and for wallets.
func (c *Client) awaitRequest(ctx context.Context, q requestQuestion) (Receipt, error) {
	return c.nodes.raise(ctx, chain.ID{}, q.level)(c.findRequest(ctx, q))
}

// findRequest returns no more than a final receipt.
func (c *Client) findRequest(ctx context.Context, q requestQuestion) (Receipt, error) {
	request, level := q.request, q.level
	if parent := c.parents.of(request.ChainID); parent != nil {
		return parent.paymentOf(ctx, request)
	}
	if err := cmp.Or(c.checkRequest(request), checkLevel(level), c.nodes.checkSeals(ctx, level)); err != nil {
		return Receipt{}, err
	}
	if request.IsReusable() {
		return Receipt{}, chain.ErrReusable
	}
	if q.openAt == nil {
		defer c.nodes.sales.close(request.Salt)
	}
	q.level = min(level, chain.Final)
	t := &till{tour: c.nodes.tour(), requestQuestion: q, wanted: level, recorded: c.recordedPayment, unrecorded: c.isUnrecorded, told: map[chain.ID]bool{}}
	t.cancelled = c.proveCancelled
	return t.await(ctx)
}

// recordedPayment proves who paid a lasting request from the ledger's state, after the nodes have pruned the block.
func (c *Client) recordedPayment(ctx context.Context, request chain.Request) (Receipt, error) {
	proven, err := c.ProvenRecord(ctx, request.RecordKey())
	if err != nil {
		return Receipt{}, err
	}
	record, _ := proven.Find(request.RecordKey())
	payment, receipt, err := request.PaymentIn(&record)
	if err != nil {
		return Receipt{}, err
	}
	return Receipt{Receipt: api.Receipt{Receipt: receipt, Seq: payment.Seq, Time: api.TimeOf(payment.Slot)}, Level: chain.Final, Record: &proven}, nil
}

// isUnrecorded reports whether the ledger, at a seq or later, shows a brief request to be open. Its record ends with it, so in its last second that says nothing.
func (c *Client) isUnrecorded(ctx context.Context, request chain.Request, seq uint64) bool {
	found, err := c.Records(ctx, chain.Provisional, request.RecordKey())
	now, known := c.nodes.clock.now()
	return err == nil && len(found.Records) == 0 && found.AsOf.Seq >= seq && known && now.Add(time.Second).Before(request.Expiry.Time())
}

// requestHold is how long a node is asked to hold a question about a request. The node's watch notices a silence long before.
const requestHold = 10 * time.Second

// leastHold is time enough for a second node to answer. A first that answers sooner, with nothing, must not keep that from being heard.
const leastHold = time.Second

var errPutOff = fmt.Errorf("%w: it neither answers the question nor holds it", ErrStale)

// isOverdue reports whether a current node would have said by now how the request has ended.
func (t *till) isOverdue() bool {
	now, known := t.nodes.clock.now()
	return known && now.Sub(t.request.Expiry.Time()) > verdictDue
}

// A till follows one request to its end.
type till struct {
	tour
	requestQuestion
	// wanted is the level of the call, which an expiry must reach.
	wanted chain.Level
	// recorded proves the payment of a lasting request without its block.
	recorded func(context.Context, chain.Request) (Receipt, error)
	// unrecorded tells that a brief request is open without its history.
	unrecorded func(context.Context, chain.Request, uint64) bool
	// cancelled proves what a node says of a cancellation.
	cancelled func(context.Context, chain.Request, chain.ID, chain.Level) error
	// rising says that the latest answer had a payment below the level.
	rising bool
	// suspected says that a node has called it expired without a proof.
	suspected   bool
	told        map[chain.ID]bool
	lastDecline chain.ID
}

func (t *till) await(ctx context.Context) (Receipt, error) {
	for {
		if t.openAt == nil {
			t.nodes.sales.open(t.request.Salt, chain.MaxLifetime)
		}
		asked := time.Now()
		receipt, err := t.step(ctx)
		if err == nil && t.openAt == nil && !t.isNews(&receipt) && (time.Since(asked) < leastHold || t.isOverdue()) {
			err = errPutOff
		}
		if t.request.IsLasting() && hasCode(err, api.CodePruned) {
			if proven, failure := t.recorded(ctx, t.request); failure == nil { // Otherwise another node may have the block.
				receipt, err = proven, nil
			}
		} else if t.openAt != nil && hasCode(err, api.CodePruned) && t.unrecorded(ctx, t.request, *t.openAt) {
			err = errStillOpen
		}
		t.rising = receipt.Outcome == chain.Paid
		if stop := t.nodes.stopped(ctx); stop != nil {
			return Receipt{}, stop
		}
		switch {
		case verdict.Decide(evidenceIn(&receipt, t.level)).Answer == verdict.Paid:
			t.nodes.known.sawReceipt(&receipt)
			return receipt, nil
		case receipt.Outcome == chain.Declined && !t.tell(receipt):
			return Receipt{}, errLoopEnded
		case err == nil:
			t.absence = quorum{}
			t.Served()
		case errors.Is(err, errStillOpen), errors.Is(err, ErrRequestExpired), errors.Is(err, ErrUnproven):
			return Receipt{}, err
		case errors.Is(err, errUnconfirmed) && !t.suspected: // Requests often expire, which is no fault of the node.
			t.suspected, t.Node = true, (t.Node+1)%len(t.nodes.links)
		case !errors.Is(err, errMoved):
			// A node that lacks the start of a brief request's lifetime can still see it paid.
			t.OnPruned = t.nodes.onPruned()
			if now, known := t.nodes.clock.now(); known && !t.request.IsLasting() && now.Before(t.request.Expiry.Time()) {
				t.OnPruned = retry.KeepAsking
			}
			if err := t.recover(ctx, err); err != nil {
				return Receipt{}, err
			}
		}
	}
}

func (t *till) tell(declined Receipt) (goOn bool) {
	repeated := t.told[declined.ID]
	t.lastDecline, t.told[declined.ID] = declined.ID, true
	return repeated || t.declined == nil || t.declined(declined)
}

// step asks once. The receipt is empty while there is none.
func (t *till) step(ctx context.Context) (receipt Receipt, err error) {
	if err := t.nodes.known.stopped(); err != nil {
		return Receipt{}, err
	}
	level, hold := t.level, requestHold
	if t.openAt != nil { // A node would hold the question for as long as the request is open, also after a revocation.
		hold = holdFor
		if !t.rising {
			level = 0
		}
	}
	question := api.RequestParams{
		Request: t.request, Wait: level, TimeoutMS: int(hold.Milliseconds()), Proof: true, Declines: t.declined != nil, AfterDecline: t.lastDecline,
	}
	t.Node, err = t.nodes.watches[t.Node].during(ctx, 0, func(ctx context.Context) (err error) {
		receipt, err = t.race(ctx, question)
		return err
	})
	return receipt, err
}

// judgeCancelled leaves a payer to its attempt, whose decline is proven anyway.
func (t *till) judgeCancelled(ctx context.Context, answer *api.Payment) error {
	if t.openAt != nil {
		return errStillOpen
	}
	return t.cancelled(ctx, t.request, answer.ID, t.wanted)
}

func (t *till) judge(l *link, answer *api.Payment) (Receipt, error) {
	switch stale := answer.AsOf.Stale; {
	case answer.State.Level() != 0:
	// A stale node may be on an abandoned branch, so the others are asked first.
	case answer.State == api.StateExpired && (!stale || t.Laps() > 0 && !l.isLeftBehind(t.nodes.known.network(), answer.AsOf.Seq, stale)):
		return Receipt{}, ErrRequestExpired
	case answer.State == api.StatePending && !stale && t.openAt == nil:
		return Receipt{}, nil
	case answer.State == api.StatePending && !stale && answer.AsOf.Seq >= *t.openAt:
		return Receipt{}, errStillOpen
	default:
		return Receipt{}, ErrStale
	}
	receipt, err := t.nodes.known.checkReceipt(answer.ID, answer)
	switch {
	case err != nil:
		return Receipt{}, err
	case !t.request.AttemptedBy(&receipt.Receipt.Receipt):
		return Receipt{}, fmt.Errorf("%w: it is for another request", chain.ErrProof)
	case answer.AsOf.Stale && receipt.Level < t.level: // A stale node answers at once, so asking it again would only spin.
		return Receipt{}, ErrStale
	}
	return receipt, nil
}
