package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport"
)

// burst is a schedule so dense that each validator gets two connections.
func burst() Schedule {
	const duration = 5 * time.Millisecond
	rows := make([]Row, rpctest.Lanes*sendsPerConn*duration*3/2/time.Second)
	for i := range rows {
		lane := chain.Validator(i % rpctest.Lanes)
		rows[i] = Row{Validator: lane, Order: Order{Number: uint64(i), Payee: uint32(1 + i), Amount: 1, Entry: lane, Rows: 1}}
	}
	return Schedule{Rows: slices.Values(rows), Duration: duration}
}

func TestWalletsAndSubscribersLeaveSilentConnections(t *testing.T) {
	cluster := rpctest.Start(rpctest.Lanes, rpc.Limits{})
	defer cluster.Close()
	cluster.Run()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var record bytes.Buffer
	config := Config{Network: cluster.Network.Network, Schedule: burst(), History: &record, Progress: io.Discard}
	var cords []*rpctest.Cord
	for i, url := range cluster.URLs() {
		cords = append(cords, rpctest.NewCord(ctx, transport.OS{}, url))
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: cords[i].URL})
	}
	l, err := Prepare(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	for _, cord := range cords {
		cord.Silence()
	}
	l.Offer(ctx)
	l.Drain(ctx, time.Minute)
	if waiting := l.sending.Load(); waiting > 0 {
		t.Errorf("%d sends still wait on a silent connection", waiting)
	}
	reached := cluster.Nodes[0].Tips().Final.Seq
	await(ctx, time.Minute, func() bool {
		return !slices.ContainsFunc(l.shops, func(s *shop) bool { return s.passed.Load() <= reached }) &&
			!slices.ContainsFunc(l.witnesses, func(w *witness) bool { return !w.node.streaming() })
	})
	if results := l.Stop(ctx); results.Offered == 0 || results.Unanswered > 0 || ctx.Err() != nil {
		t.Errorf("got %+v, and %v", results.Counts, ctx.Err())
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	expectEnds(t, bytes.NewReader(record.Bytes()))
	expectNoGaps(t, &record)
}

// expectEnds requires the end of every subscription, without which the checker sees no silence.
func expectEnds(t *testing.T, record io.Reader) {
	open := map[uint32]int{}
	for entry, err := range history.Read(record, history.KindSubscribed, history.KindUnsubscribed) {
		if err != nil {
			t.Fatal(err)
		}
		switch entry := entry.(type) {
		case *history.Subscribed:
			open[entry.Subscriber]++
		case *history.Unsubscribed:
			open[entry.Subscriber]--
		}
	}
	for subscriber, count := range open {
		if count != 0 {
			t.Errorf("%d subscriptions of subscriber %d have no end", count, subscriber)
		}
	}
}

func expectNoGaps(t *testing.T, record io.Reader) {
	shown := map[uint32]uint64{}
	for entry, err := range history.Read(record, history.KindEvent) {
		if err != nil {
			t.Fatal(err)
		}
		if e := entry.(*history.Event); e.Type == api.EventPartial {
			if last, began := shown[e.Subscriber]; began && e.Position.Seq != last+1 {
				t.Errorf("subscriber %d got partial block %d after %d", e.Subscriber, e.Position.Seq, last)
			}
			shown[e.Subscriber] = e.Position.Seq
		}
	}
}
