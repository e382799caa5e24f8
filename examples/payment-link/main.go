// Command payment-link makes a link that is good for three days, and says later what became of it. It keeps nothing but the link.
// Start 'kestrel devnet'. Run this with the shop's address, pay the link with 'kestrel pay', and run this with the link.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: payment-link SHOP_ADDRESS | LINK")
	}
	answer, err := onDevnet(context.Background(), os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer)
}

func onDevnet(ctx context.Context, argument string) (string, error) {
	kestrel, err := client.Connect(ctx, client.Config{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		return "", err
	}
	defer kestrel.Close()
	var shop chain.Address
	if shop.UnmarshalText([]byte(argument)) == nil {
		return invoice(ctx, kestrel, shop)
	}
	return outcome(ctx, kestrel, argument)
}

func invoice(ctx context.Context, kestrel *client.Client, shop chain.Address) (link string, _ error) {
	request, err := kestrel.NewRequest(ctx, client.Sale{Payee: shop, Amount: 40 * chain.Unit, Open: true, Reference: "piano lesson", Lifetime: 72 * time.Hour})
	return request.String(), err
}

// outcome waits until the link has been paid or has expired.
func outcome(ctx context.Context, kestrel *client.Client, link string) (string, error) {
	request, err := chain.ParseRequest(link)
	if err != nil {
		return "", err
	}
	receipt, err := kestrel.AwaitRequest(ctx, request, chain.Final)
	if errors.Is(err, client.ErrRequestExpired) {
		return "Nobody paid, so it is safe to send a new link.", nil
	} else if err != nil {
		return "", err
	}
	return fmt.Sprintf("Paid %v, of which %v is a tip.", receipt.Amount, receipt.Amount-request.Amount), nil
}
