package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/audit/wire"
)

const defendants = 8

func officers() []wire.Key {
	return []wire.Key{wire.TestKey("audit officer 0"), wire.TestKey("audit officer 1")}
}

// court appoints compliance keys, which then freeze and unfreeze some payers and seize their money, until shopping ends.
func (r *recorder) court(ctx, shopping context.Context, group *sync.WaitGroup) {
	clerk := func(i int) shopper {
		return shopper{r, fmt.Sprintf("%d/court %d", r.Seed, i), r.random(3<<40 + uint64(i))}
	}
	appointment := wire.Act{Kind: wire.Compliance, Officers: []wire.Bytes{officers()[0].Public(), officers()[1].Public()}}
	clerk(defendants).enact(ctx, shopping, appointment, Operators())
	for i, key := range r.payers[:defendants] {
		group.Go(func() { clerk(i).prosecute(ctx, shopping, key.Address()) })
		group.Go(func() { clerk(defendants+1+i).trade(ctx, shopping, key, r.payers[(i+1)%defendants].Address()) })
	}
}

// trade has a defendant pay all the time, so that its payments race the acts.
func (s shopper) trade(ctx, shopping context.Context, key wire.Key, payee wire.Bytes) {
	name := s.name
	for count := 0; sleep(shopping, 50*time.Millisecond); count++ {
		s.name = fmt.Sprintf("%s.%d", name, count)
		s.pay(ctx, key, wire.Purchase{
			Payer: key.Address(), Payee: payee, Amount: 1, Expiry: uint64(time.Now().Unix()) + 8, Reference: s.name, Salt: key.Seed()[:8],
		})
	}
}

// prosecute goes round two cases that overlap.
func (s shopper) prosecute(ctx, shopping context.Context, account wire.Bytes) {
	for version := 0; sleep(shopping, time.Duration(s.dice.IntN(1000))*time.Millisecond); version++ {
		round := []wire.Act{
			{Kind: wire.Freeze, Reference: "court"},
			{Kind: wire.Seize, Reference: "court", Payee: DormantAccount(0), Amount: 1 + s.dice.Uint64N(1_000_000)},
			{Kind: wire.Freeze, Reference: "tax", Receiving: true},
			{Kind: wire.Unfreeze, Reference: "court"},
			{Kind: wire.Unfreeze, Reference: "tax"},
		}
		a := round[version%len(round)]
		a.Account, a.Version = account, uint64(version)
		if s.enact(ctx, shopping, a, officers()); version == len(round)-1 {
			s.inFirstRound.Add(-1)
		}
	}
}

// enact sends an act until it is final.
func (s shopper) enact(ctx, shopping context.Context, a wire.Act, signers []wire.Key) {
	a.Deadline = uint64(time.Now().Unix()) + 3600
	name, act := s.name, a.Sign(s.chain, signers...)
	for try := 0; sleep(shopping, 200*time.Millisecond); try++ {
		s.name = fmt.Sprintf("%s.%d#%d", name, a.Version, try)
		if lane := s.dice.IntN(len(s.Validators)); s.send(ctx, wire.Wrap(act, lane, uint64(time.Now().Unix())+30), lane) {
			return
		}
	}
}
