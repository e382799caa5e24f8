package dashboard

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/devnet"
)

const (
	// highestRate is what a page can follow receipt by receipt. For more there is 'kestrel load'.
	highestRate  = 5000
	sendInterval = 5 * time.Millisecond
	redialPause  = 100 * time.Millisecond
)

// traffic is the crowd paying each other through every lane, timed at a read node.
type traffic struct {
	network *devnet.Network
	crowd   func() crowd
	running context.Context

	mu    sync.Mutex
	rate  int
	stop  context.CancelFunc // nil while there is no traffic
	watch stopwatch
}

type trafficRequest struct {
	// Rate is in purchases a second, and 0 stops the traffic.
	Rate int `json:"rate"`
}

func (t *traffic) set(ctx context.Context, request trafficRequest) (trafficRequest, error) {
	if request.Rate < 0 || request.Rate > highestRate {
		return request, refusef(http.StatusBadRequest, "the rate is 0 to %d a second", highestRate)
	}
	shop, err := connect(ctx, t.network)
	if err != nil {
		return request, err
	}
	// Each Follow has a connection of its own.
	defer shop.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.rate = request.Rate; {
	case t.rate > 0 && t.stop == nil:
		ctx, t.stop = context.WithCancel(t.running)
		go t.run(ctx, shop)
	case t.rate == 0 && t.stop != nil:
		t.stop()
		t.stop, t.watch.open = nil, nil
	}
	return request, nil
}

func (t *traffic) state() (rate int, waits []second) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rate, t.watch.seconds(time.Now())
}

func (t *traffic) run(ctx context.Context, shop *client.Client) {
	lanes := make([]lane, len(t.network.Validators))
	for i := range lanes {
		go lanes[i].keepOpen(ctx, t.network.Validators[i].URL)
	}
	// Sending starts with the first event, so that the shop misses nothing.
	var start sync.Once
	for event, err := range shop.Follow(ctx, api.SubscribeParams{}) {
		if err != nil {
			return
		}
		start.Do(func() { go t.pace(ctx, lanes) })
		t.mu.Lock()
		t.watch.hear(&event, time.Now())
		t.mu.Unlock()
	}
}

func (t *traffic) pace(ctx context.Context, lanes []lane) {
	ticker := time.NewTicker(sendInterval)
	defer ticker.Stop()
	for last, owed := time.Now(), 0.0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		t.mu.Lock()
		// After a stall, such as a laptop's sleep, it does not make up for all that it missed.
		owed += float64(t.rate) * min(now.Sub(last), time.Second).Seconds()
		due := t.watch.overdue(now)
		for last = now; owed >= 1; owed-- {
			due = append(due, t.watch.start(t.draw(now), now))
		}
		t.mu.Unlock()
		for _, p := range due {
			t.send(p, lanes)
		}
	}
}

// draw makes a purchase so small that the crowd's money lasts.
func (t *traffic) draw(now time.Time) *purchase {
	genesis, crowd := t.network.Genesis, t.crowd()
	cent := max(genesis.Opening.Balance(0)/100_000, 1)
	p := &purchase{key: crowd.anyone()}
	p.Purchase = chain.Purchase{
		Payer: p.key.Public().Address(), Payee: crowd.anyone().Public().Address(), Amount: cent * (1 + rand.N[chain.Amount](200)),
		Reference: "order " + strconv.FormatUint(uint64(rand.Uint32()), 10), Expiry: chain.ExpiryAt(now.Add(chain.DefaultLifetime)),
	}
	p.id = p.ID(genesis.Network.ID)
	return p
}

// send tries the first open lane from a random one on. The reply does not matter:
// a purchase that does not show at the shop is sent again.
func (t *traffic) send(p *purchase, lanes []lane) {
	first := rand.IntN(len(lanes))
	for i := range lanes {
		index := (first + i) % len(lanes)
		if conn := lanes[index].conn.Load(); conn != nil {
			payment := p.Sign(t.network.Genesis.Network.ID, chain.Validator(index), rand.Uint64(), p.key)
			conn.Go(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, func([]byte, error) {})
			return
		}
	}
}

// A lane is a connection to one validator.
type lane struct {
	// conn is nil while the validator does not answer, or says that it is stale.
	conn atomic.Pointer[client.Conn]
}

func (l *lane) keepOpen(ctx context.Context, url string) {
	for ; ctx.Err() == nil; time.Sleep(redialPause) {
		conn, err := client.Dial(ctx, url)
		if err != nil {
			continue
		}
		for ; conn.Err() == nil && ctx.Err() == nil; time.Sleep(redialPause) {
			if current(ctx, conn) {
				l.conn.Store(conn)
			} else {
				l.conn.Store(nil)
			}
		}
		conn.Close()
	}
}

func current(ctx context.Context, conn *client.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, chain.SlotDuration/2)
	defer cancel()
	var status api.Status
	return conn.Call(ctx, api.MethodStatus, nil, &status) == nil && !status.AsOf.Stale
}
