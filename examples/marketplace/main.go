// Command marketplace pays a seller, a platform and a processor with one signature, and then refunds a part of the order.
// Start 'kestrel devnet', and give this the key file of a funded account.
package main

import (
	"context"
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/examples/demo"
)

func main() { demo.Main(sell) }

func sell(ctx context.Context, kestrel *client.Client, index *client.Index, buyer chain.PrivateKey, out io.Writer) error {
	seller, platform, processor := demo.NewKey(), demo.NewKey(), demo.NewKey()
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
	fees, err := kestrel.Balance(client.ReadAs(ctx, processor), processor.Account(), chain.Final)
	if err == nil {
		fmt.Fprintf(out, "The processor keeps %v.\n", fees.Balance)
	}
	return err
}
