// Command fuel-pump holds 80.00 before it pumps, and then takes only what the fuel cost.
// Start 'kestrel devnet', and give this the key file of a funded account.
package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/examples/demo"
)

func main() { demo.Main(refuel) }

func refuel(ctx context.Context, kestrel *client.Client, index *client.Index, driver chain.PrivateKey, out io.Writer) error {
	station := demo.NewKey()
	request, err := kestrel.NewRequest(ctx, client.Sale{Payee: station.Account(), Amount: 80 * chain.Unit, Reference: "pump 4", HoldFor: 30 * time.Minute})
	if err != nil {
		return err
	}

	// The driver's wallet scans the request.
	purchase, err := kestrel.PurchaseFor(ctx, request, driver.Account())
	if err == nil {
		_, err = kestrel.Pay(ctx, driver, purchase, chain.Provisional)
	}
	if err != nil {
		return err
	}

	// Fuel cannot be taken back, so the pump waits until the hold is locked.
	hold, err := kestrel.AwaitRequest(ctx, request, chain.Locked)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%v is held, and the station has received %v. Pumping.\n", hold.Total(), hold.Amount)

	// A real pump saves this before it captures. If it never gets that far, the hold ends by itself.
	fuel := client.Capture{Hold: hold.ID, Amount: 6210 * chain.Unit / 100}
	for _, when := range []string{"The nozzle is back", "The pump restarts, and captures again"} {
		taken, err := kestrel.Capture(ctx, station, index, fuel, chain.Final)
		if err != nil {
			return err
		}
		takings, err := kestrel.Balance(client.ReadAs(ctx, station), station.Account(), chain.Final)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s: the receipt says %v, and the station has %v.\n", when, taken.Amount, takings.Balance)
	}
	left, err := kestrel.Balance(client.ReadAs(ctx, driver), driver.Account(), chain.Final)
	if err == nil {
		fmt.Fprintf(out, "The driver has %v available, and %v held.\n", left.Balance, left.Held)
	}
	return err
}
