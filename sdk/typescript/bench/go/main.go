// This command is a till or a wallet in a process of its own, which sdk/typescript/bench/taps.ts times.
// It takes a key file, reads one command from each line, and prints a line when that is done.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if len(os.Args) != 2 {
		return errors.New("give the path of a key file")
	}
	key, err := client.LoadKey(os.Args[1])
	if err != nil {
		return err
	}
	d := &device{key: key}
	fmt.Println("started")
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		verb, rest, _ := strings.Cut(lines.Text(), " ")
		answer, err := d.do(ctx, verb, rest)
		if err != nil {
			return fmt.Errorf("%s: %w", verb, err)
		}
		fmt.Println(answer)
	}
	return lines.Err()
}

type device struct {
	key    client.Signer
	client *client.Client
}

func (d *device) do(ctx context.Context, verb, rest string) (answer string, err error) {
	var request chain.Request
	switch verb {
	case "connect":
		d.client, err = client.Connect(ctx, client.Config{URLs: strings.Fields(rest)})
	case "request":
		request, err = d.client.NewRequest(ctx, client.Sale{Payee: d.key.Account(), Amount: 1})
		answer = request.String()
	case "await":
		if request, err = chain.ParseRequest(rest); err == nil {
			_, err = d.client.AwaitRequest(ctx, request, chain.Provisional)
		}
	case "pay":
		if request, err = chain.ParseRequest(rest); err == nil {
			_, err = d.client.PayRequest(ctx, d.key, request, client.PayOptions{Level: chain.Provisional})
		}
	case "tap":
		uri, urls, _ := strings.Cut(rest, " ")
		if request, err = chain.ParseRequest(uri); err == nil {
			config := client.Config{URLs: strings.Fields(urls), ChainID: request.ChainID}
			_, err = client.Tap(ctx, config, d.key, request, 0, client.PayOptions{Level: chain.Provisional})
		}
	case "follow":
		err = d.follow(ctx)
	case "payroll":
		err = d.payroll(ctx, rest)
	default:
		err = errors.New("there is no such command")
	}
	return answer, err
}

func (d *device) follow(ctx context.Context) error {
	for event, err := range d.client.Follow(ctx, api.SubscribeParams{Accounts: []chain.Address{d.key.Account()}, Quiet: true}) {
		if err != nil || len(event.Receipts) > 0 {
			return err
		}
	}
	return ctx.Err()
}

func (d *device) payroll(ctx context.Context, words string) error {
	var payee []byte
	var rows, atOnce int
	if _, err := fmt.Sscan(words, &payee, &rows, &atOnce); err != nil {
		return err
	}
	order := client.Order{Payer: d.key.Account(), Amount: 1}
	if err := order.Payee.UnmarshalText(payee); err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for range rows {
		calls.Go(func() error {
			purchase, err := d.client.Prepare(order)
			if err == nil {
				_, err = d.client.Pay(ctx, d.key, purchase, chain.Final)
			}
			return err
		})
	}
	return calls.Wait()
}
