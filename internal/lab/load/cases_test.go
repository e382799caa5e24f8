package load

import (
	"io"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/retry"
)

// A caseLoad is a load with one shipped wallet. The case stands in for the shop's stream, and for the probes that find a node stale.
type caseLoad struct {
	*Load
	noHedging bool

	mu     sync.Mutex
	bought uint64
	latest chain.ID
}

func TestTheRecordedCases(t *testing.T) {
	for _, c := range retrytest.Cases() {
		memnet.Run(t, c.Name, func(t *testing.T) {
			network := chaintest.NewNetwork(c.Nodes, 2, chain.SlotAt(time.Now()))
			nodes := retrytest.StartNodes(t, c.Nodes, network.Network.Genesis)
			l := &caseLoad{noHedging: c.NoHedging, Load: &Load{
				network: network.Network, book: newBook(), tally: tally{results: NewResults()},
				history: history.NewWriter(io.Discard, history.Run{}), validators: newNodes(make([]Endpoint, c.Nodes), 1),
			}}
			defer l.history.Close()
			for i, v := range l.validators {
				conn, err := client.DialWith(t.Context(), nodes.URLs[i], client.Config{DialContext: nodes.DialContext})
				if err != nil {
					t.Fatal(err)
				}
				defer func() { conn.Close(); <-conn.Done() }()
				v.conns[0].Store(&connection{Conn: conn})
			}
			l.start.Store(new(time.Now()))
			l.lanesFrom = [][][]*node{{l.validators[:1], l.validators[1:]}}
			l.wallets = []*shippedClient{{nodes: l.validators, advisor: retry.NewAdvisor(len(l.validators), 0)}}
			l.shops = []*shop{l.newShop(nil, nil, api.Share{Of: 1})}
			sweeper := newCrew(t.Context())
			defer sweeper.stop()
			sweeper.run(l.sweep)
			// It can take one sweep's rest, and then the next sweep, to ask for a verdict again.
			nodes.Play(t, c, "load", 2*sweepInterval+5*ms, l.hear)
		})
	}
}

func (l *caseLoad) hear(e retrytest.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch e {
	case retrytest.Buy:
		l.buy()
	case retrytest.Paid:
		receipt := api.Receipt{Receipt: chain.Receipt{ID: l.latest, Outcome: chain.Paid}, Seq: l.bought}
		l.shops[0].handle(&api.Event{Type: api.EventPartial, Position: chain.Position{Seq: l.bought}, Receipts: []api.Receipt{receipt}}, time.Now())
	case retrytest.Revoked, retrytest.Dropped:
		l.shops[0].handle(&api.Event{Type: api.EventRevoked, Position: chain.Position{Seq: l.bought - 1}}, time.Now())
	case retrytest.Stale, retrytest.Current:
		for _, v := range l.validators {
			v.stale.Store(e == retrytest.Stale)
		}
	default:
	}
}

func (l *caseLoad) buy() {
	l.bought++
	row := &signedRow{Row: Row{Order: Order{Number: l.bought, First: l.now(), Payee: 1, Amount: 1, Rows: 1}}}
	payment := l.sign(&row.Order, 0)
	row.id, row.size, l.latest = payment.ID, copy(row.payment[:], payment.Append(nil)), payment.ID
	if l.offer(row); l.noHedging {
		shard := l.book.lock(row.id)
		defer shard.Unlock()
		w := shard.purchases[row.id].pursuit
		w.Course = w.client.advisor.Begin()
	}
}
