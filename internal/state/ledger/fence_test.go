package ledger_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// The customer has 100, which is too little for the price until the friend tops it up.
var customer, shop, friend = address(1), address(2), address(3)

const price = 150

// A fenceTale executes each payment in a partial block of its own, which it can revoke.
type fenceTale struct {
	ledger  *ledger.Ledger
	layers  []*ledger.Layer
	version chain.Protocol
	slot    chain.Slot
	signed  uint32
}

func newFenceTale() *fenceTale {
	l := ledger.New(opening(3), &chain.Governance{Operators: []chain.PublicKey{operator.Public()}})
	return &fenceTale{ledger: l, layers: []*ledger.Layer{l.Base()}, version: chain.LatestProtocol, slot: now}
}

func (f *fenceTale) top() *ledger.Layer { return f.layers[len(f.layers)-1] }

func (f *fenceTale) execute(r chain.Receipt) chain.Receipt {
	receipts := []chain.Receipt{r}
	f.layers = append(f.layers, f.ledger.Execute(f.top(), &chain.Committee{Protocol: f.version}, f.slot, receipts, nil))
	return receipts[0]
}

func (f *fenceTale) send(p chain.Purchase) chain.Receipt {
	return f.execute(chain.Receipt{ID: p.ID(chain.Hash{}), Purchase: p})
}

func (f *fenceTale) fence(key chain.RecordKey) chain.Fence {
	if !f.version.Rules().FencesDeclines {
		return 0
	}
	record, _ := f.ledger.Record(f.top(), key)
	return chain.FenceIn(record)
}

func (f *fenceTale) salt() (salt chain.Salt) {
	f.signed++
	binary.LittleEndian.PutUint32(salt[:], f.signed)
	return salt
}

func (f *fenceTale) plain(from, to chain.Address, amount chain.Amount) chain.Purchase {
	return chain.Purchase{Payer: from, Payee: to, Amount: amount, Expiry: f.slot.Second() + 60, Salt: f.salt()}
}

func (f *fenceTale) attempt(request chain.Request, payer chain.Address, fence chain.Fence) chain.Purchase {
	p, err := request.Attempt(chain.Attempt{Payer: payer, Expiry: f.slot.Second() + 60, Salt: f.salt(), Retry: f.signed, Fence: fence})
	if err != nil {
		panic(err)
	}
	return p
}

func (f *fenceTale) cancel(request chain.Request) chain.Purchase {
	p, err := request.Cancellation(min(f.slot.Second()+10, request.Expiry), f.salt())
	if err != nil {
		panic(err)
	}
	return p
}

func requestOfSort(sort string) chain.Request {
	request := chain.Request{Payee: shop, Amount: price, Expiry: now.Second() + 60, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}
	switch sort {
	case "tip":
		request.Open = true
	case "link", "link for a hold":
		if request.Since, request.Expiry = now.Second(), now.Second()+86_400; sort != "link" {
			request.HoldSeconds = 600
		}
	case "printed code":
		request.Expiry = chain.Never
	}
	return request
}

// subject returns how to sign an attempt at something, the key of its fence, and how to make attempts pass or fail.
func (f *fenceTale) subject(sort string) (sign func(chain.Fence) chain.Purchase, key chain.RecordKey, allow func(bool)) {
	if sort != "hold" {
		request := requestOfSort(sort)
		return func(fence chain.Fence) chain.Purchase { return f.attempt(request, customer, fence) }, request.FenceKey(customer), func(pass bool) {
			if pass {
				f.send(f.plain(friend, customer, 100))
			} else {
				f.send(f.plain(customer, friend, 100))
			}
		}
	}
	hold, _ := f.plain(customer, shop, 50).WithSale(chain.Sale{HoldUntil: now.Second() + 86_400})
	id := f.send(hold).ID
	sign = func(fence chain.Fence) chain.Purchase {
		p, _ := f.plain(shop, shop, 50).WithCapture(chain.Capture{Hold: id, From: customer, Parts: []chain.Part{{Payee: address(9), Amount: 1}}, Raised: 1, Fence: fence})
		return p
	}
	allow = func(pass bool) {
		change := &chain.SetReserve{Reserve: 1000}
		if pass {
			change.Reserve = 0
		}
		act := &chain.Act{Version: f.top().Governance().Version(change.Subject()), Deadline: f.slot.Second() + 10, Change: change}
		act.Approve(operator)
		f.execute(act.Payment(0, act.Deadline).Unexecuted())
	}
	allow(false)
	return sign, chain.HoldFenceKey(id, shop), allow
}

// Wallets read fences that are then revoked, and nodes hold attempts back, repeat them, and send them after the switch.
func TestNoAttemptThatWasSignedBeforeAnotherIsPaidAfterItsDecline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFenceTale()
		sort := rapid.SampledFrom([]string{"link", "hold", "printed code", "tip", "brief", "link for a hold"}).Draw(t, "subject")
		if sort != "printed code" && rapid.Bool().Draw(t, "before the switch") {
			f.version = 4
		}
		sign, key, allow := f.subject(sort)
		attempts, locked := []chain.Purchase{sign(f.fence(key))}, len(f.layers)
		fencedBy := map[int]int{} // The attempts whose declines have put up fences, by their layers.
		sendOne := func(i int) {
			r := f.send(attempts[i])
			for _, declined := range fencedBy {
				if i < declined && r.Outcome == chain.Paid {
					t.Fatalf("attempt %d is paid after attempt %d was declined", i, declined)
				}
			}
			if r.PutsUpFence() {
				fencedBy[len(f.layers)-1] = i
			} else if r.Fence() != 0 && r.Reason == chain.InsufficientFunds {
				t.Fatal("a decline does not fence")
			}
		}
		send := func(t *rapid.T) { sendOne(len(attempts) - 1 - rapid.IntRange(0, len(attempts)-1).Draw(t, "age")) }
		t.Repeat(map[string]func(*rapid.T){
			"send": send, "send more": send,
			"sign": func(t *rapid.T) {
				fence := f.fence(key)
				if fence != 0 && seldom(t, "withdraws") {
					fence = chain.Withdrawal
				}
				attempts = append(attempts, sign(fence))
			},
			"allow":  func(t *rapid.T) { allow(rapid.Bool().Draw(t, "pass")) },
			"wait":   func(t *rapid.T) { f.slot += rapid.SampledFrom([]chain.Slot{1, 1, 20, 100}).Draw(t, "slots") },
			"switch": func(*rapid.T) { f.version, locked = chain.LatestProtocol, len(f.layers) },
			"revoke": func(t *rapid.T) {
				f.layers = f.layers[:max(locked, len(f.layers)-rapid.IntRange(1, 3).Draw(t, "layers"))]
				maps.DeleteFunc(fencedBy, func(layer, _ int) bool { return layer >= len(f.layers) })
			},
		})
		allow(true) // At last the cause ends, and all that was held back arrives.
		for i := range attempts {
			sendOne(i)
		}
	})
}

func TestAnAttemptThatNamesTheFenceIsPaidAndAStrangerCannotMoveIt(t *testing.T) {
	for _, sort := range []string{"link", "hold", "printed code", "tip", "brief", "link for a hold"} {
		f := newFenceTale()
		sign, key, allow := f.subject(sort)
		early, late := sign(0), sign(chain.NoFence)
		if sort == "printed code" { // Without a fence, that is a purchase like any other.
			early = sign(chain.NoFence)
		}
		declined := f.send(sign(chain.NoFence))
		allow(true)
		foreign := sign(chain.Withdrawal)
		if foreign.Payer = friend; foreign.IsCapture() {
			foreign.Payee = friend
		}
		f.send(foreign)
		if f.send(early).Reason != chain.Overtaken || f.send(late).Reason != chain.Overtaken || f.fence(key) != chain.FenceOf(declined.ID) {
			t.Errorf("%s: an earlier attempt was not overtaken, or the fence has moved", sort)
		}
		if r := f.send(sign(f.fence(key))); r.Outcome != chain.Paid {
			t.Errorf("%s: the next attempt is %v for %v", sort, r.Outcome, r.Reason)
		}
	}
}

func TestARequestIsPaidOrCancelledButNeverBoth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, request := newFenceTale(), requestOfSort(rapid.SampledFrom([]string{"link", "tip", "brief", "link for a hold"}).Draw(t, "request"))
		request.Amount = 5
		var first string
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"pay", "cancel", "forge", "wait"}), 1, 8).Draw(t, "steps") {
			var r chain.Receipt
			switch step {
			case "wait":
				f.slot += 14
				continue
			case "forge":
				forged := f.cancel(request)
				forged.Payer, forged.Payee = friend, rapid.SampledFrom([]chain.Address{friend, shop}).Draw(t, "payee")
				f.send(forged)
				continue
			case "pay":
				r = f.send(f.attempt(request, customer, rapid.SampledFrom([]chain.Fence{0, chain.NoFence}).Draw(t, "fence")))
			default:
				r = f.send(f.cancel(request))
			}
			if want := map[string]chain.Reason{"pay": chain.AlreadyPaid, "cancel": chain.RequestCancelled}[first]; r.Reason != want && (first != "cancel" || step != "cancel" || r.Outcome != chain.Paid) || r.Outcome == chain.Void {
				t.Fatalf("after %q, %q is %v for %v", first, step, r.Outcome, r.Reason)
			}
			if first == "" {
				first = step
			}
		}
	})
}

func TestAFloodOfDeclinesTakesNobodysStorageAndLeavesNothing(t *testing.T) {
	f, flood := newFenceTale(), make([]chain.Receipt, 30_000)
	for i := range flood {
		p := f.attempt(requestOfSort("link"), address(100+i), chain.NoFence)
		flood[i] = chain.Receipt{ID: p.ID(chain.Hash{}), Purchase: p}
	}
	block := func(receipts []chain.Receipt) {
		f.ledger.Finalize(f.ledger.Execute(f.ledger.Base(), &chain.Committee{Protocol: f.version}, f.slot, receipts, nil))
		f.ledger.Root(chain.Hash{})
	}
	block(flood)
	key, _ := flood[0].FenceKey()
	if record, found := f.ledger.Record(f.ledger.Base(), key); !found || record.Owner != (chain.Address{}) || record.Size() != 68 {
		t.Fatalf("the fence is %+v", record)
	}
	f.slot = chain.SlotAt(f.slot.Start().Add(chain.FenceLifetime))
	for range 10 {
		block(nil)
	}
	_, pieces := encode(f.ledger.Capture(), func() {})
	const lastSegment = 512 << 10 // The log drops that once it is full.
	if left := len(slices.Concat(pieces...)); left > lastSegment {
		t.Errorf("%d bytes are left", left)
	}
}

func TestOnlyAHoldThatIsClosedDeclinesAFencedCaptureAsClosed(t *testing.T) {
	f := newFenceTale()
	hold, _ := f.plain(customer, shop, 50).WithSale(chain.Sale{HoldUntil: now.Second() + 600})
	id := f.send(hold).ID
	for i, step := range []struct {
		from chain.Address
		held chain.Amount
		want chain.Reason
	}{{friend, 50, chain.CaptureMismatch}, {customer, 10, chain.CaptureMismatch}, {customer, 50, 0}, {friend, 0, chain.HoldClosed}} {
		capture, _ := f.plain(shop, shop, 10).WithCapture(chain.Capture{Hold: id, From: step.from, Held: step.held, Fence: f.fence(chain.HoldFenceKey(id, shop))})
		if r := f.send(capture); r.Reason != step.want || r.Outcome == chain.Void {
			t.Errorf("capture %d is %v for %v", i, r.Outcome, r.Reason)
		}
	}
}

// BenchmarkExecuteFences times first attempts at links that are paid, and such that are declined and so put up fences.
func BenchmarkExecuteFences(b *testing.B) {
	for name, amount := range map[string]chain.Amount{"paid": 1, "declined": price} {
		for _, fence := range []chain.Fence{0, chain.NoFence} {
			b.Run(fmt.Sprint(name, ",fence=", fence), func(b *testing.B) {
				f, l, receipts := newFenceTale(), ledger.New(opening(60_000), new(chain.Governance)), plainPayments(60_000, 2500)
				for i, r := range receipts {
					link := requestOfSort("link")
					link.Payee, link.Amount, link.Reference = r.Payee, amount, fmt.Sprint(i)
					p := f.attempt(link, r.Payer, fence)
					receipts[i] = chain.Receipt{ID: p.ID(chain.Hash{}), Purchase: p}
				}
				parties, committee := l.Resolve(nil, receipts), &chain.Committee{Protocol: chain.LatestProtocol}
				for b.Loop() {
					l.Execute(l.Base(), committee, now, receipts, parties)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/payment")
			})
		}
	}
}
