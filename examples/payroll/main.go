// Command payroll pays 10,000 people a cent each. Kill it at any moment and run it again: nobody is paid twice, though it saves nothing.
// Start 'kestrel devnet', and give this the key file of a funded account and a name for the payroll with its month, such as wages-2027-01. 'kestrel payout' does the same from a file.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"kestrel/chain"
	"kestrel/client"
)

const staff, wage = 10_000, chain.Unit / 100

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: payroll EMPLOYER_KEY_FILE NAME")
	}
	employer, err := client.LoadKey(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	kestrel, err := client.Connect(ctx, client.Config{URLs: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	paidNow, err := payStaff(ctx, kestrel, employer, os.Args[2], func(done int) {
		if done%1000 == 0 {
			fmt.Println(done, "done")
		}
	})
	if kestrel.Close(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("All %d are paid, %d of them by this run.\n", staff, paidNow)
}

func employee(number int) chain.Address { return chain.Address{0xee, byte(number >> 8), byte(number)} }

func payStaff(ctx context.Context, kestrel *client.Client, employer client.Signer, name string, progress func(done int)) (paidNow int, err error) {
	payout, done := client.Payout{ID: name}, 0
	for number := range staff {
		payout.Rows = append(payout.Rows, client.PayoutRow{Payee: employee(number), Amount: wage, Reference: "wages"})
	}
	payout.OnResult = func(_ int, result client.RowResult) {
		if done++; result.State == client.RowPaid {
			paidNow++
		}
		progress(done)
	}
	_, err = kestrel.PayOut(ctx, employer, payout)
	return paidNow, err
}
