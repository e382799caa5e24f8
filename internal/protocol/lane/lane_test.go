package lane

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/transport/datagram"
)

const now = chain.Slot(3_600_000_000) // the first half of a second

// payment returns a payment that is not signed: a lane takes only checked ones, and does not look.
func payment(payer byte, nonce uint64, purchase byte, lifetime time.Duration) *chain.Payment {
	expiry := chain.ExpiryAt(now.Start().Add(lifetime))
	id := chain.ID{4: payer, 5: purchase}
	binary.BigEndian.PutUint32(id[:], uint32(expiry))
	return &chain.Payment{Nonce: nonce, Purchase: chain.Purchase{Payer: chain.Address{payer}, Expiry: expiry}, ID: id}
}

func newLane() (*Lane, *chaintest.Network) {
	n := chaintest.NewNetwork(2, 2, now)
	return New(n.Network.ID, 1, n.ValidatorKeys[1], 7), n
}

func TestAdmission(t *testing.T) {
	const life = chain.DefaultLifetime
	first := payment(1, 5, 1, life)
	for name, test := range map[string]struct {
		payment *chain.Payment
		slot    chain.Slot
		refusal api.Code
		noRoom  bool // it is accepted as the first payment was
	}{
		"a lower nonce":                 {payment: payment(1, 4, 2, life), slot: now},
		"another payer's same nonce":    {payment: payment(2, 5, 2, life), slot: now},
		"nonce reused":                  {payment: payment(1, 5, 2, life), slot: now, refusal: api.CodeNonceReused},
		"nonce reused, another expiry":  {payment: payment(1, 5, 2, 2*life), slot: now + 19, refusal: api.CodeNonceReused},
		"nonce reused after the expiry": {payment: payment(1, 5, 2, 2*life), slot: now + 20},
		"replayed at once":              {payment: first, slot: now, noRoom: true},
		"replayed in its last slot":     {payment: first, slot: now + 1, noRoom: true},
		"sent again after that":         {payment: first, slot: now + 2},
		"expired":                       {payment: payment(2, 1, 2, -time.Second), slot: now, refusal: api.CodeExpired},
		"expires before the next block": {payment: payment(2, 1, 2, time.Second), slot: now + 1, refusal: api.CodeExpired},
		"lasts just long enough":        {payment: payment(2, 1, 2, time.Second), slot: now},
		"nearly the longest life":       {payment: payment(2, 1, 2, chain.MaxLifetime-2*time.Second), slot: now},
		"too long a life":               {payment: payment(2, 1, 2, chain.MaxLifetime+time.Second), slot: now, refusal: api.CodeExpiryTooFar},
	} {
		t.Run(name, func(t *testing.T) {
			l, _ := newLane()
			want, _ := l.Admit(first, now)
			l.Cut(chain.Hash{})
			got, refusal := l.Admit(test.payment, test.slot)
			if test.refusal != 0 {
				if refusal == nil || refusal.Code != test.refusal || refusal.Data.Scope != api.ScopeSend || l.Waiting() != 0 {
					t.Fatalf("got %v, with %d waiting", refusal, l.Waiting())
				}
				return
			}
			if !test.noRoom {
				want.Mark.Number, want.LastSlot = 2, test.slot+1
			}
			if refusal != nil || got != want || test.noRoom != (l.Waiting() == 0) {
				t.Fatalf("got %+v, %v, with %d waiting; want %+v", got, refusal, l.Waiting(), want)
			}
		})
	}
}

func TestTheHintAfterTooLongALifeIsEnough(t *testing.T) {
	l, _ := newLane()
	p := payment(1, 1, 1, 2*chain.MaxLifetime)
	_, refusal := l.Admit(p, now)
	later := chain.SlotAt(now.Start().Add(time.Duration(refusal.Data.RetryAfterMS) * time.Millisecond))
	if _, refusal := l.Admit(p, later); refusal != nil {
		t.Fatal(refusal)
	}
}

func TestSubBlocksKeepWhatAcceptancesPromised(t *testing.T) {
	l, n := newLane()
	var promised []api.Acceptance
	for i := range uint64(LargestCut + 10) {
		acceptance, _ := l.Admit(payment(1, i, 1, chain.DefaultLifetime), now+chain.Slot(i/(LargestCut+5)))
		promised = append(promised, acceptance)
	}
	cut, next := l.Cut(chain.Hash{9}), uint64(0)
	for i, v := range cut {
		sub := v.SubBlock()
		if sub.Mark != (chain.Mark{Epoch: 7, Number: uint64(i + 1)}) || !n.Network.Validators[1].Verify(sub.ID, sub.Signature) {
			t.Errorf("sub-block %d has the mark %v, or a bad signature", i, sub.Mark)
		}
		for _, p := range sub.Payments {
			if p.Nonce != next || promised[next] != (api.Acceptance{Lane: 1, Mark: sub.Mark, LastSlot: sub.LastSlot}) {
				t.Fatalf("payment %d is not where it was promised", next)
			}
			next++
		}
	}
	if len(cut) != 3 || int(next) != len(promised) || l.Waiting() != 0 {
		t.Errorf("%d sub-blocks hold %d payments, and %d wait", len(cut), next, l.Waiting())
	}
}

func TestALaneThatTheChainHasOvertakenIsNumberedAfresh(t *testing.T) {
	lane, _ := newLane()
	locked := &chain.Partial{Header: chain.Header{Term: chain.Round(12).Term(0), Slot: now}, Marks: []chain.Mark{{}, {Epoch: 9, Number: 3}}}
	lane.SkipDropped(locked)
	if acceptance, _ := lane.Admit(payment(1, 1, 1, chain.DefaultLifetime), now); acceptance.Mark.Compare(locked.Marks[1]) <= 0 {
		t.Errorf("its next mark is %v, which no block can take after %v", acceptance.Mark, locked.Marks[1])
	}
}

func TestALaneJudgesNoncesAsAPlainMapWould(t *testing.T) {
	type send struct {
		*chain.Payment
		api.Acceptance
	}
	l, _ := newLane()
	random, sends := rand.New(rand.NewPCG(1, 2)), map[nonce]send{}
	for i := range 300_000 {
		slot := now + chain.Slot(i/5000)
		p := payment(byte(random.IntN(20)), random.Uint64N(2000), byte(random.IntN(2)), slot.Start().Sub(now.Start())+time.Duration(2+random.IntN(2))*time.Second)
		key, waiting := nonce{p.Payer, p.Nonce}, l.Waiting()
		earlier, used := sends[key]
		used = used && earlier.Expiry.LastSlot() >= slot
		acceptance, refusal := l.Admit(p, slot)
		placed := l.Waiting() > waiting
		reused, replayed := used && earlier.ID != p.ID, used && earlier.ID == p.ID && earlier.LastSlot >= slot
		if reused != (refusal != nil) || placed == (reused || replayed) || replayed && acceptance != earlier.Acceptance {
			t.Fatalf("send %d got %+v, %v, after %+v", i, acceptance, refusal, earlier)
		}
		if placed {
			sends[key] = send{p, acceptance}
		}
		if i%500 == 0 {
			l.Cut(chain.Hash{})
		}
	}
}

func TestALaneForgetsExpiredNonces(t *testing.T) {
	const perSlot = 2000
	l, _ := newLane()
	for i := range uint64(100 * perSlot) {
		slot := now + chain.Slot(i/perSlot)
		_, _ = l.Admit(payment(1, i, 1, slot.Start().Sub(now.Start())+2*time.Second), slot)
		l.unsent = nil
	}
	held := 0
	for _, shard := range l.nonces.shards {
		held += shard.used
	}
	if held > 15*perSlot {
		t.Errorf("it holds %d nonces, of which at most %d are live", held, 5*perSlot)
	}
}

// BenchmarkAdmit places 125,000 payments in each second, and reports the longest that one took.
func BenchmarkAdmit(b *testing.B) {
	l, _ := newLane()
	var longest time.Duration
	var p *chain.Payment
	for i := 0; b.Loop(); i++ {
		slot := now + chain.Slot(i/62_500)
		if i%250 == 0 {
			p, l.unsent = payment(1, 0, 1, slot.Start().Sub(now.Start())+chain.DefaultLifetime), nil
		}
		p.Nonce = uint64(i)
		began := time.Now()
		_, _ = l.Admit(p, slot)
		longest = max(longest, time.Since(began))
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}

func TestEachKeyHasItsOwnNoncesForEachPayer(t *testing.T) {
	l, _ := newLane()
	for i, p := range []*chain.Payment{payment(1, 5, 1, chain.DefaultLifetime), payment(2, 5, 2, chain.DefaultLifetime), payment(2, 5, 3, chain.DefaultLifetime)} {
		p.Signer = chain.Address{9}
		if _, refusal := l.Admit(p, now); (refusal != nil) != (i == 2) {
			t.Errorf("payment %d gets %v", i, refusal)
		}
	}
}

func TestLargePaymentsAreCutToFitADatagramMessage(t *testing.T) {
	const envelope, payments = 512, 3 * LargestCut
	l, _ := newLane()
	for i := range uint64(payments) {
		p, parts := payment(1, i, 1, chain.DefaultLifetime), make([]chain.Part, 1+i%chain.MaxParts)
		for j := range parts {
			parts[j] = chain.Part{Payee: chain.Address{2, byte(j)}, Amount: 1}
		}
		p.Payee, p.Amount = chain.Address{3}, 100
		var err error
		if p.Purchase, err = p.WithSale(chain.Sale{Parts: parts}); err != nil {
			t.Fatal(err)
		}
		if _, refusal := l.Admit(p, now); refusal != nil {
			t.Fatal(refusal)
		}
	}
	cut, placed := l.Cut(chain.Hash{}), 0
	for i, v := range cut {
		sub := v.SubBlock()
		placed += len(sub.Payments)
		size := len(sub.Encoded()) + len(sub.Payments) + envelope
		if size > datagram.MaxMessage || i < len(cut)-1 && size < datagram.MaxMessage*9/10 {
			t.Errorf("with hints and an envelope, sub-block %d has %d bytes", i, size)
		}
	}
	if placed != payments {
		t.Errorf("they hold %d payments", placed)
	}
}
