package dashboard

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/wait"
)

const (
	// highestRate is what a page can follow receipt by receipt. For more there is 'kestrel load'.
	highestRate  = 5000
	sendInterval = 5 * time.Millisecond
	// openingRate runs while a page is open, until somebody chooses a rate.
	openingRate = 200
	// visitLasts is longer than the minute between the timers of a browser's hidden tab.
	visitLasts = 90 * time.Second
)

// traffic is the crowd paying each other through every lane, timed at a read node.
type traffic struct {
	network *devnet.Network
	crowd   func() crowd
	running context.Context
	// apart says that the crowd has none of the accounts whose keys people and scripts are given.
	apart bool

	mu   sync.Mutex
	rate int
	stop context.CancelFunc // nil while there is no traffic
	// chosen says that somebody has set the rate. Until then, left fires when the last page has gone.
	chosen bool
	left   *time.Timer
	watch  stopwatch
	// slot is the chain's time, by the latest partial block that the shop was shown.
	slot chain.Slot
	// refused is when a lane last said that it was overloaded.
	refused time.Time
}

type trafficRequest struct {
	// Rate is in purchases a second, and 0 stops the traffic.
	Rate int `json:"rate"`
}

func (t *traffic) set(_ context.Context, request trafficRequest) (trafficRequest, error) {
	if request.Rate < 0 || request.Rate > highestRate {
		return request, refusef(http.StatusBadRequest, "the rate is 0 to %d a second", highestRate)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chosen = true
	t.setRate(request.Rate)
	return request, nil
}

// visit is called by each open page, again and again. So a devnet that only scripts use has no traffic.
func (t *traffic) visit(context.Context, struct{}) (struct{}, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.chosen || !t.apart {
		return struct{}{}, nil
	}
	if t.left == nil {
		t.left = time.AfterFunc(visitLasts, t.leave)
	}
	t.left.Reset(visitLasts)
	t.setRate(openingRate)
	return struct{}{}, nil
}

func (t *traffic) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.chosen {
		t.setRate(0)
	}
}

// setRate needs the lock.
func (t *traffic) setRate(rate int) {
	switch t.rate = rate; {
	case t.rate > 0 && t.stop == nil:
		ctx, stop := context.WithCancel(t.running)
		t.stop = stop
		go t.run(ctx)
	case t.rate == 0 && t.stop != nil:
		t.stop()
		t.stop, t.watch.open = nil, nil
	}
}

type trafficState struct {
	Rate  int      `json:"rate"`
	Waits []second `json:"waits"`
	// Overloaded says that lanes have lately refused payments for want of room.
	Overloaded bool `json:"overloaded"`
}

func (t *traffic) state() trafficState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return trafficState{Rate: t.rate, Waits: t.watch.seconds(time.Now()), Overloaded: time.Since(t.refused) < 3*time.Second}
}

func (t *traffic) run(ctx context.Context) {
	shop, err := connect(ctx, t.network)
	for ; err != nil; shop, err = connect(ctx, t.network) {
		if !wait.For(ctx, probeInterval) {
			return
		}
	}
	defer shop.Close()
	lanes := make([]lane, len(t.network.Validators))
	for i := range lanes {
		go lanes[i].keepOpen(ctx, t.network.Validators[i].URL)
	}
	// Sending starts with the first partial block, so that the shop misses nothing and the chain's time is known.
	var start sync.Once
	for event, err := range shop.Follow(ctx, api.SubscribeParams{Signed: true}) {
		if err != nil {
			return
		}
		t.mu.Lock()
		if event.Header != nil && !event.Stale {
			t.slot = event.Header.Slot
			start.Do(func() { go t.pace(ctx, lanes) })
		}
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
			due = append(due, t.watch.start(t.draw(), now))
		}
		t.mu.Unlock()
		for _, p := range due {
			t.send(p, lanes)
		}
	}
}

// draw makes a purchase so small that the crowd's money lasts.
func (t *traffic) draw() *purchase {
	genesis, crowd := t.network.Genesis, t.crowd()
	cent := max(genesis.Opening.Balance(0)/100_000, 1)
	p := &purchase{key: crowd.anyone()}
	p.Purchase = chain.Purchase{
		Payer: p.key.Public().Address(), Payee: crowd.anyone().Public().Address(), Amount: cent * (1 + rand.N[chain.Amount](200)),
		Reference: "order " + strconv.FormatUint(uint64(rand.Uint32()), 10), Expiry: chain.ExpiryAt(t.slot.Start().Add(chain.DefaultLifetime)),
	}
	binary.BigEndian.PutUint64(p.Salt[:], rand.Uint64())
	p.id = p.ID(genesis.Network.ID)
	return p
}

// send tries a random open lane. A purchase that does not show at the shop is sent again, whatever the reply.
func (t *traffic) send(p *purchase, lanes []lane) {
	for _, index := range rand.Perm(len(lanes)) {
		conn := lanes[index].conn.Load()
		if conn == nil {
			continue
		}
		payment := p.Sign(t.network.Genesis.Network.ID, chain.Validator(index), rand.Uint64(), p.key)
		conn.Send(payment.ID, payment.Append(nil), func(_ *api.Payment, err error) {
			if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeOverloaded {
				t.mu.Lock()
				defer t.mu.Unlock()
				t.refused = time.Now()
			}
		})
		return
	}
}
