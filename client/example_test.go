package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// exampleNetwork stands in for 'kestrel devnet', and a wallet with 100.00 in it.
func exampleNetwork() (urls []string, key chain.PrivateKey, stop func()) {
	cluster := rpctest.Start(2, rpc.Limits{})
	cluster.Run()
	return cluster.URLs(), cluster.AccountKeys[0], cluster.Close
}

var (
	ctx  = context.Background()
	cafe = chain.Address{0xca, 0xfe}
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// A shop asks to be paid for an order, and the customer taps twice.
func Example() {
	urls, key, stop := exampleNetwork()
	defer stop()

	kestrel, err := client.Connect(ctx, client.Config{URLs: urls})
	check(err)
	defer kestrel.Close()

	// The shop.
	request, err := kestrel.NewRequest(ctx, client.Sale{Payee: cafe, Amount: 3 * chain.Unit, Reference: "flat white"})
	check(err)
	uri := request.String()

	// The wallet.
	me := key.Public().Address()
	for range 2 {
		scanned, err := chain.ParseRequest(uri)
		check(err)
		purchase, err := kestrel.PurchaseFor(ctx, scanned, me)
		check(err)
		_, err = kestrel.Pay(ctx, key, purchase, chain.Final)
		check(err)
	}
	balance, err := kestrel.ProvenBalance(ctx, me)
	check(err)
	fmt.Println(balance.Balance, "left")

	// The shop again.
	receipt, err := kestrel.AwaitRequest(ctx, request, chain.Locked)
	check(err)
	fmt.Println(receipt.Outcome, receipt.Amount, "for a", receipt.Reference)
	// Output:
	// 97.00 left
	// paid 3.00 for a flat white
}

// A wallet that crashed does not need to know how far it got.
func ExampleClient_Pay_afterACrash() {
	urls, key, stop := exampleNetwork()
	defer stop()
	kestrel, err := client.Connect(ctx, client.Config{URLs: urls})
	check(err)
	defer kestrel.Close()

	purchase, err := kestrel.Prepare(client.Order{Payer: key.Public().Address(), Payee: cafe, Amount: chain.Unit})
	check(err)
	saved, err := purchase.Save() // to the disk, before paying
	check(err)
	_, err = kestrel.Pay(ctx, key, purchase, chain.Provisional)
	check(err)

	// The app starts again, and finds a purchase that it had not marked as done.
	var unfinished client.Purchase
	check(json.Unmarshal(saved, &unfinished))
	switch _, err := kestrel.Pay(ctx, key, unfinished, chain.Locked); {
	case err == nil:
		fmt.Println("paid")
	case client.SafeToPayAfresh(err):
		fmt.Println("not paid: offer to try again")
	default:
		fmt.Println("undecided: keep the purchase, and pay it again later")
	}

	balance, err := kestrel.Balance(ctx, cafe, chain.Locked)
	check(err)
	fmt.Println("the café has", balance.Balance)
	// Output:
	// paid
	// the café has 1.00
}

// A shop starts on an order when it is paid, and hands it over when that is locked.
func ExampleClient_Follow() {
	urls, key, stop := exampleNetwork()
	defer stop()
	kestrel, err := client.Connect(ctx, client.Config{URLs: urls})
	check(err)
	defer kestrel.Close()
	request, err := kestrel.NewRequest(ctx, client.Sale{Payee: cafe, Amount: chain.Unit, Reference: "order 17"})
	check(err)
	purchase, err := kestrel.PurchaseFor(ctx, request, key.Public().Address())
	check(err)
	_, err = kestrel.Pay(ctx, key, purchase, chain.Provisional)
	check(err)

	// A real shop saves each event's Cursor with its orders, and gives it here in place of FromSeq.
	var paidAt uint64
	for event, err := range kestrel.Follow(ctx, api.SubscribeParams{Accounts: []chain.Address{cafe}, FromSeq: 1, Quiet: true}) {
		check(err)
		for _, r := range event.Receipts {
			switch {
			case !request.PaidBy(&r.Receipt):
			case event.Type == api.EventPartial:
				paidAt = r.Seq
				fmt.Println("start on", r.Reference)
			case event.Type == api.EventRevoked:
				paidAt = 0
				fmt.Println("hold", r.Reference)
			}
		}
		if event.Type == api.EventLocked && paidAt != 0 && paidAt <= event.Position.Seq {
			fmt.Println("hand it over")
			break
		}
	}
	// Output:
	// start on order 17
	// hand it over
}
