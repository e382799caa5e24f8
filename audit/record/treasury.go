package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/audit/wire"
)

// Operators returns the keys that a governed network's genesis must name.
func Operators() (keys []wire.Key) {
	for i := range 4 {
		keys = append(keys, wire.TestKey(fmt.Sprint("audit operator ", i)))
	}
	return keys
}

// DormantAccount is an account that is only ever paid. A genesis may hold any number of them, to make the state larger.
func DormantAccount(i int) wire.Bytes {
	return wire.TestKey(fmt.Sprint("audit dormant ", i)).Seed()[:20]
}

// treasury issues and redeems money, and changes the cap, the reserve and perhaps the unit, until shopping ends.
// It never waits for an outcome, so rival acts for one version are common.
func (r *recorder) treasury(ctx, shopping context.Context, group *sync.WaitGroup) {
	dice := r.random(1 << 41)
	for count := 0; sleep(shopping, 200*time.Millisecond); count++ {
		s := shopper{r, fmt.Sprintf("%d/act %d", r.Seed, count), r.random(dice.Uint64())}
		group.Go(func() {
			if answer := r.call(pick(s.dice, r.nodes), Entry{Kind: "governance"}).Result; answer != nil {
				s.govern(ctx, shopping, *answer.Governance)
			}
		})
	}
}

// govern drafts one act, sends it through two lanes at once, and sends it again much later.
func (s shopper) govern(ctx, shopping context.Context, g wire.Governance) {
	issuer := s.payers[0]
	a := wire.Act{Issuer: issuer.Address(), Salt: wire.TestKey(s.name).Seed()[:8], Deadline: uint64(time.Now().Unix()) + 3600}
	signers := []wire.Key{issuer}
	switch roll := s.dice.IntN(10); {
	case roll == 0 || len(g.Issuers) == 0:
		a.Kind, a.Amount, signers = wire.Cap, 10_000_000+s.dice.Uint64N(40_000_000), Operators()[1:]
	case roll == 1:
		a.Kind, a.Issuer, a.Amount, signers = wire.Reserve, "", s.dice.Uint64N(2)*s.dice.Uint64N(50_000), Operators()[:3]
		a.FreePerDay = a.Amount % 300 // Some of the accounts that a run opens are then free, and some are not.
	case roll < 4 && s.Units:
		a.Kind, a.Issuer, a.Amount, signers = wire.Unit, "", []uint64{10, 1, 100, 1}[g.Next("unit")%4], Operators()[:3]
	case roll < 5:
		a.Kind, a.Amount, a.Reference = wire.Redeem, 1+s.dice.Uint64N(10_000_000), s.name
	default:
		a.Kind, a.Amount, a.Reference = wire.Issue, 1+s.dice.Uint64N(10_000_000), s.name
		a.Payee = pick(s.dice, []wire.Bytes{pick(s.dice, s.wallets[:shops]), wire.TestKey(s.name).Address()})
	}
	a.Version = g.Next(a.Subject())
	wrap := func(s shopper, act wire.Bytes) (wire.Bytes, int) {
		lane := s.dice.IntN(len(s.Validators))
		return wire.Wrap(act, lane, uint64(time.Now().Unix())+5+s.dice.Uint64N(3)), lane
	}
	if s.dice.IntN(10) == 0 { // A stranger signs in place of one who must.
		signers[0] = wire.TestKey("audit stranger")
		payment, lane := wrap(s, a.Sign(s.chain, signers...))
		s.call(s.nodes[lane], Entry{Kind: "send", Client: s.name, Invalid: true, Params: wire.Params{Payment: payment}})
		return
	}
	act := a.Sign(s.chain, signers...)
	send := func(s shopper) {
		payment, lane := wrap(s, act)
		s.send(ctx, payment, lane)
	}
	s.together(send, send, func(s shopper) {
		if sleep(shopping, time.Duration(s.dice.IntN(90_000))*time.Millisecond) {
			send(s)
		}
	})
}

// widen turns some purchases towards dormant accounts, and some into two rival refunds with one id.
// It reports whether it has dealt with the purchase.
func (s shopper) widen(ctx context.Context, key wire.Key, p wire.Purchase) bool {
	switch roll := s.dice.IntN(100); {
	case roll < 20: // Half of these accounts are not in the genesis.
		p.Payee = DormantAccount(s.dice.IntN(2*s.Dormant + 1))
		s.pay(ctx, key, p)
	case roll < 23:
		p.Refunds, p.Salt = p.IDOn(s.chain), "\x00\x00\x00\x00"+p.Salt[4:]
		rival := p
		rival.Amount++
		s.together(func(s shopper) { s.pay(ctx, key, p) }, func(s shopper) { s.pay(ctx, key, rival) })
	default:
		return false
	}
	return true
}
