package httpapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// queries answers the questions about payments and blocks.
type queries struct {
	Config
	balances *rate.Limiter
}

// A planner reads a request's parameters, and returns the query that answers it. The query only runs if they are right.
// It may run twice, on different snapshots, so it must not change what the planner has read.
type planner func(*params) query

type query func(context.Context, *snapshot) (any, error)

// A snapshot is the database as one request may see it.
type snapshot struct {
	*database.View
	// level is the least that the request may be shown, and visible the payments that have reached it.
	level   chain.Level
	visible database.Span
	asOf    api.IndexAsOf
	health  Health
	// othersPayment is the error for a payment that the caller may not see.
	othersPayment error
	scope         database.Scope
}

const (
	// notBeforePatience is how long a request waits for the index to reach not_before.
	notBeforePatience = 1500 * time.Millisecond
	mostDays          = 366
	// balancesPerSecond keeps callers from using up the calls that the nodes allow the index.
	balancesPerSecond = 50
	// balancePatience is how long a request waits for its turn at those.
	balancePatience = time.Second
)

func (q *queries) answer(plan planner) handler {
	return func(r *http.Request) (any, error) {
		p := newParams(r)
		return q.run(p, func(context.Context) error { return nil }, plan(p))
	}
}

// run reads the parameters that all queries have. If all are right, it prepares the query without the database, and then runs it.
func (q *queries) run(p *params, prepare func(context.Context) error, run query) (answer any, err error) {
	r, ctx, level := p.request, p.request.Context(), chain.Locked
	p.decode("level", &level)
	chainID, notBefore := p.chainID(), uint64(p.number("not_before", 0, 0, mostNumber))
	if err := p.finish(); err != nil {
		return nil, err
	}
	if err := prepare(ctx); err != nil {
		return nil, err
	}
	before := q.await(ctx, level, notBefore)
	if !before.Ready {
		return nil, failure(api.IndexUnavailable, "the index has not opened its database yet. %s", grantOf(ctx).problem(before))
	}
	err = q.view(ctx, func(ctx context.Context, v *database.View) error {
		if err := checkChain(v, chainID); err != nil {
			return err
		}
		health := healthOf(v, before, q.Follower.Health().At(level))
		health.Problem = grantOf(ctx).problem(health)
		s := newSnapshot(v, health, level)
		s.othersPayment, s.scope = q.othersPayment(), q.Scope
		if reached := v.OwnSeq(v.Reached(s.level)); reached < notBefore {
			return failure(api.IndexBehind, "the index has %v partial blocks only up to seq %d", s.level, reached)
		}
		if answer, err = run(ctx, s); errors.Is(err, database.ErrNotFound) {
			missing := failure(api.IndexNotFound, "the index holds no such thing at the level %v", s.level)
			missing.body.AsOf = &s.asOf
			return missing
		}
		return err
	})
	return answer, cmp.Or(q.checkConflict(r), err)
}

// healthOf returns the worse of the healths from before and after a snapshot was taken. The first may be old, since
// a request can wait long for its turn, and the second may count rows that the snapshot lacks. Neither is about a restored backup.
func healthOf(v *database.View, before, after Health) Health {
	health := after
	health.Stale, health.Problem = before.Stale || after.Stale, cmp.Or(after.Problem, before.Problem)
	if before.BehindMS == nil || after.BehindMS != nil && *before.BehindMS > *after.BehindMS {
		health.BehindMS = before.BehindMS
	}
	if !v.WrittenBetween(&before.Progress, &after.Progress) {
		health.Stale, health.BehindMS = true, nil
		if before.Progress.ChainID != (chain.Hash{}) { // Otherwise the follower had yet to open the database.
			health.Problem = cmp.Or(health.Problem, database.ErrOvertaken.Error())
		}
	}
	return health
}

// await waits a little for the index to reach a seq of its present chain.
func (q *queries) await(ctx context.Context, level chain.Level, seq uint64) Health {
	return q.awaitHealth(ctx, func(h Health) bool {
		return h.Progress.OwnSeq(h.Progress.Reached(shownLevel(h.At(level), level))) >= seq
	}).At(level)
}

func (c *Config) awaitHealth(ctx context.Context, enough func(Health) bool) Health {
	ctx, cancel := context.WithTimeout(ctx, notBeforePatience)
	defer cancel()
	for {
		if health := c.Follower.Health(); enough(health) || !wait.For(ctx, 5*time.Millisecond) {
			return health
		}
	}
}

// shownLevel hides provisional payments while the index is stale, since they may have been revoked without its knowing.
func shownLevel(health Health, asked chain.Level) chain.Level {
	if health.Stale {
		return max(asked, chain.Locked)
	}
	return asked
}

// usualSealDelay is how far the last seal may lag the last final block, before an answer says so.
const usualSealDelay = 2 * time.Second

func newSnapshot(v *database.View, health Health, asked chain.Level) *snapshot {
	var sealsBehind bool
	if asked == chain.Sealed {
		sealsBehind = v.Final > v.Reached(chain.Sealed) && v.FinalTime.Time().Sub(v.SealedTime.Time()) > usualSealDelay
		v.OnlySealed()
	}
	level, origin, head := shownLevel(health, asked), v.Origin(), v.Head
	head.Seq, head.Block = v.OwnSeq(head.Seq), head.Block-origin.Block
	return &snapshot{View: v, level: level, visible: v.AtLevel(level), health: health, asOf: api.IndexAsOf{
		Position: head, Time: v.Time, Locked: v.OwnSeq(v.Locked), Final: v.OwnSeq(v.Final), FinalTime: v.FinalTime, Since: v.Since,
		Sealed: v.OwnSeq(v.Reached(chain.Sealed)), SealedTime: v.SealedTime, SealsBehind: sealsBehind, BehindMS: health.BehindMS, Stale: health.Stale,
	}}
}

func narrowed(selection database.Selection, span database.Span) database.Selection {
	selection.Span = selection.Within(span)
	return selection
}

// page asks list for one payment more than the selection's limit, to learn whether another page follows.
func (s *snapshot) page(ctx context.Context, selection database.Selection, list func(database.Selection) ([]api.IndexedPayment, error)) (api.PaymentPage, error) {
	limit := selection.Limit
	selection.Span, selection.Limit = selection.Within(s.visible), limit+1
	found, err := list(selection)
	if err != nil {
		return api.PaymentPage{}, err
	}
	page := api.PaymentPage{Currency: s.health.Currency, Payments: found, AsOf: s.asOf}
	if len(found) > limit {
		boundary := database.PositionOf(found[limit-1].Seq, found[limit-1].Index)
		if selection.OldestFirst {
			boundary++
		}
		page.Payments, page.Next = found[:limit], strconv.FormatInt(int64(boundary), 10)
	}
	return page, s.present(ctx, page.Payments)
}

// present prepares payments for an answer.
func (s *snapshot) present(ctx context.Context, payments []api.IndexedPayment) error {
	for i := range payments {
		s.Localize(&payments[i])
		payments[i].RefundsIncomplete = s.scope.MayLackRefundsOf(&payments[i].Receipt.Receipt)
	}
	if err := s.AddHoldStatus(ctx, payments, s.visible.To); err != nil {
		return err
	}
	return s.AddRefunded(ctx, payments, s.visible.To)
}

// whyMissing returns the error for a payment that the snapshot lacks.
func (s *snapshot) whyMissing(ctx context.Context, id chain.ID) error {
	if len(s.Lineage) == 0 {
		return database.ErrNotFound
	}
	if !id.WellFormed() {
		id = chain.TransferID(chain.Hash(id))
	}
	lost, err := s.Lost(ctx, id)
	if err != nil || !grantOf(ctx).coversPartyTo(&lost) {
		return cmp.Or(err, s.othersPayment)
	}
	return failure(api.IndexLost, "the payment was made in a chain that has ended, and the successor has not kept it")
}

func (g grant) coversPartyTo(r *chain.Receipt) bool {
	return g.all || r.HasLeg(func(leg chain.Posting) bool { return g.covers(leg.From) || g.covers(leg.To) })
}

// find returns the payment with an id or an Ethereum transaction's hash.
func (s *snapshot) find(ctx context.Context, id chain.ID) (api.IndexedPayment, error) {
	payment, err := s.Payment(ctx, id, s.visible)
	if errors.Is(err, database.ErrNotFound) {
		payment, err = s.Payment(ctx, chain.TransferID(chain.Hash(id)), s.visible)
		if err == nil && !payment.Transfer.Is(chain.Hash(id)) {
			err = database.ErrNotFound
		}
	}
	if errors.Is(err, database.ErrNotFound) {
		err = s.whyMissing(ctx, id)
	}
	if err == nil && !grantOf(ctx).coversPartyTo(&payment.Receipt.Receipt) {
		err = s.othersPayment
	}
	if errors.Is(err, database.ErrNotFound) {
		err = cmp.Or(s.checkSeen(earliestTime(id)), s.checkAllHeld(), s.checkActs(id), err)
	}
	if err != nil {
		return api.IndexedPayment{}, err
	}
	one := []api.IndexedPayment{payment}
	err = s.present(ctx, one)
	return one[0], err
}

// checkChain refuses a question about another chain. A zero id stands for whichever the index follows.
func checkChain(v *database.View, id chain.Hash) error {
	switch {
	case id == chain.Hash{} || id == v.ChainID:
		return nil
	case v.ChainID == chain.Hash{}:
		return failure(api.IndexBehind, "%v", database.ErrNoChain)
	}
	if _, ended := v.SpanOf(id); ended {
		return failure(api.IndexEnded, "the chain %v has ended, and the index has adopted its successor %v", id, v.ChainID)
	}
	return failure(api.IndexWrongChain, "the index follows the chain %v, and not %v", v.ChainID, id)
}

// checkChainID is checkChain for a request that needs no snapshot otherwise.
func (c *Config) checkChainID(ctx context.Context, id chain.Hash) error {
	if id == (chain.Hash{}) {
		return nil
	}
	return c.view(ctx, func(_ context.Context, v *database.View) error { return checkChain(v, id) })
}

func (q *queries) status(*params) query {
	return func(ctx context.Context, s *snapshot) (any, error) {
		h := &s.health
		status := api.IndexStatus{
			ChainID: s.ChainID, Currency: h.Currency, Problem: h.Problem, Conflict: h.Conflict, Ended: h.Ended, Successor: h.Successor, WebhooksHeld: h.WebhooksHeld, AsOf: s.asOf,
		}
		if g := grantOf(ctx); g.all {
			status.Scope, status.Payments, status.Problem = q.Described, s.Stored(), cmp.Or(h.Problem, h.FailingTasks)
		} else {
			status.Limited = true
			status.Scope.Accounts = slices.DeleteFunc(slices.Clone(g.accounts), func(a chain.Address) bool { return !q.Scope.Holds(a) })
		}
		return status, nil
	}
}

// awaitBalance waits for a call to spare. Each caller waits for one at a time, so they take turns when calls are scarce.
func (q *queries) awaitBalance(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, balancePatience)
	defer cancel()
	err := inLine(ctx, &q.shares.balances, 1, func() error {
		if err := q.Follower.AwaitRation(ctx); err != nil {
			return err
		}
		return q.balances.Wait(ctx)
	})
	if err != nil {
		return failure(api.IndexUnavailable, "the index asks its nodes for at most %d balances a second, or as many as its token leaves room for", balancesPerSecond)
	}
	return nil
}

func (q *queries) balance(r *http.Request) (any, error) {
	return q.askNode(r, "balance", 1, func(ctx context.Context, account chain.Address, level chain.Level) (any, api.AsOf, error) {
		balance, err := q.Follower.Balance(ctx, account, level)
		return balance, balance.AsOf, err
	})
}

func (q *queries) keys(r *http.Request) (any, error) {
	return q.askNode(r, "keys", 2, func(ctx context.Context, account chain.Address, level chain.Level) (any, api.AsOf, error) {
		keys, err := q.Follower.Keys(ctx, account, level)
		return keys, keys.AsOf, err
	})
}

// A nodeQuestion asks a node about an account.
type nodeQuestion func(context.Context, chain.Address, chain.Level) (answer any, _ api.AsOf, _ error)

// askNode is no planner, so that it does not hold a connection to the database while it waits for so many calls.
func (q *queries) askNode(r *http.Request, what string, calls int, question nodeQuestion) (any, error) {
	var account chain.Address
	ctx, p, level := r.Context(), newParams(r), chain.Locked
	p.decode("account", &account)
	p.decode("level", &level)
	chainID := p.chainID()
	if err := cmp.Or(p.finish(), q.checkAccount(ctx, account)); err != nil {
		return nil, err
	}
	if err := q.checkChainID(ctx, chainID); err != nil {
		return nil, err
	}
	var answer any
	var asOf api.AsOf
	err := q.callNode(ctx, what, calls, func(ctx context.Context) (err error) {
		answer, asOf, err = question(ctx, account, level)
		return err
	})
	if err != nil {
		return nil, err
	}
	health := q.await(ctx, chain.Provisional, asOf.Seq)
	err = q.view(ctx, func(ctx context.Context, v *database.View) error { return checkHolds(ctx, v, asOf.Position, health) })
	return answer, cmp.Or(q.checkConflict(r), err)
}

// callNode asks a question that counts as so many calls.
func (q *queries) callNode(ctx context.Context, what string, calls int, ask func(context.Context) error) error {
	for range calls {
		if err := q.awaitBalance(ctx); err != nil {
			return err
		}
	}
	asking, cancel := context.WithTimeout(ctx, notBeforePatience)
	defer cancel()
	if ask(asking) != nil {
		return failure(api.IndexBehind, "no current node told the index the %s. %s", what, grantOf(ctx).problem(q.Follower.Health()))
	}
	return nil
}

// checkHolds refuses a node's answer unless it is about the index's own chain. A node on a fork also calls itself current.
func checkHolds(ctx context.Context, v *database.View, partial chain.Position, health Health) error {
	holds, err := v.Holds(ctx, partial)
	if err == nil && !holds {
		return failure(api.IndexBehind, "a node answered as of a partial block that the index does not hold. %s", grantOf(ctx).problem(health))
	}
	return err
}

func (q *queries) payments(p *params) query {
	selection := p.selection("paid", "desc")
	return func(ctx context.Context, s *snapshot) (any, error) {
		return s.page(ctx, selection, func(page database.Selection) ([]api.IndexedPayment, error) { return s.View.Payments(ctx, page) })
	}
}

func (q *queries) payment(p *params) query {
	var id chain.ID
	p.decode("id", &id)
	return func(ctx context.Context, s *snapshot) (any, error) {
		payment, err := s.find(ctx, id)
		return api.PaymentAnswer{Payment: payment, AsOf: s.asOf}, err
	}
}

func (q *queries) request(p *params) query {
	uri, _ := p.text("uri")
	request, err := chain.ParseRequest(uri)
	if err != nil {
		p.refuse("uri", "%v", err)
	} else if request.IsReusable() {
		p.refuse("uri", "%v", chain.ErrReusable)
	}
	return func(ctx context.Context, s *snapshot) (any, error) {
		if request.ChainID == (chain.Hash{}) {
			return nil, badParameter("uri", "the request names no chain")
		}
		var otherChain error
		if _, ended := s.SpanOf(request.ChainID); !ended {
			otherChain = checkChain(s.View, request.ChainID)
		}
		if err := cmp.Or(otherChain, q.checkAccount(ctx, request.Payee), s.checkKept(api.TimeOf(request.Expiry.LastSlot()))); err != nil {
			return nil, err
		}
		found, err := s.PaymentsOf(ctx, request, s.SpanOfRequest(request, s.visible.To), 1+api.MostExtraPayments+1)
		if err != nil {
			return nil, err
		} else if len(found) == 0 {
			return s.unpaid(ctx, request)
		}
		err = s.present(ctx, found)
		payment, extra := &found[0], found[1:]
		if s.asOf.Stale && payment.Hold != nil && payment.Hold.State == api.HoldOpen {
			return nil, failure(api.IndexBehind, "the index is not current, so it cannot tell whether the request's hold is still open. %s", s.health.Problem)
		}
		return api.RequestStatus{
			State: api.RequestPaid, Currency: s.health.Currency, Payment: payment, Refunded: cmp.Or(payment.Refunded, new(api.Sum)),
			Extra: extra[:min(len(extra), api.MostExtraPayments)], MoreExtra: len(extra) > api.MostExtraPayments, AsOf: s.asOf,
		}, err
	}
}

// unpaid answers for a request whose payment the snapshot lacks. That means no only if the index would have had it.
func (s *snapshot) unpaid(ctx context.Context, request chain.Request) (any, error) {
	switch cancellation, err := s.CancellationOf(ctx, request, s.visible.To); {
	case err != nil:
		return nil, err
	case cancellation != nil:
		return api.RequestStatus{State: api.RequestExpired, Cancelled: true, AsOf: s.asOf}, nil
	case s.asOf.Stale || s.Head.Seq == 0:
		return nil, failure(api.IndexBehind, "the index is not current, so it cannot tell whether the request was paid. %s", s.health.Problem)
	case !s.KnowsRequest(request):
		return nil, failure(api.IndexNotHeld, "the request may have been paid before %s, where this index begins", s.Since.Time().Format(time.RFC3339))
	case s.IsOver(request):
		return api.RequestStatus{State: api.RequestExpired, AsOf: s.asOf}, nil
	}
	return api.RequestStatus{State: api.RequestOpen, AsOf: s.asOf}, nil
}

func (q *queries) refunds(p *params) query {
	var id chain.ID
	p.decode("id", &id)
	selection := p.selection("paid", "asc")
	return func(ctx context.Context, s *snapshot) (_ any, err error) {
		// An index that holds only some of a split's payees has only their refunds.
		var answer api.RefundPage
		if answer.Payment, err = s.find(ctx, id); err != nil {
			return nil, err
		}
		s.visible.From = 0 // A payment that outlives a drop keeps all its refunds.
		answer.Refunded = *cmp.Or(answer.Payment.Refunded, new(api.Sum))
		answer.PaymentPage, err = s.page(ctx, selection, func(page database.Selection) ([]api.IndexedPayment, error) {
			return s.Refunds(ctx, &answer.Payment, page)
		})
		return answer, err
	}
}

func (q *queries) history(p *params) query {
	var account chain.Address
	p.decode("account", &account)
	selection, direction := p.selection("paid", "desc"), p.choice("direction", "", "in", "out")
	sides := map[string][]database.Side{"in": {database.Payee}, "out": {database.Payer}, "": {database.Payee, database.Payer}}[direction]
	from, to := p.period()
	part := p.part()
	reference, byReference := p.text("reference")
	if err := chain.CheckReference(reference); err != nil {
		p.refuse("reference", "%v", err)
	}
	return func(ctx context.Context, s *snapshot) (any, error) {
		if err := q.checkPart(ctx, account, part); err != nil {
			return nil, err
		}
		period, err := s.Between(ctx, from, to)
		if err != nil {
			return nil, err
		}
		page, err := s.page(ctx, narrowed(selection, period), func(page database.Selection) ([]api.IndexedPayment, error) {
			if byReference {
				return s.ByReference(ctx, account, sides, reference, page)
			}
			return s.History(ctx, account, sides, page)
		})
		// Without a start, a list is of all that is kept. But to find no such reference would say that there never was one.
		if err == nil && (from > 0 || to <= s.Since || byReference && len(page.Payments) == 0) {
			err = s.checkSeen(from)
		}
		for i := range page.Payments {
			page.Payments[i].NoteReceived(account)
		}
		return page, err
	}
}

func (q *queries) totals(p *params) query {
	var account chain.Address
	p.decode("account", &account)
	midnights, part := p.midnights(), p.part()
	return func(ctx context.Context, s *snapshot) (any, error) {
		if err := cmp.Or(q.checkPart(ctx, account, part), s.checkKept(api.Timestamp(midnights[0].UnixMilli()))); err != nil {
			return nil, err
		}
		days, err := s.DailyTotals(ctx, account, midnights)
		if err != nil {
			return nil, err
		}
		return s.dailyTotals(ctx, days, midnights, only(account))
	}
}

func (q *queries) blocks(p *params) query {
	newest, limit := p.page(math.MaxInt64), p.limit()
	return func(ctx context.Context, s *snapshot) (any, error) {
		found, err := s.Blocks(ctx, newest, s.level, limit+1)
		page := api.BlockPage{AsOf: s.asOf}
		if len(found) > limit {
			found, page.Next = found[:limit], strconv.FormatUint(found[limit].Number, 10)
		}
		for _, block := range found {
			page.Blocks = append(page.Blocks, block.IndexedBlock)
		}
		return page, err
	}
}

func (q *queries) block(p *params) query {
	number := p.number("number", 0, 1, mostNumber)
	return func(ctx context.Context, s *snapshot) (any, error) {
		block, err := s.block(ctx, number)
		return api.BlockAnswer{Block: block.IndexedBlock, AsOf: s.asOf}, err
	}
}

func (q *queries) blockPayments(p *params) query {
	number, selection := p.number("number", 0, 1, mostNumber), p.selection("any", "asc")
	return func(ctx context.Context, s *snapshot) (any, error) {
		block, err := s.block(ctx, number)
		if err != nil {
			return nil, err
		}
		return s.page(ctx, narrowed(selection, block.Span), func(page database.Selection) ([]api.IndexedPayment, error) { return s.View.Payments(ctx, page) })
	}
}

func (q *queries) search(p *params) query {
	text, _ := p.text("q")
	text = strings.TrimSpace(text)
	var account chain.Address
	var id chain.ID
	switch number, err := strconv.ParseInt(text, 10, 64); {
	case err == nil:
		return func(ctx context.Context, s *snapshot) (any, error) {
			if err := grantOf(ctx).checkAll(); err != nil {
				return nil, err
			}
			block, err := s.block(ctx, number)
			return api.SearchAnswer{Block: &block.IndexedBlock, AsOf: s.asOf}, err
		}
	case account.UnmarshalText([]byte(text)) == nil:
		return func(ctx context.Context, s *snapshot) (any, error) {
			return api.SearchAnswer{Account: &account, AsOf: s.asOf}, q.checkAccount(ctx, account)
		}
	case id.UnmarshalText([]byte(text)) == nil:
		return func(ctx context.Context, s *snapshot) (any, error) {
			payment, err := s.find(ctx, id)
			return api.SearchAnswer{Payment: &payment, AsOf: s.asOf}, err
		}
	}
	p.refuse("q", "must be a block's number, an address with a correct checksum, a payment's id, or an Ethereum transaction's hash")
	return nil
}
