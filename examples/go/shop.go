// Shop sells coffee. It starts on a cup when that is paid, and hands it over when the
// payment is proven locked. It can be stopped at any moment, and carries on where it was.
//
//	go run ./examples/go BOOK_FILE SHOP_ADDRESS NODE_URL...
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

const price = 3*chain.Unit + chain.Unit/2

// A book is what the shop remembers. A real one is a database, with one transaction for each event.
type book struct {
	Cursor api.Cursor `json:"cursor"`
	// Brewing holds the payments that are not locked yet.
	Brewing []api.Receipt `json:"brewing"`
}

type shop struct {
	book
	kestrel *client.Client
	address chain.Address
	stale   bool
}

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: shop BOOK_FILE SHOP_ADDRESS NODE_URL...")
	}
	log.Fatal(run(context.Background(), os.Args[1], os.Args[2], os.Args[3:]))
}

func run(ctx context.Context, bookFile, address string, urls []string) (err error) {
	s := shop{stale: true}
	if err := errors.Join(s.address.UnmarshalText([]byte(address)), s.load(bookFile)); err != nil {
		return err
	}
	// A real shop also gives ChainID, so that no node can pass off a chain of its own.
	if s.kestrel, err = client.Connect(ctx, client.Config{URLs: urls}); err != nil {
		return err
	}
	defer s.kestrel.Close()
	for event, err := range s.kestrel.Follow(ctx, api.SubscribeParams{Cursor: s.Cursor, Accounts: []chain.Address{s.address}, Quiet: true}) {
		if err != nil {
			return err // After client.ErrReset, someone has to reconcile the book: see docs/goods.md.
		}
		news, err := s.handle(ctx, &event)
		if err != nil {
			return err
		}
		s.Cursor = event.Cursor
		if err := s.save(bookFile); err != nil {
			return err
		}
		for _, line := range news {
			fmt.Println(line)
		}
	}
	return nil
}

func (s *shop) handle(ctx context.Context, event *api.Event) (news []string, err error) {
	if event.Stale != s.stale {
		s.stale = event.Stale
		news = append(news, map[bool]string{false: "open", true: "offline"}[s.stale])
	}
	// Brewing is in the chain's order, so the event's position splits it in two.
	split := slices.IndexFunc(s.Brewing, func(r api.Receipt) bool { return r.Seq > event.Position.Seq })
	if split < 0 {
		split = len(s.Brewing)
	}
	switch event.Type {
	case api.EventPartial:
		for _, r := range event.Receipts {
			if s.buysCoffee(&r) {
				s.Brewing, news = append(s.Brewing, r), append(news, "brewing "+r.Reference)
			}
		}
	case api.EventRevoked:
		for _, r := range s.Brewing[split:] {
			news = append(news, "holding "+r.Reference) // It will most likely be paid again in a moment.
		}
		s.Brewing = s.Brewing[:split]
	case api.EventLocked, api.EventFinal:
		for _, r := range s.Brewing[:split] {
			if err := s.confirm(ctx, &r); err != nil {
				return nil, err
			}
			news = append(news, "handing over "+r.Reference)
		}
		s.Brewing = s.Brewing[split:]
	default:
	}
	return news, nil
}

func (s *shop) buysCoffee(r *api.Receipt) bool {
	return r.Outcome == chain.Paid && r.Payee == s.address && r.Amount == price
}

// confirm replaces a node's word with the validators' signatures.
func (s *shop) confirm(ctx context.Context, told *api.Receipt) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	proven, err := s.kestrel.Await(ctx, told.ID, chain.Locked)
	if err == nil && (proven.Purchase != told.Purchase || proven.Seq != told.Seq || proven.Index != told.Index) {
		return fmt.Errorf("a node lied about purchase %v", told.ID)
	}
	return err
}

func (b *book) load(file string) error {
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, b)
}

// save replaces the file in one step, so the cursor and the orders always agree.
func (b *book) save(file string) error {
	next, err := os.Create(file + ".next")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(next).Encode(b), next.Sync(), next.Close()); err != nil {
		return err
	}
	return os.Rename(next.Name(), file)
}
