package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	dialing "kestrel/internal/dial"
	"kestrel/internal/redact"
)

// An Index asks a 'kestrel index' service about past payments, and manages its webhooks. It is safe for concurrent use.
//
// Its answers have no proofs, so use an index that you run or trust. Each says how current it is in its AsOf.
// An error that the index itself gave is an [*api.IndexError].
// While it knows that its chain was undone, every question about payments fails with [ErrConflict].
type Index struct {
	URL string
	// ChainID, unless it is zero, makes every call fail with [ErrWrongChain] if the index follows another chain.
	ChainID chain.Hash
	// Token is shown with every call. Managing webhooks needs one, and so does everything at an index that keeps strangers out.
	Token string
	// Keys, in place of a Token, read their own accounts at an index that is open to keys.
	Keys []Signer
	// HTTP, if not nil, replaces a client that is like [http.DefaultClient], but waits for no silent name server or address.
	HTTP *http.Client
}

var indexHTTP = &http.Client{Transport: &http.Transport{
	DialContext: dialing.Context, Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, IdleConnTimeout: 90 * time.Second,
}}

const (
	// indexPatience is longer than an index waits for its database, so that its own error arrives first.
	indexPatience = 15 * time.Second
	// largestIndexAnswer is many times the largest page.
	largestIndexAnswer = 16 << 20
)

// A Query chooses the payments of a list, and one page of them. The zero value asks for the first 50 that are paid and locked.
type Query struct {
	// Level is the least that a payment must have reached. The default is locked, which only a successor can leave out.
	Level chain.Level
	// WithDeclined adds the declined payments, which moved no money.
	WithDeclined bool
	// NotBefore is the Seq of a receipt that the answer must reflect. An index that lacks it waits 1.5 s, and then fails.
	NotBefore uint64
	// Limit is the size of a page, at most 1,000. Page is the Next of the page before.
	Limit int
	Page  string
}

// A HistoryQuery chooses among an account's payments.
type HistoryQuery struct {
	Query
	// From and To bound the time of the payments' blocks, unless they are zero. To itself is left out.
	From, To time.Time
	// Direction is "in" or "out". Both are listed by default.
	Direction string
	// Reference, unless it is nil, keeps only the payments that carry exactly this text, even if it is empty.
	// Any payer can write any reference, so this cannot tell whether an order is paid: [Index.RequestStatus] does.
	Reference *string
	// OldestFirst reverses the order.
	OldestFirst bool
	// Part is as in [Days].
	Part bool
}

// Status returns the index's chain, the accounts that it holds, and how current it is.
func (x *Index) Status(ctx context.Context) (api.IndexStatus, error) {
	return ask[api.IndexStatus](ctx, x, http.MethodGet, "/v1/status", nil)
}

// RequestStatus says whether a payment request is paid at the level or higher, still open, or expired unpaid. It answers
// at once, however old the request is. Other payments to the shop change neither the answer nor the time that it takes.
//
// An index that cannot know, because it is stale, began too late, or holds other accounts or another chain, gives an error.
// So make a new request for the order only if the state is [api.RequestExpired].
func (x *Index) RequestStatus(ctx context.Context, request chain.Request, level chain.Level) (api.RequestStatus, error) {
	p := Query{Level: level}.parameters()
	p.add("uri", true, request.String())
	status, err := ask[api.RequestStatus](ctx, x, http.MethodGet, "/v1/request"+p.String(), nil)
	unrelated := func(p api.IndexedPayment) bool { return !request.PaidBy(&p.Receipt.Receipt) }
	if err == nil && status.State == api.RequestPaid && (status.Payment == nil || unrelated(*status.Payment) || slices.ContainsFunc(status.Extra, unrelated)) {
		return api.RequestStatus{}, fmt.Errorf("%w: the index gave a payment that does not pay the request", chain.ErrProof)
	}
	return status, err
}

// Payment returns a payment, paid or declined, if it has reached the level. The id may be an Ethereum transaction's hash.
func (x *Index) Payment(ctx context.Context, id chain.ID, level chain.Level) (api.PaymentAnswer, error) {
	return ask[api.PaymentAnswer](ctx, x, http.MethodGet, "/v1/payments/"+id.String()+Query{Level: level}.parameters().String(), nil)
}

// History returns one page of an account's payments, the newest first.
func (x *Index) History(ctx context.Context, account chain.Address, query HistoryQuery) (api.PaymentPage, error) {
	p := query.parameters()
	p.addPeriod(query.From, query.To)
	p.add("direction", query.Direction != "", query.Direction)
	if query.Reference != nil {
		p.add("reference", true, *query.Reference)
	}
	p.add("order", query.OldestFirst, "asc")
	p.add("part", query.Part, "true")
	return ask[api.PaymentPage](ctx, x, http.MethodGet, "/v1/accounts/"+account.String()+"/payments"+p.String(), nil)
}

// AllHistory yields the payments of every page of [Index.History] in turn. It ends after an error.
//
// The list is complete as far as the index that gave the first page had got; NotBefore demands a place for that.
// If a later page comes from one that has less, such as another behind the same proxy, that is an error.
func (x *Index) AllHistory(ctx context.Context, account chain.Address, query HistoryQuery) iter.Seq2[api.IndexedPayment, error] {
	return func(yield func(api.IndexedPayment, error) bool) {
		var first *api.IndexAsOf
		for query, more := query, true; more; {
			page, err := x.History(ctx, account, query)
			if first = cmp.Or(first, &page.AsOf); err == nil && page.AsOf.Since > first.Since {
				err = &api.IndexError{Reason: api.IndexNotHeld, Message: "a page came from an index that begins later than that of the first"}
			}
			if err != nil {
				yield(api.IndexedPayment{}, err)
				return
			}
			for _, payment := range page.Payments {
				if !yield(payment, nil) {
					return
				}
			}
			reached := first.Locked
			switch query.Level {
			case chain.Final:
				reached = first.Final
			case chain.Sealed:
				reached = first.Sealed
			}
			query.Page, query.NotBefore, more = page.Next, max(query.NotBefore, reached), page.Next != ""
		}
	}
}

// Refunds returns a payment, the sum that its payee has given back, and one page of those refunds, the oldest first.
func (x *Index) Refunds(ctx context.Context, id chain.ID, query Query) (api.RefundPage, error) {
	return ask[api.RefundPage](ctx, x, http.MethodGet, "/v1/payments/"+id.String()+"/refunds"+query.parameters().String(), nil)
}

// Tally returns what a payee's next refund of a payment must show the ledger. It waits a little for the index to reach a seq.
func (x *Index) Tally(ctx context.Context, id chain.ID, payee chain.Address, notBefore uint64) (api.TallyAnswer, error) {
	p := Query{Level: chain.Provisional, NotBefore: notBefore}.parameters()
	p.add("payee", true, payee.String())
	return ask[api.TallyAnswer](ctx, x, http.MethodGet, "/v1/payments/"+id.String()+"/tally"+p.String(), nil)
}

// Days is a range of dates such as "2027-01-05". Both ends are included.
type Days struct {
	From, To string
	// Zone says where midnight falls, such as "Europe/Berlin". The default is UTC.
	Zone string
	// Part asks an index of a share for its part of an account that is spread over all shares. The parts add up to the whole.
	Part bool
}

func (d Days) parameters() parameters {
	p := parameters{"from": {d.From}, "to": {d.To}, "tz": {cmp.Or(d.Zone, "UTC")}}
	p.add("part", d.Part, "true")
	return p
}

// DailyTotals adds up an account's final payments for each day. A day's totals can still grow until it is Complete.
func (x *Index) DailyTotals(ctx context.Context, account chain.Address, days Days) (api.DailyTotals, error) {
	return ask[api.DailyTotals](ctx, x, http.MethodGet, "/v1/accounts/"+account.String()+"/totals"+days.parameters().String(), nil)
}

// parameters are those of a URL's query.
type parameters url.Values

func (q Query) parameters() parameters {
	p := parameters{}
	p.add("level", q.Level != 0, q.Level.String())
	p.add("outcome", q.WithDeclined, "any")
	p.add("not_before", q.NotBefore != 0, strconv.FormatUint(q.NotBefore, 10))
	p.add("limit", q.Limit != 0, strconv.Itoa(q.Limit))
	p.add("page", q.Page != "", q.Page)
	return p
}

func (p parameters) add(name string, given bool, value string) {
	if given {
		p[name] = []string{value}
	}
}

func (p parameters) addPeriod(from, to time.Time) {
	p.add("from", !from.IsZero(), from.UTC().Format(time.RFC3339Nano))
	p.add("to", !to.IsZero(), to.UTC().Format(time.RFC3339Nano))
}

func (p parameters) String() string { return "?" + url.Values(p).Encode() }

// ask makes one request of the index. The body, unless it is nil, goes as JSON.
func ask[Answer any](ctx context.Context, x *Index, method, path string, body any) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, indexPatience)
	defer cancel()
	request, err := x.newRequest(ctx, method, path, body)
	if err != nil {
		return answer, err
	}
	response, err := x.do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		failure.URL = redact.URL(failure.URL)
	}
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, largestIndexAnswer))
	if err != nil {
		return answer, fmt.Errorf("reading the answer of %s: %w", redact.URL(x.URL), err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		var failure api.IndexFailure
		if Decode(text, &failure) != nil || failure.Error == nil {
			return answer, fmt.Errorf("%s answered %s, and not as an index does", redact.URL(x.URL), response.Status)
		}
		switch failure.Error.AsOf = failure.AsOf; failure.Error.Reason {
		case api.IndexWrongChain:
			return answer, fmt.Errorf("%w: %w", ErrWrongChain, failure.Error)
		case api.IndexEnded:
			return answer, fmt.Errorf("%w: %w", ErrEnded, failure.Error)
		case api.IndexLost:
			return answer, fmt.Errorf("%w: %w", ErrLost, failure.Error)
		case api.IndexConflict:
			return answer, fmt.Errorf("%w: %w", ErrConflict, failure.Error)
		}
		return answer, failure.Error
	}
	if err := Decode(text, &answer); err != nil {
		return answer, fmt.Errorf("reading the answer of %s: %w", redact.URL(x.URL), err)
	}
	return answer, nil
}

func (x *Index) newRequest(ctx context.Context, method, path string, body any) (*http.Request, error) {
	var text bytes.Buffer
	if body != nil {
		if err := json.MarshalWrite(&text, body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(x.URL, "/")+path, &text)
	if err != nil || !redact.Usable(x.URL) {
		return nil, fmt.Errorf("an index's URL cannot be %q", redact.URL(x.URL)) // The parser's own error would quote the token.
	}
	if x.ChainID != (chain.Hash{}) {
		query := request.URL.Query()
		query.Set("chain_id", x.ChainID.String())
		request.URL.RawQuery = query.Encode()
	}
	request.Header.Set("Accept", "application/json")
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if token := strings.TrimSpace(x.Token); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, nil
}
