package client

import (
	"errors"
	"testing"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestATrailNoticesWhatANodeMustNotSay(t *testing.T) {
	event := func(kind api.EventType, seq, skipped uint64) *api.Event {
		return &api.Event{Type: kind, Position: chain.Position{Seq: seq}, Skipped: skipped}
	}
	for next, allowed := range map[*api.Event]bool{
		event(api.EventPartial, 7, 0):   true,
		event(api.EventPartial, 6, 0):   false,
		event(api.EventPartial, 8, 0):   false,
		event(api.EventPartial, 9, 2):   true,
		event(api.EventHeartbeat, 6, 0): true,
		event(api.EventHeartbeat, 7, 0): false,
		event(api.EventHeartbeat, 7, 1): true,
		event(api.EventFinal, 7, 0):     false,
		event(api.EventRevoked, 5, 0):   true,
		event(api.EventRevoked, 4, 0):   false,
	} {
		var seen trail
		if err := errors.Join(seen.extend(event(api.EventPartial, 6, 0), "node"), seen.extend(event(api.EventLocked, 5, 0), "node")); err != nil {
			t.Fatal(err)
		}
		if err := seen.extend(next, "node"); (err == nil) != allowed {
			t.Errorf("%s %d, skipping %d: %v", next.Type, next.Position.Seq, next.Skipped, err)
		}
	}
}

// honest returns a client, and true answers about a locked decline and a final balance.
func honest(t testing.TB) (*verifier, api.Payment, api.Balance) {
	network := chaintest.NewNetwork(4, 2, 1000)
	node, declined := network.NewNode(replica.Options{}), network.Purchase(0, 1, chaintest.Funds+1)
	node.Finalize()
	pending, err := node.ProveBalance(network.Address(0))
	if err != nil {
		t.Fatal(err)
	}
	node.Settle()
	node.LockAt(node.Propose(declined, network.Purchase(0, 1, 1)).Header.Seq)
	balance, done, err := pending.Result()
	payment, err2 := node.Payments.Payment(network.ID(declined), 0, true)
	if !done || err != nil || err2 != nil {
		t.Fatal(done, err, err2)
	}
	return clientOf(network.Network), payment, balance
}

func TestALyingNodeIsCaught(t *testing.T) {
	for lie, tell := range map[string]func(*api.Payment, *api.Balance){
		"":                 func(*api.Payment, *api.Balance) {},
		"paid":             func(p *api.Payment, _ *api.Balance) { p.Receipt.Outcome = chain.Paid },
		"another amount":   func(p *api.Payment, _ *api.Balance) { p.Receipt.Amount++ },
		"another purchase": func(p *api.Payment, _ *api.Balance) { p.ID[9]++ },
		"another place":    func(p *api.Payment, _ *api.Balance) { p.Receipt.Seq-- },
		"another time":     func(p *api.Payment, _ *api.Balance) { p.Receipt.Time += 500 },
		"a refund":         func(p *api.Payment, _ *api.Balance) { p.Receipt.Refunds = p.ID },
		"a higher level":   func(p *api.Payment, _ *api.Balance) { p.State = api.StateFinal },
		"no proof":         func(p *api.Payment, _ *api.Balance) { p.Proof = nil },
		"another balance":  func(_ *api.Payment, b *api.Balance) { b.Balance++ },
		"a later block":    func(_ *api.Payment, b *api.Balance) { b.AsOf.Block++ },
		"an unproven one":  func(_ *api.Payment, b *api.Balance) { b.Proof = nil },
	} {
		c, payment, balance := honest(t)
		tell(&payment, &balance)
		_, err := c.checkReceipt(payment.ID, &payment)
		if err = errors.Join(err, c.checkBalance(balance.Account, &balance)); (err == nil) != (lie == "") {
			t.Errorf("%q: %v", lie, err)
		}
	}
}

func TestAnAnswerAboutAnotherIDCountsAsTheNodesFailure(t *testing.T) {
	p := &pursuit{id: chain.ID{1}}
	_, err := p.take(t.Context(), nil, &api.Payment{ID: chain.ID{2}, State: api.StatePending}, chain.Final)
	if !errors.Is(err, errOtherID) {
		t.Errorf("the answer was taken, with the error %v", err)
	}
}

func TestOnlyAFinalBlockPastTheExpiryShowsThatTimeIsUp(t *testing.T) {
	network := chaintest.NewNetwork(4, 2, 1001)
	node, c := network.NewNode(replica.Options{}), clientOf(network.Network)
	node.Finalize()
	block, err := node.Block(api.BlockParams{})
	if err != nil {
		t.Fatal(err)
	}
	expiry := chain.ExpiryAt(block.Slot.Start())
	past, open := network.ID(chain.Purchase{Expiry: expiry - 1}), network.ID(chain.Purchase{Expiry: expiry + 1})
	if err := c.checkTimeIsUp(past.Expiry(), block.Anchor); err != nil {
		t.Error(err)
	}
	uncertified := &chain.Anchor{Headers: block.Anchor.Headers}
	if c.checkTimeIsUp(open.Expiry(), block.Anchor) == nil || c.checkTimeIsUp(past.Expiry(), uncertified) == nil || c.checkTimeIsUp(past.Expiry(), nil) == nil {
		t.Error("a purchase that may still execute passed as expired")
	}
}

// FuzzAnswer feeds a node's message through all that a client does with one.
func FuzzAnswer(f *testing.F) {
	c, payment, balance := honest(f)
	revocation := api.Event{Type: api.EventRevoked, Incomplete: true, Receipts: []api.Receipt{*payment.Receipt}}
	for _, message := range []map[string]any{
		{"id": 1, "result": payment}, {"id": 1, "result": balance}, {"id": 1, "error": api.Errorf(api.CodeBehind, "")},
		{"params": api.Notification{Subscription: 1, Event: revocation}},
	} {
		seed, err := json.Marshal(message)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		judge := func(result []byte, _ error) {
			if claim := new(api.Payment); Decode(result, claim) == nil {
				if got, err := c.checkReceipt(payment.ID, claim); err == nil && (got.Receipt != *payment.Receipt || got.Level > chain.Locked) {
					t.Fatalf("a false receipt passed: %+v", got)
				}
			}
			if claim := new(api.Balance); Decode(result, claim) == nil && c.checkBalance(balance.Account, claim) == nil && claim.Balance != balance.Balance {
				t.Fatalf("a false balance passed: %v", claim.Balance)
			}
		}
		seen := trail{known: true, head: chain.Position{Seq: 2}, unlocked: []api.Receipt{*payment.Receipt}}
		conn := &Conn{
			calls:         map[uint64]openCall{1: {reply: judge}},
			subscriptions: map[uint64]func(api.Event){1: func(event api.Event) { _ = seen.extend(&event, "node") }},
		}
		_ = conn.dispatch(message)
	})
}

func clientOf(network *chain.Network) *verifier {
	c := new(verifier)
	c.latest.Store(network)
	return c
}
