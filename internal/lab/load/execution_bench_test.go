package load

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
)

// BenchmarkExecutingRetail times a ledger on the partial blocks of the retail mix, at 100,000 a second with a busy shop and new accounts. Run it with -benchtime 1x.
func BenchmarkExecutingRetail(b *testing.B) {
	const duration, warmUp = 8 * time.Second, 40
	shape := Shape{Validators: 40, Accounts: 1_000_000, Balance: 1000 * chain.Unit, Usage: scenario.AccountUsage{Openings: 12_000}}
	committee := &chain.Committee{Protocol: chain.LatestProtocol}
	l := &Load{config: Config{Balance: shape.Balance}, network: &chain.Network{Committee: committee}}
	l.makeSigners(shape.Accounts)
	l.start.Store(new(time.Now()))
	opening, first := l.openingOf(b, shape), chain.SlotAt(l.chainTime(0))
	l.config.Schedule = Mix(1, 100_000, duration, shape).WithBusyShop(0.3).WithRetail(1, shape)
	l.survey = l.config.Schedule.survey(shape)
	l.desks.capped.Store(true)
	partials := l.partialsOf(l.config.Schedule)
	var took []time.Duration
	for b.Loop() {
		state := ledger.New(opening, new(chain.Governance))
		state.Spread(parallel.For)
		head, closing := state.Base(), state.Base()
		for i, receipts := range partials {
			parties, began := state.Resolve(nil, receipts), time.Now()
			if head = state.Execute(head, committee, first+chain.Slot(i/chain.PartialsPerBlock), receipts, parties); i >= warmUp {
				took = append(took, time.Since(began))
			}
			if (i+1)%chain.PartialsPerBlock == 0 {
				state.Finalize(closing)
				closing = head
			}
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms/partial")
}

func (l *Load) openingOf(b *testing.B, shape Shape) *ledger.Opening {
	b.Helper()
	rows := make([][]byte, shape.Accounts)
	parallel.For(len(rows), func(i int) { rows[i] = ledger.AppendRow(nil, l.address(uint32(i)), shape.Balance) })
	slices.SortFunc(rows, bytes.Compare)
	opening, err := ledger.NewOpening(slices.Concat(rows...))
	if err != nil {
		b.Fatal(err)
	}
	return opening
}

// partialsOf returns each row's unsigned receipt, in the partial block that follows its time.
func (l *Load) partialsOf(schedule Schedule) [][]chain.Receipt {
	rows := make([][]Row, schedule.Duration/chain.PartialInterval)
	refunds := map[uint64]chain.Purchase{}
	for row := range schedule.Rows {
		if row.Kind == RefundOrder {
			l.beginRefund(&row.Order)
			refunds[row.Number] = l.terms(&row.Order)
			l.desks.end(&row.Order, endedPaid)
		}
		rows[row.At/chain.PartialInterval] = append(rows[row.At/chain.PartialInterval], row)
	}
	partials := make([][]chain.Receipt, len(rows))
	parallel.For(len(rows), func(i int) {
		for _, row := range rows[i] {
			r := chain.Receipt{Purchase: cmp.Or(refunds[row.Number], l.terms(&row.Order)), Lane: row.Validator}
			if r.Payer = l.address(row.Payer); row.ByAddedKey {
				r.Signer = l.added.publicKey(row.Payer).Address()
			}
			partials[i] = append(partials[i], r)
		}
		chain.Identify(partials[i], l.network.ID)
	})
	return partials
}
