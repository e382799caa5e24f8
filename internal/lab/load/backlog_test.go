package load

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// A jam is a load whose rows are all for validator 0, which answers no send and has a queue of old ones.
type jam struct {
	*Load
	ctx context.Context
	// arrived counts the rows that reached validator 0.
	arrived atomic.Int32
}

// jamRows is too few to back up another validator's connection.
const jamRows = 10

func newJam(t *testing.T, clients Clients, jsonSends bool) *jam {
	cluster := rpctest.Start(rpctest.Lanes, rpc.Limits{})
	t.Cleanup(cluster.Close)
	cluster.Run()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	j, filler := &jam{ctx: ctx}, chain.Purchase{Payee: chain.Address{1}, Amount: 777, Expiry: chain.ExpiryAt(time.Now().Add(time.Minute))}
	cluster.Nodes[0].Intercept(func(p *chain.Payment, _ func(api.Acceptance, *api.Error)) {
		if p.Amount == 1 && p.Payee != j.keys.key(1).Public().Address() { // Hostile payments go to account 1.
			j.arrived.Add(1)
		}
	})
	rows := make([]Row, jamRows)
	for i := range rows {
		rows[i] = Row{Order: Order{Number: uint64(i), Payee: uint32(2 + i), Amount: 1, Rows: 1}}
	}
	config := Config{
		Network: cluster.Network.Network, Schedule: Schedule{Rows: slices.Values(rows), Duration: time.Second},
		Clients: clients, JSONSends: jsonSends, History: io.Discard, Progress: io.Discard,
	}
	for i, url := range cluster.URLs() {
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: url})
	}
	var err error
	if j.Load, err = Prepare(ctx, config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = j.Close() })
	await(ctx, time.Minute, j.attached)
	conn := j.validators[0].conn(0)
	if conn == nil {
		t.Fatal("the load did not connect")
	}
	for nonce := range uint64(20) {
		payment := filler.Sign(config.Network.ID, 0, nonce, cluster.AccountKeys[0])
		conn.Send(payment.ID, payment.Append(nil), func(*api.Payment, error) {})
	}
	await(ctx, time.Minute, j.validators[0].backedUp)
	return j
}

func TestNewPurchasesAvoidAValidatorThatIsBackedUp(t *testing.T) {
	for _, clients := range []Clients{Plain, Shipped} {
		for _, jsonSends := range []bool{false, true} {
			t.Run(fmt.Sprint(clients, " json=", jsonSends), func(t *testing.T) {
				j := newJam(t, clients, jsonSends)
				j.Offer(j.ctx)
				if c := j.counts(); c.SentElsewhere != jamRows {
					t.Errorf("got %+v", c)
				}
			})
		}
	}
}

func TestAPlainWalletStaysInItsLaneWhileTheOthersAreOverloaded(t *testing.T) {
	j := newJam(t, Plain, false)
	for _, other := range j.validators[1:] {
		other.overloadedAt.Store(new(time.Now().Add(time.Hour)))
	}
	j.Offer(j.ctx)
	if await(j.ctx, time.Minute, func() bool { return j.arrived.Load() >= jamRows }); j.ctx.Err() != nil || j.counts().SentElsewhere != 0 {
		t.Errorf("got %+v, and %d sends joined the queue", j.counts(), j.arrived.Load())
	}
}
