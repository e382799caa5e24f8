package record

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel/audit/wire"
)

const shops = 16 // the first accounts, which get half of all payments

// traffic starts shoppers on schedule, whatever the replies, until shopping ends.
func (r *recorder) traffic(ctx, shopping context.Context, group *sync.WaitGroup) {
	start := time.Now()
	for count := 0; sleep(shopping, 5*time.Millisecond); {
		for ; count < int(time.Since(start).Seconds()*float64(r.Rate)); count++ {
			s := shopper{r, fmt.Sprintf("%d/%d", r.Seed, count), r.random(uint64(count))}
			group.Go(func() { s.shop(ctx, shopping) })
			for i := int64(0); r.Surge != nil && i < r.Surge.Load(); i++ {
				extra := shopper{r, fmt.Sprintf("%s+%d", s.name, i), r.random(uint64(i+1)<<42 + uint64(count))}
				group.Go(func() { extra.shop(ctx, shopping) })
			}
		}
	}
}

type shopper struct {
	*recorder
	name string
	dice *rand.Rand
}

// together runs the steps at once, each as a shopper with its own name and dice.
func (s shopper) together(steps ...func(shopper)) {
	var group sync.WaitGroup
	for i, step := range steps {
		twin := shopper{s.recorder, fmt.Sprintf("%s.%d", s.name, i), s.random(s.dice.Uint64())}
		group.Go(func() { step(twin) })
	}
	group.Wait()
}

func (s shopper) shop(ctx, shopping context.Context) {
	key, payees := pick(s.dice, s.payers), s.wallets
	if s.dice.IntN(2) == 0 {
		payees = payees[:shops]
	}
	p := wire.Purchase{
		Payer: key.Address(), Payee: pick(s.dice, payees), Amount: 1 + s.dice.Uint64N(1_000_000),
		Expiry: uint64(time.Now().Unix()) + 4 + s.dice.Uint64N(8), Reference: s.name,
		Salt: wire.Bytes(binary.BigEndian.AppendUint64(nil, s.dice.Uint64())),
	}
	if s.Governed && s.widen(ctx, key, p) {
		return
	}
	pay := func(s shopper) { s.pay(ctx, key, p) }
	switch roll := s.dice.IntN(100); {
	case roll < 8: // one purchase races through two lanes
		s.together(pay, pay)
	case roll < 12: // the very same bytes, twice at once
		payment, lane := s.sign(key, p)
		send := func(s shopper) { s.send(ctx, payment, lane) }
		s.together(send, send)
	case roll < 18: // sent again later, often after its expiry
		s.together(pay, func(s shopper) {
			if sleep(shopping, time.Duration(s.dice.IntN(25_000))*time.Millisecond) {
				pay(s)
			}
		})
	case roll < 21: // an overdraft
		p.Amount = 1000 * openingBalance
		pay(s)
	case roll < 25:
		s.passOn(ctx, key, p, 3)
	case roll < 26:
		s.cheat(key, p, s.dice.IntN(6))
	case roll < 27 && s.dice.IntN(6) == 0: // as often as each other kind
		s.cheat(key, p, 6)
	default:
		pay(s)
	}
}

// passOn funds a new account, which moments later spends all of it twice: on the shop, and on a further new account.
func (s shopper) passOn(ctx context.Context, from wire.Key, p wire.Purchase, depth int) {
	next := wire.TestKey("audit link " + s.name)
	if s.Freezes {
		next = next.AsPasskey()
	}
	fund, spend := p, p
	fund.Payee, spend.Payer = next.Address(), next.Address()
	pause := time.Duration(s.dice.IntN(300)) * time.Millisecond
	s.together(
		func(s shopper) { s.pay(ctx, from, fund) },
		func(s shopper) {
			if sleep(ctx, pause) {
				s.pay(ctx, next, spend)
			}
		},
		func(s shopper) {
			if depth > 1 && sleep(ctx, pause) {
				s.passOn(ctx, next, spend, depth-1)
			}
		})
}

// cheat sends a payment with one bit changed after signing, or one that is signed but not valid.
func (s shopper) cheat(key wire.Key, p wire.Purchase, kind int) {
	switch kind {
	case 0:
		p.Amount = 0
	case 1:
		p.Expiry -= 30
	case 2:
		p.Expiry += 600
	case 6:
		p.Payee = wire.ZeroAddress
	}
	signed, _ := s.sign(key, p)
	payment := []byte(signed)
	switch kind {
	case 3:
		payment[32] ^= 1 // the lane
	case 4, 5:
		payment[s.dice.IntN(len(payment))] ^= 1 << s.dice.IntN(8)
	}
	s.call(pick(s.dice, s.nodes), Entry{Kind: "send", Client: s.name, Invalid: true, Params: wire.Params{Payment: wire.Bytes(payment)}})
}

func (s shopper) sign(key wire.Key, p wire.Purchase) (wire.Bytes, int) {
	lane := s.dice.IntN(len(s.Validators))
	return key.Sign(s.chain, p, lane, s.dice.Uint64()), lane
}

// pay sends a purchase through up to three lanes, and if none settles it, may ask what became of it.
func (s shopper) pay(ctx context.Context, key wire.Key, p wire.Purchase) {
	name := s.name
	for try := range 3 {
		s.name = fmt.Sprintf("%s#%d", name, try)
		if payment, lane := s.sign(key, p); s.send(ctx, payment, lane) {
			return
		}
		sleep(ctx, 200*time.Millisecond)
	}
	if s.dice.IntN(4) == 0 && sleep(ctx, time.Until(time.Unix(int64(p.Expiry), 0))) {
		s.call(pick(s.dice, s.nodes), Entry{Kind: "payment", Params: wire.Params{ID: p.IDOn(s.chain), Wait: "final"}})
	}
}

// send makes one send, asks any nodes for its verdict, and reports whether the purchase is over.
func (s shopper) send(ctx context.Context, payment wire.Bytes, lane int) bool {
	_, over := s.sendForReceipt(ctx, payment, lane)
	return over
}

func (s shopper) sendForReceipt(ctx context.Context, payment wire.Bytes, lane int) (receipt *wire.Receipt, over bool) {
	door := s.nodes[lane]
	if s.dice.IntN(4) == 0 {
		door = pick(s.dice, s.nodes)
	}
	sent := s.call(door, Entry{Kind: "send", Client: s.name, Params: wire.Params{Payment: payment}})
	if sent.Result == nil {
		return nil, sent.Error != nil && sent.Error.Data.Scope == "purchase"
	}
	if sent.Result.Acceptance == nil {
		return sent.Result.Receipt, true
	}
	ask := wire.Params{ID: sent.Result.ID, LastSlot: sent.Result.Acceptance.LastSlot, TimeoutMS: 1500, Proof: s.dice.IntN(20) == 0}
	if s.dice.IntN(10) == 0 {
		ask.Wait = pick(s.dice, []string{"provisional", "locked"})
		s.call(door, Entry{Kind: "payment", Client: s.name, Params: ask})
	}
	ask.Wait = "final"
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		if answer := s.call(pick(s.dice, s.reachable()), Entry{Kind: "payment", Client: s.name, Params: ask}).Result; answer != nil {
			switch answer.State {
			case "final", "expired":
				return answer.Receipt, true
			case "dropped":
				return nil, false
			}
		}
		if !sleep(ctx, 300*time.Millisecond) {
			break
		}
	}
	return nil, true
}
