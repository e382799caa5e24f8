package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// A book is what the shop remembers. A real one is a database, and each save is a transaction.
type book struct {
	folder string
	Cursor api.Cursor `json:"cursor"`
	// Open holds the request of each order that has not been served, by the order's name.
	Open map[string]client.SavedRequest `json:"open"`
	// Unlocked holds the payments to the shop that could still be revoked.
	Unlocked []api.Receipt `json:"unlocked,omitempty"`
}

func openBook(folder string) (*book, error) {
	b := &book{folder: folder, Open: map[string]client.SavedRequest{}}
	text, err := os.ReadFile(filepath.Join(folder, "book.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return b, os.MkdirAll(folder, 0o700)
	} else if err != nil {
		return nil, err
	}
	return b, json.Unmarshal(text, b)
}

// save replaces the file in one step, so the cursor and the orders always agree.
func (b *book) save() error {
	next, err := os.Create(filepath.Join(b.folder, "book.next"))
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(next).Encode(b), next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), filepath.Join(b.folder, "book.json")); err != nil {
		return err
	}
	folder, err := os.Open(b.folder)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// A counter stands for the system that hands over goods, such as a kitchen's printer or a courier. It cannot
// join the book's transactions, but it remembers what it has done. Here, to act is to append a ticket to a file.
type counter struct {
	file    *os.File
	served  map[string]bool   // by order
	settled map[chain.ID]bool // by payment
}

// A ticket tells the staff what to do about one payment.
type ticket struct {
	Action    string        `json:"action"`
	Reference string        `json:"reference"`
	ID        chain.ID      `json:"id"`
	Payer     chain.Address `json:"payer"`
	Amount    chain.Amount  `json:"amount"`
}

const (
	actionServe  = "serve"
	actionRefund = "refund"
	actionReview = "review"
)

func openCounter(folder string) (*counter, error) {
	file, err := os.OpenFile(filepath.Join(folder, "counter.jsonl"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	// A crash may have left half a line, which is no ticket.
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	c := &counter{file: file, served: map[string]bool{}, settled: map[chain.ID]bool{}}
	for line := range bytes.Lines(text) {
		var t ticket
		if err := json.Unmarshal(line, &t); err != nil {
			return nil, err
		}
		c.note(t)
	}
	return c, errors.Join(file.Truncate(int64(len(text))), file.Sync())
}

func (c *counter) issue(action string, r *api.Receipt, amount chain.Amount) error {
	t := ticket{Action: action, Reference: r.Reference, ID: r.ID, Payer: r.Source(), Amount: amount}
	if err := errors.Join(json.NewEncoder(c.file).Encode(t), c.file.Sync()); err != nil {
		return err
	}
	c.note(t)
	switch action {
	case actionServe:
		fmt.Println("handing over", r.Reference)
	case actionRefund:
		fmt.Println("owing a refund of", amount, "to", t.Payer)
	default:
		fmt.Println("received", amount, "as new money or a refund")
	}
	return nil
}

func (c *counter) note(t ticket) {
	c.settled[t.ID] = true
	if t.Action == actionServe {
		c.served[t.Reference] = true
	}
}
