package indexbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/history"
)

// Verified says how much of a database agrees with the chain.
type Verified struct {
	Partials uint64 `json:"partials"`
	Payments int    `json:"payments"`
	Accounts int    `json:"accounts"`
}

// sampledPartials is about how many partial blocks name accounts whose totals are compared.
const sampledPartials = 100

// A flow is what entered and left an account.
type flow struct{ in, out uint64 }

// Verify reads the chain's history from a node. It fails unless a database of some accounts has each of their final payments, in
// its place and with its terms, and no other; and unless the totals of a sample of accounts agree with their postings.
func Verify(ctx context.Context, db *database.DB, node *client.Client, scope Scope) (Verified, error) {
	progress, err := db.Progress(ctx)
	if err != nil {
		return Verified{}, err
	}
	report, flows, sample := Verified{Partials: progress.Final}, map[chain.Address]flow{}, map[chain.Address]bool{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	var totals map[chain.Address]flow
	for _, account := range scope.Spread {
		sample[account] = true
	}
	// It takes every receipt, so as not to share a mistake of the node's filter.
	for event, err := range node.Follow(ctx, api.SubscribeParams{FromSeq: 1, Signed: true}) {
		if err != nil {
			return report, errors.Join(checks.Wait(), err)
		} else if event.Type != api.EventPartial {
			continue
		}
		receipts := scope.sift(event.Receipts)
		for i := range receipts {
			for p := range receipts[i].Postings() {
				if p.Debits() && scope.counts(p.From, firstPayee(&receipts[i])) {
					flows[p.From] = flow{flows[p.From].in, flows[p.From].out + uint64(p.Amount)}
				}
				if p.Credits() && scope.counts(p.To, p.From) {
					flows[p.To] = flow{flows[p.To].in + uint64(p.Amount), flows[p.To].out}
				}
				if i == 0 && event.Position.Seq%(1+progress.Final/sampledPartials) == 0 {
					sample[p.From], sample[p.To] = sample[p.From] || scope.has(p.From), sample[p.To] || scope.has(p.To)
				}
			}
		}
		report.Payments += len(receipts)
		checks.Go(func() error { return compareRows(ctx, db, event.Position.Seq, receipts) })
		if event.Position.Seq >= report.Partials && totals == nil { // The index may have gone on meanwhile.
			if totals, report.Partials, err = readTotals(ctx, db, sample); err != nil {
				return report, errors.Join(checks.Wait(), err)
			}
		}
		if event.Position.Seq >= report.Partials {
			break
		}
	}
	for account, got := range totals {
		if got != flows[account] {
			return report, errors.Join(checks.Wait(), fmt.Errorf("the totals of %v are %+v, and its postings %+v", account, got, flows[account]))
		}
	}
	report.Accounts = len(totals)
	return report, checks.Wait()
}

func compareRows(ctx context.Context, db *database.DB, seq uint64, receipts []api.Receipt) error {
	return db.View(ctx, func(ctx context.Context, v *database.View) error {
		span := database.Span{From: database.PositionOf(seq, 0), To: database.PositionOf(seq+1, 0)}
		rows, err := v.Payments(ctx, database.Selection{Span: span, OldestFirst: true, Limit: len(receipts) + 1})
		same := func(row api.IndexedPayment, r api.Receipt) bool {
			return history.NewReceipt(&row.Receipt) == history.NewReceipt(&r)
		}
		if err == nil && !slices.EqualFunc(rows, receipts, same) {
			at := 0
			for at < min(len(rows), len(receipts)) && same(rows[at], receipts[at]) {
				at++
			}
			first, _ := json.Marshal(receipts[at:min(at+1, len(receipts))])
			return fmt.Errorf("the %d rows of partial block %d differ from its %d payments, first at %s", len(rows), seq, len(receipts), first)
		}
		return err
	})
}

// readTotals returns those of some accounts, and the final partial block that they reach.
func readTotals(ctx context.Context, db *database.DB, accounts map[chain.Address]bool) (totals map[chain.Address]flow, final uint64, err error) {
	totals = map[chain.Address]flow{}
	err = db.View(ctx, func(ctx context.Context, v *database.View) error {
		final = v.Final
		for account, wanted := range accounts {
			if !wanted {
				continue
			}
			all, err := v.DailyTotals(ctx, account, []time.Time{time.Unix(0, 0), v.Time.Time().Add(time.Hour)})
			if err != nil {
				return err
			}
			totals[account] = flow{all[0].In.Amount.Uint64(), all[0].Out.Amount.Uint64()}
		}
		return nil
	})
	return totals, final, err
}
