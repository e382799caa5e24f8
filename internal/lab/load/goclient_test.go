package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// Lane 0 never answers, so the Go client gives up sends that the history must have all the same.
func TestEverySendOfTheGoClientsIsInTheHistory(t *testing.T) {
	payAllByGoClients(t, 0)
}

func TestTapsAreTimedAtTheirTillsAndAreInTheHistory(t *testing.T) {
	if waits, timed := payAllByGoClients(t, 100).Summary(nil).Taps["new"]; !timed || waits.Max == Forever {
		t.Errorf("new tills waited %+v", waits)
	}
}

func payAllByGoClients(t *testing.T, tapPercent float64) *Results {
	cluster := rpctest.Start(rpctest.Lanes, rpc.Limits{})
	defer cluster.Close()
	var arrived sync.Map // by nonce
	for _, n := range cluster.Nodes {
		n.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if arrived.Store(p.Nonce, p.Lane); p.Lane != 0 {
				cluster.Accept(p, reply)
			}
		})
	}
	cluster.Run()
	rows := make([]Row, 2*rpctest.Lanes)
	for i := range rows {
		lane := chain.Validator(i % rpctest.Lanes)
		rows[i] = Row{Validator: lane, Order: Order{Number: uint64(i), Payee: 1, Amount: 1, Entry: lane, Rows: 1}}
	}
	var record bytes.Buffer
	config := Config{
		Network: cluster.Network.Network, Schedule: Schedule{Rows: slices.Values(rows), Duration: ms},
		Clients: Shipped, GoClientPercent: 100 - int(tapPercent), TapPercent: tapPercent, History: &record, Progress: io.Discard,
	}
	for i, url := range cluster.URLs() {
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: url})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	l, err := Prepare(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	l.Offer(ctx)
	await(ctx, time.Minute, func() bool { return l.counts().Open() == 0 })
	results := l.Stop(ctx)
	if c := results.Counts; c.ByGoClient != len(rows) || c.Paid+c.Declined != len(rows) || c.SentTwice+c.SentElsewhere < 2 {
		t.Errorf("got %+v", c)
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}

	answers := 0
	for entry, err := range history.Read(&record, history.KindSend, history.KindAnswer) {
		if err != nil {
			t.Fatal(err)
		}
		switch entry := entry.(type) {
		case *history.Send:
			arrived.CompareAndDelete(entry.Nonce, entry.Lane)
		case *history.Answer:
			answers++
		}
	}
	for nonce, lane := range arrived.Range {
		t.Errorf("the history lacks the send with nonce %d through lane %d", nonce, lane)
	}
	if answers == 0 {
		t.Error("the history has no answer to a question")
	}
	return results
}
