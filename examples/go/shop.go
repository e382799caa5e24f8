// Shop sells coffee. Type an order's name, and it prints the payment request. It starts on the cup when
// that is paid, and hands it over when the payment is proven locked. It can be killed at any moment,
// and still serves each paid order exactly once. docs/goods.md gives the reasons for each step.
//
//	go run ./examples/go [--lifetime SECONDS] FOLDER CHAIN_ID SHOP_ADDRESS NODE_URL...
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

const price = 3*chain.Unit + chain.Unit/2

var (
	lifetime = flag.Int("lifetime", 50, "how many seconds a customer has to pay")
	keyFile  = flag.String("key", "", "a key of the shop's account, for nodes that keep accounts private")
)

type shop struct {
	kestrel *client.Client
	address chain.Address

	mu      sync.Mutex // guards the rest, which the till and the chain's events both use
	book    *book
	counter *counter
	online  bool
}

func main() {
	if flag.Parse(); flag.NArg() < 4 {
		log.Fatal("usage: shop [--lifetime SECONDS] [--key FILE] FOLDER CHAIN_ID SHOP_ADDRESS NODE_URL...")
	}
	log.Fatal(run(context.Background(), flag.Arg(0), flag.Arg(1), flag.Arg(2), flag.Args()[3:]))
}

func run(ctx context.Context, folder, chainID, address string, urls []string) (err error) {
	// With the chain id, no node can pass off a chain of its own.
	s, config := &shop{}, client.Config{URLs: urls}
	if err := errors.Join(config.ChainID.UnmarshalText([]byte(chainID)), s.address.UnmarshalText([]byte(address))); err != nil {
		return err
	}
	if *keyFile != "" {
		key, err := client.LoadKey(*keyFile)
		if err != nil {
			return err
		}
		config.Keys = []client.Signer{client.OnBehalfOf(s.address, key)}
	}
	if s.book, err = openBook(folder); err != nil {
		return err
	}
	if s.counter, err = openCounter(folder); err != nil {
		return err
	}
	go s.runTill(ctx)
	if s.kestrel, err = connect(ctx, config); err != nil {
		return err
	}
	defer s.kestrel.Close()
	params := api.SubscribeParams{Cursor: s.book.Cursor, Accounts: []chain.Address{s.address}, Quiet: true}
	for event, err := range s.kestrel.Follow(ctx, params) {
		if errors.Is(err, client.ErrReset) {
			return fmt.Errorf("%w\nPayments may be missing. Start the shop again with a node that keeps more history", err)
		} else if err != nil {
			return err
		}
		if err := s.handle(ctx, &event); err != nil {
			return err
		}
	}
	return nil
}

// connect waits for a node, since the shop may start while its network is down.
func connect(ctx context.Context, config client.Config) (*client.Client, error) {
	for ; ; time.Sleep(time.Second) {
		kestrel, err := client.Connect(ctx, config)
		if !errors.Is(err, client.ErrUnreachable) {
			return kestrel, err
		}
		log.Println("offline:", err)
	}
}

// runTill takes the names of orders, one on each line.
func (s *shop) runTill(ctx context.Context) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if order := lines.Text(); order != "" {
			fmt.Printf("%s: %s\n", order, s.ringUp(ctx, order))
		}
	}
}

// ringUp returns what to tell the customer. An order that is rung up again
// keeps its request, unless that is known to have expired unpaid.
func (s *shop) ringUp(ctx context.Context, order string) string {
	s.mu.Lock()
	saved, known := s.book.Open[order]
	served, online := s.counter.served[order], s.online
	s.mu.Unlock()
	switch {
	case served:
		return "paid already"
	case !online:
		return "the till is offline; do not pay again"
	case known:
		if answer, expired := s.review(ctx, saved.Request); !expired {
			return answer
		}
	}
	request, err := s.kestrel.NewRequest(ctx, client.Sale{
		Payee: s.address, Amount: price, Reference: order, Lifetime: time.Duration(*lifetime) * time.Second,
	})
	if err != nil {
		return err.Error()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.book.Open[order] = client.SavedRequest{Request: request}
	if err := s.book.save(); err != nil { // before anybody can pay it
		log.Panic(err)
	}
	return "please pay " + request.String()
}

// review finds out what became of an order's earlier request.
func (s *shop) review(ctx context.Context, request chain.Request) (answer string, expired bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if status, err := s.kestrel.Status(ctx); err == nil && status.Slot < request.Expiry.LastSlot() {
		return "please pay " + request.String(), false
	}
	if _, err := s.kestrel.AwaitRequest(ctx, request, chain.Locked); err != nil {
		return "no answer yet; do not pay again", errors.Is(err, client.ErrRequestExpired)
	}
	return "paid already", false
}

// handle acts on an event first, and saves its cursor afterwards. If the shop dies in between,
// it gets the event again. The other way round, it would lose a sale.
func (s *shop) handle(ctx context.Context, event *api.Event) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Unlocked is in the chain's order, so the event's position splits it in two.
	unlocked := s.book.Unlocked
	split := slices.IndexFunc(unlocked, func(r api.Receipt) bool { return r.Seq > event.Position.Seq })
	if split < 0 {
		split = len(unlocked)
	}
	switch event.Type {
	case api.EventPartial:
		for _, r := range event.Receipts {
			if _, ours := s.partOf(&r); ours && r.Outcome == chain.Paid {
				s.book.Unlocked = append(s.book.Unlocked, r)
				s.announce("brewing", &r)
			}
		}
	case api.EventRevoked:
		for _, r := range unlocked[split:] {
			s.announce("holding", &r) // The order stays open, and will most likely be paid again in a moment.
		}
		s.book.Unlocked = unlocked[:split]
	case api.EventLocked, api.EventFinal:
		for _, r := range unlocked[:split] {
			if err := s.settle(ctx, r.ID); err != nil {
				return err
			}
		}
		s.book.Unlocked = unlocked[split:]
	default:
	}
	s.book.Cursor = event.Cursor
	if err := s.book.save(); err != nil {
		return err
	}
	// The till opens only now. Without a saved cursor, a restart would skip the first payments.
	s.setOnline(!event.Stale)
	return nil
}

// partOf returns what a payment has for the shop, as its payee or as that of a split's part.
func (s *shop) partOf(r *api.Receipt) (_ chain.Amount, ours bool) {
	if r.Payee == s.address {
		return r.Amount, true
	}
	return r.PartFor(s.address)
}

func (s *shop) setOnline(online bool) {
	if s.online != online {
		s.online = online
		fmt.Println(map[bool]string{true: "open", false: "offline"}[online])
	}
}

// paysOpenOrder makes checks 1 to 4 of docs/goods.md.
func (s *shop) paysOpenOrder(r *api.Receipt) bool {
	request, known := s.book.Open[r.Reference]
	return known && request.PaidBy(&r.Receipt) && !s.counter.served[r.Reference]
}

func (s *shop) announce(step string, r *api.Receipt) {
	if s.paysOpenOrder(r) {
		fmt.Println(step, r.Reference)
	}
}

// settle gives the goods for a locked payment, or marks it for a refund if it buys nothing.
func (s *shop) settle(ctx context.Context, id chain.ID) error {
	proven, err := s.prove(ctx, id)
	amount, ours := s.partOf(&proven.Receipt)
	switch {
	case err != nil:
		return fmt.Errorf("confirming payment %v: %w", id, err)
	case !ours:
		return fmt.Errorf("a node lied about payment %v", id)
	case s.counter.settled[id]: // check 5
	case s.paysOpenOrder(&proven.Receipt):
		err = s.counter.issue(actionServe, &proven.Receipt, amount)
	case amount == 0: // It is a hold, or an Ethereum transfer of nothing.
	case proven.Act != nil || proven.IsRefund(): // Neither can be refunded, but only an index can tell whether a refund is a true one.
		err = s.counter.issue(actionReview, &proven.Receipt, amount)
	default:
		err = s.counter.issue(actionRefund, &proven.Receipt, amount)
	}
	if s.counter.served[proven.Reference] {
		delete(s.book.Open, proven.Reference)
	}
	return err
}

// prove gets a receipt with the validators' signatures, since an event is only a node's word. It waits out
// any outage, and lets go of the lock meanwhile, so that the till can say that it is offline.
func (s *shop) prove(ctx context.Context, id chain.ID) (client.Receipt, error) {
	s.mu.Unlock()
	defer s.mu.Lock()
	late := time.AfterFunc(2*time.Second, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.setOnline(false)
	})
	defer late.Stop()
	return s.kestrel.Await(ctx, id, chain.Locked)
}
