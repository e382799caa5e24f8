// Command marketplace pays a seller, a platform and a processor with one signature, and then refunds a part of the order.
// Start 'kestrel devnet', and give this the key file of a funded account.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"os"

	"kestrel/chain"
	"kestrel/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: marketplace BUYER_KEY_FILE")
	}
	if err := onDevnet(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func onDevnet(ctx context.Context, keyFile string) error {
	buyer, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	kestrel, err := client.Connect(ctx, client.Config{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		return err
	}
	defer kestrel.Close()
	return sell(ctx, kestrel, &client.Index{URL: "http://127.0.0.1:7600"}, buyer, os.Stdout)
}

func sell(ctx context.Context, kestrel *client.Client, index *client.Index, buyer chain.PrivateKey, out io.Writer) error {
	seller, platform, processor := newKey(), newKey(), newKey()
	request, err := kestrel.NewRequest(ctx, client.Sale{Payee: seller.Account(), Amount: 50 * chain.Unit, Reference: "two lamps", Parts: []chain.Part{
		{Payee: platform.Account(), Amount: 5 * chain.Unit},
		{Payee: processor.Account(), Amount: chain.Unit},
	}})
	if err != nil {
		return err
	}

	// The buyer's wallet signs once. If it had too little, nobody would be paid.
	purchase, err := kestrel.PurchaseFor(ctx, request, buyer.Account())
	if err != nil {
		return err
	}
	order, err := kestrel.Pay(ctx, buyer, purchase, chain.Final)
	if err != nil {
		return err
	}

	// One lamp arrives broken. The seller and the platform each give back half of their own part, and the processor keeps its fee.
	for _, payee := range []struct {
		name string
		key  chain.PrivateKey
	}{{"seller", seller}, {"platform", platform}} {
		proven, err := kestrel.Await(ctx, order.ID, chain.Final)
		if err != nil {
			return err
		}
		part, _ := proven.Flows(payee.key.Account())
		refund, err := kestrel.Refund(ctx, payee.key, index, client.Refund{Payment: order.ID, Amount: part / 2, Reference: "broken lamp"}, chain.Final)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "The %s got %v of %v, and gave back %v.\n", payee.name, part, proven.Total(), refund.Amount)
	}
	fees, err := kestrel.Balance(ctx, processor.Account(), chain.Final)
	if err == nil {
		fmt.Fprintf(out, "The processor keeps %v.\n", fees.Balance)
	}
	return err
}

func newKey() chain.PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	return chain.NewKey(seed)
}
