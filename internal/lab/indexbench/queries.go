package indexbench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
)

// Queries says how long each kind of query took, from sending the request to having decoded the answer.
type Queries struct {
	Payments uint64 `json:"payments"`
	// BusiestShare is the busiest shop's part of the sampled payments.
	BusiestShare float64           `json:"busiest_share"`
	MS           map[string]Spread `json:"ms"`
}

// sampledBlocks is how many blocks, from all over the chain, supply the payments that the queries ask about.
const sampledBlocks = 200

// TimeQueries makes each kind of query count times, from so many clients at once. Each is
// about a payment picked at random, and fails the run unless its answer has that payment.
func (x Index) TimeQueries(ctx context.Context, count, clients int) (Queries, error) {
	var status api.IndexStatus
	if err := x.Get(ctx, "/v1/status", &status); err != nil {
		return Queries{}, err
	}
	all, err := x.samplePayments(ctx, status.AsOf.Block)
	if err != nil {
		return Queries{}, err
	}
	busiest := busiestShops(all, 1)[0]
	ofBusiest := slices.DeleteFunc(slices.Clone(all), func(p api.IndexedPayment) bool { return p.Payee != busiest })
	report := Queries{Payments: status.Payments, BusiestShare: float64(len(ofBusiest)) / float64(len(all)), MS: map[string]Spread{}}
	for _, kind := range []struct {
		name  string
		about []api.IndexedPayment
		count int
		ask   func(context.Context, *api.IndexedPayment) error
	}{
		{"history, busiest shop", ofBusiest, count, x.askHistory},
		{"history, any shop", all, count, x.askHistory},
		{"latest page, any payer", all, count, x.askLatest},
		{"reference, busiest shop", ofBusiest, count, x.askReference},
		{"reference, any shop", all, count, x.askReference},
		{"payment by id", all, count, x.askID},
		{"daily totals, busiest shop", ofBusiest, max(count/50, 1), x.askTotals},
		{"daily totals, any shop", all, max(count/50, 1), x.askTotals},
	} {
		if report.MS[kind.name], err = timeEach(ctx, kind.about, kind.count, clients, kind.ask); err != nil {
			return report, fmt.Errorf("%s: %w", kind.name, err)
		}
	}
	return report, nil
}

func timeEach(ctx context.Context, about []api.IndexedPayment, count, clients int, ask func(context.Context, *api.IndexedPayment) error) (Spread, error) {
	var mu sync.Mutex
	var samples []float64
	var asked atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range clients {
		group.Go(func() error {
			for asked.Add(1) <= int64(count) {
				began := time.Now()
				if err := ask(ctx, &about[rand.N(len(about))]); err != nil {
					return err
				}
				took := time.Since(began)
				mu.Lock()
				samples = append(samples, took.Seconds()*1000)
				mu.Unlock()
			}
			return nil
		})
	}
	err := group.Wait()
	return spreadOf(samples), err
}

func (x Index) samplePayments(ctx context.Context, blocks uint64) (all []api.IndexedPayment, err error) {
	for i := 0; i < sampledBlocks && blocks > 2; i++ {
		var page api.PaymentPage
		if err := x.Get(ctx, fmt.Sprintf("/v1/blocks/%d/payments?outcome=paid&limit=500", 1+rand.N(blocks-2)), &page); err != nil {
			return nil, err
		}
		all = append(all, page.Payments...)
	}
	if len(all) == 0 {
		return nil, errors.New("the index holds too few payments")
	}
	return all, nil
}

func busiestShops(payments []api.IndexedPayment, most int) []chain.Address {
	sales := map[chain.Address]int{}
	for _, p := range payments {
		sales[p.Payee]++
	}
	shops := slices.SortedFunc(maps.Keys(sales), func(a, b chain.Address) int { return sales[b] - sales[a] })
	return shops[:min(most, len(shops))]
}

var errWrongAnswer = errors.New("the answer lacks the payment")

// askPage fails unless the page has a payment that passes the test.
func (x Index) askPage(ctx context.Context, account chain.Address, query string, right func(api.IndexedPayment) bool) error {
	var page api.PaymentPage
	if err := x.Get(ctx, fmt.Sprintf("/v1/accounts/%v/payments?%s", account, query), &page); err != nil {
		return err
	}
	if !slices.ContainsFunc(page.Payments, right) {
		return errWrongAnswer
	}
	return nil
}

// askHistory asks for the page that ends with the payment's block. A busy shop's has only others of that block.
func (x Index) askHistory(ctx context.Context, p *api.IndexedPayment) error {
	return x.askPage(ctx, p.Payee, fmt.Sprint("to=", p.Time+1), func(found api.IndexedPayment) bool { return found.Block == p.Block })
}

// askLatest is the worst case for segments: most payers have less than a page, so every segment is searched.
func (x Index) askLatest(ctx context.Context, p *api.IndexedPayment) error {
	return x.askPage(ctx, p.Payer, "", func(found api.IndexedPayment) bool { return found.Seq >= p.Seq })
}

func (x Index) askReference(ctx context.Context, p *api.IndexedPayment) error {
	return x.askPage(ctx, p.Payee, "reference="+url.QueryEscape(p.Reference), func(found api.IndexedPayment) bool { return found.ID == p.ID })
}

func (x Index) askID(ctx context.Context, p *api.IndexedPayment) error {
	return x.Get(ctx, fmt.Sprint("/v1/payments/", p.ID), new(api.PaymentAnswer))
}

func (x Index) askTotals(ctx context.Context, p *api.IndexedPayment) error {
	var totals api.DailyTotals
	day := p.Time.Time().Format(time.DateOnly)
	if err := x.Get(ctx, fmt.Sprintf("/v1/accounts/%v/totals?from=%s&to=%s", p.Payee, day, day), &totals); err != nil {
		return err
	}
	if totals.Days[0].In.Count == 0 {
		return errWrongAnswer
	}
	return nil
}
