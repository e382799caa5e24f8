package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/audit/wire"
)

// merchants makes each kind of payment that writes a record, until shopping ends.
func (r *recorder) merchants(ctx, shopping context.Context, group *sync.WaitGroup) {
	dice := r.random(6 << 40)
	for n := 0; sleep(shopping, 100*time.Millisecond); n++ {
		s := shopper{r, fmt.Sprintf("%d/sale %d", r.Seed, n), r.random(dice.Uint64())}
		payer, shop := r.payers[8+dice.IntN(4)], r.payers[12+dice.IntN(4)]
		group.Go(func() { s.sell(ctx, payer, shop, n%4) })
	}
}

func (s shopper) sell(ctx context.Context, payer, shop wire.Key, kind int) {
	const mark = "\x6b\x72\x02"
	p, now := s.draft(payer.Address(), shop.Address(), 100), uint32(time.Now().Unix())
	switch kind {
	case 0:
		p.Salt = mark + p.Salt[len(mark):]
	case 1: // a lasting, open request, with an extra of 7
		p.Salt = mark + p.Salt[len(mark):]
		p.Details = wire.Details{Kind: "sale", Raw: wire.Join([]byte{1, 4, 21, 1}, uint64(7), uint32(2), now-60, now+3600)}
	case 2:
		p.Details = wire.Details{Kind: "payout", Raw: wire.Join(byte(16), [16]byte{1}, uint32(0), s.dice.Uint64N(2), s.dice.Uint32N(16))}
	case 3:
		s.holdAndCapture(ctx, payer, shop, now+2+s.dice.Uint32N(4))
		return
	}
	s.pay(ctx, payer, p)
}

// holdAndCapture races two captures of half a hold against its deadline.
func (s shopper) holdAndCapture(ctx context.Context, payer, shop wire.Key, deadline uint32) {
	hold := s.draft(payer.Address(), shop.Address(), 0)
	hold.Details = wire.Details{Kind: "hold", Raw: wire.Join([]byte{2, 2}, deadline, uint64(100))}
	payment, lane := s.sign(payer, hold)
	for captures := 0; s.send(ctx, payment, lane) && captures < 2; captures++ {
		s.name += " capture"
		capture := s.draft(shop.Address(), shop.Address(), 50)
		capture.Details = wire.Details{Kind: "capture", Raw: wire.Join(byte(3), hold.IDOn(s.chain), hold.Payer, true, byte(0))}
		payment, lane = s.sign(shop, capture)
	}
}
